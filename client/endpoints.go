package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A paused or partitioned node looks like a slow one. Hedging would distinguish them, but it doubles
// the upload bytes exactly when the cluster or the client's link is overloaded. So a node that has
// been silent for probeDelay is asked for /readyz instead, and its requests move only if that fails.
const (
	probeDelay   = 250 * time.Millisecond
	probeTimeout = 750 * time.Millisecond
	// minDownTime is the least time between a failure and the probe that can end it.
	minDownTime = 500 * time.Millisecond
	// secondProbeTimeFactor bounds the wait for a node's second probe, as a multiple of the duration of another node's probe.
	secondProbeTimeFactor = 8
)

type endpointHealth struct {
	isDown bool
	// hasFailedProbe is set if a probe has confirmed isDown, which alone ends transfers in progress. A failed request
	// only steers new ones, because its cause can be its own connection.
	hasFailedProbe bool
	// probeDuration is that of the latest probe.
	probeDuration time.Duration
}

type endpoint struct {
	url string
	// cost is the node's latest api.HeaderCost, or 0 if it has sent none.
	cost atomic.Uint64

	// The fields below are guarded by endpointPool.mutex.
	inFlightCount int
	endpointHealth
	// isMisconfigured is set if the latest request failed on the node's certificate or URL scheme.
	isMisconfigured bool
	// nextProbeTime is the time until which isDown is taken as current.
	nextProbeTime time.Time
	// probeDone is non-nil while a probe runs, and is closed when it ends.
	probeDone chan struct{}
}

// endpointPool tracks the health and the load of the nodes. No request goes to a node that is down
// while another that it may use is up; only a successful probe or reply marks it up again.
type endpointPool struct {
	httpClient *http.Client
	endpoints  []*endpoint
	mutex      sync.Mutex

	probeContext context.Context
	stopProbes   context.CancelFunc
	probes       sync.WaitGroup
}

func newEndpointPool(urls []string, httpClient *http.Client) (*endpointPool, error) {
	if len(urls) == 0 {
		return nil, errors.New("at least one endpoint is required")
	}
	pool := &endpointPool{httpClient: httpClient}
	for _, text := range urls {
		parsed, err := url.Parse(text)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
			return nil, fmt.Errorf("endpoint %q is not an http:// or https:// URL", text)
		}
		pool.endpoints = append(pool.endpoints, &endpoint{url: strings.TrimRight(text, "/")})
	}
	pool.probeContext, pool.stopProbes = context.WithCancel(context.Background())
	return pool, nil
}

func (p *endpointPool) close() {
	p.mutex.Lock()
	p.stopProbes()
	p.mutex.Unlock()
	p.probes.Wait()
}

// acquireEndpoint returns preferred if it is up, which reuses its connection, and otherwise
// the less loaded of two random nodes. The caller must call releaseEndpoint.
// The random selection omits excluded, which must not contain every node.
func (p *endpointPool) acquireEndpoint(preferred *endpoint, excluded ...*endpoint) *endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	candidates := make([]*endpoint, 0, 32)
	for _, e := range p.endpoints {
		if e.isDown {
			p.startProbeIfDue(e)
		} else if !slices.Contains(excluded, e) {
			candidates = append(candidates, e)
		}
	}
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(append(candidates, p.endpoints...), func(e *endpoint) bool { return slices.Contains(excluded, e) })
	}
	selected := preferred
	if selected == nil || selected.isDown {
		selected = candidates[rand.N(len(candidates))]
		if other := candidates[rand.N(len(candidates))]; other.computeLoad() < selected.computeLoad() {
			selected = other
		}
	}
	selected.inFlightCount++
	return selected
}

// computeLoad returns the cost of the requests in flight and one more. It requires endpointPool.mutex.
func (e *endpoint) computeLoad() float64 {
	return float64(e.inFlightCount+1) * float64(max(e.cost.Load(), 1))
}

// releaseEndpoint ends an attempt. A positive downTime marks the node down for at least that long.
func (p *endpointPool) releaseEndpoint(e *endpoint, succeeded bool, downTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	e.inFlightCount--
	if succeeded || downTime > 0 {
		e.setHealth(downTime)
	}
}

func (e *endpoint) setHealth(downTime time.Duration) {
	e.isDown = downTime > 0
	e.hasFailedProbe, e.isMisconfigured = e.hasFailedProbe && e.isDown, e.isMisconfigured && e.isDown
	e.nextProbeTime = time.Now().Add(max(downTime, probeDelay))
}

// recordMisconfiguration stores the class of a failure of e, and reports whether every node is now misconfigured.
func (p *endpointPool) recordMisconfiguration(e *endpoint, isMisconfigured bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	e.isMisconfigured = isMisconfigured
	return !slices.ContainsFunc(p.endpoints, func(other *endpoint) bool { return !other.isMisconfigured })
}

// shouldFailOver reports whether e is down and another node is up.
func (p *endpointPool) shouldFailOver(e *endpoint) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return e.isDown && slices.ContainsFunc(p.endpoints, func(other *endpoint) bool { return !other.isDown })
}

// confirmFailure reports whether e fails a probe and another node then passes one.
// If both fail, the cause may be the client's own link, which a transfer can saturate.
func (p *endpointPool) confirmFailure(ctx context.Context, e *endpoint) bool {
	p.refreshHealth(ctx, e)
	for ctx.Err() == nil && p.getHealth(e).hasFailedProbe && p.shouldFailOver(e) {
		other := p.acquireEndpoint(nil)
		p.releaseEndpoint(other, false, 0)
		p.expireHealth(other)
		p.refreshHealth(ctx, other)
		if health := p.getHealth(other); !health.isDown {
			// The link's queue can have drained between the two probes.
			ctx, cancel := context.WithTimeout(ctx, secondProbeTimeFactor*health.probeDuration)
			p.expireHealth(e)
			p.refreshHealth(ctx, e)
			cancel()
			return p.getHealth(e).hasFailedProbe
		}
	}
	return false
}

func (p *endpointPool) getHealth(e *endpoint) endpointHealth {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return e.endpointHealth
}

// expireHealth makes a probe of e due, unless one is running.
func (p *endpointPool) expireHealth(e *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if e.probeDone == nil {
		e.nextProbeTime = time.Time{}
	}
}

// refreshHealth probes e unless its health is current. Concurrent callers share one probe.
func (p *endpointPool) refreshHealth(ctx context.Context, e *endpoint) {
	p.mutex.Lock()
	p.startProbeIfDue(e)
	done := e.probeDone
	p.mutex.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// startProbeIfDue requires p.mutex. A single endpoint is never probed, as there is no alternative to it.
func (p *endpointPool) startProbeIfDue(e *endpoint) {
	if len(p.endpoints) == 1 || e.probeDone != nil || time.Now().Before(e.nextProbeTime) || p.probeContext.Err() != nil {
		return
	}
	e.probeDone = make(chan struct{})
	dueTime := e.nextProbeTime
	p.probes.Go(func() {
		downTime, startTime := minDownTime, time.Now()
		if p.isReady(e) {
			downTime = 0
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		// The outcome of a request that ended during the probe is more recent evidence.
		if e.nextProbeTime.Equal(dueTime) {
			e.setHealth(downTime)
		}
		e.hasFailedProbe, e.probeDuration = e.isDown && downTime > 0, time.Since(startTime)
		close(e.probeDone)
		e.probeDone = nil
	})
}

func (p *endpointPool) isReady(e *endpoint) bool {
	ctx, cancel := context.WithTimeout(p.probeContext, probeTimeout)
	defer cancel()
	probe, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url+"/readyz", nil)
	if err != nil {
		return false
	}
	reply, err := p.httpClient.Do(probe)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, reply.Body)
	return err == nil && reply.StatusCode == http.StatusOK
}
