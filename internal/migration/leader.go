// Package migration converts what releases up to 0.3.1 stored, in ledger formats 1 to 4, to ledger.BaseFormatVersion.
// No other package knows those formats.
//
// The upgrade stops the cluster. Its nodes stop at different log indexes and hold only fragments of most blobs,
// so no node can convert its own directory. Instead:
//
//  1. Every node applies the old log entries with the old state machine (package replay).
//  2. The leader converts the catalog of each task, and replicates the new blobs (leader.go, conversion.go).
//  3. It proposes one command, with which every node replaces the records of all tasks (replay.Machine).
//
// Until that command, nothing is replaced or collected: an interrupted migration starts again, and the earlier release
// can still run. Unpublished updates stay in the ledger, for the next epochs. A restore uses the same conversion (backup.go).
package migration

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/migration/replay"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 5 * time.Second

// Leader migrates the cluster's state if its node leads before that is done.
type Leader struct {
	// Ledger is that of the default task.
	Ledger    *replicated.Ledger
	OpenStore func(ctx context.Context, task *ledgerpb.NamedTask) (*catalog.Store, error)
	Logger    *slog.Logger
}

// Run returns once this node has led a migrated cluster, or ctx has ended.
func (l Leader) Run(ctx context.Context) {
	for retryDelay := minRetryDelay; ; retryDelay = min(2*retryDelay, maxRetryDelay) {
		leadership, err := l.Ledger.Replica.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		attemptContext, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(leadership, cancel)
		err = l.migrateCluster(attemptContext)
		if err != nil && attemptContext.Err() == nil {
			l.Logger.Error("cannot migrate the data of the earlier release yet", "error", err)
		}
		stop()
		if cancel(); err == nil || !syncutil.Sleep(ctx, retryDelay) {
			return
		}
	}
}

func (l Leader) migrateCluster(ctx context.Context) error {
	if err := l.Ledger.Replica.WaitForRead(ctx); err != nil || !l.Ledger.IsMigrating() {
		return err
	}
	startTime := time.Now()
	command, err := l.convertTasks(ctx)
	if err != nil {
		return err
	}
	for _, part := range ledger.SplitCommand([]byte(rand.Text()), format4pb.Encode(command), consensus.MaxCommandBytes/4) {
		if _, err := l.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_MigrationPart{MigrationPart: part}}); err != nil {
			return err
		}
	}
	l.Logger.Info("migrated the data of the earlier release", "task_count", len(command.Tasks), "duration", time.Since(startTime))
	return nil
}

func (l Leader) convertTasks(ctx context.Context) (_ *ledgerpb.Migration, err error) {
	snapshot, err := l.Ledger.Replica.NewSnapshot()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	old, err := replay.LoadOldState(snapshot)
	if old == nil || err != nil {
		return nil, cmp.Or(err, errors.New("another leader has migrated the data"))
	}
	command := &ledgerpb.Migration{Generation: old.GetLedger(replay.DefaultTaskNumber).GetView().Control.Generation}
	for _, task := range append([]*format4pb.NamedTask{{Name: api.DefaultTaskName}}, old.GetTaskList().Tasks...) {
		view, reader := old.GetLedger(task.Number).GetView(), replay.GetKeyPrefix(task.Number).WrapReader(snapshot)
		migrated, err := l.migrateTask(ctx, format4pb.Transcode[ledgerpb.NamedTask](task), view, reader)
		if err != nil {
			return nil, fmt.Errorf("task %q: %w", task.Name, err)
		}
		command.Tasks = append(command.Tasks, migrated)
	}
	return command, nil
}

func (l Leader) migrateTask(
	ctx context.Context, task *ledgerpb.NamedTask, view *replay.View, reader kv.Reader,
) (*ledgerpb.MigratedTask, error) {
	migrated := &ledgerpb.MigratedTask{
		Number: task.Number, Control: format4pb.Transcode[ledgerpb.Control](view.Control), Catalog: &ledgerpb.Catalog{},
	}
	if migrated.Control.FormatVersion = ledger.BaseFormatVersion; !view.HasTask() {
		return migrated, nil
	}
	store, err := l.OpenStore(ctx, task)
	if err != nil {
		return nil, err
	}
	// With the stamp of the next version, the blobs of an interrupted migration become garbage under either release.
	blobs := clusterBlobs{store: store, stamp: view.Catalog.Version + 1, voters: view.Control.Voters}
	old := oldTask{formatVersion: view.Control.FormatVersion, record: view.Control.Task, catalog: view.Catalog}
	old.hasChangedMinReleaseClients = slices.ContainsFunc(view.SettingsEvents, setsMinReleaseClients)
	if err := view.ScanClients(reader, func(entry *format4pb.ClientEntry) bool {
		old.hasErasedClient = wasErased(entry.Client)
		return !old.hasErasedClient
	}); err != nil {
		return nil, err
	}
	// The conversion keeps the keys and the fields of the events.
	events := ledger.View{Control: migrated.Control, Catalog: &ledgerpb.Catalog{EventCount: view.Catalog.EventCount}}
	if err := events.ScanEvents(reader, 0, func(event *ledgerpb.Event) bool {
		old.addSplit(event)
		return true
	}); err != nil {
		return nil, err
	}
	migrated.Control.Task, migrated.Catalog, err = convertTask(ctx, blobs, old)
	return migrated, err
}
