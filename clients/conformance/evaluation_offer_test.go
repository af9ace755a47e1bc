package conformance

import (
	"testing"

	"github.com/acfl/acfl/api"
)

// checkRoundWithoutHeldOutData requires that such a round does not offer to evaluate.
func checkRoundWithoutHeldOutData(t *testing.T, d *device) {
	d.requireReply("round", "round 1 0")
	d.cluster.receiptCount.Add(1)
	if d.listAttempts(kindCheckIn)[0].Header.Get(api.HeaderEvaluate) != "" {
		t.Errorf("the check-in has the header %s", api.HeaderEvaluate)
	}
}
