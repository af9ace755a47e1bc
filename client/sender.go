package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	taskPath          = "/v1/task"
	binaryContentType = "application/octet-stream"
	jsonContentType   = "application/json"

	minBackoff = 100 * time.Millisecond
	// maxBackoffDoublings caps the backoff at 3.2 s.
	maxBackoffDoublings = 5
)

type request struct {
	method, path string
	header       http.Header
	body         []byte
	token        TokenFunc
	// upload is nil unless the request is a resumable PUT. bodyOffset is the first byte of body that is sent.
	upload     *uploadProgress
	bodyOffset int
	// affinity, if set, holds the node that the caller used last, and receives the one that answers.
	affinity *atomic.Pointer[endpoint]
	// isURLVerified is set if the endpoints have served the task, so that a wrong URL cannot explain a failure.
	isURLVerified bool
	// minAttemptTimeout raises Options.AttemptTimeout for a request whose reply can take longer.
	minAttemptTimeout time.Duration
	// isSinglePass limits the request to one attempt for each endpoint.
	isSinglePass bool
	// isSingleAttempt limits it to one attempt.
	isSingleAttempt bool
	// readReply is optional. Its error fails the attempt, which is then repeated.
	readReply replyReader
}

// sender implements retries and failover for both Cluster and Admin.
type sender struct {
	options Options
	pool    *endpointPool
	// ownTransport is nil if the caller supplied the HTTP client.
	ownTransport *http.Transport
}

func newSender(options Options) (*sender, error) {
	options.AttemptTimeout = cmp.Or(options.AttemptTimeout, DefaultAttemptTimeout)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	if options.Task != "" {
		if err := api.ValidateTaskName(options.Task); err != nil {
			return nil, err
		}
		options.Endpoints = api.FormatTaskURLs(options.Endpoints, options.Task)
	}
	s := &sender{options: options}
	if options.HTTPClient == nil {
		s.ownTransport = NewTransport(options.RootCAs)
		s.options.HTTPClient = &http.Client{Transport: s.ownTransport}
	}
	s.options.HTTPClient = restrictRedirects(*s.options.HTTPClient, options.Endpoints...)
	var err error
	s.pool, err = newEndpointPool(options.Endpoints, s.options.HTTPClient)
	return s, err
}

func (s *sender) close() {
	s.pool.close()
	if s.ownTransport != nil {
		s.ownTransport.CloseIdleConnections()
	}
}

// sendRequest repeats an idempotent request until it succeeds, fails permanently or times out.
//
// After a node's failure the next attempt goes at once to a node that is up. That cannot become
// a retry storm, because each such failure marks one more node down for all callers. In every
// other case it waits for Retry-After, or an exponential backoff.
func (s *sender) sendRequest(ctx context.Context, r request) error {
	deadline := time.Now().Add(s.options.RetryTimeout)
	if r.affinity == nil {
		r.affinity = new(atomic.Pointer[endpoint])
	}
	firstProbeDelay := probeDelay
	var excluded []*endpoint
	for attemptIndex := 0; ; attemptIndex++ {
		node := s.pool.acquireEndpoint(r.affinity.Swap(nil), excluded...)
		err := s.sendAttempt(ctx, node, r, firstProbeDelay)
		if err == nil {
			s.pool.releaseEndpoint(node, true, 0)
			r.affinity.Store(node)
			return nil
		}
		failure := classifyFailure(err)
		if failure.isPermanent && r.isURLVerified && isTransientProxyReply(err) {
			failure = failureClass{downTime: minDownTime}
		}
		if ctx.Err() != nil || failure.isPermanent || s.pool.recordMisconfiguration(node, failure.isMisconfigured) {
			s.pool.releaseEndpoint(node, false, 0)
			return fmt.Errorf("%s %s: %w", r.method, r.path, err)
		}
		s.pool.releaseEndpoint(node, false, failure.downTime)
		if r.isSinglePass {
			excluded = append(excluded, node)
		}
		if r.isSingleAttempt || len(excluded) == len(s.pool.endpoints) {
			return fmt.Errorf("%s %s: %w", r.method, r.path, err)
		}
		if s.options.OnRetry != nil {
			s.options.OnRetry(ctx, node.url, err)
		}
		if errors.Is(err, errNodeNotReady) {
			firstProbeDelay *= 2
		}
		if r.upload != nil && r.upload.restartsTimeout {
			deadline, attemptIndex, r.upload.restartsTimeout = time.Now().Add(s.options.RetryTimeout), 0, false
		}
		var delay time.Duration
		if failure.downTime == 0 || !s.pool.shouldFailOver(node) {
			if failure.downTime > 0 {
				// The endpoint may be a TCP load balancer, where any pooled connection can lead to the failed node.
				s.options.HTTPClient.CloseIdleConnections()
			}
			backoff := minBackoff << min(attemptIndex, maxBackoffDoublings)
			delay = max(failure.retryAfter, backoff/2) + rand.N(backoff/2)
		}
		if time.Until(deadline) < delay {
			return fmt.Errorf("%s %s: retry timeout after attempt %d: %w", r.method, r.path, attemptIndex+1, err)
		}
		if !syncutil.Sleep(ctx, delay) {
			return fmt.Errorf("%s %s: %w; last attempt: %w", r.method, r.path, ctx.Err(), err)
		}
	}
}

func (s *sender) sendAttempt(ctx context.Context, node *endpoint, r request, firstProbeDelay time.Duration) error {
	send := func(r request) error { return s.sendWatched(ctx, node, r, firstProbeDelay) }
	if r.upload == nil {
		return send(r)
	}
	return r.upload.sendRemainder(r, send)
}

// sendWatched sends r once, and abandons it if the node turns out to be down while another is up.
// The caller raises firstProbeDelay with each abandoned attempt, so that a link too slow for the probes still completes one.
func (s *sender) sendWatched(ctx context.Context, node *endpoint, r request, firstProbeDelay time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := startWatchdog(max(s.options.AttemptTimeout, r.minAttemptTimeout),
		firstProbeDelay, func() bool { return s.pool.confirmFailure(ctx, node) }, cancel)
	defer watchdog.stopTimers()
	outgoing, err := buildRequest(withCoalescing(ctx), node, r, nil)
	if err != nil {
		return err
	}
	if content := r.body[r.bodyOffset:]; len(content) > 0 {
		outgoing.GetBody = func() (io.ReadCloser, error) {
			return progressReader{io.NopCloser(bytes.NewReader(content)), watchdog.recordSent}, nil
		}
		outgoing.Body, _ = outgoing.GetBody()
		outgoing.ContentLength = int64(len(content))
	}
	if readReply := r.readReply; readReply != nil {
		r.readReply = func(reply *http.Response) error {
			reply.Body = progressReader{reply.Body, watchdog.recordReceived}
			return readReply(reply)
		}
	}
	return s.sendTo(node, r, outgoing)
}

// sendOnce sends a request that must not be repeated, or that streams, to a node that is ready.
// It may take any time, but fails once the node is silent.
func (s *sender) sendOnce(ctx context.Context, r request, body io.Reader) error {
	node := s.pool.acquireEndpoint(nil)
	for range s.pool.endpoints {
		// A recent success proves little: a node serves its status before it is ready.
		s.pool.expireHealth(node)
		if s.pool.refreshHealth(ctx, node); !s.pool.shouldFailOver(node) {
			break
		}
		s.pool.releaseEndpoint(node, false, 0)
		node = s.pool.acquireEndpoint(nil)
	}
	if r.affinity != nil {
		r.affinity.Store(node)
	}
	err := s.sendUntilSilent(ctx, node, r, body)
	var downTime time.Duration
	if HasCode(err, api.CodeUnavailable) {
		downTime = minDownTime
	}
	s.pool.releaseEndpoint(node, err == nil, downTime)
	if err != nil {
		return fmt.Errorf("%s %s: %w", r.method, r.path, err)
	}
	return nil
}

func buildRequest(ctx context.Context, node *endpoint, r request, body io.Reader) (*http.Request, error) {
	outgoing, err := http.NewRequestWithContext(ctx, r.method, node.url+r.path, body)
	if err != nil {
		return nil, permanentError{err}
	}
	maps.Copy(outgoing.Header, r.header)
	if r.token != nil {
		token, err := r.token(ctx)
		if err != nil {
			return nil, permanentError{fmt.Errorf("get token: %w", err)}
		}
		if token = strings.TrimSpace(token); strings.ContainsFunc(token, unicode.IsControl) {
			return nil, permanentError{errors.New("the token contains a control character")}
		}
		if token != "" {
			outgoing.Header.Set("Authorization", "Bearer "+token)
		}
	}
	return outgoing, checkEncryption(outgoing, nil)
}

func (s *sender) sendTo(node *endpoint, r request, outgoing *http.Request) error {
	reply, err := s.options.HTTPClient.Do(outgoing)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if cost, err := strconv.ParseUint(reply.Header.Get(api.HeaderCost), 10, 64); err == nil {
		node.cost.Store(cost)
	}
	// net/http follows a 301, 302 or 303 with a GET, whose reply is not the outcome of r.
	if final := reply.Request; final != nil && final.Method != r.method {
		return permanentError{
			fmt.Errorf("a redirect to %s changed the method to %s; expected status 307 or 308", final.URL.Redacted(), final.Method),
		}
	}
	isRangePastEnd := reply.StatusCode == http.StatusRequestedRangeNotSatisfiable && outgoing.Header.Get("Range") != ""
	if reply.StatusCode/100 != 2 && !isRangePastEnd {
		return readStatusError(reply, r.body)
	}
	if r.readReply == nil {
		return nil
	}
	return r.readReply(reply)
}

func sendJSON[Reply any](ctx context.Context, s *sender, r request) (reply Reply, err error) {
	r.readReply = decodeJSONInto(&reply)
	err = s.sendRequest(ctx, r)
	return reply, err
}
