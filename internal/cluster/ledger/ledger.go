// Package ledger is the replicated state machine: it deduplicates updates, assigns them to epochs,
// and holds the catalog of seeds and the events.
//
// It is deterministic: it uses no clock, goroutine, floating point or map iteration order.
// Vectors are computed elsewhere, once, and appear here only as digests.
//
// Epochs advance in a fixed cycle. With the catalog at version v, updates are accepted into epoch v+1.
// Seal fixes that set and opens v+2. Publish then moves the catalog to v+1, and only then can v+2 be sealed.
// A Seal can hold the updates of some groups for a later one (hold.go).
package ledger

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// ErrRejected is wrapped by the result of a command that was refused and changed nothing.
var ErrRejected = errors.New("rejected by the ledger")

func newRejection(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrRejected, fmt.Sprintf(format, arguments...))
}

// Ledger is the state of one task. It caches all stored state but the clients, events, samples and outcomes.
// It is not safe for concurrent use.
type Ledger struct {
	view View
	// openKeys are the keys of view.UnsealedBatches, and sealedKeys those of the batches that Publish deletes.
	openKeys, sealedKeys [][]byte
	clientWrites         clientWrites
}

// New returns an empty ledger.
func New() *Ledger {
	return &Ledger{view: View{
		Control: &ledgerpb.Control{},
		Catalog: &ledgerpb.Catalog{},
	}}
}

// GetView returns the current state. Later commands do not modify it.
func (l *Ledger) GetView() *View {
	view := l.view
	return &view
}

// Load replaces the cached state with the one that reader holds.
func (l *Ledger) Load(reader kv.Reader) error {
	*l = *New()
	counters, err := ReadCounters(reader)
	if err != nil {
		return err
	}
	l.view.Counters = counters
	l.invalidateObservations()
	if err := errors.Join(readRecord(reader, controlKey, l.view.Control), readRecord(reader, catalogKey, l.view.Catalog)); err != nil {
		return err
	}
	if version := l.view.Control.FormatVersion; version > FormatVersion {
		return newFormatError("stored ledger", version)
	}
	if err := errors.Join(l.loadLineage(reader), l.loadSealedReports(reader), l.loadFormerCatalogs(reader)); err != nil {
		return err
	}
	return scanRecords(reader, []byte{updateBatchPrefix}, nil, func(key []byte, batch *ledgerpb.UpdateBatch) bool {
		l.addBatch(slices.Clone(key), batch)
		return true
	})
}

// Result is the result of a command.
type Result struct {
	// Rejection wraps ErrRejected if the command was refused.
	Rejection error
	// Verdicts has one element for each Accept of an AcceptBatch.
	Verdicts []Verdict
}

func decodeCommand(encoded []byte) (*ledgerpb.Command, error) {
	command := &ledgerpb.Command{}
	if err := proto.Unmarshal(encoded, command); err != nil {
		return nil, fmt.Errorf("decode ledger command: %w", err)
	}
	if command.FormatVersion < BaseFormatVersion || command.FormatVersion > FormatVersion {
		return nil, newFormatError("ledger command", command.FormatVersion)
	}
	return command, expandBatch(command.GetAcceptBatch())
}

func (l *Ledger) applyCommand(store kv.Store, command *ledgerpb.Command) (Result, error) {
	var result Result
	var err error
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_AcceptBatch:
		result.Verdicts, err = l.acceptBatch(store, kind.AcceptBatch)
	case *ledgerpb.Command_Report:
		err = l.addReport(store, kind.Report)
	case *ledgerpb.Command_Seal:
		err = l.sealEpoch(store, kind.Seal)
	case *ledgerpb.Command_Publish:
		err = l.publishEpoch(store, kind.Publish)
	case *ledgerpb.Command_CreateTask:
		err = l.createTask(store, kind.CreateTask, command.TaskNumber)
	case *ledgerpb.Command_ReplaceTask:
		err = l.replaceTask(store, kind.ReplaceTask)
	case *ledgerpb.Command_Part:
		if kind.Part.Last {
			return l.applyParts(store, kind.Part)
		}
		writeRecord(store, buildPartKey(kind.Part.Index), kind.Part)
	case *ledgerpb.Command_Import:
		err = l.importRecords(store, kind.Import)
	case *ledgerpb.Command_AddRetention:
		err = l.addRetention(store, kind.AddRetention)
	case *ledgerpb.Command_DeleteRetention:
		l.deleteRetention(store, kind.DeleteRetention.Id)
	case *ledgerpb.Command_RecordBackup:
		l.updateControl(store, func(control *ledgerpb.Control) { control.VerifiedBackupUnixMilliseconds = kind.RecordBackup })
	case *ledgerpb.Command_RecordPublication:
		err = l.recordPublication(store, kind.RecordPublication)
	case *ledgerpb.Command_RestartEpoch:
		err = l.restartEpoch(store, kind.RestartEpoch)
	case *ledgerpb.Command_RequestSeal:
		l.requestSeal(store, kind.RequestSeal)
	case *ledgerpb.Command_SubmitAdvance:
		err = l.submitAdvance(store, kind.SubmitAdvance)
	case *ledgerpb.Command_SubmitOperation:
		err = l.submitOperation(store, kind.SubmitOperation)
	case *ledgerpb.Command_ChangeClient:
		err = l.changeClient(store, kind.ChangeClient)
	case *ledgerpb.Command_CompleteRepair:
		err = l.completeRepair(store, kind.CompleteRepair)
	case *ledgerpb.Command_UpgradeFormat:
		// Set.Apply has raised the version.
	case *ledgerpb.Command_MigrationPart:
		err = newRejection("the ledger is already migrated")
	default:
		err = errors.New("ledger command has an unknown kind; upgrade this node")
	}
	return l.finishCommand(store, result, err)
}

// finishCommand turns a rejection into a Result, and gives a ledger without a format version the base one after a success.
func (l *Ledger) finishCommand(store kv.Store, result Result, err error) (Result, error) {
	if errors.Is(err, ErrRejected) {
		return Result{Rejection: err}, nil
	}
	if err == nil && l.view.Control.FormatVersion < BaseFormatVersion {
		l.updateControl(store, func(control *ledgerpb.Control) { control.FormatVersion = BaseFormatVersion })
	}
	return result, err
}

// ApplyVoters starts a new membership generation if the voters' node IDs changed.
func (l *Ledger) ApplyVoters(store kv.Store, voters []uint64) error {
	if !slices.Equal(voters, l.view.Control.Voters) {
		l.updateControl(store, func(control *ledgerpb.Control) {
			control.Voters = slices.Clone(voters)
			control.Generation++
			if l.view.HasFormat6() {
				l.view.scheduleRepair(control)
			}
		})
	}
	return nil
}

// applyAnnouncement starts a new membership generation when the margin becomes required, which fences the writes that waived it.
func (l *Ledger) applyAnnouncement(store kv.Store, isAnnounced bool) {
	if isAnnounced != l.view.Control.RequiresMargin {
		l.updateControl(store, func(control *ledgerpb.Control) {
			if control.RequiresMargin = isAnnounced; isAnnounced {
				control.Generation++
			}
		})
	}
}

// updateControl modifies a copy, because earlier views share the current record.
func (l *Ledger) updateControl(store kv.Store, modify func(*ledgerpb.Control)) {
	control := proto.CloneOf(l.view.Control)
	modify(control)
	l.view.Control = control
	writeRecord(store, controlKey, control)
}

func (l *Ledger) checkGeneration(generation uint64) error {
	if current := l.view.Control.Generation; generation != current {
		return newRejection("membership generation is %d, not %d", current, generation)
	}
	return nil
}
