package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/serve/coordinator/description"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// ListEvents returns the first events that match query.
func (c *Coordinator) ListEvents(ctx context.Context, query api.EventQuery) (api.EventList, error) {
	view, err := c.readTaskView(ctx)
	if err != nil {
		return api.EventList{}, err
	}
	return c.readEvents(view, query)
}

func (c *Coordinator) readEvents(view *ledger.View, query api.EventQuery) (api.EventList, error) {
	snapshot, err := c.Ledger.Replica.NewSnapshot()
	if err != nil {
		return api.EventList{}, err
	}
	list, limit := api.EventList{Events: []api.Event{}}, min(cmp.Or(query.Limit, api.MaxEventsPerReply), api.MaxEventsPerReply)
	err = view.ScanEvents(snapshot, query.After, func(record *ledgerpb.Event) bool {
		if query.Group != 0 && !isEventOfGroup(view, record, query.Group) {
			return true
		}
		if list.HasMore = uint64(len(list.Events)) == limit; !list.HasMore {
			list.Events = append(list.Events, convertEvent(view, record))
		}
		return !list.HasMore
	})
	return list, errors.Join(err, snapshot.Close())
}

// readEvent returns an event of view.
func (c *Coordinator) readEvent(view *ledger.View, sequence uint64) (api.Event, error) {
	list, err := c.readEvents(view, api.EventQuery{After: sequence - 1, Limit: 1})
	if err != nil || len(list.Events) == 0 {
		return api.Event{}, errors.Join(fmt.Errorf("cannot read event %d", sequence), err)
	}
	return list.Events[0], nil
}

// isEventOfGroup includes the pauses and resumptions of all groups while group was live.
func isEventOfGroup(view *ledger.View, record *ledgerpb.Event, group uint64) bool {
	if record.Group == 0 && (record.Type == string(api.EventPause) || record.Type == string(api.EventResume)) {
		return view.WasLive(group, record.Sequence)
	}
	// A replacement changes every live group.
	if description.IsReplacement(api.EventType(record.Type), record.Evidence) && view.WasLive(group, record.Sequence) {
		return true
	}
	return slices.ContainsFunc(ledger.ExpandEvent(record), func(part *ledgerpb.Event) bool {
		return slices.Contains(listEventGroups(part), group) || ledger.FindRestoredGroup(part) == group
	})
}

func listEventGroups(record *ledgerpb.Event) []uint64 {
	return slices.DeleteFunc([]uint64{record.Group, record.Successor, record.Child}, func(group uint64) bool { return group == 0 })
}

func convertEvent(view *ledger.View, record *ledgerpb.Event) api.Event {
	event := engine.Event{
		Type: api.EventType(record.Type), ByOperator: record.ByOperator,
		Group: record.Group, Successor: record.Successor, Child: record.Child, Evidence: record.Evidence,
	}.ConvertToAPI(record.Sequence, record.Version, catalog.ConvertToSeconds(record.TaskTimeMilliseconds))
	event.Name = record.Name
	if record.UnixMilliseconds != 0 {
		event.Time = time.UnixMilli(record.UnixMilliseconds).UTC()
	}
	getLabel := func(group uint64) api.GroupLabel { return view.GetLabelBefore(group, record.Sequence) }
	for _, group := range listEventGroups(record) {
		event.Labels = append(event.Labels, getLabel(group))
	}
	event.Description = description.DescribeEvent(event, getLabel)
	for _, part := range record.Parts {
		event.Parts = append(event.Parts, convertEvent(view, part))
	}
	return event
}
