package conformance

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// noNaN is the argument of the command evaluate for which every loss is finite.
const noNaN = -1

// checkInAndEvaluate returns the first value of the training model.
func (d *device) checkInAndEvaluate(nanIndex int) (value float32) {
	d.t.Helper()
	d.sendCommand(fmt.Sprint("evaluate ", nanIndex))
	reply := d.readReply()
	if _, err := fmt.Sscanf(reply, "training %g", &value); err != nil {
		d.t.Fatalf("the reply to evaluate is %q, expected a training model", reply)
	}
	return value
}

// listPosts returns the POST attempts whose path ends with the segment name.
func (d *device) listPosts(name string) []attempt {
	return slices.DeleteFunc(d.listAttempts(kindCheckIn), func(a attempt) bool { return path.Base(a.URL.Path) != name })
}

// advanceCandidate applies updates of clients that have held-out losses and never report, so a trial stays open.
func (d *device) advanceCandidate(t *testing.T) {
	delta := client.Parameters{"w": tensor.DrawNormal(rand.New(rand.NewPCG(2, 2)), d.cluster.task.ParameterCount, 0.05)}
	for range 8 {
		peer, signature, assignment := d.checkInPeer(t, func(client.Parameters) (float32, error) { return float32(math.NaN()), nil })
		require.Value(peer.Upload(t.Context(), assignment, client.Update{
			Delta: delta, Signature: signature, ExampleCount: 1, ServedLoss: new(float32(1)), LocalLoss: new(float32(1)),
		}))
		d.cluster.receiptCount.Add(1)
	}
	require.Value(d.cluster.admin.Flush(t.Context(), api.FlushRequest{}))
}

// checkEvaluation takes part in a trial of the node, with a NaN loss for its second model.
func checkEvaluation(t *testing.T, d *device) {
	var replies sync.Map
	for _, kind := range []requestKind{kindDownload, kindCheckIn} {
		d.injectPersistentFault(kind, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			r.Header.Del(api.HeaderHave)
			reply := recordReply(r, node)
			replies.Store(path.Base(r.URL.RequestURI()), reply)
			replayReply(reply)(w, r, node)
		})
	}
	getReply := func(url string) *httptest.ResponseRecorder {
		reply, found := replies.Load(path.Base(url))
		if !found {
			t.Fatalf("the client did not request %s", url)
		}
		return reply.(*httptest.ResponseRecorder)
	}
	getFirstValue := func(url string) *float64 {
		parameters := require.Value(client.DecodeParameters(api.Task{Tensors: d.cluster.task.Tensors}, getReply(url).Body.Bytes()))
		return new(float64(parameters["w"][0]))
	}
	var header http.Header
	var trainingValue float32
	require.WaitUntil(t, 2*time.Minute, "the client is asked to evaluate a candidate", func() bool {
		d.advanceCandidate(t)
		trainingValue, header = d.checkInAndEvaluate(2), getReply("checkins").Header()
		return header.Get(api.HeaderEvaluationURLs) != ""
	})

	expected := api.EvaluationReport{Ticket: header.Get(api.HeaderEvaluationTicket), ServedLoss: getFirstValue("checkins")}
	for url := range strings.FieldsSeq(header.Get(api.HeaderEvaluationURLs)) {
		expected.Losses = append(expected.Losses, getFirstValue(url))
	}
	expected.Losses[1] = nil
	if reply := getReply("evaluations"); reply.Code != http.StatusNoContent {
		t.Fatalf("the node refused the report: %s", reply.Body)
	}
	var actual api.EvaluationReport
	reports := d.listPosts("evaluations")
	require.NoError(t, json.Unmarshal(reports[len(reports)-1].body, &actual))
	if actual, expected := string(require.Value(json.Marshal(actual))), string(require.Value(json.Marshal(expected))); actual != expected {
		t.Errorf("the report is %s, expected %s", actual, expected)
	}

	if value := *getFirstValue(header.Get(api.HeaderTrainingURL)); float64(trainingValue) != value || value == *expected.ServedLoss {
		t.Errorf("the training model starts with %v, expected %v and not the served %v", trainingValue, value, *expected.ServedLoss)
	}
	d.requireReceipt(upload, 1)
	if delta, _ := d.decodeLastDelta(); slices.Min(delta) < 0.2499 || slices.Max(delta) > 0.2501 {
		t.Errorf("the delta ranges from %v to %v, expected 0.25", slices.Min(delta), slices.Max(delta))
	}
}

// requestEvaluation adds a ticket that the node refuses, and the header name, to the reply to a check-in.
func requestEvaluation(name, value string) fault {
	return addHeader(api.HeaderEvaluationTicket, "invalid", addHeader(name, value, removeEvaluationOffer))
}

func removeEvaluationOffer(w http.ResponseWriter, r *http.Request, node http.Handler) {
	r.Header.Del(api.HeaderEvaluate)
	node.ServeHTTP(w, r)
}

// checkFailedEvaluation requires that a check-in succeeds without its report, but not without its training model.
func checkFailedEvaluation(t *testing.T, d *device) {
	const expiredURL = api.ModelsPath + "expired"
	foreignURL := "@127.0.0.1:" + startForbiddenServer(t) + expiredURL
	d.checkIn()
	d.injectPersistentFault(kindDownload, sendProblem(api.CodeModelNotFound))
	for name, test := range map[string]struct {
		header, url                            string
		nanIndex, minCheckInCount, reportCount int
	}{
		"refused report":         {api.HeaderEvaluationURLs, "", noNaN, 1, 1},
		"no held-out data":       {api.HeaderEvaluationURLs, "", 0, 1, 0},
		"expired candidate":      {api.HeaderEvaluationURLs, expiredURL, noNaN, 1, 0},
		"foreign candidate":      {api.HeaderEvaluationURLs, foreignURL, noNaN, 1, 0},
		"expired training model": {api.HeaderTrainingURL, expiredURL, 0, 2, 0},
		"foreign training model": {api.HeaderTrainingURL, foreignURL, 0, 2, 0},
	} {
		d.injectFaults(kindCheckIn, requestEvaluation(test.header, test.url), removeEvaluationOffer)
		d.checkInAndEvaluate(test.nanIndex)
		if checkInCount, reportCount := len(d.listPosts("checkins")), len(d.listPosts("evaluations")); checkInCount < test.minCheckInCount || reportCount != test.reportCount {
			t.Errorf("%s: the client sent %d check-ins and %d reports, expected at least %d and exactly %d",
				name, checkInCount, reportCount, test.minCheckInCount, test.reportCount)
		}
	}
}

// checkEvaluationAfterUpload requires one more check-in only if the receipt asks an evaluator for it.
// Its refusal must not hide the receipt.
func checkEvaluationAfterUpload(t *testing.T, d *device) {
	for _, test := range []struct {
		isEvaluator   bool
		header        string
		expectedCount int
	}{{true, api.EvaluateOffer, 1}, {true, "", 0}, {false, api.EvaluateOffer, 0}} {
		if d.injectPersistentFault(kindCheckIn, removeEvaluationOffer); test.isEvaluator {
			d.checkInAndEvaluate(noNaN)
		} else {
			d.checkIn()
		}
		d.injectFaults(kindCheckIn, sendProblem(api.CodeInvalidRequest))
		d.injectPersistentFault(kindUpload, addHeader(api.HeaderEvaluate, test.header, removeEvaluationOffer))
		d.sendCommand(upload)
		if reply, count := d.readReply(), len(d.listPosts("checkins")); !strings.HasPrefix(reply, "receipt") ||
			count != test.expectedCount {
			t.Errorf("%+v: the reply is %q after %d check-ins", test, reply, count)
		}
	}
}
