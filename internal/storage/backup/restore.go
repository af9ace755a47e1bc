package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/migration"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	// numbersPerSecond exceeds the rate at which a cluster uses versions or seed IDs,
	// and keeps them below 2^53 until the year 2242.
	numbersPerSecond    = 1 << 20
	parallelRecordCount = 8
	// maxRestoreCount bounds the restores that a task remembers.
	maxRestoreCount = 64
)

// Target is the task that a restore creates or replaces.
type Target struct {
	Name string
	// DefaultLedger is that of the default task, which records the unblocks that precede this one.
	Ledger, DefaultLedger *replicated.Ledger
	Store                 *catalog.Store
	// Retention covers the restore's blobs and imports.
	Retention *replicated.Retention
	// CheckState can refuse the task before the last step.
	CheckState func(*catalog.State) error
	// AddChunkBytes, if set, can refuse each chunk before it is stored. It is called concurrently.
	AddChunkBytes func(byteCount int) error
}

// Restore loads a backup into a ledger that has no task. Until its last step it has no visible effect.
//
// The original cluster may have issued versions and seed IDs after the backup, and the same backup may be
// restored twice. So the numbering continues from a value derived from now, which no earlier generation reached.
func Restore(ctx context.Context, target Target, input io.Reader, now time.Time) (eventSequence uint64, _ error) {
	replica, store, namespace, stamp := target.Ledger, target.Store, target.Retention.ID, target.Retention.Stamp
	// A node that rejoins before the task exists does not fetch its blobs.
	membershipIndex := replica.Replica.GetMembershipIndex()
	control := replica.GetView().Control
	state, err := target.loadBackup(ctx, input, control.Voters, func(ctx context.Context, entries *ledgerpb.Import) error {
		return proposeImport(ctx, replica, namespace, entries)
	})
	if err != nil {
		return 0, err
	}
	restored, formerOffset := state.Catalog, state.Task.Windows.GetOffsetMilliseconds()
	record := &ledgerpb.Restore{BackupVersion: restored.Version}
	evidence := fmt.Appendf(nil, `{"backup_version":%d}`, restored.Version)
	list, _ := replica.GetTaskList()
	if state.Task.Windows != nil {
		removedCount, err := skipLostWindows(state, target.Name, now)
		if err != nil {
			return 0, err
		}
		skipSpentWindows(state, list)
		evidence = fmt.Appendf(nil, `{"backup_version":%d,"removed_update_count":%d}`, restored.Version, removedCount)
	}
	firstNumber := computeFirstNumber(now, list)
	restored.Version = max(firstNumber, restored.Version+numbersPerSecond)
	restored.NextSeedId = max(firstNumber, restored.NextSeedId+numbersPerSecond)
	restored.SettingsVersion = restored.Version
	record.Version, record.SkippedMilliseconds = restored.Version, state.Task.Windows.GetOffsetMilliseconds()-formerOffset
	if target.DefaultLedger.GetView().HasFormat6() {
		record.AcceptedUpdateCount = new(state.Counters.GetAcceptedUpdateCount())
	}
	state.Task.Restores = append(state.Task.Restores[max(0, len(state.Task.Restores)+1-maxRestoreCount):], record)
	state.Generation, state.Stamp, state.Task.Namespace, state.FirstOmittedEpochs = control.Generation, stamp, namespace, nil
	if cmp.Or(state.Task.Name, api.DefaultTaskName) != target.Name {
		if err := separateCopy(state, target.Name, replica.GetView().HasFormat6()); err != nil {
			return 0, err
		}
	}
	decoded, err := store.DecodeCreation(ctx, state)
	if err == nil {
		err = target.CheckState(decoded)
	}
	if err != nil {
		return 0, err
	}
	state.Events = []*ledgerpb.Event{
		{Type: string(api.EventRestore), ByOperator: true, Evidence: evidence, UnixMilliseconds: now.UnixMilli()},
	}
	_, err = replica.ProposeInMembership(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: state}}, membershipIndex)
	// If a snapshot has brought the command's commit, this node has seen only the rejection of a second copy.
	if errors.Is(err, ledger.ErrRejected) && replica.GetView().Control.Task.GetNamespace() == namespace {
		err = nil
	}
	return restored.EventCount + 1, err
}

// separateCopy makes state a new task called name, whose original can continue beside it.
func separateCopy(state *ledgerpb.CreateTask, name string, hasFormat6 bool) error {
	catalog.BindTask(state.Task, name)
	// That gives a default task the ID of its model, which release 0.4.0 requires, but an earlier default task can have had.
	if hasFormat6 {
		catalog.AssignRandomID(state.Task)
	}
	for _, seed := range state.Catalog.Seeds {
		checkState, err := check.UnmarshalState(seed.Check)
		if err != nil {
			return fmt.Errorf("%w: seed %d: %w", ErrInvalid, seed.Id, err)
		}
		checkState.Contributors.RestartCount()
		seed.Check = check.MarshalState(checkState)
	}
	return nil
}

// loadBackup stores the chunks of input, and returns its state once the whole backup is valid. It calls visitEntries concurrently.
func (target Target) loadBackup(
	ctx context.Context, input io.Reader, voters []uint64, visitEntries func(context.Context, *ledgerpb.Import) error,
) (*ledgerpb.CreateTask, error) {
	store, stamp := target.Store, target.Retention.Stamp
	reader, err := newFrameReader(input)
	if err != nil {
		return nil, err
	}
	converter := &migration.Backup{FormatVersion: reader.frames.GetVersion()}
	if version := target.DefaultLedger.GetView().Control.FormatVersion; converter.FormatVersion > version {
		return nil, fmt.Errorf("%w: it has format version %d, and this cluster %d; upgrade every member first",
			ErrInvalid, converter.FormatVersion, version)
	}
	validation := &validator{chunks: map[blob.Digest]catalog.ChunkSummary{}}
	importEntries := func(ctx context.Context, entries *ledgerpb.Import) error {
		if err := validation.addEntries(entries); err != nil {
			return err
		}
		if err := clearLiftedBlocks(target.DefaultLedger, entries.Clients); err != nil {
			return err
		}
		return visitEntries(ctx, entries)
	}
	state, err := importRecords(ctx, reader, func(ctx context.Context, record *backuppb.Record) error {
		if entries := record.GetEntries(); entries != nil {
			return importEntries(ctx, converter.ConvertEntries(entries))
		}
		if digest := record.GetOmittedDigest(); digest != nil {
			return fmt.Errorf("%w: it is incremental, and omits chunk %x", ErrInvalid, digest)
		}
		if target.AddChunkBytes != nil {
			if err := target.AddChunkBytes(len(record.GetBlob())); err != nil {
				return err
			}
		}
		// Once the task exists, each node fetches those chunks that it needs whole.
		var batch catalog.Batch
		validation.addChunk(batch.AddChunk(record.GetBlob()), record.GetBlob())
		return store.Replicate(ctx, &batch, stamp, voters)
	})
	if err != nil {
		return nil, err
	}
	if state.Task == nil || state.Catalog == nil {
		return nil, fmt.Errorf("%w: the last record has no task or no catalog", ErrInvalid)
	}
	// The conversion of an earlier format reads the chunks that it needs, and writes others.
	if converter.FormatVersion >= ledger.BaseFormatVersion {
		if err := validation.checkChunks(state); err != nil {
			return nil, err
		}
	}
	remaining, err := converter.ConvertState(ctx, state, store, stamp, voters)
	if err != nil {
		return nil, fmt.Errorf("convert the backup of format %d: %w", converter.FormatVersion, err)
	}
	if err := validation.checkState(ctx, store, state); err != nil {
		return nil, err
	}
	if err := clearUntimedBlocks(ctx, target.DefaultLedger, state, remaining.Clients); err != nil {
		return nil, err
	}
	for clients := range slices.Chunk(remaining.Clients, maxClientsPerRecord) {
		if err := importEntries(ctx, &ledgerpb.Import{Clients: clients}); err != nil {
			return nil, err
		}
	}
	for samples := range slices.Chunk(remaining.Samples, maxSamplesPerRecord) {
		if err := importEntries(ctx, &ledgerpb.Import{Samples: samples}); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// computeFirstNumber returns the lowest version and seed ID of a restore at now.
func computeFirstNumber(now time.Time, list *ledgerpb.TaskList) uint64 {
	firstNumber := uint64(now.Unix())*numbersPerSecond + uint64(now.Nanosecond())*numbersPerSecond/uint64(time.Second)
	// An earlier restore in this cluster may have used a clock that is ahead of this node's.
	return max(firstNumber, list.GetMaxDeletedCounter()+numbersPerSecond)
}

func proposeImport(ctx context.Context, replica *replicated.Ledger, namespace uint32, entries *ledgerpb.Import) error {
	entries.Namespace = namespace
	_, err := replica.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Import{Import: entries}})
	return err
}

// importRecords passes each record but the last to importRecord, several at a time, and returns the last.
func importRecords(
	ctx context.Context, reader *frameReader, importRecord func(context.Context, *backuppb.Record) error,
) (*ledgerpb.CreateTask, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRecordCount)
	for ctx.Err() == nil {
		record, err := reader.readRecord()
		if err != nil {
			_ = group.Wait()
			return nil, err
		}
		if state := record.GetState(); state != nil {
			return state, group.Wait()
		}
		group.Go(func() (err error) {
			defer syncutil.RecoverPanic(&err)
			return importRecord(ctx, record)
		})
	}
	_ = group.Wait()
	return nil, context.Cause(ctx)
}
