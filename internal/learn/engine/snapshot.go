package engine

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/optimizer"
)

// snapshotPrefix starts the name of a former served model, from which a stale update's base is interpolated.
const snapshotPrefix = "snapshot_"

func formatSnapshotName(firstVersion uint64) string {
	return snapshotPrefix + strconv.FormatUint(firstVersion, 10)
}

// serveModel replaces the served model from version on, and keeps the old one as a snapshot.
func (g *Group) serveModel(state *optimizer.State, model Vector, version uint64, taskTime float64) {
	if g.ReleasedVersion < version {
		g.Vectors[formatSnapshotName(g.ReleasedVersion)] = g.Vectors[ServedModel]
		state.AddSnapshot(&optimizer.Snapshot{FirstVersion: g.ReleasedVersion, LastVersion: version - 1, ReplacedAt: taskTime})
		maps.DeleteFunc(g.Vectors, func(name string, _ Vector) bool {
			hasName := func(snapshot *optimizer.Snapshot) bool { return formatSnapshotName(snapshot.FirstVersion) == name }
			return strings.HasPrefix(name, snapshotPrefix) && !slices.ContainsFunc(state.Snapshots, hasName)
		})
	}
	g.Vectors[ServedModel], g.ReleasedVersion = model, version
}

// interpolateBases expresses bases by the models that the group keeps, each named by its first version.
//
// An update that was trained from another group's model counts as trained from this group's of the same version. That is exact
// for the child of a split, which has its parent's snapshots. Otherwise it keeps a faulty group's model out of this one.
func (g *Group) interpolateBases(state *optimizer.State, bases []*aggregator.Base) (kept []*aggregator.Base) {
	weights := map[uint64]float64{}
	for _, base := range bases {
		state.InterpolateModel(base.Version, g.ReleasedVersion, func(firstVersion uint64, share float64) { weights[firstVersion] += share * base.Weight })
	}
	for _, version := range slices.Sorted(maps.Keys(weights)) {
		kept = append(kept, &aggregator.Base{Version: version, Weight: weights[version]})
	}
	return kept
}

// computeMeanBase returns the mean of the models that the aggregated updates were trained from.
func (g *Group) computeMeanBase(reader *vectorReader, state *optimizer.State, aggregate *aggregator.Aggregate) []float32 {
	mean := make([]float32, len(aggregate.DeltaSum))
	for _, base := range g.interpolateBases(state, aggregate.Bases) {
		name := formatSnapshotName(base.Version)
		if base.Version == g.ReleasedVersion {
			name = ServedModel
		}
		reader.addVector(base.Weight/aggregate.CoefficientSum, g.Vectors[name], mean)
	}
	return mean
}
