package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// maxSilenceDuration applies where a load balancer passes the probes to other nodes.
	// A running node ends an operator's request itself once that makes no progress, and names the cause.
	maxSilenceDuration = 15 * time.Minute
	silenceCheckCount  = 4
)

// silenceMonitor counts the calls of a transfer's reads, and tells the node's delays from the caller's.
type silenceMonitor struct {
	progressCount atomic.Uint64
	// isCallerBusy is true while the caller produces the request's body, or consumes the reply's.
	isCallerBusy atomic.Bool
}

func (m *silenceMonitor) recordProgress(isCallerBusy bool) {
	m.progressCount.Add(1)
	m.isCallerBusy.Store(isCallerBusy)
}

// monitoredBody is the body of a request, whose reads wait for the caller, or of a reply, whose reads wait for the node.
type monitoredBody struct {
	io.ReadCloser
	monitor   *silenceMonitor
	isRequest bool
}

func (b monitoredBody) Read(buffer []byte) (int, error) {
	b.monitor.recordProgress(b.isRequest)
	defer b.monitor.recordProgress(!b.isRequest)
	return b.ReadCloser.Read(buffer)
}

// waitForSilence returns an error once the node has neither transferred a byte nor answered isAlive for timeout,
// or has transferred none for maxSilenceDuration. It returns nil when ctx ends.
func (m *silenceMonitor) waitForSilence(ctx context.Context, timeout time.Duration, isAlive func() bool) error {
	progressCount, progressTime, answerTime := m.progressCount.Load(), time.Now(), time.Now()
	for syncutil.Sleep(ctx, timeout/silenceCheckCount) {
		if count := m.progressCount.Load(); count != progressCount || m.isCallerBusy.Load() {
			progressCount, progressTime, answerTime = count, time.Now(), time.Now()
		} else if limit := max(timeout, maxSilenceDuration); time.Since(progressTime) >= limit {
			return fmt.Errorf("no progress within %v; the outcome is unknown", limit)
		} else if isAlive() {
			answerTime = time.Now()
		} else if time.Since(answerTime) >= timeout {
			return fmt.Errorf("no progress and no reply to a health probe within %v; the outcome is unknown", timeout)
		}
	}
	return nil
}

func (s *sender) sendUntilSilent(ctx context.Context, node *endpoint, r request, body io.Reader) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	outgoing, err := buildRequest(ctx, node, r, body)
	if err != nil {
		return err
	}
	var monitor silenceMonitor
	if outgoing.Body != nil && outgoing.GetBody == nil {
		outgoing.Body = monitoredBody{outgoing.Body, &monitor, true}
	}
	if readReply := r.readReply; readReply != nil {
		r.readReply = func(reply *http.Response) error {
			reply.Body = monitoredBody{reply.Body, &monitor, false}
			return readReply(reply)
		}
	}
	watching.Go(func() {
		timeout := max(s.options.AttemptTimeout, DefaultAttemptTimeout)
		cancel(monitor.waitForSilence(ctx, timeout, func() bool { return s.isAlive(ctx, node, timeout/silenceCheckCount) }))
	})
	return s.sendTo(node, r, outgoing)
}

// isAlive reports whether node answers at all. One without a quorum ends its requests itself.
func (s *sender) isAlive(ctx context.Context, node *endpoint, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outgoing, err := buildRequest(ctx, node, request{method: http.MethodGet, path: "/healthz"}, nil)
	if err != nil {
		return false
	}
	reply, err := s.options.HTTPClient.Do(outgoing)
	if err != nil {
		return false
	}
	reply.Body.Close()
	return true
}
