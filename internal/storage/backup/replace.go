package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	// maxMergedClientCount bounds the records that one command adds to the live client table.
	// A backup of the task's own past adds none.
	maxMergedClientCount = 100_000
	// maxProposalCount bounds the proposals that concurrent events and erasures make the ledger reject.
	maxProposalCount = 20
)

// replacement prepares a ledgerpb.ReplaceTask command.
type replacement struct {
	Target
	// mutex guards the fields up to backup, while the backup's entries are read.
	mutex sync.Mutex
	// mergedBlocks is mergedClients without the sequence numbers. Each is cut off after maxMergedClientCount+1 elements.
	mergedClients, mergedBlocks []*ledgerpb.ClientEntry
	// isAhead is set if the backup has an update that the live task never accepted.
	isAhead bool
	// erasedEpochs has the backup's erasures, and renames the last rename event of each of its groups.
	erasedEpochs map[string]uint64
	renames      map[uint64]*ledgerpb.Event

	backup *ledgerpb.CreateTask
	// decoded is the backup's catalog, and state that without the clients that were erased since.
	decoded *catalog.State
	state   *engine.State
}

// Replace gives a live task the groups and the settings of a backup of the same model. Until its last step it has no visible effect.
// ledger/replace.go has the invariants.
func Replace(ctx context.Context, target Target, input io.Reader, getTime func() time.Time) (eventSequence uint64, err error) {
	membershipIndex, control := target.Ledger.Replica.GetMembershipIndex(), target.Ledger.GetView().Control
	r := &replacement{Target: target, erasedEpochs: map[string]uint64{}, renames: map[uint64]*ledgerpb.Event{}}
	if r.backup, err = target.loadBackup(ctx, input, control.Voters, r.addEntries); err != nil {
		return 0, err
	}
	command, err := r.startCommand(control, getTime())
	if err != nil {
		return 0, err
	}
	if r.decoded, err = target.Store.DecodeCreation(ctx, r.backup); err != nil {
		return 0, err
	}
	if err := target.CheckState(r.decoded); err != nil {
		return 0, err
	}
	// Only a successor's client records name the anchored group of each client.
	pool, name := r.decoded.Pool, r.backup.Task.Predecessor
	if name != control.Task.Predecessor && slices.ContainsFunc(pool.ListGroups(), pool.IsAnchored) {
		return 0, api.NewProblem(api.CodeTaskConflict,
			"the backup's groups await the clients of task %q, and task %q is not its successor; restore it under another task name",
			name, r.Name)
	}
	r.state = r.decoded.State
	r.compareHistories(command, control.Task)
	if err := r.repeatErasures(ctx); err != nil {
		return 0, err
	}
	for range maxProposalCount {
		if err := r.completeCommand(ctx, command, control.Voters, getTime()); err != nil {
			return 0, err
		}
		_, err = r.Ledger.ProposeInMembership(ctx,
			&ledgerpb.Command{Kind: &ledgerpb.Command_ReplaceTask{ReplaceTask: command}}, membershipIndex)
		if !errors.Is(err, ledger.ErrRejected) {
			return command.Catalog.EventCount + 1, err
		}
		// If a snapshot has brought the command's commit, this node has seen only the rejection of a second copy.
		view, readErr := r.Ledger.ReadView(ctx)
		if readErr != nil {
			return 0, readErr
		}
		switch replacedVersion := view.Control.Task.GetReplacedVersion(); {
		case replacedVersion == command.Catalog.Version:
			return command.Catalog.EventCount + 1, nil
		case replacedVersion != control.Task.ReplacedVersion:
			return 0, api.NewProblem(api.CodeOutcomeUnknown,
				"another restore has replaced the task meanwhile; the events show whether this one preceded it")
		case view.FindRetention(r.Retention.ID) == nil || r.Ledger.Replica.GetMembershipIndex() != membershipIndex:
			return 0, err
		}
	}
	return 0, err
}

func (r *replacement) addEntries(_ context.Context, entries *ledgerpb.Import) error {
	view := r.Ledger.GetView()
	var merged, blocks []*ledgerpb.ClientEntry
	var isAhead bool
	for _, entry := range entries.Clients {
		live, err := view.ReadClient(r.Ledger.Replica, entry.Key)
		if err != nil {
			return err
		}
		wasBlocked := live.Blocked
		if isAhead = isAhead || entry.Client.Sequence > live.Sequence; view.MergeClient(live, entry.Client) {
			merged = append(merged, entry)
		}
		if live.Blocked != wasBlocked {
			block := &ledgerpb.Client{Blocked: true, BlockChangeUnixMilliseconds: live.BlockChangeUnixMilliseconds}
			blocks = append(blocks, &ledgerpb.ClientEntry{Key: entry.Key, Client: block})
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAhead = r.isAhead || isAhead
	r.mergedClients = append(r.mergedClients, merged[:min(len(merged), maxMergedClientCount+1-len(r.mergedClients))]...)
	r.mergedBlocks = append(r.mergedBlocks, blocks[:min(len(blocks), maxMergedClientCount+1-len(r.mergedBlocks))]...)
	for _, entry := range entries.Clients {
		if entry.Client.ErasedEpoch != 0 {
			r.erasedEpochs[string(entry.Key)] = entry.Client.ErasedEpoch
		}
	}
	for _, event := range entries.Events {
		for _, part := range ledger.ExpandEvent(event) {
			if part.Type == string(api.EventRename) && part.Sequence >= r.renames[part.Group].GetSequence() {
				r.renames[part.Group] = part
			}
		}
	}
	return nil
}

// startCommand checks the backup against the live task of control, and returns the fields that no later change of that affects.
func (r *replacement) startCommand(control *ledgerpb.Control, now time.Time) (_ *ledgerpb.ReplaceTask, err error) {
	backup := r.backup
	if backupID, liveID := catalog.GetDefinitionID(backup.Task), catalog.GetDefinitionID(control.Task); backupID != liveID {
		return nil, api.NewProblem(api.CodeTaskConflict,
			"the backup has the model %s, and task %q the model %s; restore it under another task name", backupID, r.Name, liveID)
	}
	command := &ledgerpb.ReplaceTask{Generation: control.Generation, RetentionId: r.Retention.ID, BackupVersion: backup.Catalog.Version}
	command.FirstOmittedEpochs = backup.FirstOmittedEpochs
	if r.Ledger.GetView().HasFormat6() {
		command.ContinuedSeries = listContinuedSeries(control.Task, backup.Task)
	}
	// A client numbers its updates separately for each task ID.
	if command.Clients = r.mergedBlocks; backup.Task.Id == control.Task.Id {
		command.Clients = r.mergedClients
	}
	if len(command.Clients) > maxMergedClientCount {
		return nil, api.NewProblem(api.CodeOperationRejected,
			"the backup has updates or blocks of over %d clients that task %q never accepted; restore it into a cluster that lacks the task",
			maxMergedClientCount, r.Name)
	}
	if backup.Task.Windows != nil {
		command.DroppedUpdateCount, err = skipLostWindows(backup, r.Name, now)
		list, _ := r.Ledger.GetTaskList()
		skipSpentWindows(backup, list)
		command.SpentMilliseconds = backup.Catalog.TaskTimeMilliseconds + backup.Task.Windows.OffsetMilliseconds
	}
	return command, err
}

// listContinuedSeries returns the ContinuedSeries of live after a backup of restored has replaced it.
func listContinuedSeries(live, restored *ledgerpb.Task) []*ledgerpb.BackupSeries {
	const maxCount = 16
	all := slices.Clone(live.ContinuedSeries)
	for _, added := range append(slices.Clip(restored.ContinuedSeries), &ledgerpb.BackupSeries{TaskId: restored.Id, OriginId: restored.OriginId}) {
		isKnown := slices.ContainsFunc(all, func(other *ledgerpb.BackupSeries) bool { return proto.Equal(other, added) })
		if !isKnown && (added.TaskId != live.Id || added.OriginId != live.OriginId) {
			all = append(all, added)
		}
	}
	return all[max(0, len(all)-maxCount):]
}

// repeatErasures erases each client whose last erasure in the live task is not in the backup.
func (r *replacement) repeatErasures(ctx context.Context) error {
	snapshot, err := r.Ledger.ReadSnapshot(ctx)
	if err != nil {
		return err
	}
	var keys [][]byte
	err = r.Ledger.GetView().ScanClients(snapshot, func(entry *ledgerpb.ClientEntry) bool {
		if epoch := entry.Client.ErasedEpoch; epoch != 0 && epoch != r.erasedEpochs[string(entry.Key)] {
			keys = append(keys, entry.Key)
		}
		return ctx.Err() == nil
	})
	r.eraseClients(keys)
	return errors.Join(err, ctx.Err(), snapshot.Close())
}

func (r *replacement) eraseClients(keys [][]byte) {
	clients := make([]grouping.ClientKey, len(keys))
	for index, key := range keys {
		clients[index] = grouping.ClientKey(key)
	}
	editor := engine.NewEditor(r.state)
	editor.EraseClient(clients...)
	r.state = editor.GetState()
}

// completeCommand sets the fields of command that follow from the live groups and the erasures in progress.
func (r *replacement) completeCommand(ctx context.Context, command *ledgerpb.ReplaceTask, voters []uint64, now time.Time) error {
	view, err := r.Ledger.ReadView(ctx)
	if err != nil {
		return err
	}
	if erased := view.FindRetention(r.Retention.ID).GetErasedClients(); len(erased) > int(command.ErasureCount) {
		r.eraseClients(erased[command.ErasureCount:])
		command.ErasureCount = uint32(len(erased))
	}
	list, _ := r.Ledger.GetTaskList()
	firstNumber, restored, live := computeFirstNumber(now, list), r.backup.Catalog, view.Catalog
	command.Catalog = &ledgerpb.Catalog{
		Version:    max(firstNumber, max(restored.Version, live.Version)+numbersPerSecond),
		NextSeedId: max(firstNumber, max(restored.NextSeedId, live.NextSeedId)+numbersPerSecond),
		Settings:   restored.Settings, EventCount: live.EventCount,
		TaskTimeMilliseconds: max(restored.TaskTimeMilliseconds, view.GetSealedTaskTime()),
	}
	// A group that has ended since the backup returns under a new ID, as after a rollback.
	newIDs, isRelated := map[uint64]uint64{}, hasCommonGroups(view.Control.Task, r.backup.Task)
	for _, seed := range restored.Seeds {
		kept := view.FindSeed(seed.Id)
		if !isRelated || seed.Spare || kept == nil || kept.Spare || kept.CreatedVersion != seed.CreatedVersion {
			newIDs[seed.Id] = command.Catalog.NextSeedId
			command.Catalog.NextSeedId++
		}
	}
	// The end of an audit is final.
	if !slices.ContainsFunc(live.Seeds, func(seed *ledgerpb.Seed) bool { return len(seed.WorkingModel) > 0 }) {
		editor := engine.NewEditor(r.state)
		editor.EndAudit()
		r.state = editor.GetState()
	}
	state, err := r.state.Renumber(newIDs, command.Catalog.Version, catalog.ConvertToSeconds(command.Catalog.TaskTimeMilliseconds))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if command.Catalog.Seeds, err = r.storeSeeds(ctx, state, newIDs, voters); err != nil {
		return err
	}
	for _, record := range command.Catalog.Seeds {
		record.Bases = shiftBases(record.Bases, command.Catalog.TaskTimeMilliseconds-restored.TaskTimeMilliseconds)
	}
	if command.Samples = nil; view.HasFormat6() {
		for _, group := range state.Pool.ListGroups() {
			command.Samples = append(command.Samples, catalog.NewGroupSample(group, state.TaskTime, now))
		}
	}
	parts, err := r.listGroupChanges(ctx, view, state, newIDs)
	command.Event = &ledgerpb.Event{Type: string(api.EventRestore), Parts: parts}
	for _, event := range ledger.ExpandEvent(command.Event) {
		event.ByOperator, event.UnixMilliseconds = true, now.UnixMilli()
	}
	return err
}

// hasCommonGroups reports whether the first groups of two tasks are the same. Unrelated ones only have the same IDs.
func hasCommonGroups(live, restored *ledgerpb.Task) bool {
	return live.OriginId == restored.OriginId || live.Predecessor != "" && live.Predecessor == restored.Predecessor
}

// storeSeeds returns the records of state, and stores the blobs that erasures have changed.
func (r *replacement) storeSeeds(
	ctx context.Context, state *engine.State, newIDs map[uint64]uint64, voters []uint64,
) ([]*ledgerpb.Seed, error) {
	var records []*ledgerpb.Seed
	for _, stored := range r.backup.Catalog.Seeds {
		seed, centroidDigest := state.Pool.GetSeed(getNewID(newIDs, stored.Id)), stored.Centroid
		if !slices.Equal(seed.Centroid, r.decoded.Pool.GetSeed(stored.Id).Centroid) {
			centroidDigest = nil
		}
		var batch catalog.Batch
		record, err := batch.AddSeed(ctx, seed, state.Groups[seed.ID], centroidDigest)
		if err == nil {
			err = r.Store.Replicate(ctx, &batch, r.Retention.Stamp, voters)
		}
		if err != nil {
			return nil, err
		}
		record.Bases, records = stored.Bases, append(records, record)
	}
	slices.SortFunc(records, func(left, right *ledgerpb.Seed) int { return cmp.Compare(left.Id, right.Id) })
	return records, nil
}

// shiftBases returns a copy of bases whose times move as those of engine.State.Renumber.
func shiftBases(bases []*ledgerpb.Base, elapsedMilliseconds uint64) (shifted []*ledgerpb.Base) {
	for index, base := range bases {
		base = proto.CloneOf(base)
		base.StartMilliseconds += elapsedMilliseconds
		if index < len(bases)-1 {
			base.EndMilliseconds += elapsedMilliseconds
		}
		shifted = append(shifted, base)
	}
	return shifted
}

func getNewID(newIDs map[uint64]uint64, id uint64) uint64 { return cmp.Or(newIDs[id], id) }

// listGroupChanges returns the parts of the event that turns the groups of view into those of state, with the backup's names.
func (r *replacement) listGroupChanges(
	ctx context.Context, view *ledger.View, state *engine.State, newIDs map[uint64]uint64,
) (parts []*ledgerpb.Event, _ error) {
	liveGroups := slices.DeleteFunc(slices.Clone(view.Catalog.Seeds), (*ledgerpb.Seed).GetSpare)
	for _, seed := range r.decoded.Pool.ListGroups() {
		id := getNewID(newIDs, seed.ID)
		if id != seed.ID {
			// The clients of an ended group follow restored_group.
			evidence := []byte(`{"cause":"restore"}`)
			if hasCommonGroups(view.Control.Task, r.backup.Task) {
				evidence = fmt.Appendf(nil, `{"restored_group":%d,"cause":"restore"}`, seed.ID)
			}
			parts = append(parts, &ledgerpb.Event{
				Type: string(api.EventSplit), Group: cmp.Or(view.ResolveGroup(seed.ID), liveGroups[0]).Id, Child: id, Evidence: evidence,
			})
		}
		if name := r.renames[seed.ID].GetName(); name != view.GetLabel(id).Name {
			parts = append(parts, &ledgerpb.Event{Type: string(api.EventRename), Group: id, Name: name})
		}
	}
	for _, record := range liveGroups {
		if state.Groups[record.Id] != nil {
			continue
		}
		// A lost centroid must not prevent the restore that repairs the task.
		centroid := make([]float32, state.Layout.SignatureSize)
		if decoded, err := r.Store.DecodeSeeds(ctx, []*ledgerpb.Seed{record}, len(centroid)); err == nil {
			centroid = decoded.Seeds[0].GetCentroid()
		} else if !errors.Is(err, blob.ErrNotFound) {
			return nil, err
		}
		successor := state.Pool.FindNearestGroup(centroid, func(*grouping.Seed) bool { return true })
		parts = append(parts, &ledgerpb.Event{Type: string(api.EventRetire), Group: record.Id, Successor: successor.ID})
	}
	return parts, nil
}
