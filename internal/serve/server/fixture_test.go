package server

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/spool"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	maxTestBodyBytes = 8 << 20
	testTimeout      = 30 * time.Second
	refusedClientID  = "refused"
)

// fakeCoordinator panics on any method that it does not define.
type fakeCoordinator struct {
	isSaturated atomic.Bool
	Coordinator
	modelBody []byte
	upload    func(api.UploadRequest) (api.Receipt, error)
	backup    func(io.Writer) error
	restore   func(io.Reader) error
	// receipt is the result of FindReceipt.
	receipt *api.Receipt
}

var testModel = api.Model{Group: 7, Version: 12, ETag: `"abc"`, Body: []byte("model")}

func (f *fakeCoordinator) ShedCheckIn() error {
	if f.isSaturated.Load() {
		return api.NewProblem(api.CodeOverloaded, "saturated")
	}
	return nil
}

func (*fakeCoordinator) AdmitCheckIn(context.Context, string) (int64, error) { return 100, nil }

func (*fakeCoordinator) AdmitUpload(_ context.Context, clientID string, _ uint64) (int64, error) {
	if clientID == refusedClientID {
		return 0, api.NewProblem(api.CodeOverloaded, "test")
	}
	return maxTestBodyBytes, nil
}

func (*fakeCoordinator) CheckIn(_ context.Context, request api.CheckInRequest) (api.CheckInReply, error) {
	return api.CheckInReply{Model: testModel, Ticket: string(request.Body), SettingsVersion: 3, Cost: 1000}, nil
}

// Upload reports the length and the capacity of the body as Index and Epoch, unless f.upload is set.
func (f *fakeCoordinator) Upload(_ context.Context, request api.UploadRequest) (api.Receipt, error) {
	if f.upload != nil {
		return f.upload(request)
	}
	return api.Receipt{Index: uint64(len(request.Body)), Epoch: uint64(cap(request.Body))}, nil
}

func (f *fakeCoordinator) GetGroupModel(context.Context, uint64, api.Encoding) (api.Model, error) {
	model := testModel
	if f.modelBody != nil {
		model.Body = f.modelBody
	}
	return model, nil
}

func (f *fakeCoordinator) FindReceipt(context.Context, api.UploadRequest) (*api.Receipt, error) {
	return f.receipt, nil
}

func (*fakeCoordinator) AddFrozenTensors(_ context.Context, body []byte) ([][]byte, error) {
	return [][]byte{body}, nil
}

func (f *fakeCoordinator) WriteIncrementalBackup(_ context.Context, _ []blob.Digest, writer io.Writer) error {
	return f.backup(writer)
}

// fakeTaskSet serves every task name with one coordinator, and a spool of its own.
type fakeTaskSet struct {
	TaskSet
	coordinator Coordinator
	memory      *spool.Memory
	getSpool    func(taskName string) *spool.Spool
}

func newFakeTaskSet(coordinator Coordinator, limits config.Limits) fakeTaskSet {
	memory, spools := spool.NewMemory(limits.MaxBufferedBytes, ledger.MaxTaskCount, nil), map[string]*spool.Spool{}
	var mutex sync.Mutex
	return fakeTaskSet{coordinator: coordinator, memory: memory, getSpool: func(taskName string) *spool.Spool {
		mutex.Lock()
		defer mutex.Unlock()
		if spools[taskName] == nil {
			peers := require.Value(transport.New(transport.Options{ClusterID: "test", NodeID: 1, Network: transport.TCP{}}))
			spools[taskName] = require.Value(spool.Open(spool.Options{
				FS: vfs.NewMem(), Directory: "spool", MaxFileBytes: limits.MaxSpooledBytes,
				Memory: memory, Cluster: oneNodeCluster{}, Transport: peers,
			}))
		}
		return spools[taskName]
	}}
}

type oneNodeCluster struct{}

func (oneNodeCluster) GetVoters() []uint64                    { return []uint64{1} }
func (oneNodeCluster) GetOpenEpoch() uint64                   { return 1 }
func (oneNodeCluster) GetClient(string) (spool.Client, error) { return spool.Client{}, nil }
func (oneNodeCluster) GetSpareBytes() int64                   { return 1 << 40 }

type coordinatorWithSpool struct {
	Coordinator
	spool *spool.Spool
}

func (c coordinatorWithSpool) GetSpool() *spool.Spool { return c.spool }

func (f fakeTaskSet) UseTask(ctx context.Context, name string, use func(context.Context, Coordinator) error) error {
	return use(ctx, coordinatorWithSpool{f.coordinator, f.getSpool(name)})
}

func (fakeTaskSet) IsJoining() bool { return false }

func (f fakeTaskSet) ShedCheckIn(string) error {
	return f.coordinator.(interface{ ShedCheckIn() error }).ShedCheckIn()
}

func (f fakeTaskSet) RestoreTask(_ context.Context, _ string, reader io.Reader) (api.Event, error) {
	return api.Event{}, f.coordinator.(*fakeCoordinator).restore(reader)
}

type fixture struct {
	*testing.T
	server  *Server
	address string
	client  *http.Client
}

func startServer(t *testing.T, coordinator Coordinator, configure func(*Options)) *fixture {
	options := Options{Limits: config.NewDefault().Limits, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry()}
	if configure != nil {
		configure(&options)
	}
	server, err := New(newFakeTaskSet(coordinator, options.Limits), options)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Shutdown(t.Context()))
		require.NoError(t, <-served)
	})
	client := &http.Client{
		Timeout:       testTimeout,
		Transport:     &http.Transport{},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &fixture{T: t, server: server, address: listener.Addr().String(), client: client}
}

// runOverEachProtocol runs test with a client that speaks only HTTP/1.1, and with one that speaks only HTTP/2.
func runOverEachProtocol(t *testing.T, coordinator Coordinator, configure func(*Options), test func(*fixture)) {
	for _, name := range []string{"HTTP1", "HTTP2"} {
		t.Run(name, func(t *testing.T) {
			f := startServer(t, coordinator, configure)
			var protocols http.Protocols
			protocols.SetHTTP1(name == "HTTP1")
			protocols.SetUnencryptedHTTP2(name == "HTTP2")
			f.client.Transport = &http.Transport{Protocols: &protocols}
			test(f)
		})
	}
}

type reply struct {
	status int
	header http.Header
	body   []byte
}

func readReply(response *http.Response, err error) (reply, error) {
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return reply{status: response.StatusCode, header: response.Header, body: body}, err
}

// trySend sends "METHOD PATH" with header, which alternates names and values.
func (f *fixture) trySend(target string, body io.Reader, header ...string) (reply, error) {
	method, path, _ := strings.Cut(target, " ")
	request, err := http.NewRequest(method, "http://"+f.address+path, body)
	if err != nil {
		return reply{}, err
	}
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	return readReply(f.client.Do(request)) //nolint:bodyclose // readReply closes it.
}

func (f *fixture) sendRequest(target string, body io.Reader, header ...string) reply {
	f.Helper()
	r, err := f.trySend(target, body, header...)
	require.NoError(f.T, err)
	return r
}

func (r reply) getCode() api.Code {
	var problem api.Problem
	if r.header.Get("Content-Type") != "application/problem+json" || json.Unmarshal(r.body, &problem) != nil {
		return ""
	}
	return problem.Code
}

func (f *fixture) requireCode(r reply, expected api.Code) {
	f.Helper()
	if r.getCode() != expected || r.status != api.StatusByCode[expected] {
		f.Fatalf("got status %d with body %s, expected code %s", r.status, r.body, expected)
	}
}

func (f *fixture) requireReceipt(r reply) (receipt api.Receipt) {
	f.Helper()
	if r.status != http.StatusOK {
		f.Fatalf("got status %d with body %s, expected a receipt", r.status, r.body)
	}
	require.NoError(f.T, json.Unmarshal(r.body, &receipt))
	return receipt
}

// rawConnection is an HTTP/1.1 connection on which a test controls every byte.
type rawConnection struct {
	*net.TCPConn
	t      *testing.T
	reader *bufio.Reader
}

func (f *fixture) openConnection() *rawConnection {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f.T, err)
	f.Cleanup(func() { connection.Close() })
	require.NoError(f.T, connection.SetDeadline(time.Now().Add(testTimeout)))
	return &rawConnection{TCPConn: connection.(*net.TCPConn), t: f.T, reader: bufio.NewReader(connection)}
}

// startUpload declares declaredBytes and sends sentBytes of them.
func (c *rawConnection) startUpload(clientID string, declaredBytes, sentBytes int, extraHeader string) *rawConnection {
	c.t.Helper()
	_, err := fmt.Fprintf(c, "PUT /v1/clients/%s/updates/1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s",
		clientID, declaredBytes, extraHeader, make([]byte, sentBytes))
	require.NoError(c.t, err)
	return c
}

func (c *rawConnection) readReply() reply {
	c.t.Helper()
	r, err := readReply(http.ReadResponse(c.reader, nil)) //nolint:bodyclose // readReply closes it.
	require.NoError(c.t, err)
	return r
}

func (c *rawConnection) requireClosed() {
	c.t.Helper()
	if _, err := c.reader.ReadByte(); err == nil || os.IsTimeout(err) {
		c.t.Fatalf("read returned %v, expected a closed connection", err)
	}
}

// createTokens returns a verifier, and a token of each role. The client's ID is "alice".
func createTokens(t *testing.T) (*auth.Verifier, map[auth.Role]string) {
	directory := t.TempDir()
	signer, err := auth.GenerateSigner()
	require.NoError(t, err)
	clientToken, err := signer.IssueToken("alice", time.Hour)
	require.NoError(t, err)
	adminToken, adminLine := auth.GenerateOperatorToken(auth.RoleAdmin)
	viewerToken, viewerLine := auth.GenerateOperatorToken(auth.RoleViewer)
	backupToken, backupLine := auth.GenerateOperatorToken(auth.RoleBackup)
	settings := config.Auth{ClientKeysDirectory: directory, OperatorTokensFile: filepath.Join(directory, "tokens")}
	require.NoError(t, os.WriteFile(filepath.Join(directory, signer.KeyID+".pem"), signer.EncodePublicKey(), 0o600))
	require.NoError(t, os.WriteFile(settings.OperatorTokensFile, []byte(adminLine+"\n"+viewerLine+"\n"+backupLine), 0o600))
	verifier, err := auth.NewVerifier(settings, slog.Default())
	require.NoError(t, err)
	return verifier, map[auth.Role]string{
		auth.RoleClient: clientToken, auth.RoleViewer: viewerToken, auth.RoleAdmin: adminToken, auth.RoleBackup: backupToken,
	}
}
