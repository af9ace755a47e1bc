package replicated

import (
	"context"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// UpgradeFormat raises the cluster's format to ledger.FormatVersion. A member that runs an earlier release then stops.
func (l *Ledger) UpgradeFormat(ctx context.Context) error {
	command := &ledgerpb.Command{FormatVersion: ledger.FormatVersion, Kind: &ledgerpb.Command_UpgradeFormat{UpgradeFormat: true}}
	_, err := l.Propose(ctx, command)
	return err
}

// encodeCommand addresses command to this task. Unless it has a format version, it gets that of the cluster.
func (l *Ledger) encodeCommand(ctx context.Context, command *ledgerpb.Command) (_ []byte, err error) {
	command.TaskNumber = l.taskNumber
	if command.FormatVersion == 0 {
		if command.FormatVersion, err = l.readFormatVersion(ctx); err != nil {
			return nil, err
		}
	}
	return ledger.EncodeCommand(command)
}

// readFormatVersion returns a version that the cluster has reached, or selects one if it has applied no command.
func (l *Ledger) readFormatVersion(ctx context.Context) (_ uint32, err error) {
	state := l.machine.latest.Load()
	if state.isMigrating {
		return ledger.BaseFormatVersion, nil
	}
	// A replica with a new disk has an empty state too.
	if state.defaultTask.view.Control.FormatVersion < ledger.BaseFormatVersion {
		if state, err = l.readState(ctx); err != nil {
			return 0, err
		}
	}
	if version := state.defaultTask.view.Control.FormatVersion; version >= ledger.BaseFormatVersion {
		return version, nil
	}
	return l.selectFirstFormat(ctx), ctx.Err()
}
