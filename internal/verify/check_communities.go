package verify

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/api"
)

const (
	// communityWindowSize is the number of consecutive updates over which ownership is judged.
	communityWindowSize = 50 * communityCount
	// minCommunityUpdates is the fewest updates in a window that say anything about a community.
	minCommunityUpdates = 8
	// A group belongs to the community that sends ownedShare of its updates. A community has a group
	// if that share of its updates go to groups that belong to it, and none if at most lostShare do.
	ownedShare = 0.8
	lostShare  = 0.2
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

// computeShare returns the community's share of the group's updates.
func (w window) computeShare(community int, group uint64) float64 {
	counts, groupCount := w.counts[group], 0
	if counts == nil {
		return 0
	}
	for _, count := range counts {
		groupCount += count
	}
	return float64(counts[community]) / float64(groupCount)
}

// countUpdates returns a community's updates to groups that belong to it, and to all groups.
func (w window) countUpdates(community int) (ownCount, totalCount float64) {
	for group, counts := range w.counts {
		totalCount += float64(counts[community])
		if w.computeShare(community, group) >= ownedShare {
			ownCount += float64(counts[community])
		}
	}
	return ownCount, totalCount
}

// isMergedByOperator reports whether the operator merged one of the community's groups during the two windows.
func isMergedByOperator(events []api.Event, community int, previous, current window) bool {
	return slices.ContainsFunc(events, func(event api.Event) bool {
		return event.Source == operatorSource && event.Successor != 0 &&
			event.Version >= previous.firstEpoch && event.Version <= current.lastEpoch &&
			max(previous.computeShare(community, event.Group), previous.computeShare(community, event.Successor),
				current.computeShare(community, event.Group), current.computeShare(community, event.Successor)) > lostShare
	})
}

// checkCommunities verifies that a community with a group of its own keeps one, unless the operator merges it.
func checkCommunities(history *History, result *CheckResult) {
	updates := history.listAcknowledged()
	slices.SortFunc(updates, func(a, b *Update) int { return cmp.Compare(a.Receipts[0].Index, b.Receipts[0].Index) })
	var hasGroup [communityCount]bool
	var previous window
	for chunk := range slices.Chunk(updates, communityWindowSize) {
		current := newWindow(chunk)
		for community := range communityCount {
			ownCount, totalCount := current.countUpdates(community)
			switch {
			case isMergedByOperator(history.Events, community, previous, current):
				hasGroup[community] = false
			case totalCount < minCommunityUpdates:
			case !hasGroup[community]:
				hasGroup[community] = ownCount >= ownedShare*totalCount
			case ownCount <= lostShare*totalCount:
				hasGroup[community] = false
				result.addViolation("community %d lost its group: in epochs %d to %d, %.0f of its %.0f updates went to groups of its own",
					community, current.firstEpoch, current.lastEpoch, ownCount, totalCount)
			default:
				result.ObservationCount++
			}
		}
		previous = current
	}
}
