package server

import (
	"strings"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
)

// maxTrackedClientCount bounds the limiter to about 20 MB. A client that is forgotten starts with a full burst,
// but one that floods is by definition recently used, and so is never forgotten.
const maxTrackedClientCount = 1 << 16

// clientLimiter applies the rate and concurrency limits of each client, separately in each task.
type clientLimiter struct {
	limits config.Limits
	usages *lru.Cache[clientKey, *clientUsage]
}

type clientKey struct{ taskName, clientID string }

type clientUsage struct {
	rate        *rate.Limiter
	activeCount atomic.Int64
}

func newClientLimiter(limits config.Limits) (*clientLimiter, error) {
	usages, err := lru.New[clientKey, *clientUsage](maxTrackedClientCount)
	return &clientLimiter{limits: limits, usages: usages}, err
}

// acquireSlot admits one request of clientID. The caller must call releaseSlot when that request ends.
func (l *clientLimiter) acquireSlot(taskName, clientID string) (*clientUsage, error) {
	usage, ok := l.usages.Get(clientKey{taskName, clientID})
	if !ok {
		usage = &clientUsage{rate: rate.NewLimiter(rate.Limit(l.limits.ClientRequestsPerSecond), l.limits.ClientRequestBurst)}
		// The clones keep the table from retaining the request line that both are a part of.
		if previous, exists, _ := l.usages.PeekOrAdd(clientKey{strings.Clone(taskName), strings.Clone(clientID)}, usage); exists {
			usage = previous
		}
	}
	if usage.activeCount.Add(1) > int64(l.limits.ClientConcurrency) {
		usage.releaseSlot()
		return nil, api.NewProblem(api.CodeRateLimited, "the client has %d requests in progress", l.limits.ClientConcurrency)
	}
	if !usage.rate.Allow() {
		usage.releaseSlot()
		return nil, api.NewProblem(api.CodeRateLimited, "the client exceeds %v requests a second", l.limits.ClientRequestsPerSecond)
	}
	return usage, nil
}

func (u *clientUsage) releaseSlot() { u.activeCount.Add(-1) }
