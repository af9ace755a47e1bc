package ledger

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// The format versions. A command that carries a catalog, adds a task, aborts an import or has the time of a block change has the latest one,
// an abbreviated AcceptBatch has Format3, and every other command has the first.
// The stored state has the highest version that was applied to it, and a replica stops at one that it does not know.
//
// A replica may apply a command long after its peers did, with a later release. So the writes of a command are
// a function of the command and the stored version, and never change between releases.
const (
	// Format1 was written by release 0.1.x.
	Format1 = 1
	// Format2 was written by release 0.2.0, the earliest release that may share a cluster with this one.
	Format2 = 2
	// Format3 was written by release 0.3.0.
	Format3 = 3
	// Format4 is written by this release.
	Format4 = 4

	latestFormat = Format4
)

// IsFormatActive reports whether a catalog of that format version, or a later one, has been applied.
//
// Until then, nodes of the previous release may apply any command, hold any payload and compute any epoch, so a node
// must accept and write only what they can read. From then on none of them applies another command. The result is the
// same on every replica at one log index, and a view that lags errs only towards false.
func (v *View) IsFormatActive(version uint32) bool {
	return v.Control.FormatVersion >= version
}

func checkFormatVersion(subject string, version uint32) error {
	if version < Format1 || version > latestFormat {
		return fmt.Errorf("%s has format version %d, expected %d to %d; upgrade this node", subject, version, Format1, latestFormat)
	}
	return nil
}

// EncodeCommand returns the Raft entry of command, without the abbreviation of View.EncodeCommand.
func EncodeCommand(command *ledgerpb.Command) ([]byte, error) {
	command.FormatVersion = Format1
	if command.GetCreateTask() != nil || command.GetPublish() != nil || command.GetAddTask() != nil || command.GetPart() != nil || command.GetAbortImport() != nil ||
		command.GetChangeClient().GetUnixMilliseconds() != 0 || command.GetEndGeneration() != nil {
		command.FormatVersion = latestFormat
	}
	return proto.Marshal(command)
}
