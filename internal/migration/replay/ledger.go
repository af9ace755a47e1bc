// Package replay applies the log entries that releases up to 0.3.1 wrote, in ledger formats 1 to 4.
//
// The nodes of such a cluster stop at different log indexes. Each must reach the state that its peers computed with
// the earlier release, so this is a copy of that release's state machine, and its writes must never change.
package replay

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// The releases that wrote the formats are 0.1.x, 0.2.0, 0.3.0 and 0.3.1. The stored state has the highest one that was applied to it.
const (
	format1 = iota + 1
	format2
	format3
	format4
)

// errRejected is wrapped by the result of a command that was refused and changed nothing.
var errRejected = errors.New("rejected by the ledger")

func newRejection(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errRejected, fmt.Sprintf(format, arguments...))
}

// Ledger is the state of one task. It caches all stored state but the clients, events, samples and outcomes.
// It is not safe for concurrent use.
type Ledger struct {
	view        View
	openUpdates []*format4pb.Update
	// The keys of the stored update batches, which Publish deletes.
	openKeys, sealedKeys [][]byte
}

// New returns an empty ledger.
func New() *Ledger {
	return &Ledger{view: View{
		successors: map[uint64]uint64{},
		Control:    &format4pb.Control{FormatVersion: format1},
		Catalog:    &format4pb.Catalog{},
		Counters:   &format4pb.Counters{},
	}}
}

// GetView returns a shallow copy of the current state.
func (l *Ledger) GetView() *View {
	view := l.view
	return &view
}

// Load replaces the cached state with the one that reader holds.
func (l *Ledger) Load(reader kv.Reader) error {
	*l = *New()
	if err := errors.Join(readRecord(reader, countersKey, l.view.Counters), readRecord(reader, controlKey, l.view.Control),
		readRecord(reader, catalogKey, l.view.Catalog)); err != nil {
		return err
	}
	if err := errors.Join(l.loadLineage(reader), l.loadSealedReports(reader)); err != nil {
		return err
	}
	return scanRecords(reader, []byte{updateBatchPrefix}, nil, func(key []byte, batch *format4pb.UpdateBatch) bool {
		if batch.Epoch == l.view.getOpenEpoch() {
			l.openUpdates = append(l.openUpdates, batch.Updates...)
			l.openKeys = append(l.openKeys, slices.Clone(key))
		} else {
			l.view.SealedUpdates = append(l.view.SealedUpdates, batch.Updates...)
			l.sealedKeys = append(l.sealedKeys, slices.Clone(key))
		}
		return true
	})
}

func decodeCommand(encoded []byte) (*format4pb.Command, error) {
	command := &format4pb.Command{}
	if err := proto.Unmarshal(encoded, command); err != nil {
		return nil, fmt.Errorf("decode ledger command: %w", err)
	}
	if command.FormatVersion >= format3 {
		return command, expandBatch(command.GetAcceptBatch())
	}
	return command, nil
}

func (l *Ledger) applyCommand(store kv.Store, command *format4pb.Command) error {
	var err error
	switch kind := command.Kind.(type) {
	case *format4pb.Command_AcceptBatch:
		err = l.acceptBatch(store, kind.AcceptBatch)
	case *format4pb.Command_Report:
		err = l.addReport(store, kind.Report)
	case *format4pb.Command_Seal:
		err = l.sealEpoch(store, kind.Seal)
	case *format4pb.Command_Publish:
		err = l.publishEpoch(store, kind.Publish, command.FormatVersion)
	case *format4pb.Command_CreateTask:
		err = l.createTask(store, kind.CreateTask, command.TaskNumber, command.FormatVersion)
	case *format4pb.Command_Part:
		if kind.Part.Last {
			return l.applyParts(store, kind.Part)
		}
		writeRecord(store, buildPartKey(kind.Part.Index), kind.Part)
	case *format4pb.Command_Import:
		err = l.importRecords(store, kind.Import)
	case *format4pb.Command_AbortImport:
		err = l.abortImport(store, kind.AbortImport.Namespace, command.FormatVersion)
	case *format4pb.Command_SubmitOperation:
		err = l.submitOperation(store, kind.SubmitOperation)
	case *format4pb.Command_ChangeClient:
		err = l.changeClient(store, kind.ChangeClient, command.FormatVersion)
	case *format4pb.Command_EndGeneration:
		l.updateControl(store, func(control *format4pb.Control) { control.Generation++ })
	default:
		err = errors.New("ledger command has an unknown kind")
	}
	return l.finishCommand(store, command.FormatVersion, err)
}

// finishCommand ignores a rejection, and raises the stored format version after a success.
func (l *Ledger) finishCommand(store kv.Store, formatVersion uint32, err error) error {
	if errors.Is(err, errRejected) {
		return nil
	}
	if err == nil && formatVersion > l.view.Control.FormatVersion {
		l.updateControl(store, func(control *format4pb.Control) { control.FormatVersion = formatVersion })
	}
	return err
}

// ApplyVoters starts a new membership generation if the voters' node IDs changed.
func (l *Ledger) ApplyVoters(store kv.Store, voters []uint64) error {
	if !slices.Equal(voters, l.view.Control.Voters) {
		l.updateControl(store, func(control *format4pb.Control) {
			control.Voters = slices.Clone(voters)
			control.Generation++
		})
	}
	return nil
}

// updateControl modifies a copy, because earlier views share the current record.
func (l *Ledger) updateControl(store kv.Store, modify func(*format4pb.Control)) {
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
