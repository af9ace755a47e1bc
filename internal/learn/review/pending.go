package review

import (
	"cmp"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

const (
	// maxRepeatCount is the number of consecutive reports of collected clients after which no others are expected.
	maxRepeatCount = 24
	// pendingIdleSeconds is how long a pending split waits to grow by searchGrowth, if the sample is complete.
	pendingIdleSeconds = 120.0
	// maxPendingCohorts bounds the members of all pending splits, as a multiple of the cohort limit.
	maxPendingCohorts = 4
)

// pendingSplit is a candidate whose loss gain may or may not exceed group_cost. A sample of a large fleet holds thousands
// of those over time: the tails of topics, which look like dialects while they have few clients. So the candidate takes a sequential test:
//
//  1. It collects the parent's later clients that lie beyond its boundary, and keeps them when the sample evicts them.
//  2. Whenever they have doubled, or could be conclusive, they are relabeled against the parent's latest clients, and the boundary is refitted.
//     That boundary moves down a topic's tail, which lowers the loss gain. A dialect's stays, and its gain rises with the clients.
//  3. The split happens once the gain is conclusive, and is dropped once its estimate is below the cost.
//
// If a fleet that fits in the sample has hardly any further such client, an undecided split happens: a missed dialect is the worse error.
// A pending split outlasts other splits of its parent, which could otherwise restart it for ever. Each test omits the clients that the parent has lost.
type pendingSplit struct {
	parent  uint64
	members []*member
	// fit is the boundary that the child would have.
	fit *grouping.Fit
	// separation is the leastSeparation of the last test, and searchSeparation that of the search, whose outliers overstate it.
	separation, searchSeparation float64
	// testSize is the number of members at which the next test is due.
	testSize int
	// insideCount of the parent's reportCount sampled reports were inside. Their ratio estimates the child's share.
	insideCount, reportCount float64
	// repeatCount counts the reports of members since the last new member.
	repeatCount int
	// The members last grew by searchGrowth at extendedAt, to extendedCount.
	extendedAt    float64
	extendedCount int
}

func (p *pendingSplit) isInside(sample *Sample) bool {
	return computeMargin(p.fit, sample.Signature)+p.fit.Boundary.LogPrior*float64(sample.SquaredDistance) > 0
}

func (p *pendingSplit) estimateShare() float64 {
	return p.insideCount / max(p.reportCount, p.insideCount+1)
}

func (p *pendingSplit) setCandidate(found candidate, config grouping.Config) {
	p.members, p.fit = found.listInside(), found.makeFit(p.parent, p.estimateShare()/(1-p.estimateShare()))
	p.separation, p.testSize = found.leastSeparation, computeTestSize(found.evidence, config)
}

// computeTestSize returns twice the clients of last, or fewer if the same statistics would then be conclusive.
func computeTestSize(last evidence, config grouping.Config) int {
	growth, projected := 1.25, last
	for ; growth < 2; growth += 0.25 {
		if projected.effectiveCount = growth * last.effectiveCount; projected.isConclusive(config) {
			break
		}
	}
	return max(int(growth*float64(last.ClientCount)), 2*config.GetMinTestClients())
}

// findClient returns the index of client in members, or -1.
func (p *pendingSplit) findClient(client grouping.ClientKey) int {
	return slices.IndexFunc(p.members, func(m *member) bool { return m.client == client })
}

// collectMember offers m, whose report is sample, to the pending splits of its group.
func (r *Reviewer) collectMember(m *member, sample *Sample) {
	for _, p := range r.pendingSplits {
		if p.parent != sample.Group || len(p.members) >= min(p.testSize, r.getPendingLimit()) {
			continue
		}
		if p.reportCount++; !p.isInside(sample) {
			continue
		}
		p.insideCount++
		if index := p.findClient(m.client); index >= 0 {
			p.members[index] = m
			p.repeatCount++
		} else {
			p.members, p.repeatCount = append(p.members, m), 0
			if float64(len(p.members)) >= (1+searchGrowth)*float64(p.extendedCount) {
				p.extendedAt, p.extendedCount = m.seenAt, len(p.members)
			}
		}
	}
}

// getPendingLimit returns the size at which a pending split has its last test.
func (r *reservoir) getPendingLimit() int { return r.getCohortLimit() / 4 }

// isPending reports whether most of found's clients are in a pending split. One with far less separation does
// not count: it may be a topic that includes a dialect, and fails each time.
func (r *round) isPending(found candidate) bool {
	inside := found.listInside()
	return slices.ContainsFunc(r.pendingSplits, func(p *pendingSplit) bool {
		return math.Sqrt2*p.searchSeparation > found.leastSeparation && isMostlyWithin(inside, p.members)
	})
}

func (r *round) addPendingSplit(parent *grouping.Seed, found candidate) {
	inside := found.listInside()
	p := &pendingSplit{
		parent: parent.ID, extendedAt: r.lastSeenAt, extendedCount: len(inside), searchSeparation: found.leastSeparation,
		insideCount: float64(len(inside)), reportCount: float64(len(inside) + len(excludeMembers(r.getSample(parent.ID).members, inside))),
	}
	p.setCandidate(found, r.config)
	r.pendingSplits = append(r.pendingSplits, p)
}

// reviewPendingSplits tests the pending splits that are due, in descending order of separation, and drops those that exceed the memory limit.
func (r *round) reviewPendingSplits() {
	slices.SortStableFunc(r.pendingSplits, func(a, b *pendingSplit) int { return cmp.Compare(b.separation, a.separation) })
	var kept []*pendingSplit
	memberCount := 0
	for _, p := range r.pendingSplits {
		parent := r.pool.GetSeed(p.parent)
		if parent == nil || parent.Pinned {
			continue
		}
		expiredAt := r.lastSeenAt - memberExpiryMultiple*r.getAbsenceLimit(parent)
		p.members = slices.DeleteFunc(p.members, func(m *member) bool { return m.seenAt < expiredAt })
		if len(p.members) == 0 || r.canSplit(parent) && r.work+r.searchExcessWork < r.workLimit && r.testPendingSplit(parent, p) {
			continue
		}
		if memberCount += len(p.members); memberCount <= maxPendingCohorts*r.getCohortLimit() {
			kept = append(kept, p)
		}
	}
	r.pendingSplits = kept
}

// testPendingSplit reports whether p is decided.
func (r *round) testPendingSplit(parent *grouping.Seed, p *pendingSplit) (isDecided bool) {
	sample := r.getSample(parent.ID)
	hasAllClients := r.isComplete(sample) && (p.repeatCount >= min(maxRepeatCount, len(p.members)) || r.now-p.extendedAt > pendingIdleSeconds)
	isFinal := hasAllClients || p.repeatCount >= maxRepeatCount || len(p.members) >= r.getPendingLimit()
	if !isFinal && len(p.members) < p.testSize {
		return false
	}
	p.members = slices.DeleteFunc(p.members, func(m *member) bool { return r.competeMember(r.pool, m).Group != parent.ID })
	otherCount := r.getCohortLimit() - len(p.members)
	if !isFinal {
		otherCount = min(otherCount, testSizeMultiple*quickTestClients)
	}
	others := getLatest(r.listRepresentatives(sample, p.members), otherCount)
	if min(len(p.members), len(others)) < minSideClients {
		return true
	}
	required := getProvisionalRequirement(r.config, conclusiveErrors)
	if hasAllClients {
		required = getSplitRequirement(r.config)
	} else if p.repeatCount >= maxRepeatCount || isFinal && r.isComplete(sample) {
		required.errorCount = confidenceErrors
	}
	found := r.measurePair(p.members, others, isBroadShare(len(p.members), len(others)), getSplitRequirement(r.config))
	p.insideCount *= float64(found.ClientCount) / float64(len(p.members))
	if found.supportsSplit(r.config.MinGroupClients) && found.exceedsCost(required) {
		r.proposeSplit(parent, found, p.estimateShare())
		return true
	}
	if !isFinal && found.exceedsCost(requirement{Cost: r.config.GroupCost, isProvisional: !r.isComplete(sample)}) {
		p.setCandidate(found, r.config)
		return false
	}
	return true
}
