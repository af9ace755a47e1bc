package engine

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/optimizer"
)

// These start the names of a former candidate, and of a former served model that lagged behind the candidate.
const snapshotPrefix, laggingSnapshotPrefix = "snapshot_", "lagging_"

func isSnapshot(name string) bool {
	return strings.HasPrefix(name, snapshotPrefix) || strings.HasPrefix(name, laggingSnapshotPrefix)
}

// The two histories of a group together keep maxSnapshotCount models, and each at least minSnapshotCount.
// laggingShareMemory is the mass over which their use is averaged.
const maxSnapshotCount, minSnapshotCount, laggingShareMemory = 8, 2, 200

// modelHistory holds the kept versions of a model that clients train from. A stale update's base is interpolated from them.
type modelHistory struct {
	current        Vector
	snapshotPrefix string
	currentVersion uint64
	snapshots      optimizer.Snapshots
}

func (g *Group) getCandidateHistory(state *optimizer.State) modelHistory {
	return modelHistory{g.Vectors[CandidateModel], snapshotPrefix, g.Check.CandidateVersion, state.Snapshots}
}

func (g *Group) getLaggingHistory() modelHistory {
	return modelHistory{g.Head.Model, laggingSnapshotPrefix, g.ReleasedVersion, g.Check.LaggingSnapshots}
}

func (g *Group) getHistory(state *optimizer.State, isLagging bool) modelHistory {
	if isLagging {
		return g.getLaggingHistory()
	}
	return g.getCandidateHistory(state)
}

func (h modelHistory) formatSnapshotName(firstVersion uint64) string {
	return h.snapshotPrefix + strconv.FormatUint(firstVersion, 10)
}

// addSnapshot keeps the current model of history, which version is about to replace, and returns the new snapshots.
func (g *Group) addSnapshot(history modelHistory, version uint64, taskTime float64) optimizer.Snapshots {
	if history.currentVersion == version {
		return history.snapshots
	}
	g.Vectors[history.formatSnapshotName(history.currentVersion)] = history.current
	history.snapshots = history.snapshots.AddSnapshot(&optimizer.Snapshot{FirstVersion: history.currentVersion, LastVersion: version - 1, ReplacedAt: taskTime})
	otherCount := 0
	for name := range g.Vectors {
		if isSnapshot(name) && !strings.HasPrefix(name, history.snapshotPrefix) {
			otherCount++
		}
	}
	return g.limitSnapshots(history, max(maxSnapshotCount-max(otherCount, minSnapshotCount), minSnapshotCount))
}

func (g *Group) limitSnapshots(history modelHistory, maxCount int) optimizer.Snapshots {
	history.snapshots = history.snapshots.LimitCount(maxCount)
	g.dropUnlistedSnapshots(history)
	return history.snapshots
}

// releaseCandidate is replaceCandidate for the step of aggregate. It gives each history a part of maxSnapshotCount by its recent use.
// The clients of a small or unchecked group train from the candidate, and nearly all those of a large one from a lagging head.
func (g *Group) releaseCandidate(state *optimizer.State, aggregate *aggregator.Aggregate, model Vector, version uint64, taskTime float64) {
	rate := aggregate.Mass / (aggregate.Mass + min(state.ReleasedMass, laggingShareMemory))
	state.LaggingShare += rate * (measureLaggingShare(aggregate) - state.LaggingShare)
	laggingCount := minSnapshotCount + int(math.Round(state.LaggingShare*(maxSnapshotCount-2*minSnapshotCount)))
	g.Check.LaggingSnapshots = g.limitSnapshots(g.getLaggingHistory(), laggingCount)
	g.replaceCandidate(state, model, version, taskTime)
	state.Snapshots = g.limitSnapshots(g.getCandidateHistory(state), maxSnapshotCount-laggingCount)
}

func measureLaggingShare(aggregate *aggregator.Aggregate) (share float64) {
	for _, base := range aggregate.Bases {
		if base.Lagging && !base.Initial {
			share += base.Weight / aggregate.CoefficientSum
		}
	}
	return share
}

func (g *Group) dropUnlistedSnapshots(history modelHistory) {
	maps.DeleteFunc(g.Vectors, func(name string, _ Vector) bool {
		hasName := func(snapshot *optimizer.Snapshot) bool {
			return history.formatSnapshotName(snapshot.FirstVersion) == name
		}
		return strings.HasPrefix(name, history.snapshotPrefix) && !slices.ContainsFunc(history.snapshots, hasName)
	})
}

// ListDownloadableNames returns the names of the vectors that a client can still ask for: those that IsDownloadable accepts, and the last candidate.
func (g *Group) ListDownloadableNames() []string {
	var names, snapshotNames []string
	for name := range g.Vectors {
		if IsDownloadable(name) {
			names = append(names, name)
		} else if strings.HasPrefix(name, snapshotPrefix) {
			snapshotNames = append(snapshotNames, name)
		}
	}
	if len(snapshotNames) == 0 {
		return names
	}
	return append(names, slices.MaxFunc(snapshotNames, func(left, right string) int { return cmp.Or(len(left)-len(right), strings.Compare(left, right)) }))
}

// replaceCandidate makes model the candidate from version on. Only the release check serves it.
func (g *Group) replaceCandidate(state *optimizer.State, model Vector, version uint64, taskTime float64) {
	state.Snapshots = g.addSnapshot(g.getCandidateHistory(state), version, taskTime)
	g.Vectors[CandidateModel], g.Check.CandidateVersion = model, version
}

// interpolateBases expresses bases by the models that the group keeps, each named by its first version.
//
// An update that was trained from another group's model counts as trained from this group's of the same version. That is exact
// for the child of a split, which has its parent's snapshots. Otherwise it keeps a faulty group's model out of this one.
// The initial model stays a base of its own: a new community's first updates come from it, and it cannot be faulty.
func (g *Group) interpolateBases(state *optimizer.State, bases []*aggregator.Base) (kept []*aggregator.Base) {
	initial := &aggregator.Base{Initial: true}
	for _, base := range bases {
		if base.Initial {
			initial.Weight += base.Weight
		}
	}
	if initial.Weight > 0 {
		kept = append(kept, initial)
	}
	for _, isLagging := range []bool{false, true} {
		history, weights := g.getHistory(state, isLagging), map[uint64]float64{}
		for _, base := range bases {
			if base.Lagging == isLagging && !base.Initial {
				history.snapshots.InterpolateModel(base.Version, history.currentVersion, func(firstVersion uint64, share float64) { weights[firstVersion] += share * base.Weight })
			}
		}
		for _, version := range slices.Sorted(maps.Keys(weights)) {
			kept = append(kept, &aggregator.Base{Version: version, Weight: weights[version], Lagging: isLagging})
		}
	}
	return kept
}

// computeMeanBase returns the mean of the models that the aggregated updates were trained from.
func (g *Group) computeMeanBase(reader *vectorReader, state *optimizer.State, aggregate *aggregator.Aggregate, initialModel Vector) []float32 {
	mean := make([]float32, len(aggregate.DeltaSum))
	for _, base := range g.interpolateBases(state, aggregate.Bases) {
		reader.addVector(base.Weight/aggregate.CoefficientSum, g.findBaseModel(state, base, initialModel), mean)
	}
	return mean
}

// findBaseModel takes a result of interpolateBases.
func (g *Group) findBaseModel(state *optimizer.State, base *aggregator.Base, initialModel Vector) Vector {
	switch history := g.getHistory(state, base.Lagging); {
	case base.Initial:
		return initialModel
	case base.Version == history.currentVersion:
		return history.current
	default:
		return g.Vectors[history.formatSnapshotName(base.Version)]
	}
}
