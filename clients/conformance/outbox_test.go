package conformance

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// decodeLastDelta returns the delta of the last upload, as a node reads it.
func (d *device) decodeLastDelta() (delta []float32, servedLoss *float32) {
	// After a transient refusal, the last attempt only asks for the receipt.
	attempts := d.listAttempts(kindUpload)
	for len(attempts[len(attempts)-1].body) == 0 {
		attempts = attempts[:len(attempts)-1]
	}
	update := require.Value(d.cluster.task.ParseUpdate(attempts[len(attempts)-1].body))
	delta = make([]float32, d.cluster.task.ParameterCount)
	update.AddTo(delta, 1)
	return delta, update.ServedLoss
}

// checkDelta trains in place. A held-out loss that is out of range must not discard the update.
func checkDelta(t *testing.T, d *device) {
	for index, loss := range []string{"2.5", "2e6", "NaN"} {
		d.checkIn()
		d.requireReceipt("upload 0.25 "+loss, index+1)
		delta, servedLoss := d.decodeLastDelta()
		if low, high := slices.Min(delta), slices.Max(delta); math.Abs(float64(low)-0.25) > 1e-5 || high-low > 1e-5 {
			t.Errorf("the delta ranges from %v to %v, expected 0.25", low, high)
		}
		if isReported := servedLoss != nil && *servedLoss == 2.5; isReported != (index == 0) {
			t.Errorf("loss %s: served_loss is reported = %v", loss, isReported)
		}
	}
}

// checkCrash kills the process once before its update reaches a node, and once after the update is accepted.
func checkCrash(t *testing.T, d *device) {
	for index, isAccepted := range []bool{false, true} {
		d.checkIn()
		process := d.process.Process
		var killProcess fault = func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			_ = process.Kill()
			withholdReply(w, r, node)
		}
		if isAccepted {
			killProcess = replaceReply(killProcess)
		}
		d.injectFaults(kindUpload, killProcess)
		if d.sendCommand(upload); d.output.Scan() {
			t.Fatalf("the reply is %q, expected none from a killed driver", d.output.Text())
		}
		d.killDriver()
		d.requireReceipt(resume, index+1)
		d.requireIdenticalUploads(2)
	}
	d.killDriver()
	d.requireReply(resume, "empty")
}

// checkReinstallation runs two installations with one client ID.
func checkReinstallation(t *testing.T, old *device) {
	current := old.installAgain()
	old.checkIn()
	old.requireReceipt(upload, 1)
	current.checkIn()
	current.requireReceipt("upload 1 1", 2)
	// Sequence 2 conflicts, which proves that this body was not applied. The Go client, which C wraps, never renumbers.
	if strings.HasSuffix(t.Name(), "/go") || strings.HasSuffix(t.Name(), "/c") {
		old.requireError("upload 2 1", "sequence_conflict")
		old.requireReply(resume, "empty")
		old.checkIn()
	}
	old.requireReceipt("upload 2 1", 3)
	old.requireReceipt("upload 3 1", 4)
	// Sequence 3 is superseded, which proves nothing.
	current.requireError("upload 4 1", "sequence_superseded")
	current.requireReply(resume, "empty")
	current.checkIn()
	current.injectFaults(kindUpload)
	current.requireReceipt(upload, 5)
	current.requireIdenticalUploads(1)
}
