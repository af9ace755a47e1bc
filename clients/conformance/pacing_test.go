package conformance

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

const day = api.RefreshIntervalSeconds

// pacedRound is the reply to the command paced.
type pacedRound struct {
	sequence, delaySeconds                        int
	reason, source                                string
	gradientCount, trainingCount, metricCallCount int
	metricsError                                  string
}

// runPacedRound clears the record of requests, keeps their faults, and runs the command paced.
func (d *device) runPacedRound(arguments string) (r pacedRound) {
	d.t.Helper()
	d.clearAttempts()
	d.sendCommand("paced " + cmp.Or(arguments, "none top_1 1"))
	reply := d.readReply()
	result, metricsError, _ := strings.Cut(reply, ";")
	_, err := fmt.Sscanf(result, "paced %d %d %s %s %d %d %d",
		&r.sequence, &r.delaySeconds, &r.reason, &r.source, &r.gradientCount, &r.trainingCount, &r.metricCallCount)
	require.True(d.t, err == nil, "the reply to paced is %q, expected a round", reply)
	r.metricsError = strings.TrimSpace(metricsError)
	return r
}

func (d *device) requireInvitedRound() pacedRound {
	d.t.Helper()
	r := d.runPacedRound("")
	require.True(d.t, r.sequence > 0 && r.reason == "none" && r.delaySeconds == 0 && r.gradientCount == 1,
		"the round is %+v, expected an upload", r)
	return r
}

// requireDeferredRound requires a round without a signature or training, with these numbers of requests.
func (d *device) requireDeferredRound(reason api.DeferralReason, askCount, checkInCount int) pacedRound {
	d.t.Helper()
	r := d.runPacedRound("")
	require.True(d.t, r.sequence == 0 && r.reason == string(reason) && r.delaySeconds > 0 && r.gradientCount+r.trainingCount == 0,
		"the round is %+v, expected the deferral %q without a gradient or training", r, reason)
	asks, checkIns := d.listAttempts(kindAsk), d.listPosts("checkins")
	require.True(d.t, len(asks) == askCount && len(checkIns) == checkInCount,
		"the client sent %d asks and %d check-ins, expected %d and %d", len(asks), len(checkIns), askCount, checkInCount)
	for _, a := range append(asks, checkIns...) {
		require.True(d.t, len(a.body) == 0, "a deferred round sent a check-in of %d bytes", len(a.body))
	}
	d.requireMaxAttemptCount(kindUpload, 0)
	if checkInCount == 0 {
		d.requireMaxAttemptCount(kindMetrics, 0)
	}
	return r
}

func (d *device) setClockOffset(seconds int) { d.requireReply(fmt.Sprint("clock ", seconds), "ok") }

func (d *device) changeSettings(admin *client.Admin, settings string) {
	require.Value(admin.Operate(d.t.Context(), api.Operation{Type: api.EventSettings, Settings: []byte(settings)}))
}

// setReplyHeaders forwards a request, and sets headers of its reply. It takes alternating names and values.
// An empty value removes the header.
func setReplyHeaders(headers ...string) fault {
	return func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		reply := recordReply(r, node)
		for index := 0; index < len(headers); index += 2 {
			if reply.Header().Del(headers[index]); headers[index+1] != "" {
				reply.Header().Set(headers[index], headers[index+1])
			}
		}
		replayReply(reply)(w, r, node)
	}
}

func deferRequest(reason api.DeferralReason, headers ...string) fault {
	return setReplyHeaders(append(headers, api.HeaderNextUpload, "600", api.HeaderDeferral, string(reason), api.HeaderInvitation, "")...)
}

// checkInvitation also requires that a captive portal's reply to the ask is no invitation.
func checkInvitation(t *testing.T, d *device) {
	d.createOwnTask()
	d.injectFaults(kindAsk, sendText(http.StatusOK, "<html>Sign in</html>"), setReplyHeaders(api.HeaderInvitation, "opaque"))
	d.requireInvitedRound()
	asks, checkIn := d.listAttempts(kindAsk), d.listPosts("checkins")[0]
	require.True(t, len(asks) == 2, "the client sent %d asks, expected 2", len(asks))
	require.True(t, len(asks[1].body) == 0 && asks[1].arrivalTime.Before(checkIn.arrivalTime), "the round did not ask first")
	require.True(t, asks[1].Header.Get(api.HeaderLocale) == "de-CH", "the ask has no locale")
	require.True(t, checkIn.Header.Get(api.HeaderInvitation) == "opaque", "the check-in does not echo the invitation")
}

func checkDailyRefresh(t *testing.T, d *device) {
	d.changeSettings(d.createOwnTask(), `{"pacing":{"min_upload_interval_s":3600}}`)
	d.requireInvitedRound()
	r := d.requireDeferredRound(api.DeferralInterval, 1, 0)
	require.True(t, r.source == "incumbent" && r.delaySeconds > 3000, "the round is %+v, expected the incumbent for about an hour", r)
	d.killDriver()
	d.setClockOffset(day - 3600)
	d.requireDeferredRound(api.DeferralInterval, 1, 0)
	// The second offset sets the clock back.
	for _, offset := range []int{day + 3600, 0} {
		d.setClockOffset(offset)
		r = d.requireDeferredRound(api.DeferralInterval, 1, 1)
		require.True(t, r.source == "served", "the refresh deployed the %s model, expected the served one", r.source)
		d.requireDeferredRound(api.DeferralInterval, 1, 0)
	}
}

// checkEarlyRefresh requires a refresh after a rollback, and for a trial if the device has held-out data.
func checkEarlyRefresh(t *testing.T, d *device) {
	d.createOwnTask()
	d.requireInvitedRound()
	d.injectFaults(kindAsk, deferRequest("a_later_reason", api.HeaderWithdrawn, api.HeaderTrue))
	d.requireDeferredRound("a_later_reason", 1, 1)
	require.True(t, d.listAttempts(kindAsk)[0].Header.Get(api.HeaderIncumbent) != "", "the ask names no incumbent")

	d.injectPersistentFault(kindAsk, deferRequest(api.DeferralGroup, api.HeaderEvaluationTicket, "present"))
	d.injectFaults(kindCheckIn, requestEvaluation(api.HeaderEvaluationURLs, ""))
	d.requireDeferredRound(api.DeferralGroup, 1, 1)
	for _, a := range []attempt{d.listAttempts(kindAsk)[0], d.listPosts("checkins")[0]} {
		require.True(t, a.Header.Get(api.HeaderEvaluate) != "", "a request of the deferred round does not offer to evaluate")
	}
	require.True(t, len(d.listPosts("evaluations")) == 1, "the deferred client sent no evaluation report")

	d.injectFaults(kindCheckIn)
	d.requireReply("round", "round 0 600")
	d.requireMaxAttemptCount(kindCheckIn, 0)
}

// checkLateDeferral defers the check-in of an invited client, and then refuses one for a quota.
func checkLateDeferral(t *testing.T, d *device) {
	d.createOwnTask()
	refusal := sendText(http.StatusTooManyRequests, `{"status":429,"code":"rate_limited","next_upload_s":600}`)
	for _, f := range []fault{deferRequest(api.DeferralQuota), addHeader("Content-Type", "application/problem+json", refusal)} {
		d.injectFaults(kindCheckIn, f)
		r := d.runPacedRound("")
		require.True(t, r.sequence == 0 && r.reason == "quota" && r.delaySeconds == 600 && r.trainingCount == 0,
			"the round is %+v, expected a deferral of 600 s without training", r)
		d.requireMaxAttemptCount(kindUpload, 0)
	}
	d.requireDeferredRound(api.DeferralCapacity, 0, 0)
}

// checkRefreshUnderQuota gives a round without training data the quota's only token.
func checkRefreshUnderQuota(t *testing.T, d *device) {
	d.changeSettings(d.createOwnTask(), `{"quota":{"max_check_ins_per_second":0.001}}`)
	r := d.runPacedRound("no_data top_1 1")
	require.True(t, r.source == "served" && r.delaySeconds == 0, "the round is %+v, expected the offer", r)
}

func checkQuota(t *testing.T, d *device) {
	admin := d.createOwnTask()
	d.changeSettings(admin, `{"quota":{"max_check_ins_per_second":0.001}}`)
	// The first round uses the limiter's burst.
	d.requireInvitedRound()
	delaySeconds := d.requireDeferredRound(api.DeferralQuota, 1, 0).delaySeconds
	d.killDriver()
	r := d.requireDeferredRound(api.DeferralCapacity, 0, 0)
	require.True(t, r.delaySeconds <= delaySeconds && r.source == "incumbent", "the round is %+v after a delay of %d s", r, delaySeconds)
	// The second offset sets the clock back.
	for _, offset := range []int{delaySeconds + 1, -2 * day} {
		d.setClockOffset(offset)
		d.requireDeferredRound(api.DeferralQuota, 1, 0)
	}
	d.injectFaults(kindCheckIn)
	d.sendCommand("check_in")
	reply := d.readReply()
	require.True(t, strings.HasPrefix(reply, "deferred "), "the reply to check_in is %q, expected the refusal's delay", reply)
	d.requireMaxAttemptCount(kindCheckIn, 1)
}

// checkCapacity requires that Retry-After permits only the download of a first model.
func checkCapacity(_ *testing.T, d *device) {
	d.createOwnTask()
	d.injectPersistentFault(kindAsk, deferRequest(api.DeferralCapacity, "Retry-After", "600"))
	d.requireDeferredRound(api.DeferralCapacity, 1, 1)
	d.killDriver()
	d.requireDeferredRound(api.DeferralCapacity, 0, 0)
	d.requireMaxAttemptCount(kindDownload, 0)
	d.setClockOffset(2 * day)
	d.requireDeferredRound(api.DeferralCapacity, 1, 0)
}

// checkTaskReplacedInDeferral requires that the task that a deferral has stored does not outlast a refusal or a failure.
func checkTaskReplacedInDeferral(t *testing.T, d *device) {
	admin := d.createOwnTask()
	d.injectFaults(kindAsk, deferRequest(api.DeferralCapacity, "Retry-After", "600"))
	d.requireDeferredRound(api.DeferralCapacity, 1, 1)
	d.killDriver()
	require.NoError(t, admin.DeleteTask(t.Context(), d.taskName))
	require.Value(admin.CreateTask(t.Context(),
		require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {1, 2, 3}}}))))
	d.requireError("check_in", string(api.CodeTaskMismatch))
	d.killDriver()
	_, magnitudeSum := d.checkIn()
	require.True(t, magnitudeSum > 5.9 && magnitudeSum < 6.1, "the model's magnitudes add to %v, expected 6", magnitudeSum)
}

// checkRefusedPendingUpload requires that a round continues after the final refusal of an earlier round's update.
func checkRefusedPendingUpload(_ *testing.T, d *device) {
	d.createOwnTask()
	d.injectFaults(kindUpload, sendProblem(api.CodeForbidden), sendProblem(api.CodeTicketExpired))
	d.requireError("round", string(api.CodeForbidden))
	d.requireReply("round", "round 2 0")
}

func checkEligibility(t *testing.T, d *device) {
	admin := d.createOwnTask()
	d.changeSettings(admin, `{"eligibility":["app_version >= 5.10"]}`)
	d.requireReply("tasks", "tasks default")
	d.requireDeferredRound(api.DeferralIneligible, 1, 1)
	d.requireDeferredRound(api.DeferralIneligible, 1, 0)

	d.changeSettings(admin, `{"eligibility":["app_version >= 5.2", "device_class == a+b%é"]}`)
	d.requireReply("tasks", "tasks default "+d.taskName)
	d.requireInvitedRound()
	require.True(t, len(d.listPosts("checkins")[0].body) > 0, "the invited client sent no signature")
}

func checkLocalBaseline(t *testing.T, d *device) {
	d.createOwnTask()
	for header, expectedCount := range map[string]int{"": 2, api.HeaderTrue: 1} {
		d.injectPersistentFault(kindAsk, setReplyHeaders(api.HeaderSkipLocal, header))
		d.injectPersistentFault(kindCheckIn, setReplyHeaders(api.HeaderSkipLocal, header))
		r := d.requireInvitedRound()
		update := require.Value(d.cluster.task.ParseUpdate(d.listAttempts(kindUpload)[0].body))
		require.True(t, r.trainingCount == expectedCount && (update.LocalLoss != nil) == (header == ""),
			"%s %q: the round trained %d models, and has local_loss %v", api.HeaderSkipLocal, header, r.trainingCount, update.LocalLoss)
	}
}

func checkRoundWithoutTrainingData(t *testing.T, d *device) {
	d.createOwnTask()
	r := d.runPacedRound("no_data top_1 1")
	checkIns := d.listPosts("checkins")
	require.True(t, r.sequence == 0 && r.trainingCount == 0 && r.source == "served" && len(checkIns) == 1 && len(checkIns[0].body) == 0,
		"the round is %+v after %d check-ins, expected the offer of one without a signature", r, len(checkIns))
}

// checkSignatureOnlyWithUpload starts a round while the outbox holds an update.
func checkSignatureOnlyWithUpload(t *testing.T, d *device) {
	d.createOwnTask()
	d.injectFaults(kindUpload, sendProblem(api.CodeForbidden))
	d.requireError("paced none top_1 1", string(api.CodeForbidden))
	d.runPacedRound("")
	uploads := d.listAttempts(kindUpload)
	for _, checkIn := range d.listPosts("checkins") {
		require.True(t, len(checkIn.body) == 0 || uploads[len(uploads)-1].arrivalTime.After(checkIn.arrivalTime),
			"no upload followed a signature")
	}
}
