package server

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/auth"
)

const uploadTarget = "PUT /v1/clients/alice/updates/1"

func (f *fixture) requireReply(r reply, status int, body string, header map[string]string) {
	f.Helper()
	if r.status != status || string(r.body) != body {
		f.Errorf("got status %d with body %q, expected %d with %q", r.status, r.body, status, body)
	}
	for name, expected := range header {
		if actual := r.header.Get(name); actual != expected {
			f.Errorf("header %s is %q, expected %q", name, actual, expected)
		}
	}
}

func TestModelReplies(t *testing.T) {
	runOverEachProtocol(t, &fakeCoordinator{}, nil, func(f *fixture) {
		const checkIn = "POST /v1/clients/alice/checkins"
		header := map[string]string{
			api.HeaderGroup: "7", api.HeaderVersion: "12", api.HeaderTicket: "signature", api.HeaderLastSequence: "0",
			api.HeaderSettingsVersion: "3", "ETag": `"abc"`, "Cache-Control": "private, no-cache",
		}
		f.requireReply(f.sendRequest(checkIn, strings.NewReader("signature"),
			api.HeaderTask, "t", api.HeaderHave, `"ab"`), 200, "model", header)
		f.requireReply(f.sendRequest(checkIn, strings.NewReader("signature"),
			api.HeaderTask, "t", api.HeaderHave, `"abc"`), 204, "", header)
		if ticket := f.sendRequest(checkIn, nil, api.HeaderTask, "t").header[api.HeaderTicket]; ticket != nil {
			f.Errorf("an empty check-in has the ticket header %q", ticket)
		}
		f.requireReply(f.sendRequest("GET /v1/groups/7/model", nil), 200, "model", map[string]string{"Vary": "Acfl-Encoding, Acfl-Frozen"})
		f.requireReply(f.sendRequest("GET /v1/groups/7/model", nil, "If-None-Match", `"x", W/"abc"`),
			304, "", map[string]string{api.HeaderVersion: "12"})
		f.requireReply(f.sendRequest("GET /v1/groups/2/model", nil), 308, "", map[string]string{"Location": "/v1/groups/7/model"})
	})
}

func TestInvalidRequests(t *testing.T) {
	f := startServer(t, &fakeCoordinator{}, nil)
	for _, test := range []struct {
		target, body string
		header       []string
		code         api.Code
	}{
		{"GET /v1/unknown", "", nil, api.CodeNotFound},
		{"GET /debug/pprof/", "", nil, api.CodeNotFound},
		{"POST /v1/task", "", nil, api.CodeMethodNotAllowed},
		{"PUT /v1/clients/a/updates/0", "", nil, api.CodeInvalidRequest},
		{"PUT /v1/clients/a/updates/9007199254740992", "", nil, api.CodeInvalidRequest},
		{"PUT /v1/clients/a/updates/latest", "", nil, api.CodeInvalidRequest},
		{"PUT /v1/clients/a%0Ab/updates/1", "", nil, api.CodeInvalidRequest},
		{"PUT /v1/clients/%FF/updates/1", "", nil, api.CodeInvalidRequest},
		{"PUT /v1/clients/" + strings.Repeat("a", api.MaxClientIDLength+1) + "/updates/1", "", nil, api.CodeInvalidRequest},
		{"PUT /v1/clients/./updates/1", "", nil, api.CodeInvalidRequest},
		{"PUT /v1/clients/../updates/1", "", nil, api.CodeInvalidRequest},
		{"PUT /v1/clients/%2E%2E/updates/1", "", nil, api.CodeInvalidRequest},
		// A redirect to the cleaned path would erase the client "block".
		{"DELETE /v1/clients//block", "", nil, api.CodeInvalidRequest},
		{"POST /v1/clients/a/checkins", "", nil, api.CodeInvalidRequest},
		{"GET /v1/groups/7/model", "", []string{api.HeaderEncoding, "f64"}, api.CodeInvalidRequest},
		{"GET /v1/events?after=-1", "", nil, api.CodeInvalidRequest},
		{"POST /v1/operations", `{"kind": "pin"}`, nil, api.CodeMalformedBody},
		{"POST /v1/operations", `{"type": "pin"} {}`, nil, api.CodeMalformedBody},
		{"POST /v1/operations", `{}`, []string{"Sec-Fetch-Site", "cross-site"}, api.CodeForbidden},
		{"POST /v1/members", `{"peer_address": "127.0.0.1:1"}`, nil, api.CodeInvalidRequest},
		{"POST /v1/members", `{"node_id": 4, "peer_address": "127.0.0.1"}`, nil, api.CodeInvalidRequest},
		{"POST /v1/members", `{"node_id": 4, "peer_address": "node.invalid:1"}`, nil, api.CodeInvalidRequest},
		{"PUT /v1/members/3", `{"node_id": 4, "peer_address": "127.0.0.1:1"}`, nil, api.CodeInvalidRequest},
	} {
		if r := f.sendRequest(test.target, strings.NewReader(test.body), test.header...); r.getCode() != test.code {
			t.Errorf("%s %s: got %s, expected code %s", test.target, test.body, r.body, test.code)
		}
	}
	if allow := f.sendRequest("POST /v1/task", nil).header.Get("Allow"); allow != "GET, PUT" {
		t.Errorf("Allow is %q", allow)
	}
}

// startRecordingServer returns a server, and the uploads that reach its coordinator.
func startRecordingServer(t *testing.T) (*fixture, <-chan api.UploadRequest) {
	requests := make(chan api.UploadRequest, 1)
	f := startServer(t, &fakeCoordinator{upload: func(request api.UploadRequest) (api.Receipt, error) {
		requests <- request
		return api.Receipt{}, nil
	}}, nil)
	return f, requests
}

func TestUploadPassesItsParametersVerbatim(t *testing.T) {
	f, requests := startRecordingServer(t)
	for countText, count := range map[string]uint32{"5": 5, "": 0, "-1": 0, "1.5": 0, "4294967297": 0} {
		f.requireReceipt(f.sendRequest("PUT /v1/clients/a%2Fb%20%C3%A9/updates/9007199254740991", strings.NewReader("body"),
			api.HeaderTicket, "ticket", api.HeaderExampleCount, countText))
		r := <-requests
		if r.ClientID != "a/b é" || r.Sequence != api.MaxSequence ||
			r.Ticket != "ticket" || r.ExampleCount != count || string(r.Body) != "body" {
			t.Errorf("example count %q: the coordinator got %+v", countText, r)
		}
	}
}

func TestSlashIsAClientID(t *testing.T) {
	f, requests := startRecordingServer(t)
	for segment, expected := range map[string]string{"%2F": "/", "%2f": "/", "%2F%2F": "//", "%252F": "%2F", "..%2F": "../"} {
		f.requireReceipt(f.sendRequest("PUT /v1/clients/"+segment+"/updates/7", strings.NewReader("body")))
		if r := <-requests; r.ClientID != expected || r.Sequence != 7 {
			t.Errorf("segment %s: the coordinator got %+v, expected client ID %q", segment, r, expected)
		}
	}
}

func TestUnknownOutcomeHidesItsCauseAndHasAJitteredRetryAfter(t *testing.T) {
	f := startServer(t, &fakeCoordinator{upload: func(api.UploadRequest) (api.Receipt, error) {
		return api.Receipt{}, errors.New("peer-address")
	}}, nil)
	delays := map[string]bool{}
	for range 100 {
		r := f.sendRequest(uploadTarget, strings.NewReader("body"))
		f.requireCode(r, api.CodeOutcomeUnknown)
		if bytes.Contains(r.body, []byte("peer-address")) {
			t.Fatalf("the reply reveals the cause: %s", r.body)
		}
		delays[r.header.Get("Retry-After")] = true
	}
	if len(delays) != 3 || !delays["1"] || !delays["2"] || !delays["3"] {
		t.Errorf("Retry-After took the values %v, expected 1, 2 and 3", delays)
	}
	metrics := string(f.sendRequest("GET /metrics", nil).body)
	for _, line := range []string{
		`acfl_http_requests_total{code="503",route="upload"} 100`, `acfl_http_problems_total{code="outcome_unknown"} 100`,
	} {
		if !strings.Contains(metrics, line) {
			t.Errorf("/metrics lacks %s", line)
		}
	}
}

func TestPanicGivesAnInternalErrorAndReleasesTheBody(t *testing.T) {
	f := startServer(t, &fakeCoordinator{upload: func(api.UploadRequest) (api.Receipt, error) { panic("test") }}, nil)
	f.requireCode(f.sendRequest(uploadTarget, strings.NewReader("body")), api.CodeInternal)
	f.waitForEmptyMemory()
}

func TestFailedBackupIsNeverACompleteReply(t *testing.T) {
	runOverEachProtocol(t, &fakeCoordinator{backup: func(writer io.Writer) error {
		_, err := writer.Write(make([]byte, 100_000))
		return errors.Join(err, errors.New("disk failure"))
	}}, nil, func(f *fixture) {
		if r, err := f.trySend("GET /v1/backup", nil); err == nil {
			f.Fatalf("got a complete reply with status %d", r.status)
		}
	})
}

func TestRestoreStreamsPastTheBodyLimits(t *testing.T) {
	counts := make(chan int64, 1)
	runOverEachProtocol(t, &fakeCoordinator{restore: func(reader io.Reader) error {
		count, err := io.Copy(io.Discard, reader)
		counts <- count
		return err
	}}, func(options *Options) { options.Limits.MaxBufferedBytes = 1000 }, func(f *fixture) {
		r := f.sendRequest("POST /v1/restore", io.MultiReader(bytes.NewReader(make([]byte, 2*maxTestBodyBytes))))
		if count := <-counts; r.status != http.StatusOK || count != 2*maxTestBodyBytes {
			f.Fatalf("status %d after %d bytes", r.status, count)
		}
	})
}

func TestProfilesNeedAnAdminAndStaticPagesNoToken(t *testing.T) {
	verifier, tokens := createTokens(t)
	f := startServer(t, &fakeCoordinator{}, func(options *Options) { options.Verifier, options.EnableProfiling = verifier, true })
	f.requireCode(f.sendRequest("GET /debug/pprof/heap", nil, "Authorization", "Bearer "+tokens[auth.RoleViewer]), api.CodeForbidden)
	for target, token := range map[string]string{
		"GET /debug/pprof/heap": tokens[auth.RoleAdmin], "GET /dashboard/": "", "GET /healthz": "",
	} {
		if r := f.sendRequest(target, nil, "Authorization", "bearer "+token); r.status != http.StatusOK {
			t.Errorf("%s: status %d", target, r.status)
		}
	}
}

func TestRootRedirectsToDashboard(t *testing.T) {
	f := startServer(t, &fakeCoordinator{}, nil)
	r := f.sendRequest("GET /", nil)
	if location := r.header.Get("Location"); r.status != http.StatusFound || location != "/dashboard/" {
		t.Errorf("got status %d and Location %q, expected a redirect to /dashboard/", r.status, location)
	}
	for _, path := range []string{"/dashboard", "/tasks/trial/dashboard"} {
		if r := f.sendRequest("GET "+path, nil); r.status != http.StatusFound || r.header.Get("Location") != "dashboard/" {
			t.Errorf("%s got status %d and the header %v, expected a redirect to dashboard/", path, r.status, r.header)
		}
	}
}
