package conformance

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["constant_model"].scenarios["offer_without_entry"] = checkOfferWithoutEntry
	suites["constant_model"].scenarios["withdrawal_before_expiry"] = checkWithdrawalBeforeExpiredURL
}

// checkOfferWithoutEntry requires that a model of a node of release 0.3 is stored under an entry that a rollback can withdraw.
func checkOfferWithoutEntry(_ *testing.T, d *device) {
	g := newRegistry(d)
	const group, version = 7, 1 << 40
	g.offerModel("2", api.HeaderEntry, "", api.HeaderGroup, strconv.Itoa(group), api.HeaderVersion, strconv.Itoa(version))
	g.requireDecision("served", 2, 0, 2)
	g.killDriver()
	g.clearAttempts()
	g.requireDecision("fine_tuned", 3, 1, 3, 3)
	g.requireCheckInHeader(api.HeaderIncumbent, api.FormatEntry(group, version, 0))
	g.clearAttempts()
	g.requireDecision("incumbent", 3, 0, 3)
	g.requireCheckInHeader(api.HeaderIncumbent, api.FormatEntry(group, version, 0))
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
