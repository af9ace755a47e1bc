package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	operatorSource = "operator"
	probeTimeout   = time.Second
)

// startObservers starts the goroutines that read from the cluster until ctx ends.
// Each node is read whether it is ready or not: a partitioned or restarting node is the one that may be stale.
// A failed read is no evidence, so their errors are dropped.
func (r *Run) startObservers(ctx context.Context) {
	repeat := func(interval time.Duration, observe func()) {
		r.observers.Go(func() {
			for syncutil.Sleep(ctx, interval/2+rand.N(interval)) {
				observe()
			}
		})
	}
	for endpointIndex := range r.options.Endpoints {
		repeat(200*time.Millisecond, func() { r.probeReadiness(ctx, endpointIndex) })
		repeat(400*time.Millisecond, func() { _, _, _ = r.readModel(ctx, endpointIndex, r.chooseKnownGroup(), ModelServed) })
		repeat(2*time.Second, func() { _ = r.readEvents(ctx, endpointIndex) })
		repeat(time.Second, func() { _, _ = r.readStatus(ctx, endpointIndex) })
	}
	repeat(time.Second, func() { _, _ = r.readAllModels(ctx, r.chooseReadyEndpoint()) })
	if r.options.OperationInterval > 0 {
		repeat(r.options.OperationInterval, func() { _ = r.Operate(ctx, r.ChooseOperation()) })
	}
	if r.options.ErasureInterval > 0 {
		// An erasure lasts for two epochs or more, so that several are pending at once.
		repeat(r.options.ErasureInterval, func() { r.observers.Go(func() { _ = r.eraseRecentClient(ctx) }) })
	}
	if r.options.RollbackInterval > 0 {
		repeat(r.options.RollbackInterval, func() { _ = r.rollBackRandomGroup(ctx) })
	}
}

func (r *Run) probeReadiness(ctx context.Context, endpointIndex int) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probe, err := r.buildRequest(probeContext, endpointIndex, request{method: http.MethodGet, path: "/readyz"})
	if err != nil {
		return
	}
	response, err := r.options.HTTPClient.Do(probe)
	if err == nil {
		response.Body.Close()
	}
	if ctx.Err() == nil {
		r.endpoints[endpointIndex].isReady.Store(err == nil && response.StatusCode == http.StatusOK)
	}
}

// chooseKnownGroup returns a group that exists or once existed.
func (r *Run) chooseKnownGroup() (group uint64) {
	r.recordHistory(func(history *History) {
		groups := history.GroupLists[rand.N(len(history.GroupLists))].Groups
		group = groups[rand.N(len(groups))].ID
	})
	return group
}

func (r *Run) readEvents(ctx context.Context, endpointIndex int) error {
	var events []api.Event
	read := EventRead{EndpointIndex: endpointIndex}
	for hasMore := true; hasMore; {
		var page api.EventList
		received, err := r.sendJSON(ctx, endpointIndex, fmt.Sprintf("/v1/events?after=%d", len(events)), nil, &page)
		if err != nil {
			return err
		}
		events, hasMore, read.Interval = append(events, page.Events...), page.HasMore, received.Interval
	}
	for _, event := range events {
		read.Digests = append(read.Digests, computeEventDigest(event))
	}
	r.recordHistory(func(history *History) {
		history.EventReads = append(history.EventReads, read)
		if len(events) > len(history.Events) {
			history.Events = events
		}
	})
	return nil
}

func (r *Run) readStatus(ctx context.Context, endpointIndex int) (api.Status, error) {
	var status api.Status
	_, err := r.sendJSON(ctx, endpointIndex, "/v1/status", nil, &status)
	if err == nil && status.AppliedIndex > 0 {
		r.recordHistory(func(history *History) {
			history.StateHashes = append(history.StateHashes, StateHash{status.NodeID, status.AppliedIndex, status.StateHash})
			if status.Privacy != nil {
				history.WindowReads = append(history.WindowReads, WindowRead{status.Version, status.Privacy.Window})
			}
		})
	}
	return status, err
}

// ChooseOperation picks the two close dialects 1 and 2, or the unrelated communities 3 and 4. It returns a merge
// of their groups, or a split if they share one. It merges no group that serves another community.
func (r *Run) ChooseOperation() api.Operation {
	groups := make([]uint64, communityCount)
	for community := range groups {
		groups[community] = r.latestGroups[community].Load()
	}
	first := 1 + 2*rand.N(2)
	successor, group := groups[first], groups[first+1]
	others := append(slices.Delete(groups, first, first+2), 0)
	switch {
	case group == successor || slices.Contains(others, group):
		return api.Operation{Type: api.EventSplit, Group: group}
	case slices.Contains(others, successor):
		return api.Operation{Type: api.EventSplit, Group: successor}
	default:
		return api.Operation{Type: api.EventMerge, Group: group, Successor: successor}
	}
}

// Operate sends one operation, once, and records it.
func (r *Run) Operate(ctx context.Context, operation api.Operation) error {
	if operation.Group == 0 && (operation.Type == api.EventMerge || operation.Type == api.EventSplit) {
		return errors.New("operation names no group")
	}
	r.recordHistory(func(history *History) { history.Operations = append(history.Operations, operation) })
	var event api.Event
	received, err := r.sendJSON(ctx, r.chooseReadyEndpoint(), "/v1/operations", operation, &event)
	if err != nil {
		return err
	}
	r.recordHistory(func(history *History) { history.OperationEvents = append(history.OperationEvents, event) })
	r.recordRead(Read{Interval: received.Interval, EndpointIndex: received.endpointIndex, Version: event.Version})
	return nil
}
