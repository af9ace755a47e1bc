package conformance

import (
	"bytes"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// requestKind selects the requests that a fault applies to.
type requestKind string

const (
	kindDownload requestKind = "download"
	kindAsk      requestKind = "ask"
	// kindCheckIn includes the reports of evaluations.
	kindCheckIn requestKind = "check-in"
	// kindUpload is the PUT of an update, or the POST that resumes it.
	kindUpload  requestKind = "upload"
	kindMetrics requestKind = "metrics"
)

func classifyRequest(r *http.Request) requestKind {
	switch {
	case r.Method == http.MethodGet:
		return kindDownload
	case r.Method == http.MethodPut || r.Header.Get(api.HeaderUploadOffset) != "":
		return kindUpload
	case r.Header.Get(api.HeaderAsk) != "":
		return kindAsk
	case path.Base(r.URL.Path) == "metrics":
		return kindMetrics
	}
	return kindCheckIn
}

// attempt is a request that reached the proxy.
type attempt struct {
	*http.Request
	body        []byte
	arrivalTime time.Time
}

// proxy terminates TLS in front of a node, records the requests, and applies faults to them.
type proxy struct {
	*httptest.Server
	node http.Handler

	// mutex guards the fields below.
	mutex          sync.Mutex
	faultsByKind   map[requestKind][]fault
	attemptsByKind map[requestKind][]attempt
	// chunkDelay is the time that each chunk of a body takes, in both directions.
	chunkDelay time.Duration
}

const chunkBytes = 16 << 10

func startProxy(t *testing.T, cluster *cluster) *proxy {
	silent := log.New(io.Discard, "", 0)
	node := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(cluster.GetEndpoints()[0])))
	node.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: cluster.Credentials.RootCAs}, DisableKeepAlives: true}
	node.ErrorLog = silent
	p := &proxy{node: node, faultsByKind: map[requestKind][]fault{}, attemptsByKind: map[requestKind][]attempt{}}
	node.ModifyResponse = func(reply *http.Response) error {
		reply.Body = p.throttleBody(reply.Body)
		return nil
	}
	p.Server = httptest.NewUnstartedServer(p)
	p.Config.ErrorLog = silent
	p.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew {
			// A larger buffer would hide a slow link from the sender.
			_ = connection.(*tls.Conn).NetConn().(*net.TCPConn).SetReadBuffer(8 * chunkBytes)
		}
	}
	p.StartTLS()
	t.Cleanup(p.Close)
	return p
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(p.throttleBody(r.Body))
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	p.recordAttempt(attempt{r.Clone(r.Context()), body, time.Now()})(w, r, p.node)
}

// recordAttempt returns the fault for the attempt.
func (p *proxy) recordAttempt(a attempt) fault {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	kind := classifyRequest(a.Request)
	p.attemptsByKind[kind] = append(p.attemptsByKind[kind], a)
	faults := p.faultsByKind[kind]
	if len(faults) == 0 {
		return forwardRequest
	}
	p.faultsByKind[kind] = faults[1:]
	return faults[0]
}

// injectFaults applies one of faults to each of the next requests of kind, and clears the record of earlier ones.
func (p *proxy) injectFaults(kind requestKind, faults ...fault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faultsByKind[kind], p.attemptsByKind[kind] = faults, nil
}

// injectPersistentFault applies f until the next call of injectFaults.
func (p *proxy) injectPersistentFault(kind requestKind, f fault) {
	p.injectFaults(kind, slices.Repeat([]fault{f}, 10_000)...)
}

func (p *proxy) listAttempts(kind requestKind) []attempt {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.attemptsByKind[kind])
}

func (p *proxy) clearAttempts() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.attemptsByKind)
}

func (p *proxy) setChunkDelay(delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chunkDelay = delay
}

func (p *proxy) throttleBody(body io.ReadCloser) io.ReadCloser {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return throttledBody{body, p.chunkDelay}
}

type throttledBody struct {
	io.ReadCloser
	chunkDelay time.Duration
}

func (b throttledBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), chunkBytes)])
	time.Sleep(b.chunkDelay * time.Duration(count) / chunkBytes)
	return count, err
}

// startForbiddenServer returns the port of a loopback server that fails the test if it gets a connection.
func startForbiddenServer(t *testing.T) string {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			t.Error("the client connected to a server that must not receive its token")
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return require.Value(url.Parse(server.URL)).Port()
}
