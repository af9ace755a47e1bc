package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// Inherit is a partial restore from a running task. It copies the events of state, which is a state of source, and each
// client's group and block, into namespace of target, which has no task.
// splitGroups has the groups of the clients that a split has moved since their last update.
// It then calls createTask with the number of active clients of each group that has any.
func Inherit(
	ctx context.Context, target, source *replicated.Ledger, state *catalog.State, splitGroups map[grouping.ClientKey]uint64,
	namespace uint32, createTask func(clientCounts map[uint64]uint64) error,
) error {
	snapshot, err := source.ReadSnapshot(ctx)
	if err != nil {
		return err
	}
	imports, importContext := errgroup.WithContext(ctx)
	imports.SetLimit(parallelRecordCount)
	importEntries := func(entries *ledgerpb.Import) bool {
		imports.Go(func() error { return proposeImport(importContext, target, namespace, entries) })
		return importContext.Err() == nil
	}
	clientCounts, err := inheritClients(state, splitGroups, snapshot, importEntries)
	err = errors.Join(err, inheritEvents(state, snapshot, importEntries), snapshot.Close(), imports.Wait())
	if err != nil {
		return err
	}
	return createTask(clientCounts)
}

func inheritEvents(state *catalog.State, snapshot kv.Reader, importEntries func(*ledgerpb.Import) bool) error {
	var events []*ledgerpb.Event
	err := state.View.ScanEvents(snapshot, 0, func(event *ledgerpb.Event) bool {
		events = append(events, event)
		return true
	})
	for batch := range slices.Chunk(events, maxEventsPerRecord) {
		importEntries(&ledgerpb.Import{Events: batch})
	}
	return err
}

func inheritClients(
	state *catalog.State, splitGroups map[grouping.ClientKey]uint64, snapshot kv.Reader, importEntries func(*ledgerpb.Import) bool,
) (clientCounts map[uint64]uint64, _ error) {
	firstActiveEpochs, err := findFirstActiveEpochs(state, snapshot)
	if err != nil {
		return nil, err
	}
	clientCounts, entries := map[uint64]uint64{}, &ledgerpb.Import{}
	err = state.View.ScanClients(snapshot, func(entry *ledgerpb.ClientEntry) bool {
		// A client that has skipped the predecessor still has its group from the task before that.
		group := state.View.ResolveClientGroup(entry.Client)
		// An erasure since the sample has cleared the group.
		if group != 0 {
			group = cmp.Or(splitGroups[grouping.ClientKey(entry.Key)], group)
		}
		if group != 0 && !entry.Client.Blocked && entry.Client.Epoch >= firstActiveEpochs[group] {
			clientCounts[group]++
		}
		if group == 0 && !entry.Client.Blocked {
			return true
		}
		entry.Client = &ledgerpb.Client{
			FormerGroup: group, Blocked: entry.Client.Blocked, BlockChangeUnixMilliseconds: entry.Client.BlockChangeUnixMilliseconds,
		}
		if entries.Clients = append(entries.Clients, entry); len(entries.Clients) < maxClientsPerRecord {
			return true
		}
		full := entries
		entries = &ledgerpb.Import{}
		return importEntries(full)
	})
	importEntries(entries)
	return clientCounts, err
}

// findFirstActiveEpochs returns, for each group, an epoch at least retire_after_s before its last update, or 0.
// The client table never expires, and a transition must not wait for the clients that have had no update since then.
func findFirstActiveEpochs(state *catalog.State, snapshot kv.Reader) (map[uint64]uint64, error) {
	epochs := map[uint64]uint64{}
	for _, group := range state.Pool.ListGroups() {
		if state.Pool.IsInTransition(group) {
			continue // Its clients are still active in an earlier task.
		}
		samples, _, err := state.View.ReadHistory(snapshot, group.ID)
		if err != nil {
			return nil, err
		}
		for _, sample := range samples {
			if catalog.ConvertToSeconds(sample.TaskTimeMilliseconds) <
				group.GetState().ActiveAt-state.Settings.Grouping.RetireAfterSeconds {
				epochs[group.ID] = sample.Version + 1
			}
		}
	}
	return epochs, nil
}
