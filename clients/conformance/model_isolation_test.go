package conformance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["constant_model"].scenarios["served_model_isolation"] = checkServedModelIsolation
	suites["constant_model"].scenarios["diverged_round"] = checkDivergedRound
}

// checkServedModelIsolation requires that neither an evaluate function nor training in place changes the model to deploy.
func checkServedModelIsolation(t *testing.T, d *device) {
	_, expected := d.checkIn()
	requireServedSum := func(step string) {
		var version uint64
		var sum float64
		d.sendCommand("served")
		require.Value(fmt.Sscanf(d.readReply(), "model %d %g", &version, &sum))
		require.True(t, sum == expected, "after %s the served model's magnitudes add to %v, expected %v", step, sum, expected)
	}
	d.injectFaults(kindUpload, sendProblem(api.CodeTicketExpired))
	d.requireError(upload, string(api.CodeTicketExpired))
	requireServedSum("training")

	d.injectFaults(kindCheckIn, requestEvaluation(api.HeaderEvaluationURLs, ""))
	d.checkInAndEvaluate(noNaN)
	require.True(t, len(d.listPosts("evaluations")) > 0, "the client evaluated no model")
	requireServedSum("an evaluation")
}

// checkDivergedRound requires that a round neither uploads nor deploys a diverged model.
func checkDivergedRound(t *testing.T, d *device) {
	for _, step := range []string{"NaN", "1e30"} {
		d.sendCommand("round " + step)
		reply := d.readReply()
		require.True(t, strings.HasPrefix(reply, "error") && strings.Contains(reply, "tensor"),
			"step %s: the reply is %q, expected an error that names the tensor", step, reply)
	}
	d.requireMaxAttemptCount(kindUpload, 0)
	newRegistry(d).requireModel("deployed", "deployed %g", 0)
}
