package conformance

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// interruptUpload delivers this share of a request's content to the node, and then closes both connections.
// It forwards a request without content.
func (d *device) interruptUpload(share float64) fault {
	return func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.ContentLength == 0 {
			node.ServeHTTP(w, r)
			return
		}
		var message bytes.Buffer
		r.Header.Del("Expect")
		require.NoError(d.t, r.Write(&message))
		address := require.Value(url.Parse(d.cluster.GetEndpoints()[0])).Host
		connection := require.Value(tls.Dial("tcp", address, &tls.Config{RootCAs: d.cluster.Credentials.RootCAs}))
		defer connection.Close()
		require.Value(connection.Write(message.Bytes()[:message.Len()-int((1-share)*float64(r.ContentLength))]))
		require.NoError(d.t, connection.CloseWrite())
		// The node closes the connection after it has kept the part.
		_, _ = io.Copy(io.Discard, connection)
		panic(http.ErrAbortHandler)
	}
}

// requireContentShares requires the lengths of the upload's requests, as shares of its body.
func (d *device) requireContentShares(expected ...float64) {
	d.t.Helper()
	attempts := d.requireIdenticalUploads(1)
	var shares []float64
	for _, a := range attempts {
		shares = append(shares, float64(len(a.body))/float64(len(attempts[0].body)))
	}
	isClose := func(first, second float64) bool { return max(first-second, second-first) < 0.02 }
	require.True(d.t, slices.EqualFunc(shares, expected, isClose), "the requests have %.2f of the body, expected %v", shares, expected)
}

func checkResumedUpload(_ *testing.T, d *device) {
	d.encoding = api.EncodingF32
	d.checkIn()
	d.injectFaults(kindUpload, d.interruptUpload(0.5), forwardRequest, d.interruptUpload(0.8))
	d.requireReceipt(upload, 1)
	d.requireContentShares(1, 0, 0.5, 0, 0.1)
}

func checkResumptionAfterRestart(t *testing.T, d *device) {
	d.encoding = api.EncodingF32
	d.checkIn()
	process := d.process.Process
	d.injectFaults(kindUpload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		defer func() { _ = process.Kill(); _, _ = process.Wait() }()
		d.interruptUpload(0.7)(w, r, node)
	})
	if d.sendCommand(upload); d.output.Scan() {
		t.Fatalf("the reply is %q, expected none from a killed driver", d.output.Text())
	}
	d.killDriver()
	d.requireReceipt(resume, 1)
	d.requireContentShares(1, 0, 0.3)
}

// checkProgressRestartsTimeout resets three transfers, each of which outlasts the retry timeout.
func checkProgressRestartsTimeout(_ *testing.T, d *device) {
	d.encoding, d.retryTimeout = api.EncodingF32, 500*time.Millisecond
	d.checkIn()
	interruptLate := func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		time.Sleep(d.retryTimeout)
		d.interruptUpload(0.5)(w, r, node)
	}
	d.injectFaults(kindUpload, interruptLate, forwardRequest, interruptLate, forwardRequest, interruptLate)
	d.requireReceipt(upload, 1)
	d.requireContentShares(1, 0, 0.5, 0, 0.25, 0, 0.125)
}

// checkRefusedResumption requires a PUT after each reply that names no usable offset.
func checkRefusedResumption(_ *testing.T, d *device) {
	d.checkIn()
	mismatch := sendProblem(api.CodeOffsetMismatch)
	echoOffset := func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		addHeader(api.HeaderUploadOffset, r.Header.Get(api.HeaderUploadOffset), mismatch)(w, r, node)
	}
	for index, f := range []fault{
		mismatch, echoOffset, addHeader(api.HeaderUploadOffset, "-1", mismatch),
		addHeader(api.HeaderUploadOffset, strconv.Itoa(1<<40), mismatch),
		replaceRequestHeader(api.HeaderUploadOffset, ""), sendProblem(api.CodeMethodNotAllowed), sendText(http.StatusMethodNotAllowed, ""),
		sendText(http.StatusForbidden, "<html>Blocked</html>"), sendText(http.StatusUnsupportedMediaType, ""),
	} {
		d.injectFaults(kindUpload, closeConnection, f)
		d.requireReceipt(upload, index+1)
		d.requireContentShares(1, 0, 1)
	}
}
