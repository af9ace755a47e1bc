package conformance

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	scenarios := suites["constant_model"].scenarios
	for name, kind := range map[string]requestKind{"no_withdrawal": "", "withdrawn_in_ask": kindAsk, "withdrawn_in_check_in": kindCheckIn} {
		scenarios["failed_round_"+name] = func(_ *testing.T, d *device) { checkFailureAtEachStep(newFailingDevice(d), kind) }
	}
	scenarios["failed_round_after_separate_ask"] = checkFailureAfterSeparateAsk
}

// failingDevice runs rounds of the command paced, whose loss is lowest where w[0] is 0.
type failingDevice struct {
	registry
	// hasLearner is false in Go and C, whose application loads the deployed model after an error.
	hasLearner bool
	// The offer has a lower loss than the incumbent, and the incumbent than the initial model.
	incumbentOffset, offerOffset float64
}

func newFailingDevice(d *device) failingDevice {
	g := newRegistry(d)
	return failingDevice{g, slices.Contains([]string{"python", "java"}, path.Base(d.t.Name())), -g.initialValue / 2, -g.initialValue}
}

// deployIncumbent replaces any deployed model, and then offers a better one. headers are those of that offer.
func (d failingDevice) deployIncumbent(headers ...string) {
	d.injectFaults(kindAsk)
	d.offerModel(fmt.Sprint(d.incumbentOffset), api.HeaderWithdrawn, api.HeaderTrue)
	d.runPacedRound("")
	d.requireModelInUse(d.incumbentOffset)
	d.offerModel(fmt.Sprint(d.offerOffset), headers...)
}

func (d failingDevice) requireModelInUse(expectedOffset float64) {
	d.t.Helper()
	d.requireModel("deployed", "deployed %g", expectedOffset)
	if d.hasLearner {
		d.requireModel("learner", "learner %g", expectedOffset)
	}
}

// requireModelAfterNextFailure runs a round whose first request fails, in a new client.
func (d failingDevice) requireModelAfterNextFailure(expectedOffset float64) {
	d.t.Helper()
	if d.hasLearner {
		d.requireReply("reopen", "ok")
	} else {
		d.killDriver()
	}
	d.injectFaults(kindAsk, sendProblem(api.CodeForbidden))
	d.requireError("paced none top_1 1", string(api.CodeForbidden))
	d.requireModelInUse(expectedOffset)
}

// checkFailureAtEachStep requires that a failed round leaves the incumbent in use, or the initial model once a reply of
// withdrawingKind has withdrawn the incumbent.
func checkFailureAtEachStep(d failingDevice, withdrawingKind requestKind) {
	// runRound returns false if the round has succeeded.
	runRound := func(failingKind requestKind, failure string, canLoad bool) bool {
		d.t.Logf("failing request %q, failing call %q", failingKind, failure)
		var isWithdrawn atomic.Bool
		if withdrawingKind == kindCheckIn {
			d.deployIncumbent(api.HeaderWithdrawn, api.HeaderTrue)
		} else {
			d.deployIncumbent()
		}
		if withdrawingKind == kindAsk {
			d.injectFaults(kindAsk, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				isWithdrawn.Store(true)
				setReplyHeaders(api.HeaderWithdrawn, api.HeaderTrue)(w, r, node)
			})
		}
		if failingKind != "" {
			d.injectFaults(failingKind, sendText(http.StatusRequestEntityTooLarge, "too large"))
		}
		d.sendCommand("paced " + failure + " top_1 1")
		if !strings.HasPrefix(d.readReply(), "error") {
			d.requireModelInUse(d.offerOffset)
			return false
		}
		expectedOffset := d.incumbentOffset
		hasOffer := failingKind != kindCheckIn && len(d.listAttempts(kindCheckIn)) > 0
		switch {
		case failingKind == kindUpload && !d.hasLearner:
			expectedOffset = d.offerOffset // Go and C return the round together with this error.
		case isWithdrawn.Load() || withdrawingKind == kindCheckIn && hasOffer:
			expectedOffset = 0
		}
		if canLoad {
			d.requireModelInUse(expectedOffset)
		}
		// A learner that has refused its previous model is repaired only after a withdrawal.
		if canLoad || expectedOffset == 0 {
			d.requireModelAfterNextFailure(expectedOffset)
		}
		return true
	}
	for _, kind := range []requestKind{kindAsk, kindCheckIn, kindUpload} {
		require.True(d.t, runRound(kind, "none", true), "the round succeeded although its %s failed", kind)
	}
	for _, callback := range []string{"signature", "evaluation", "training"} {
		require.True(d.t, runRound("", callback, true), "the round succeeded although its %s failed", callback)
	}
	if !d.hasLearner {
		return
	}
	number := 1
	for ; runRound("", fmt.Sprintf("%d-%d", number, number), true); number++ {
		if withdrawingKind != "" {
			runRound("", fmt.Sprintf("%d-1000", number), false)
		}
	}
	require.True(d.t, number > 5, "the round succeeded although call %d of the learner failed", number)
}

func checkFailureAfterSeparateAsk(t *testing.T, base *device) {
	if path.Base(t.Name()) != "python" {
		t.Skip("the driver has no command ask")
	}
	d := newFailingDevice(base)
	d.deployIncumbent()
	d.injectFaults(kindAsk, setReplyHeaders(api.HeaderWithdrawn, api.HeaderTrue))
	d.requireReply("ask", "ok")
	d.requireModelAfterNextFailure(0)
}
