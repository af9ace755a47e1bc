package replay

import (
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/migration/format4pb"
)

// The leader sends every byte of an Accept to every node, so an AcceptBatch command of format3 is abbreviated.
// Each Accept is relative to the previous one of its batch, with which it normally shares these values:
//
//   - Its generation, validated version, stamp, ingress and observed update count are XORed with the previous ones. Protobuf omits a zero.
//   - Its attempt is one byte with the length of the prefix that it shares, followed by the remainder.
//
// An observation of an earlier sequence number also loses the receipt, which only a Duplicate verdict needs.

// expandBatch restores the shared values of an abbreviated batch.
func expandBatch(batch *format4pb.AcceptBatch) error {
	var previous *format4pb.Accept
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

func xorSharedFields(accept, previous *format4pb.Accept) {
	accept.Generation ^= previous.GetGeneration()
	accept.ValidatedVersion ^= previous.GetValidatedVersion()
	accept.Update.Stamp ^= previous.GetUpdate().GetStamp()
	accept.Update.Ingress ^= previous.GetUpdate().GetIngress()
	if accept.Observation != nil {
		accept.Observation.AcceptedUpdateCount ^= previous.GetObservation().GetAcceptedUpdateCount()
	}
}
