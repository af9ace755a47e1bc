// Package pacing decides which clients train. It does no I/O and reads no clock. It has these invariants:
//
//   - Only an operator's limit or a lack of capacity defers a new client, or one whose balance weight is full.
//     The balance is proportional to the gap between updates up to that point, so a deferral costs a client no weight.
//   - Pacing retires no group: no interval exceeds a quarter of retire_after_s, and under a rate limit
//     the clients of a group that has been idle for that long precede all others.
//   - A deferral has a finite delay, and a limit that binds spreads the delays.
//   - In a private task, the decision depends only on the settings and on the client's own record.
//
// docs/pacing.md has the rules, and journal/pacing.md what each of them gains.
package pacing

import (
	"maps"
	"math"
	"sync"

	"github.com/acfl/acfl/api"
)

const (
	// intervalSpread is the share of an interval over which the return times are spread after its end.
	intervalSpread = 0.25
	// A rate limit can be exceeded by the invitations of this duration. That of the capacity is within the burst of the uploads.
	groupBurstSeconds, capacityBurstSeconds = 600, 2
	// pressureLead makes the deferrals begin before the refusals of uploads.
	pressureLead = 2
)

// Stage is the part of a round that a check-in is.
type Stage int

// The stages.
const (
	// StageAsk has api.HeaderAsk. An invitation uses up capacity.
	StageAsk Stage = iota
	// StageRefresh has no signature. Its client may never train, so it uses up no capacity.
	StageRefresh
	// StageUninvited has a signature, and no invitation. Its client trains even if it is deferred, so only an operator's limits apply.
	StageUninvited
	// StageInvited has a signature and an invitation.
	StageInvited
)

// Client is what a check-in and the ledger show of a client.
type Client struct {
	Stage      Stage
	IsEligible bool
	// IsNew is set if it has no update. SecondsSinceUpdate is in task time.
	IsNew              bool
	SecondsSinceUpdate float64
	// WindowSeconds is positive if a private task has its update of this window. It is the delay until its next one.
	WindowSeconds float64
	// Balance is the weight, in (0, 1], that its next update would have now.
	Balance float64
	// Draw is uniform in [0, 1).
	Draw float64
}

// Group is what a task's state shows of the client's group.
type Group struct {
	ID uint64
	// IntervalSeconds is Progress.IntervalSeconds, within GetMaxInterval.
	IntervalSeconds float64
	// RelativeSize is the group's client count over the mean of all groups.
	RelativeSize float64
	// IsIdle is set if it has had no update for GetMaxInterval.
	IsIdle bool
}

// Capacity is what the whole cluster accepts.
type Capacity struct {
	// UpdatesPerSecond may be infinite.
	UpdatesPerSecond float64
	// Pressure is the balance below which an upload is refused now.
	Pressure float64
	Reason   api.DeferralReason
}

// Task is the state that a decision depends on, apart from the client's.
type Task struct {
	api.Pacing
	IsPrivate bool
	Group     Group
	Capacity  Capacity
	// NodeCount is the number of Pacers that divide each rate equally.
	NodeCount int
}

// Deferral is the zero value if the client is invited.
type Deferral struct {
	Reason  api.DeferralReason
	Seconds float64
}

// GetMaxInterval returns the longest time for which pacing may keep a group without updates.
func GetMaxInterval(retireAfterSeconds float64) float64 { return retireAfterSeconds / 4 }

// Pacer holds one node's rate limits for one task. The zero value is valid, and is safe for concurrent use.
type Pacer struct {
	mutex    sync.Mutex
	capacity limiter
	groups   map[uint64]*limiter
}

// DecideCheckIn invites or defers client at now, which is in seconds on any monotonic clock.
func (p *Pacer) DecideCheckIn(task Task, client Client, now float64) Deferral {
	switch {
	case !client.IsEligible:
		return Deferral{api.DeferralIneligible, api.RefreshIntervalSeconds * (1 + client.Draw) / 2}
	case client.WindowSeconds > 0:
		return Deferral{api.DeferralPrivacy, client.WindowSeconds}
	case client.isWithinInterval(task.MinUploadIntervalSeconds):
		return client.deferToInterval(api.DeferralInterval, task.MinUploadIntervalSeconds)
	case task.IsPrivate, client.Stage == StageInvited:
		return Deferral{}
	case client.Stage != StageUninvited && client.Balance < 1 && client.isWithinInterval(task.Group.IntervalSeconds):
		return client.deferToInterval(api.DeferralGroup, task.Group.IntervalSeconds)
	}
	return p.applyRateLimits(task, client, now)
}

func (c Client) isWithinInterval(seconds float64) bool {
	return !c.IsNew && c.SecondsSinceUpdate < seconds
}

func (c Client) deferToInterval(reason api.DeferralReason, seconds float64) Deferral {
	return Deferral{reason, seconds*(1+intervalSpread*c.Draw) - c.SecondsSinceUpdate}
}

// applyRateLimits charges no limit unless the client is within all of them.
func (p *Pacer) applyRateLimits(task Task, client Client, now float64) Deferral {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	nodeCount, isCharged := float64(max(task.NodeCount, 1)), client.Stage != StageRefresh
	var charged []*limiter
	// Only its signature shows the group of a new client.
	if task.MaxGroupUpdatesPerHour > 0 && !client.IsNew {
		group := p.getGroupLimiter(task.Group.ID, now)
		group.advanceTime(now, task.MaxGroupUpdatesPerHour/3600/nodeCount, groupBurstSeconds)
		if charged = append(charged, group); !group.hasToken(math.Sqrt(client.Balance)) {
			return Deferral{api.DeferralGroup, group.scheduleReturn(client.Draw, isCharged)}
		}
	}
	if client.Stage != StageUninvited {
		p.capacity.advanceTime(now, task.Capacity.UpdatesPerSecond/nodeCount, capacityBurstSeconds)
		charged = append(charged, &p.capacity)
		if client.Balance < pressureLead*task.Capacity.Pressure || !p.hasCapacity(client, task.Group) {
			return Deferral{task.Capacity.Reason, p.capacity.scheduleReturn(client.Draw, isCharged)}
		}
	}
	for _, limit := range charged {
		if isCharged {
			limit.usedCount++
		}
	}
	return Deferral{}
}

// hasCapacity puts new clients, rare reporters and small groups first. One token beyond the burst is reserved for idle groups.
func (p *Pacer) hasCapacity(client Client, group Group) bool {
	if group.IsIdle && !client.IsNew {
		return p.capacity.usedCount <= p.capacity.burstCount
	}
	return p.capacity.hasToken(max(math.Sqrt(client.Balance), 1-group.RelativeSize))
}

func (p *Pacer) getGroupLimiter(group uint64, now float64) *limiter {
	if p.groups == nil {
		p.groups = map[uint64]*limiter{}
	}
	if p.groups[group] == nil {
		// This removes the limiters of the groups that have ended.
		maps.DeleteFunc(p.groups, func(_ uint64, other *limiter) bool { return other.isUnused(now) })
		p.groups[group] = &limiter{}
	}
	return p.groups[group]
}
