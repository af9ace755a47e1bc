package conformance

import (
	"context"
	"crypto/rand"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// checkOlderModel replays an earlier reply, as a delayed packet or a cache would, before and after a restart.
func checkOlderModel(t *testing.T, d *device) {
	var oldReply atomic.Pointer[httptest.ResponseRecorder]
	d.injectPersistentFault(kindCheckIn, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		oldReply.Store(recordReply(r, node))
		replayReply(oldReply.Load())(w, r, node)
	})
	oldVersion, _ := d.checkIn()
	d.injectFaults(kindCheckIn)
	d.requireReceipt(upload, 1)
	require.Value(d.cluster.admin.Flush(t.Context(), api.FlushRequest{}))
	floor, _ := d.checkIn()
	for range 2 {
		d.injectFaults(kindCheckIn, replayReply(oldReply.Load()))
		if version, _ := d.checkIn(); version < floor || floor <= oldVersion {
			t.Errorf("the client returned versions %d, %d and %d, expected an increase and then no decrease", oldVersion, floor, version)
		}
		d.killDriver()
	}
}

// checkSlowLink transfers 2 MiB each way, which takes over twice the request timeout.
func checkSlowLink(_ *testing.T, d *device) {
	d.encoding, d.requestTimeout = api.EncodingF32, time.Second
	d.checkIn()
	d.setChunkDelay(20 * time.Millisecond)
	d.injectPersistentFault(kindCheckIn, replaceRequestHeader(api.HeaderHave, ""))
	d.checkIn()
	d.requireReceipt(upload, 1)
}

func checkInterruptedDownload(t *testing.T, d *device) {
	d.injectFaults(kindDownload, forwardRequest, truncateReply, truncateReply)
	d.injectFaults(kindCheckIn, truncateReply)
	d.requireServedModel(t)
}

// trainUntilDifference trains until the client has updated its base by a difference.
func (d *device) trainUntilDifference(t *testing.T) {
	hasBaseQuery := func(a attempt) bool {
		return strings.HasPrefix(a.URL.Path, api.ModelsPath) && a.URL.Query().Has("base")
	}
	delta := client.Parameters{"w": tensor.DrawNormal(mathrand.New(mathrand.NewPCG(2, 2)), d.cluster.task.ParameterCount, 0.05)}
	require.WaitUntil(t, 2*time.Minute, "the client requests a difference", func() bool {
		for range 8 {
			peer, signature, assignment := d.checkInPeer(t, nil)
			require.Value(peer.Upload(t.Context(), assignment, client.Update{Delta: delta, Signature: signature, ExampleCount: 1}))
			d.cluster.receiptCount.Add(1)
		}
		require.Value(d.cluster.admin.Flush(t.Context(), api.FlushRequest{}))
		d.requireServedModel(t)
		return slices.ContainsFunc(d.listAttempts(kindDownload), hasBaseQuery)
	})
}

func checkPackedDifferences(t *testing.T, d *device) {
	d.encoding = api.EncodingPacked
	d.trainUntilDifference(t)
	d.requireReceipt("upload 0.01 1", 1)
	if uploaded, _ := d.decodeLastDelta(); math.Abs(sumMagnitudes(uploaded)/float64(len(uploaded))-0.01) > 1e-3 {
		t.Errorf("the delta's %d magnitudes add to %v, expected a mean of 0.01", len(uploaded), sumMagnitudes(uploaded))
	}
}

// checkModelURLs requires that a model comes from the URL that a cache can store, and only if the client lacks it.
func checkModelURLs(t *testing.T, d *device) {
	d.usesModelURLs = true
	// The second encoding gives another model to a client that has stored one.
	for _, d.encoding = range []api.Encoding{api.EncodingI8, api.EncodingF32} {
		d.killDriver()
		for _, isDownloadExpected := range []bool{true, false} {
			d.injectFaults(kindDownload)
			d.requireServedModel(t)
			d.requireDownload(api.ModelsPath, isDownloadExpected)
		}
	}
}

func (d *device) requireDownload(pathPrefix string, isExpected bool) {
	d.t.Helper()
	hasPrefix := func(a attempt) bool { return strings.HasPrefix(a.URL.Path, pathPrefix) }
	if isRequested := slices.ContainsFunc(d.listAttempts(kindDownload), hasPrefix); isRequested != isExpected {
		d.t.Errorf("%s was requested = %v, expected %v", pathPrefix, isRequested, isExpected)
	}
}

// checkInPeer checks in a new client with the device's signature and encoding, without faults or a cache.
func (d *device) checkInPeer(t *testing.T, evaluate client.EvaluateFunc) (*client.Client, []float32, *client.Assignment) {
	clientID := rand.Text()
	connection := require.Value(client.Connect(t.Context(), client.Options{
		Endpoints: d.cluster.GetEndpoints(), RootCAs: d.cluster.Credentials.RootCAs, Encoding: d.encoding,
		Token: func(context.Context) (string, error) { return d.cluster.issueToken(clientID), nil },
	}))
	t.Cleanup(connection.Close)
	peer := require.Value(connection.NewClient(clientID, client.ClientOptions{}))
	signature := require.Value(connection.ComputeSignature(connection.GetReference().Parameters))
	return peer, signature, require.Value(peer.CheckInAndEvaluate(t.Context(), signature, evaluate))
}

func (d *device) requireServedModel(t *testing.T) {
	t.Helper()
	_, sum := d.checkIn()
	_, _, assignment := d.checkInPeer(t, nil)
	if expected := sumMagnitudes(assignment.Parameters["w"]); math.Abs(sum-expected) > 1e-9*expected {
		t.Fatalf("the model's magnitudes add to %v, expected %v", sum, expected)
	}
}

func sumMagnitudes(values []float32) (sum float64) {
	for _, value := range values {
		sum += math.Abs(float64(value))
	}
	return sum
}

func checkLocale(t *testing.T, d *device) {
	d.checkIn()
	if locale := d.listAttempts(kindCheckIn)[0].Header.Get(api.HeaderLocale); locale != "de-CH" {
		t.Errorf("%s is %q, expected de-CH", api.HeaderLocale, locale)
	}
}
