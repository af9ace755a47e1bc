package engine

import (
	"sync"
	"sync/atomic"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// Epoch is the plan that leads from one State to the next. It is immutable, so any of its steps may be repeated.
type Epoch struct {
	// MaxFormerEntryCount is max_groups, unless a driver lowers it before the steps.
	MaxFormerEntryCount int
	// HeldCountChanges is what a driver that holds updates sets before the steps: by group, the updates that have arrived
	// during the epoch minus those that the epoch has. A group's measured rate then does not depend on when it is stepped.
	HeldCountChanges map[uint64]int

	previous   *State
	version    uint64
	taskTime   float64
	plan       *grouping.Plan
	statistics statisticsPlan
	updates    []grouping.Update
	traffic    check.Traffic
	// These are keyed by group. batchIndexes holds the index in updates of each update of a batch.
	reports                             map[uint64][]check.Report
	batchIndexes                        map[uint64][]int
	batches                             map[uint64]aggregator.Batch
	isReleasePlanned, isDecisionPlanned map[uint64]bool

	// These are computed on first use.
	getHierarchy     func() *grouping.Hierarchy
	getTaskStepSize  func() float64
	getPausedEntries func() map[uint64]registry.ID
	registry         atomic.Pointer[registry.Registry]
}

// PlanEpoch plans the version after s. It reads no model. Each update's Group must be live.
func (s *State) PlanEpoch(updates []grouping.Update, reports []check.Report, taskTime float64) *Epoch {
	epoch := &Epoch{
		previous: s, version: s.Version + 1, taskTime: taskTime, updates: updates,
		plan:                s.Pool.BeginClientCounts(updates, s.ClientCount, s.getSupportFactor).PlanEpoch(updates, taskTime),
		MaxFormerEntryCount: s.Pool.GetConfig().MaxGroups,
		traffic:             s.measureTraffic(), reports: map[uint64][]check.Report{},
		getHierarchy:     sync.OnceValue(func() *grouping.Hierarchy { return s.Pool.NewHierarchy(s.ClientCount) }),
		getTaskStepSize:  sync.OnceValue(s.computeTaskStepSize),
		getPausedEntries: sync.OnceValue(s.listPausedEntries),
	}
	epoch.plan.RecordExcludedShare(s.ExcludedShare)
	for _, report := range reports {
		epoch.reports[report.Group] = append(epoch.reports[report.Group], report)
	}
	epoch.planBatches()
	if s.Privacy != nil {
		epoch.planPrivateReleases()
		return epoch
	}
	epoch.planReleases()
	epoch.planTrialDecisions()
	epoch.statistics = s.planStatistics(updates)
	return epoch
}

// Sums holds the vectors that one epoch accumulates for one seed.
type Sums = aggregator.Sums

// centroidSum names the sum of the signatures in Sums.
const centroidSum = "centroid"

// Delta is a client's trained model minus its base model.
type Delta = aggregator.Delta

// AddSignature adds the signature of the update at updateIndex to the sums of the seeds that it moves.
func (e *Epoch) AddSignature(getSums func(seed uint64) Sums, updateIndex int, signature []float32) {
	step := e.plan.Steps[updateIndex]
	if step.Winner != 0 {
		grouping.AddToCentroidSum(getSums(step.Winner).AllocateVector(centroidSum, len(signature)+1), step.Pull, signature)
	}
	if step.Rival != 0 {
		grouping.AddToCentroidSum(getSums(step.Rival).AllocateVector(centroidSum, len(signature)+1), step.Push, signature)
	}
	if step.Winner != 0 && e.previous.Privacy == nil {
		e.addSignatureNorm(getSums(step.Group), updateIndex, signature)
	}
}

// EstimateChangedBytes returns, for each seed, the size of the vectors that StepSeed computes. Owners batch seeds by it.
func (e *Epoch) EstimateChangedBytes() map[uint64]int {
	layout := e.previous.Layout
	modelBytes, centroidBytes, changedBytes := map[uint64]int{}, map[uint64]int{}, map[uint64]int{}
	for _, step := range e.plan.Steps {
		modelBytes[step.Group] = 4 * layout.ParameterCount
		centroidBytes[step.Winner], centroidBytes[step.Rival] = 4*layout.SignatureSize, 4*layout.SignatureSize
	}
	for _, seed := range e.previous.Pool.ListSeeds() {
		changedBytes[seed.ID] = modelBytes[seed.ID] + centroidBytes[seed.ID]
	}
	return changedBytes
}

// measureActiveSeconds returns what the epoch adds to the time in which the group id has had updates. An outage counts as one day.
func (e *Epoch) measureActiveSeconds(id uint64) float64 {
	if len(e.plan.ListServedUpdates(id)) == 0 {
		return 0
	}
	return min(e.taskTime-e.previous.Pool.GetSeed(id).GetState().ActiveAt, secondsPerDay)
}
