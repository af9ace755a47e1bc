package aggregator

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// OpenSum and ClosedSum name the sums of the open window, and of the window that awaits its release. They are stored,
// so they must never change. Each has an integer for every parameter, then one for the mass and one for the stale mass.
const OpenSum, ClosedSum = "open_window", "closed_window"

const (
	// An update's norm is divided between its delta and its mass. The squares add up to 1 - 4e-5, which leaves room for float64 rounding.
	deltaShare, massShare = 0.98, 0.1989
	staleWeight           = privacy.StaleWeight
	// staleMassShare is the part of the norm that staleWeight leaves unused: its square is below deltaShare^2 * (1 - staleWeight^2).
	staleMassShare = 0.94
	// massCount is the number of integers that follow the parameters in a sum.
	massCount = 2
	// massMemory is the number of releases that State.MeanMass remembers.
	massMemory = 8
)

// Private is the Aggregator of a task with differential privacy. It sums the updates of each window, and releases each sum once, with noise.
//
// No unreleased update affects the contribution of another, or the time of a release. The sums are integers, since the rounding of a
// floating-point sum would let one update move it by more than its norm. Two windows never share a sum: a client can be
// in both, and two updates under one noise cost twice as much privacy as under two.
type Private struct {
	Mechanism *privacy.Mechanism
	Geometry  *tensor.Geometry
	// RowScales, unless nil, change the direction of each delta of a batch, and not its norm.
	RowScales []float32
}

// ListVectorNames implements Aggregator.
func (Private) ListVectorNames() []string { return []string{OpenSum, ClosedSum} }

// CountSumValues implements Aggregator.
func (p Private) CountSumValues() int { return 2 * (p.Geometry.Length + massCount) }

// IsReleasable implements Aggregator. A closed window is releasable even if it is empty.
func (Private) IsReleasable(state *State) bool { return state.ClosedWindow != nil }

// LacksClients implements Aggregator.
func (Private) LacksClients(*State) bool { return false }

// CloseWindow makes the buffered updates releasable. No closed window may exist. The caller renames OpenSum to ClosedSum.
func (s *State) CloseWindow(parent uint64) {
	s.ClosedWindow, s.OpenBackups = &ClosedWindow{UpdateCount: s.Buffer.UpdateCount, Parent: parent, Backups: s.OpenBackups}, nil
}

// RemoveWindows counts the updates of the open and the closed window as removed. The caller drops their sums.
func (s *State) RemoveWindows() {
	s.RemovedUpdateCount += s.Buffer.UpdateCount
	s.Buffer, s.ClosedWindow = &Buffer{}, nil
}

// Release implements Aggregator. It releases only ClosedSum. The Aggregate has DeltaSum, Mass and StaleMass, all over the deviation of the noise.
func (p Private) Release(state *State, vectors Sums) *Aggregate {
	sums, closed := make([]int64, p.Geometry.Length+massCount), limbs{vectors[ClosedSum], windowLowBitCount}
	for index := range closed.countIntegers() {
		sums[index] = closed.getInteger(index)
	}
	deviation := state.ClosedWindow.Backups.addNoise(p.Mechanism, sums)
	aggregate := &Aggregate{DeltaSum: make([]float32, p.Geometry.Length), Mass: float64(sums[p.Geometry.Length]) / (massShare * deviation)}
	aggregate.StaleMass = float64(sums[p.Geometry.Length+1]) / (staleMassShare * deviation)
	for index := range aggregate.DeltaSum {
		aggregate.DeltaSum[index] = float32(float64(sums[index]) * p.Mechanism.Options.ClipNorm / deviation)
	}
	state.ReleaseCount++
	state.MeanMass += (aggregate.Mass - state.MeanMass) / float64(min(state.ReleaseCount, massMemory))
	state.Buffer.UpdateCount -= state.ClosedWindow.UpdateCount
	state.ReleasedUpdateCount += state.ClosedWindow.UpdateCount
	state.ClosedWindow = nil
	return aggregate
}

// FoldBuffer implements Aggregator. It ignores foldWeight: the two groups have distinct clients in a window, so their sums add.
func (p Private) FoldBuffer(successor *State, successorVectors Sums, folded *State, foldedVectors Sums, _ float64) []float32 {
	for _, name := range p.ListVectorNames() {
		successorVectors.addToWindowSum(name, limbs{foldedVectors[name], windowLowBitCount})
	}
	successor.Buffer.UpdateCount += folded.Buffer.UpdateCount
	successor.ReleasedUpdateCount += folded.ReleasedUpdateCount
	successor.RemovedUpdateCount += folded.RemovedUpdateCount
	successor.MeanMass += folded.MeanMass
	successor.NoiseEnergy = math.Pow(math.Sqrt(successor.NoiseEnergy)+math.Sqrt(folded.NoiseEnergy), 2)
	successor.OpenBackups = mergeBackups(successor.OpenBackups, folded.OpenBackups)
	if closed := successor.ClosedWindow; folded.ClosedWindow != nil {
		successor.ClosedWindow = &ClosedWindow{
			UpdateCount: closed.GetUpdateCount() + folded.ClosedWindow.UpdateCount, Parent: closed.GetParent(),
			Backups: mergeBackups(closed.GetBackups(), folded.ClosedWindow.Backups),
		}
	}
	return nil
}

// AddWindowSum adds the exact contributions in an OpenSum or a ClosedSum to a working model. Each has a norm below 1.
func AddWindowSum(windowSum, workingModel []float32) {
	sum := limbs{windowSum, windowLowBitCount}
	for index := range min(sum.countIntegers(), len(workingModel)) {
		workingModel[index] += float32(sum.getInteger(index)) / privacy.MaxContributionNorm
	}
}

type privateBatch struct {
	rule    Private
	state   *State
	updates []Update
}

// PlanBatch implements Aggregator. An update's Balance is its gap over privacy.MaxGap.
func (p Private) PlanBatch(state *State, _ float64, updates []Update) Batch {
	return &privateBatch{rule: p, state: state, updates: updates}
}

func (b *privateBatch) IsReleasable() bool { return b.rule.IsReleasable(b.state) }

func (*privateBatch) NeedsPrediction() bool { return false }

func (*privateBatch) BuildEvidence(Sums) *Aggregate { return nil }

func (b *privateBatch) AddDelta(sums Sums, index int, delta Delta) {
	values := bufferpool.GetFloats(b.rule.Geometry.Length)
	defer bufferpool.PutFloats(values)
	clear(values)
	delta.VisitValues(func(offset int, run []float32) { copy(values[offset:], run) })
	// Update.Norm was summed in float32, and can be too low.
	norm := computeExactNorm(values)
	clippedNorm := min(norm/b.rule.Mechanism.Options.ClipNorm, 1)
	if b.rule.RowScales != nil {
		for rowIndex, row := range b.rule.Geometry.ListRows() {
			if scale := b.rule.RowScales[rowIndex]; scale < 1 {
				tensor.Scale(scale, values[row.Begin:row.End])
			}
		}
		norm = computeExactNorm(values)
	}
	maxNorm := privacy.MaxContributionNorm * math.Sqrt(b.updates[index].Balance)
	factor := deltaShare * maxNorm * b.computeDiscount(b.updates[index]) * clippedNorm / max(norm, math.SmallestNonzeroFloat32)
	sum := limbs{sums.AllocateVector(OpenSum, b.rule.CountSumValues()), epochLowBitCount}
	// The conversions round toward zero, so they never increase the norm.
	for position, value := range values {
		sum.addInteger(position, int64(factor*float64(value)))
	}
	sum.addInteger(len(values), int64(massShare*maxNorm))
	if b.isStale(b.updates[index]) {
		sum.addInteger(len(values)+1, int64(staleMassShare*maxNorm))
	}
	sums.AllocateVector(summedFlags, len(b.updates))[index]++
}

// computeExactNorm uses several sums, so that the additions do not wait for each other.
func computeExactNorm(values []float32) float64 {
	var sum0, sum1, sum2, sum3 float64
	for ; len(values) >= 4; values = values[4:] {
		value0, value1, value2, value3 := float64(values[0]), float64(values[1]), float64(values[2]), float64(values[3])
		sum0, sum1, sum2, sum3 = sum0+value0*value0, sum1+value1*value1, sum2+value2*value2, sum3+value3*value3
	}
	for _, value := range values {
		sum0 += float64(value) * float64(value)
	}
	return math.Sqrt(sum0 + sum1 + sum2 + sum3)
}

func (b *privateBatch) isStale(update Update) bool {
	return update.BaseVersion < b.state.ReleaseVersion
}

// computeDiscount returns a factor in (0, 1] for the delta of update. The bound on the norm requires at most staleWeight for a stale one.
func (b *privateBatch) computeDiscount(update Update) float64 {
	switch {
	case update.IsExcluded:
		return excludedWeight
	case update.IsMisaligned:
		return misalignedWeight
	case b.isStale(update):
		return staleWeight
	default:
		return 1
	}
}

func (b *privateBatch) Commit(vectors, sums Sums) *State {
	state := proto.CloneOf(b.state)
	for index, update := range b.updates {
		if sums.HasUpdate(index) {
			state.Buffer.UpdateCount++
			state.ClippedShare = updateShare(state.ClippedShare, update.Norm > b.rule.Mechanism.Options.ClipNorm)
			state.ExcludedShare = updateShare(state.ExcludedShare, !update.isContributor())
		}
	}
	vectors.addToWindowSum(OpenSum, limbs{sums[OpenSum], epochLowBitCount})
	return state
}
