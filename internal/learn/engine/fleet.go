package engine

import (
	"encoding/json"
	"math"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/metric"
	"github.com/acfl/acfl/internal/learn/pacing"
)

// This file holds what the groups' state shows of their clients: how many they are, how often they train, and what they measure.

// recordMetrics ignores a report that does not decode, which must not stall its epoch.
func (e *Epoch) recordMetrics(state *check.State, report check.Report) {
	var decoded metric.Report
	switch minClientCount := e.previous.Pool.GetConfig().MinReleaseClients; {
	case json.Unmarshal(report.Metrics, &decoded) != nil:
	case e.previous.HasEarlierReleaseMember:
		state.Metrics = state.Metrics.AddRunningReport(report.Client, decoded, minClientCount)
	default:
		state.Metrics = state.Metrics.AddReport(report.Client, decoded, minClientCount, e.taskTime)
	}
}

// getSupportFactor corrects the stored support of the live group id for pacing, which raises it.
func (s *State) getSupportFactor(id uint64) float64 {
	return max(s.Groups[id].Check.WeightPerSupport, 1)
}

// computeFleetShares estimates each group's share of the active clients.
func (s *State) computeFleetShares() map[uint64]float64 {
	shares, totalWeight := map[uint64]float64{}, 0.0
	for _, seed := range s.Pool.ListGroups() {
		shares[seed.ID] = seed.GetSize()
		totalWeight += shares[seed.ID]
	}
	for id := range shares {
		shares[id] /= max(totalWeight, math.SmallestNonzeroFloat64)
	}
	return shares
}

func (s *State) listPacingGroups() map[uint64]pacing.Group {
	groups, maxInterval := map[uint64]pacing.Group{}, pacing.GetMaxInterval(s.Pool.GetConfig().RetireAfterSeconds)
	for id, share := range s.computeFleetShares() {
		group := pacing.Group{
			ID: id, RelativeSize: share * float64(len(s.Groups)), IsIdle: s.TaskTime-s.Pool.GetSeed(id).GetState().ActiveAt >= maxInterval,
		}
		// Only a trial can end an interval.
		if s.isChecked(s.Groups[id]) {
			group.IntervalSeconds = min(s.Groups[id].Check.Progress.GetIntervalSeconds(), maxInterval)
		}
		groups[id] = group
	}
	return groups
}

// GetPacingGroup returns the state by which the clients of the live group id are paced.
func (r *Router) GetPacingGroup(id uint64) pacing.Group { return r.pacing[id] }

// IsMeasured reports whether a client of the live group id, with a draw that is uniform in [0, 1),
// trains a local baseline and reports its metrics. Those are sampled at the rate of the evaluations.
func (r *Router) IsMeasured(id uint64, draw float64) bool {
	return draw < r.state.Groups[id].Check.ComputeSampledShare(r.traffic)
}

// DescribeFleets describes the clients of each live group. The driver counts the clients, and numbers the settings.
func (s *State) DescribeFleets(activeClientCount, settingsVersion uint64) map[uint64]api.GroupFleet {
	fleets := map[uint64]api.GroupFleet{}
	for id, group := range s.listPacingGroups() {
		fleet := api.GroupFleet{FleetShare: group.RelativeSize / float64(len(s.Groups)), UploadIntervalSeconds: group.IntervalSeconds}
		fleet.ActiveClientCount = uint64(math.Round(fleet.FleetShare * float64(activeClientCount)))
		fleet.Metrics, fleet.FailureShares = s.Groups[id].Check.Metrics.Summarize(settingsVersion)
		fleets[id] = fleet
	}
	return fleets
}
