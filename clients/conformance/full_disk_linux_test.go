package conformance

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	scenarios := suites["constant_model"].scenarios
	scenarios["unstorable_decision"] = checkUnstorableDecision
	scenarios["full_disk_withdrawal"] = checkWithdrawalOnFullDisk
	scenarios["full_disk_selection"] = checkPublishedWithdrawalOnFullDisk
	scenarios["full_disk_new_state"] = checkNewStateOnFullDisk
	scenarios["full_disk_new_task"] = checkFirstDownloadsOnFullDisk
	suites["packed_model"].scenarios["full_disk"] = checkNewModelOnFullDisk
}

// limitFileSize applies until the driver restarts. With 0, a file can only be created, truncated, renamed or deleted.
func (d *device) limitFileSize(byteCount int) {
	limit := unix.Rlimit{Cur: uint64(byteCount), Max: uint64(byteCount)}
	require.NoError(d.t, unix.Prlimit(d.process.Process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
}

// checkUnstorableDecision limits the size of the driver's files to less than an F32 model, and more than an I8 one.
func checkUnstorableDecision(t *testing.T, d *device) {
	if strings.HasSuffix(t.Name(), "/python") {
		t.Skip("the client has one database file, so the limit cannot fail only the write of a model")
	}
	g := newRegistry(d)
	g.encoding = api.EncodingI8
	g.offerModel("2")
	g.requireDecision("served", 2, 0, 3)
	d.limitFileSize(3 * d.cluster.task.ParameterCount)
	g.offerModel("3")
	g.requireDecision("incumbent", 2, 0, 3)
	g.requireModelAfterRestart(2)

	g.offerModel("1")
	g.requireDecision("incumbent", 2, 0, 3)
	d.limitFileSize(3 * d.cluster.task.ParameterCount)
	g.offerModel("1", api.HeaderWithdrawn, api.HeaderTrue)
	g.requireDecision("initial", 0, 0, 3)
	g.requireModelAfterRestart(0)
}

// checkFirstDownloadsOnFullDisk limits the files to less than the reference.
func checkFirstDownloadsOnFullDisk(t *testing.T, d *device) {
	d.setClockOffset(0)
	d.limitFileSize(d.cluster.task.ParameterCount)
	d.requireServedModel(t)
}

// checkNewStateOnFullDisk requires a check-in, and that no update is sent without being stored.
func checkNewStateOnFullDisk(t *testing.T, d *device) {
	d.requireReply("selected", "selected none")
	d.limitFileSize(0)
	d.checkIn()
	d.requireError(upload, "")
	d.requireMaxAttemptCount(kindUpload, 0)
	d.killDriver()
	d.requireServedModel(t)
}

// checkNewModelOnFullDisk requires a check-in and a refresh after the group's model and its base have changed.
func checkNewModelOnFullDisk(t *testing.T, d *device) {
	d.encoding = api.EncodingPacked
	d.injectPersistentFault(kindAsk, deferRequest(api.DeferralGroup))
	d.requireDeferredRound(api.DeferralGroup, 1, 1)
	d.trainUntilDifference(t)
	d.limitFileSize(0)
	d.injectFaults(kindDownload)
	d.trainUntilDifference(t)
	d.setClockOffset(2 * day)
	r := d.requireDeferredRound(api.DeferralGroup, 1, 1)
	require.True(t, r.source == "incumbent" || r.source == "initial", "the round is %+v, expected a model that needs no space", r)
}

func checkWithdrawalOnFullDisk(_ *testing.T, d *device) {
	g := newRegistry(d)
	g.offerModel("2")
	g.requireDecision("served", 2, 0, 3)
	d.limitFileSize(0)
	g.offerModel("1", api.HeaderWithdrawn, api.HeaderTrue)
	g.requireError("decide 3 0", "")
	g.requireModelAfterRestart(0)

	// The deletion does not apply to the next model.
	g.offerModel("1")
	g.requireDecision("served", 1, 0, 3)
	g.requireModelAfterRestart(1)
}

func checkPublishedWithdrawalOnFullDisk(_ *testing.T, d *device) {
	h := startStaticHost(d)
	h.publishModels(2)
	h.requireSelection("2", "served 1 2.00 2")
	d.limitFileSize(0)
	h.manifest.Withdrawals = []api.Withdrawal{{After: "e0", Last: "e1"}}
	h.publishModels(1)
	h.requireError(h.formatCommand("2"), "")
	h.requireStoredModel("initial 0 0.00")
	h.requireSelection("2", "served 1 1.00 2")
	h.requireStoredModel("incumbent 1 1.00")
}
