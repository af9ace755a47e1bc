package ledger

import (
	"fmt"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// A replica may apply a command long after its peers did, with another release. So the writes of a command depend only on
// the stored format version, and a replica stops at a version that it does not know.
//
// Every command has the version that its proposer saw. The first one with FormatVersion raises the stored version of all tasks,
// and the rules of that version apply from then on, also to commands that were proposed earlier.
const (
	// BaseFormatVersion is the format of release 0.4.0, and the result of package migration.
	// Its records are valid in FormatVersion.
	BaseFormatVersion = 5
	// FormatVersion is the format of a new cluster, and of one whose members all run this release.
	FormatVersion = 6
)

// HasFormat6 reports whether the rules, commands and fields of format 6 are in effect. No member runs release 0.4.0 then.
func (v *View) HasFormat6() bool { return v.Control.FormatVersion >= FormatVersion }

func newFormatError(subject string, version uint32) error {
	return fmt.Errorf("%s has format version %d, expected %d to %d; upgrade this node",
		subject, version, BaseFormatVersion, FormatVersion)
}

// upgradeFormat raises the stored version of every task to FormatVersion.
func (s *Set) upgradeFormat(store kv.Store) {
	s.defaultLedger.upgradeFormat(store)
	for _, task := range s.list.Tasks {
		s.named[task.Number].upgradeFormat(GetKeyPrefix(task.Number).WrapStore(store))
	}
}

func (l *Ledger) upgradeFormat(store kv.Store) {
	if !l.view.HasFormat6() {
		l.updateControl(store, func(control *ledgerpb.Control) {
			control.FormatVersion = FormatVersion
			// Format 5 has no record of whether the repair after a change of the voters has ended.
			if control.Generation > 1 {
				l.view.scheduleRepair(control)
			}
		})
	}
}
