package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// The leader sends every byte of an Accept to every node, so an AcceptBatch command is abbreviated.
// Each Accept is relative to the previous one of its batch, with which it normally shares these values:
//
//   - Its generation, validated version, stamp, ingress and observed update count are XORed with the previous ones. Protobuf omits a zero.
//   - Its attempt is one byte with the length of the prefix that it shares, followed by the remainder.
//
// An observation of an earlier sequence number also loses the receipt, which only a Duplicate verdict needs, except for its group.

const maxSharedPrefixBytes = 255

// EncodeCommand returns the Raft entry of command. Its format version defaults to FormatVersion.
func EncodeCommand(command *ledgerpb.Command) ([]byte, error) {
	command.FormatVersion = cmp.Or(command.FormatVersion, FormatVersion)
	batch := command.GetAcceptBatch()
	if batch == nil {
		return proto.Marshal(command)
	}
	command = proto.CloneOf(command)
	var previous *ledgerpb.Accept
	for index, accept := range command.GetAcceptBatch().Accepts {
		xorSharedFields(accept, previous)
		accept.Update.Attempt = abbreviateAttempt(accept.Update.Attempt, previous.GetUpdate().GetAttempt())
		if client := accept.Observation.GetClient(); client != nil && client.Sequence < accept.Sequence {
			client.BodyDigest, client.DeclaredDigest, client.Epoch, client.Balance = nil, 0, 0, 0
		}
		previous = batch.Accepts[index]
	}
	return proto.Marshal(command)
}

// expandBatch restores the shared values of an abbreviated batch.
func expandBatch(batch *ledgerpb.AcceptBatch) error {
	var previous *ledgerpb.Accept
	for _, accept := range batch.GetAccepts() {
		attempt, previousAttempt := accept.Update.GetAttempt(), previous.GetUpdate().GetAttempt()
		if len(attempt) == 0 || int(attempt[0]) > len(previousAttempt) {
			return fmt.Errorf("abbreviated attempt %x cannot follow attempt %x", attempt, previousAttempt)
		}
		accept.Update.Attempt = slices.Concat(previousAttempt[:attempt[0]], attempt[1:])
		xorSharedFields(accept, previous)
		previous = accept
	}
	return nil
}

func xorSharedFields(accept, previous *ledgerpb.Accept) {
	accept.Generation ^= previous.GetGeneration()
	accept.ValidatedVersion ^= previous.GetValidatedVersion()
	accept.Update.Stamp ^= previous.GetUpdate().GetStamp()
	accept.Update.Ingress ^= previous.GetUpdate().GetIngress()
	if accept.Observation != nil {
		accept.Observation.AcceptedUpdateCount ^= previous.GetObservation().GetAcceptedUpdateCount()
	}
}

func abbreviateAttempt(attempt, previous []byte) []byte {
	prefixLength := 0
	for prefixLength < min(len(attempt), len(previous), maxSharedPrefixBytes) && attempt[prefixLength] == previous[prefixLength] {
		prefixLength++
	}
	return append([]byte{byte(prefixLength)}, attempt[prefixLength:]...)
}
