package review

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

const (
	// minPendingTestClients is the size at which a pending split is first tested.
	minPendingTestClients = 24
	// maxRepeatCount is the number of consecutive reports of collected clients after which no others are expected.
	maxRepeatCount = 24
	// pendingIdleSeconds is how long a pending split waits for a client, if the sample is complete.
	pendingIdleSeconds = 120.0
	// maxPendingCohorts bounds the members of all pending splits, as a multiple of the cohort limit.
	maxPendingCohorts = 4
)

// pendingSplit is a candidate whose loss gain may or may not exceed group_cost. A sample of a large fleet holds thousands
// of those over time: the tails of topics, which look like dialects while they have few clients. So the candidate takes a sequential test:
//
//  1. It collects the parent's later clients that lie beyond its boundary, and keeps them when the sample evicts them.
//  2. Whenever they have doubled, they are relabeled against the parent's latest clients, and the boundary is refitted.
//     That boundary moves down a topic's tail, which lowers the loss gain. A dialect's stays, and its gain rises with the clients.
//  3. The split happens once the gain's lower bound reaches the cost, and is dropped once the upper bound does not.
//
// If a fleet that fits in the sample has no further such client, an undecided split happens: a missed dialect is the worse error.
// A pending split outlasts other splits of its parent, which could otherwise restart it for ever. Each test omits the clients that the parent has lost.
type pendingSplit struct {
	parent  uint64
	members []*member
	// fit is the boundary that the child would have.
	fit *grouping.Fit
	// gain is the PredictedLossGain of the last test, and testedCount the number of members that it left.
	gain        float64
	testedCount int
	// insideCount of the parent's reportCount sampled reports were inside. Their ratio estimates the child's share.
	insideCount, reportCount float64
	// repeatCount counts the reports of members since the last new member, which came at extendedAt.
	repeatCount int
	extendedAt  float64
}

func (p *pendingSplit) estimateShare() float64 {
	return p.insideCount / max(p.reportCount, p.insideCount+1)
}

func (p *pendingSplit) setCandidate(found candidate) {
	p.members, p.fit = found.listInside(), found.makeFit(p.parent, p.estimateShare()/(1-p.estimateShare()))
	p.gain, p.testedCount = found.PredictedLossGain, len(p.members)
}

// getTestSize returns the number of members at which the next test is due.
func (p *pendingSplit) getTestSize() int { return max(2*p.testedCount, minPendingTestClients) }

// findClient returns the index of client in members, or -1.
func (p *pendingSplit) findClient(client grouping.ClientKey) int {
	return slices.IndexFunc(p.members, func(m *member) bool { return m.client == client })
}

// collectMember offers m, whose report is sample, to the pending splits of its group.
func (r *Reviewer) collectMember(m *member, sample *Sample) {
	for _, p := range r.pendingSplits {
		if p.parent != sample.Group || len(p.members) >= min(p.getTestSize(), r.getPendingLimit()) {
			continue
		}
		p.reportCount++
		if computeMargin(p.fit, sample.Signature)+p.fit.Boundary.LogPrior*float64(sample.SquaredDistance) <= 0 {
			continue
		}
		p.insideCount++
		if index := p.findClient(m.client); index >= 0 {
			p.members[index] = m
			p.repeatCount++
		} else {
			p.members, p.repeatCount, p.extendedAt = append(p.members, m), 0, m.seenAt
		}
	}
}

// getPendingLimit returns the size at which a pending split is decided by its estimated gain.
func (r *reservoir) getPendingLimit() int { return r.getCohortLimit() / 4 }

// isPending reports whether most of found's clients are in a pending split. One with far less gain does
// not count: it may be a topic that includes a dialect, and fails each time.
func (r *round) isPending(found candidate) bool {
	inside := found.listInside()
	return slices.ContainsFunc(r.pendingSplits, func(p *pendingSplit) bool {
		return p.gain > mergeCostShare*found.PredictedLossGain && isMostlyWithin(inside, p.members)
	})
}

func (r *round) addPendingSplit(parent *grouping.Seed, found candidate) {
	inside := found.listInside()
	p := &pendingSplit{
		parent: parent.ID, extendedAt: r.lastSeenAt,
		insideCount: float64(len(inside)), reportCount: float64(len(inside) + len(excludeMembers(r.getSample(parent.ID).members, inside))),
	}
	p.setCandidate(found)
	r.pendingSplits = append(r.pendingSplits, p)
}

// reviewPendingSplits tests the pending splits that are due, in descending order of gain, and drops those that exceed the memory limit.
func (r *round) reviewPendingSplits() {
	slices.SortStableFunc(r.pendingSplits, func(a, b *pendingSplit) int { return cmp.Compare(b.gain, a.gain) })
	var kept []*pendingSplit
	memberCount := 0
	for _, p := range r.pendingSplits {
		parent := r.pool.GetSeed(p.parent)
		if parent == nil || parent.Pinned {
			continue
		}
		expiredAt := r.lastSeenAt - memberExpiryMultiple*r.getAbsenceLimit(parent)
		p.members = slices.DeleteFunc(p.members, func(m *member) bool { return m.seenAt < expiredAt })
		if len(p.members) == 0 || !r.isChanged[p.parent] && r.work+r.searchExcessWork < workPerReview && r.testPendingSplit(parent, p) {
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
	hasAllClients := r.isComplete() && (p.repeatCount >= min(maxRepeatCount, len(p.members)) || r.now-p.extendedAt > pendingIdleSeconds)
	isFinal := hasAllClients || p.repeatCount >= maxRepeatCount || len(p.members) >= r.getPendingLimit()
	if !isFinal && len(p.members) < p.getTestSize() {
		return false
	}
	p.members = slices.DeleteFunc(p.members, func(m *member) bool { return r.competeMember(r.pool, m).Group != parent.ID })
	otherCount := r.getCohortLimit() - len(p.members)
	if !isFinal {
		otherCount = min(otherCount, testSizeMultiple*quickTestClients)
	}
	others := getLatest(excludeMembers(sample.members, p.members), otherCount)
	if min(len(p.members), len(others)) < r.config.MinGroupClients {
		return true
	}
	found := r.measurePair(p.members, others, isBroadShare(len(p.members), len(others)), getSplitRequirement(r.config))
	p.insideCount *= float64(found.ClientCount) / float64(len(p.members))
	if found.supportsSplit(r.config) && (found.exceedsCost(conclusiveErrors) || isFinal && found.exceedsCost(confidenceErrors) || hasAllClients) {
		r.proposeSplit(parent, found, p.estimateShare())
		return true
	}
	// This test has fewer of the parent's clients than the search had, and so a lower benefit.
	if found.Threshold = r.config.MergeBenefit; !isFinal && found.supportsSplit(r.config) {
		p.setCandidate(found)
		return false
	}
	r.evictOutliers(sample, p.members)
	return true
}
