package ledger

import (
	"fmt"
)

// FormatVersion is the version of every command, and of the stored state once a command has been applied to it.
//
// A replica may apply a command long after its peers did, with a later release. So the writes of a command
// never change within a version, and a replica stops at a version that it does not know.
const FormatVersion = 5

func newFormatError(subject string, version uint32) error {
	return fmt.Errorf("%s has format version %d, expected %d; upgrade this node", subject, version, FormatVersion)
}
