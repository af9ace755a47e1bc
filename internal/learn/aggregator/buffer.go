package aggregator

import (
	"cmp"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// A buffer has up to twice MinReleaseClients slots, and at least minSlotCount.
	// Beyond maxSegmentCount, slots share the segments of SlotSums.
	minSlotCount, maxSegmentCount = 16, 64
	// minContribution is the norm, relative to the largest, from which a contribution makes its client a contributor.
	minContribution = 1e-3
	// erasedClient replaces the key of an erased client in its slot.
	erasedClient = math.MaxUint64
	// minWaitSeconds lets the clients of every time zone contribute to a buffer.
	minWaitSeconds = 24 * 3600
)

// getMaxShare returns the largest share of a release's squared norm that one client may have:
// that of 2 among MinReleaseClients equal clients, and at most two thirds.
func (r Robust) getMaxShare() float64 {
	if r.MinReleaseClients == 1 {
		return 1
	}
	return min(2/float64(r.MinReleaseClients), 2.0/3)
}

// IsReleasable reports whether the buffer has enough contributors, none of which dominates it.
func (r Robust) IsReleasable(state *State) bool {
	buffer := state.Buffer
	return buffer.CountContributors() >= r.MinReleaseClients &&
		slices.MaxFunc(buffer.Slots, compareSlots).getSquaredNorm() <= r.getMaxShare()*buffer.sumSquaredNorms() && !r.dominatesMeasuredSum(buffer)
}

// dominatesMeasuredSum covers clients whose several deltas are not parallel. Their slots overstate what they add to the sum, and would hide a dominant client.
// A plan cannot know that, so this holds only for a committed buffer.
func (r Robust) dominatesMeasuredSum(buffer *Buffer) bool {
	largest, total := buffer.summarizeSlots((*Slot).getOrthogonalSquaredNorm)
	return buffer.SquaredNorm > 0 && (largest > r.getMaxShare()*max(total, buffer.SquaredNorm) ||
		slices.ContainsFunc(buffer.Slots, func(slot *Slot) bool { return r.isDominantAsMeasured(buffer, slot) }))
}

func (b *Buffer) summarizeSlots(getSquaredNorm func(*Slot) float64) (largest, total float64) {
	for _, slot := range b.Slots {
		largest, total = max(largest, getSquaredNorm(slot)), total+getSquaredNorm(slot)
	}
	return largest, total
}

func (b *Buffer) measureSum(geometry *tensor.Geometry, deltaSum []float32) {
	if slices.ContainsFunc(b.Slots, func(slot *Slot) bool { return slot.ParallelSquaredNorm > 0 }) {
		b.SquaredNorm = math.Pow(cmp.Or(b.Scale, 1)*geometry.MeasureScale(deltaSum), 2)*float64(geometry.CountParameters()) + math.SmallestNonzeroFloat64
	}
}

// LacksClients implements Aggregator.
func (r Robust) LacksClients(state *State) bool {
	return state.Buffer.UpdateCount >= uint64(2*r.MinReleaseClients) && state.Buffer.CountContributors() < r.MinReleaseClients
}

// isRepresentedBy reports whether the group has released nothing, or buffer has two thirds of its updates, from several clients
// that are a third of its recent ones. Those also include the clients that it won before the groups had settled.
// The few devices of a large group that report at night must not move the model that all the others have trained.
func (s *State) isRepresentedBy(buffer *Buffer) bool {
	contributorCount := buffer.CountContributors()
	return s.ReleasedUpdateCount == 0 || buffer.UpdateCount > 2*s.ReleasedUpdateCount && contributorCount > 1 && 3*contributorCount > len(s.RecentUpdates)
}

// hasWaitTimedOut reports whether the several clients of buffer have been alone for so long that the others of recentClientCount count as departed.
func (r Robust) hasWaitTimedOut(buffer *Buffer, recentClientCount int) bool {
	contributorCount, timeoutSeconds := buffer.CountContributors(), max(r.RetireAfterSeconds, minWaitSeconds)
	if 2*contributorCount > recentClientCount {
		timeoutSeconds = minWaitSeconds
	}
	return contributorCount > 1 && buffer.WaitedSeconds > timeoutSeconds
}

// isExcessive reports whether a further update of client, which adds addedNorm, gets DominantClientWeight.
func (r Robust) isExcessive(state *State, client uint64, addedNorm float64) bool {
	buffer := state.Buffer
	index := buffer.findSlot(client)
	if index < 0 {
		return false
	}
	slot, total := buffer.Slots[index], buffer.sumSquaredNorms()
	if growth := slot.computeGrowth(client, addedNorm); slot.getSquaredNorm()+growth <= r.getMaxShare()*(total+growth) {
		return false
	}
	// While a dominant client blocks the release, the small contributions must grow, even if one update makes each dominant in turn.
	isBlocked := len(buffer.Slots) >= r.MinReleaseClients && !r.IsReleasable(state)
	return !isBlocked || float64(r.MinReleaseClients)*slot.getSquaredNorm() >= total
}

// selectSlot returns the index of the slot for client: its own, an unused one, or else the smallest.
// A large contribution therefore shares its slot only with small ones.
func (r Robust) selectSlot(buffer *Buffer, client uint64) int {
	if index := buffer.findSlot(client); index >= 0 {
		return index
	}
	if len(buffer.Slots) < r.countSlots() {
		return len(buffer.Slots)
	}
	return slices.Index(buffer.Slots, slices.MinFunc(buffer.Slots, compareSlots))
}

func (r Robust) countSlots() int { return max(minSlotCount, 2*r.MinReleaseClients) }

func (s *Slot) getSquaredNorm() float64 { return s.Norm*s.Norm + s.OtherSquaredNorms }

func (s *Slot) getOrthogonalSquaredNorm() float64 { return s.getSquaredNorm() - s.ParallelSquaredNorm }

func compareSlots(left, right *Slot) int {
	return cmp.Compare(left.getSquaredNorm(), right.getSquaredNorm())
}

// computeGrowth returns what a contribution adds to the slot's squared norm. The deltas of one client can be parallel.
func (s *Slot) computeGrowth(client uint64, norm float64) float64 {
	if s.Client == client {
		return norm * (norm + 2*s.Norm)
	}
	return norm * norm
}

func (b *Buffer) findSlot(client uint64) int {
	return slices.IndexFunc(b.Slots, func(slot *Slot) bool { return slot.Client == client && slot.Norm > 0 })
}

// findErasedSlot returns the index of the largest slot of any erased client, or -1 if there is none or client has a slot.
// If a client that was erased continues that slot, it counts once, and its slot is no smaller than all its contributions.
func (b *Buffer) findErasedSlot(client uint64) int {
	largest := -1
	for index, slot := range b.Slots {
		if slot.Client == erasedClient && b.findSlot(client) < 0 && (largest < 0 || slot.Norm > b.Slots[largest].Norm) {
			largest = index
		}
	}
	return largest
}

func (b *Buffer) claimSlot(index int, client uint64) {
	if index >= 0 {
		b.Slots[index].Client = client
	}
}

// markErasure sets WasErased if the slot is that of client, and wasErased is set.
func (s *Slot) markErasure(client uint64, wasErased bool) {
	s.WasErased = s.WasErased || wasErased && s.Client == client
}

// claimErasedSlots continues the largest erased slots with the largest clients of other that were ever erased.
func (b *Buffer) claimErasedSlots(other *Buffer) {
	for _, slot := range slices.Backward(slices.SortedStableFunc(slices.Values(other.Slots), compareSlots)) {
		if slot.WasErased && slot.Client != erasedClient {
			b.claimSlot(b.findErasedSlot(slot.Client), slot.Client)
		}
	}
}

// RemoveContributors keeps the contributions, but lets none of their clients count toward a release.
func (b *Buffer) RemoveContributors() {
	for _, slot := range b.Slots {
		slot.Client, slot.WasErased = erasedClient, false
	}
}

// addContribution returns the growth of the squared norm of the slot at index.
func (b *Buffer) addContribution(index int, client uint64, norm float64) float64 {
	for len(b.Slots) <= index {
		b.Slots = append(b.Slots, &Slot{})
	}
	slot := b.Slots[index]
	growth := slot.computeGrowth(client, norm)
	switch {
	case slot.Client == client:
		slot.ParallelSquaredNorm += 2 * norm * slot.Norm
		slot.Norm += norm
	case slot.Norm < norm:
		slot.Client, slot.Norm, slot.OtherSquaredNorms, slot.WasErased = client, norm, slot.getSquaredNorm(), false
	default:
		slot.OtherSquaredNorms += growth
	}
	return growth
}

func (b *Buffer) sumSquaredNorms() (total float64) {
	for _, slot := range b.Slots {
		total += slot.getSquaredNorm()
	}
	return total
}

// CountContributors returns the number of clients that count toward a release.
func (b *Buffer) CountContributors() (count int) {
	var maxNorm float64
	for _, slot := range b.Slots {
		maxNorm = max(maxNorm, slot.Norm)
	}
	for _, slot := range b.Slots {
		if slot.Norm > minContribution*maxNorm && slot.Client != erasedClient {
			count++
		}
	}
	return count
}

// setScale ends the phase in which the buffer takes every delta at norm 1, once typicalNorm is known.
// It converts the buffer's norms, and returns the factor that converts its row sums. DeltaSum is final, and stays as it is.
func (b *Buffer) setScale(typicalNorm float64) (rowSumFactor float64) {
	if b.Scale > 0 || typicalNorm == 0 {
		return 1
	}
	if b.Scale = typicalNorm; b.UpdateCount == 0 {
		b.Scale = 1
	}
	b.MaxNorm *= b.Scale
	b.SquaredNorm *= b.Scale * b.Scale
	b.scaleSlots(b.Scale)
	return b.Scale * b.Scale
}

func (b *Buffer) scaleSlots(factor float64) {
	for _, slot := range b.Slots {
		slot.Norm, slot.OtherSquaredNorms = factor*slot.Norm, factor*factor*slot.OtherSquaredNorms
		slot.ParallelSquaredNorm *= factor * factor
		slot.OverstatedSquaredNorm *= factor * factor
		slot.UnsketchedNorm, slot.UnsketchedSquaredNorm = factor*slot.UnsketchedNorm, factor*factor*slot.UnsketchedSquaredNorm
	}
}
