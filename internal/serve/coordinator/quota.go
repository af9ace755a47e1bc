package coordinator

import (
	"math"
	"math/rand/v2"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/api"
)

// These bound the delay after a check-in beyond the quota. It does not follow the backlog, which requests without a token could raise.
const minQuotaDelaySeconds, maxQuotaDelaySeconds = 60, 600

// newQuotaProblem has status 429, since every other node would refuse too.
func (c *Coordinator) newQuotaProblem(key string) *api.Problem {
	c.quotaRefusals.Inc()
	return api.NewProblem(api.CodeRateLimited, "task %q exceeds its setting quota.%s", c.TaskName, key)
}

func (c *Coordinator) checkUpdateQuota(clientID string) error {
	isShed, err := c.isClientShed(clientID, c.Capacity.GetQuotaPressure())
	if isShed {
		return c.newQuotaProblem("max_updates_per_second")
	}
	return err
}

// checkCheckInQuota refuses unless isAllowed holds for this node's token bucket.
// The ledger does not count check-ins, so the reachable voters divide the quota equally.
func (c *Coordinator) checkCheckInQuota(isAllowed func(*rate.Limiter) bool) error {
	state := c.Catalog.GetLoaded()
	if state == nil || state.Settings.Quota.MaxCheckInsPerSecond == 0 {
		return nil
	}
	share := state.Settings.Quota.MaxCheckInsPerSecond / float64(max(1, c.countReachable(c.Ledger.GetView().Control.Voters)))
	limiter := c.checkInLimiter.Load()
	if limiter == nil || limiter.Limit() != rate.Limit(share) {
		limiter = rate.NewLimiter(rate.Limit(share), int(min(math.Ceil(share), math.MaxInt32)))
		c.checkInLimiter.Store(limiter)
	}
	if !isAllowed(limiter) {
		problem := c.newQuotaProblem("max_check_ins_per_second")
		problem.NextUploadSeconds = minQuotaDelaySeconds + rand.Uint64N(maxQuotaDelaySeconds-minQuotaDelaySeconds)
		return problem
	}
	return nil
}

// hasToken takes no token, so that unauthenticated requests cannot use up a quota.
func hasToken(limiter *rate.Limiter) bool { return limiter.Tokens() >= 1 }
