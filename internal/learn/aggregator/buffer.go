package aggregator

import (
	"cmp"
	"slices"
)

const (
	// A buffer has up to twice MinReleaseClients slots, and at least minSlotCount.
	// Beyond maxSegmentCount, slots share the segments of SlotSums.
	minSlotCount, maxSegmentCount = 16, 64
	// minContribution is the norm, relative to the largest, from which a contribution makes its client a contributor.
	minContribution = 1e-3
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
		slices.MaxFunc(buffer.Slots, compareSlots).getSquaredNorm() <= r.getMaxShare()*buffer.sumSquaredNorms()
}

// LacksClients implements Aggregator.
func (r Robust) LacksClients(state *State) bool {
	return state.Buffer.UpdateCount >= uint64(2*r.MinReleaseClients) && state.Buffer.CountContributors() < r.MinReleaseClients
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

// addContribution returns the growth of the squared norm of the slot at index.
func (b *Buffer) addContribution(index int, client uint64, norm float64) float64 {
	for len(b.Slots) <= index {
		b.Slots = append(b.Slots, &Slot{})
	}
	slot := b.Slots[index]
	growth := slot.computeGrowth(client, norm)
	switch {
	case slot.Client == client:
		slot.Norm += norm
	case slot.Norm < norm:
		b.Slots[index] = &Slot{Client: client, Norm: norm, OtherSquaredNorms: slot.getSquaredNorm()}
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
		if slot.Norm > minContribution*maxNorm {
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
	b.scaleSlots(b.Scale)
	return b.Scale * b.Scale
}

func (b *Buffer) scaleSlots(factor float64) {
	for _, slot := range b.Slots {
		slot.Norm, slot.OtherSquaredNorms = factor*slot.Norm, factor*factor*slot.OtherSquaredNorms
	}
}
