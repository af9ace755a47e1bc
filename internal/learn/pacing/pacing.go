// Package pacing decides which clients train. It does no I/O and reads no clock. It has these invariants:
//
//   - Only an operator's limit or a lack of capacity defers a new client, or one whose balance weight is full.
//     The balance is proportional to the gap between updates up to that point, so a deferral costs a client no weight.
//   - Pacing retires no group: no interval exceeds a quarter of retire_after_s, and under a rate limit
//     the clients of a group that has been idle for that long precede all others.
//   - One priority orders the clients at the ask and at the upload.
//   - A client is charged once for each update, however often it asks, and not if it then sends no signature.
//   - A deferral has a finite delay, and a limit that binds spreads the delays.
//   - In a private task, the decision depends only on the settings and on the client's own record.
//
// docs/pacing.md has the rules, and journal/pacing.md what each of them gains.
package pacing

import (
	"cmp"
	"hash/crc32"
	"maps"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/acfl/acfl/api"
)

const (
	// intervalSpread is the share of an interval over which the return times are spread after its end.
	intervalSpread = 0.25
	// A rate limit can be exceeded by the invitations of this duration. That of the capacity is within the burst of the uploads.
	groupBurstSeconds, capacityBurstSeconds = 600, 2
	// pressureLead makes the deferrals begin before the refusals of uploads.
	pressureLead = 2
	// A client is charged again only after this many other rounds, which bounds its share of the charges.
	maxChargeCount = 4096
	// A round repeats its check-in after a lost reply, or if a model that it needs has been replaced.
	maxInvitationUseCount = 4
	// InvitationLifetimeSeconds outlasts the computation of a signature.
	InvitationLifetimeSeconds = 3600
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

// Round identifies a client's next update by the client and the index of its last one.
type Round struct{ Client, LastIndex uint64 }

// Client is what a check-in and the ledger show of a client.
type Client struct {
	Round      Round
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
	// RelativeSize is the group's client count over the mean of all groups, or 0 before its first applied update.
	RelativeSize float64
	// IsIdle is set if it has had no update for GetMaxInterval.
	IsIdle bool
}

// Capacity is what the whole cluster accepts.
type Capacity struct {
	// UpdatesPerSecond may be infinite.
	UpdatesPerSecond float64
	// NodeShare replaces 1/Task.NodeCount as this node's part of that rate, if it is larger.
	NodeShare float64
	// Pressure is the Client.ComputePriority below which an upload is refused now.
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
	charges  *simplelru.LRU[Round, charge]
	// useCounts is keyed by the checksum of an invitation.
	useCounts *simplelru.LRU[uint32, int]
	// prepaidClients have asked, and have not refreshed their model since.
	prepaidClients *simplelru.LRU[string, struct{}]
}

// charge is what the limits have counted for a round. It is valid until expiresAt.
type charge struct {
	// limiters have counted the round's invitation. They are empty for a deferred round.
	limiters  []*limiter
	expiresAt float64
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

// ComputePriority returns a value from 0 to 1, on the scale of a balance, that puts new clients, rare reporters and small groups first.
// A client of a group below the mean size must wait only in proportion to that size. Its balance alone would never
// reach a new client's while those take all the capacity.
func (c Client) ComputePriority(group Group) float64 {
	if group.IsIdle {
		return 1
	}
	size := min(cmp.Or(group.RelativeSize, 1), 1)
	return min(c.Balance/(size*size), 1)
}

// applyRateLimits charges no limit unless the client is within all of them.
func (p *Pacer) applyRateLimits(task Task, client Client, now float64) Deferral {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last, isRepeated := p.getCharge(client.Round, now)
	if len(last.limiters) > 0 {
		// The client has no data, or has completed an earlier update, so another may train in its place.
		if client.Stage == StageRefresh {
			for _, limit := range last.limiters {
				limit.usedCount = max(limit.usedCount-1, 0)
			}
			p.charges.Remove(client.Round)
		}
		return Deferral{}
	}
	nodeCount, isCharged := float64(max(task.NodeCount, 1)), client.Stage != StageRefresh
	deferClient := func(limit *limiter, reason api.DeferralReason) Deferral {
		isCounted := isCharged && !isRepeated
		seconds := limit.scheduleReturn(client.Draw, isCounted)
		if isCounted {
			p.charges.Add(client.Round, charge{expiresAt: now + seconds})
		}
		return Deferral{reason, seconds}
	}
	var charged []*limiter
	// Only its signature shows the group of a new client.
	if task.MaxGroupUpdatesPerHour > 0 && !client.IsNew {
		group := p.getGroupLimiter(task.Group.ID, now)
		group.advanceTime(now, task.MaxGroupUpdatesPerHour/3600/nodeCount, groupBurstSeconds)
		if charged = append(charged, group); !group.hasToken(client.Balance) {
			return deferClient(group, api.DeferralGroup)
		}
	}
	if client.Stage != StageUninvited {
		p.capacity.advanceTime(now, task.Capacity.UpdatesPerSecond*max(1/nodeCount, task.Capacity.NodeShare), capacityBurstSeconds)
		if charged = append(charged, &p.capacity); !p.hasCapacity(client, task) {
			return deferClient(&p.capacity, task.Capacity.Reason)
		}
	}
	if isCharged && len(charged) > 0 {
		for _, limit := range charged {
			limit.usedCount++
		}
		p.charges.Add(client.Round, charge{limiters: charged, expiresAt: now + InvitationLifetimeSeconds})
	}
	return Deferral{}
}

// hasCapacity reserves one token beyond the burst for idle groups, whose clients are invited whenever their uploads would be accepted.
func (p *Pacer) hasCapacity(client Client, task Task) bool {
	if task.Group.IsIdle && !client.IsNew {
		return task.Capacity.Pressure < 1 && p.capacity.usedCount <= p.capacity.computeMaxUsedCount(1)+1
	}
	priority := client.ComputePriority(task.Group)
	return priority >= pressureLead*task.Capacity.Pressure && p.capacity.hasToken(priority)
}

// RedeemInvitation counts a check-in with a valid invitation, and reports whether its ask has paid for that check-in.
func (p *Pacer) RedeemInvitation(invitation string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.useCounts == nil {
		p.useCounts, _ = simplelru.NewLRU[uint32, int](maxChargeCount, nil)
	}
	key := crc32.ChecksumIEEE([]byte(invitation))
	useCount, _ := p.useCounts.Get(key)
	p.useCounts.Add(key, useCount+1)
	return useCount < maxInvitationUseCount
}

// PrepayRefresh records that an ask of the client has paid for the check-in without a signature that can follow it.
func (p *Pacer) PrepayRefresh(clientID string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.prepaidClients == nil {
		p.prepaidClients, _ = simplelru.NewLRU[string, struct{}](maxChargeCount, nil)
	}
	p.prepaidClients.Add(strings.Clone(clientID), struct{}{})
}

// RedeemRefresh is true once after PrepayRefresh.
func (p *Pacer) RedeemRefresh(clientID string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.prepaidClients != nil && p.prepaidClients.Remove(clientID)
}

func (p *Pacer) getCharge(round Round, now float64) (_ charge, isValid bool) {
	if p.charges == nil {
		p.charges, _ = simplelru.NewLRU[Round, charge](maxChargeCount, nil) // Only a size below 1 is an error.
	}
	if last, isKnown := p.charges.Get(round); isKnown && now < last.expiresAt {
		return last, true
	}
	return charge{}, false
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
