package verify

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
)

const (
	// communityWindowSize is the number of consecutive updates over which ownership is judged.
	communityWindowSize = 50 * communityCount
	// minCommunityUpdates is the fewest updates in a window from which a community is judged.
	minCommunityUpdates = 8
	// minSplitClients is the default of grouping.Config.GetMinTestClients. A community with fewer clients may never be split from another.
	minSplitClients = 8
	// minCommunityClients can keep a group that has passed a review. The reviewer retires a group with fewer.
	minCommunityClients = 4
	// A community gains a group once ownedShare of its updates go to groups in which it has ownedShare.
	// It has lost it once at most lostShare of them go to groups in which it has keptShare. The lower
	// threshold absorbs sampling noise, and the smaller of any two merged communities still falls below it.
	ownedShare = 0.8
	keptShare  = 0.55
	lostShare  = 0.2

	settledEpochCount = 5
)

// window counts consecutive updates by group and community.
type window struct {
	firstEpoch, lastEpoch uint64
	counts                map[uint64]*[communityCount]int
}

func newWindow(updates []*Update) window {
	result := window{updates[0].Receipts[0].Epoch, updates[len(updates)-1].Receipts[0].Epoch, map[uint64]*[communityCount]int{}}
	for _, update := range updates {
		group := update.Receipts[0].Group
		if result.counts[group] == nil {
			result.counts[group] = new([communityCount]int)
		}
		result.counts[group][update.Community]++
	}
	return result
}

func (w window) excludeCommunities(isExcluded func(community int) bool) window {
	result := window{w.firstEpoch, w.lastEpoch, map[uint64]*[communityCount]int{}}
	for group, counts := range w.counts {
		result.counts[group] = new(*counts)
		for community := range communityCount {
			if isExcluded(community) {
				result.counts[group][community] = 0
			}
		}
	}
	return result
}

// computeShare returns the community's share of the group's updates.
func (w window) computeShare(community int, group uint64) float64 {
	counts, groupCount := w.counts[group], 0
	if counts == nil {
		return 0
	}
	for _, count := range counts {
		groupCount += count
	}
	return float64(counts[community]) / float64(max(groupCount, 1))
}

// countUpdates returns a community's updates to groups in which it has minShare, and to all groups.
func (w window) countUpdates(community int, minShare float64) (ownCount, totalCount float64) {
	for group, counts := range w.counts {
		totalCount += float64(counts[community])
		if w.computeShare(community, group) >= minShare {
			ownCount += float64(counts[community])
		}
	}
	return ownCount, totalCount
}

func (w window) describeGroups(community int) string {
	groups := map[uint64][communityCount]int{}
	for group, counts := range w.counts {
		if counts[community] > 0 {
			groups[group] = *counts
		}
	}
	return fmt.Sprintf("%v in epochs %d to %d", groups, w.firstEpoch, w.lastEpoch)
}

// followsReview reports whether the reviewer has caused an event before the window.
func (w window) followsReview(events []api.Event) bool {
	return slices.ContainsFunc(events, func(event api.Event) bool { return event.Source != operatorSource && event.Version < w.firstEpoch })
}

// windowPair is a window and its predecessor, as one community sees them.
type windowPair struct {
	previous, current window
	community         int
}

func (p windowPair) computeShare(group uint64) float64 {
	return max(p.previous.computeShare(p.community, group), p.current.computeShare(p.community, group))
}

func (p windowPair) containsEvent(event api.Event) bool {
	return event.Version >= p.previous.firstEpoch && event.Version <= p.current.lastEpoch
}

func (p windowPair) hasEvent(events []api.Event, matches func(api.Event) bool) bool {
	return slices.ContainsFunc(events, func(event api.Event) bool { return p.containsEvent(event) && matches(event) })
}

func (p windowPair) describeEvents(events []api.Event) (descriptions []string) {
	for _, event := range events {
		if p.containsEvent(event) {
			descriptions = append(descriptions, fmt.Sprintf("%d: %s", event.Version, event.Description))
		}
	}
	return descriptions
}

func (p windowPair) isOperatorMerge(event api.Event) bool {
	// A restore can undo any split.
	return event.Type == api.EventRestore ||
		event.Source == operatorSource && event.Successor != 0 &&
			max(p.computeShare(event.Group), p.computeShare(event.Successor)) > lostShare
}

// isForeignMerge reports whether event merges a group of the community into one that did not serve it.
func (p windowPair) isForeignMerge(event api.Event) bool {
	return event.Type == api.EventMerge && p.computeShare(event.Group) >= ownedShare &&
		p.previous.computeShare(p.community, event.Successor) <= lostShare
}

// isUnreviewedMixture reports whether the community stays in a group that the reviewer has had no occasion to test.
// Until its first event, an initial seed has no boundaries, and can hold a dialect with a few of the parent's clients.
// One busy client among those moves the dialect's share from ownedShare to below keptShare, without any reassignment.
func (p windowPair) isUnreviewedMixture(events []api.Event) bool {
	if p.current.followsReview(events) {
		return false
	}
	_, totalCount := p.current.countUpdates(p.community, 0)
	for group, counts := range p.current.counts {
		if float64(counts[p.community]) >= ownedShare*totalCount && p.previous.computeShare(p.community, group) >= keptShare {
			return !p.hasEvent(events, func(event api.Event) bool { return event.Type == api.EventMerge && event.Successor == group })
		}
	}
	return false
}

// isJoinedByMergedCommunity reports whether the community stays in its group, into which no group was folded, and shares it only
// with communities that the operator has merged. Their mixed centroid can be farther from one of them than a third group's.
func (p windowPair) isJoinedByMergedCommunity(events []api.Event) bool {
	remaining := p.current.excludeCommunities(func(other int) bool {
		return other != p.community && p.hasEvent(events, windowPair{p.previous, p.current, other}.isOperatorMerge)
	})
	_, totalCount := p.current.countUpdates(p.community, 0)
	for group, counts := range p.current.counts {
		if float64(counts[p.community]) > lostShare*totalCount &&
			min(p.previous.computeShare(p.community, group), remaining.computeShare(p.community, group)) >= keptShare {
			return !p.hasEvent(events, func(event api.Event) bool { return event.Successor == group })
		}
	}
	return false
}

// checkCommunities verifies that a community with a group of its own keeps one, unless the operator merges it.
// While seeds still compete, a community may hold one briefly and then move. So a group that
// was held for less than settledEpochCount epochs counts as lost only if the reviewer merged it away.
func checkCommunities(history *History, result *CheckResult) {
	updates := history.listAcknowledged()
	slices.SortFunc(updates, func(a, b *Update) int {
		return cmp.Or(cmp.Compare(a.Receipts[0].Epoch, b.Receipts[0].Epoch), cmp.Compare(a.Receipts[0].Index, b.Receipts[0].Index))
	})
	// ownedSince is the epoch from which a community has had a group, or 0.
	var ownedSince [communityCount]uint64
	var previous window
	var clientCounts [communityCount]int
	hasReported := map[int]bool{}
	for chunk := range slices.Chunk(updates, communityWindowSize) {
		earlierClientCounts := clientCounts
		for _, update := range chunk {
			if !hasReported[update.Client] {
				hasReported[update.Client] = true
				clientCounts[update.Community]++
			}
		}
		current := newWindow(chunk)
		for community := range communityCount {
			pair := windowPair{previous, current, community}
			ownCount, totalCount := current.countUpdates(community, ownedShare)
			keptCount, _ := current.excludeCommunities(func(other int) bool {
				return other != community && earlierClientCounts[other] < minSplitClients
			}).countUpdates(community, keptShare)
			switch {
			case pair.hasEvent(history.Events, pair.isOperatorMerge):
				ownedSince[community] = 0
			case totalCount < minCommunityUpdates:
			case ownedSince[community] == 0:
				// The first review can find too little evidence in fewer than minSplitClients clients.
				canKeepGroup := clientCounts[community] >= minSplitClients ||
					clientCounts[community] >= minCommunityClients && current.followsReview(history.Events)
				if ownCount >= ownedShare*totalCount && canKeepGroup {
					ownedSince[community] = current.firstEpoch
				}
			case keptCount > lostShare*totalCount:
				result.ObservationCount++
			case pair.isUnreviewedMixture(history.Events) || pair.isJoinedByMergedCommunity(history.Events):
				ownedSince[community] = 0
			default:
				if previous.lastEpoch+1 >= ownedSince[community]+settledEpochCount || pair.hasEvent(history.Events, pair.isForeignMerge) {
					result.addViolation("community %d lost its group; its groups' updates by community were %s, then %s; the events were %q",
						community, previous.describeGroups(community), current.describeGroups(community), pair.describeEvents(history.Events))
				}
				ownedSince[community] = 0
			}
		}
		previous = current
	}
}
