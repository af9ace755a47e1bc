package conformance

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	entries "github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["constant_model"].scenarios["offer_without_entry"] = checkOfferWithoutEntry
	suites["constant_model"].scenarios["withdrawal_before_expiry"] = checkWithdrawalBeforeExpiredURL
	suites["constant_model"].scenarios["withdrawal_with_pending_upload"] = checkWithdrawalWithPendingUpload
}

// checkOfferWithoutEntry requires that a model of a node of release 0.3 is stored under an entry that a rollback can withdraw.
func checkOfferWithoutEntry(_ *testing.T, d *device) {
	g := newRegistry(d)
	const group, version = 27, 1<<40 + 11
	for index, step := range []struct {
		headers  []string
		expected entries.ID
	}{
		{nil, entries.ID{Group: group, Version: version}},
		{[]string{api.HeaderModelGroup, "12"}, entries.ID{Group: 12, Version: version}},
		{[]string{api.HeaderModelGroup, "12", "Acfl-Model-Version", "26"}, entries.ID{Group: 12, Version: 26}},
		{[]string{api.HeaderModelGroup, "0"}, entries.ID{}},
	} {
		offset := float64(2 * (index + 1))
		g.offerModel(fmt.Sprint(offset), append(step.headers,
			api.HeaderEntry, "", api.HeaderGroup, strconv.Itoa(group), api.HeaderVersion, strconv.Itoa(version))...)
		g.requireDecision("served", offset, 0, offset)
		g.killDriver()
		g.clearAttempts()
		g.requireDecision("fine_tuned", offset+1, 1, offset+1, offset+1)
		g.requireCheckInHeader(api.HeaderIncumbent, step.expected.String())
		g.clearAttempts()
		g.requireDecision("incumbent", offset+1, 0, offset+1)
		g.requireCheckInHeader(api.HeaderIncumbent, step.expected.String())
	}
}

// checkWithdrawalBeforeExpiredURL withdraws the model only in replies whose training URL has expired. The last check-in of
// the round does not state that it decides, so no node repeats the withdrawal.
func checkWithdrawalBeforeExpiredURL(t *testing.T, d *device) {
	g := newRegistry(d)
	g.offerModel("2")
	g.requireDecision("served", 2, 0, 2)
	var withdrawalCount atomic.Int64
	d.injectPersistentFault(kindCheckIn, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Header.Get(api.HeaderDecide) == "" {
			node.ServeHTTP(w, r)
			return
		}
		withdrawalCount.Add(1)
		setReplyHeaders(api.HeaderWithdrawn, api.HeaderTrue, api.HeaderTrainingURL, api.ModelsPath+"expired")(w, r, node)
	})
	g.requireDecision("served", 0, 0, 2)
	require.True(t, withdrawalCount.Load() > 0, "no reply has withdrawn the model")
	g.requireModelAfterRestart(0)
}

// checkWithdrawalWithPendingUpload requires that a withdrawal and a deferral reach a device whose upload keeps failing.
func checkWithdrawalWithPendingUpload(t *testing.T, d *device) {
	g := newRegistry(d)
	for _, isDeferred := range []bool{false, true} {
		d.killDriver()
		g.offerModel("2")
		g.requireDecision("served", 2, 0, 2)
		d.injectPersistentFault(kindUpload, sendProblem(api.CodeForbidden))
		d.requireError(fmt.Sprintf("decide %v 0", g.initialValue+2), string(api.CodeForbidden))
		d.killDriver()
		if isDeferred {
			d.retryTimeout = time.Millisecond
			d.injectPersistentFault(kindUpload, sendProblem(api.CodeRateLimited))
			d.injectFaults(kindAsk, deferRequest(api.DeferralQuota, api.HeaderWithdrawn, api.HeaderTrue, "Retry-After", "600"))
			d.requireReply("round", "round 0 600")
		} else {
			d.injectFaults(kindAsk, setReplyHeaders(api.HeaderWithdrawn, api.HeaderTrue))
			d.requireError("round", string(api.CodeForbidden))
		}
		g.requireModelAfterRestart(0)
	}
	d.killDriver()
	g.offerModel("2")
	d.sendCommand(resume)
	// readReply would count a receipt that no node has issued.
	require.True(t, d.output.Scan() && strings.HasPrefix(d.output.Text(), "receipt"), "the outbox has lost the update")
}
