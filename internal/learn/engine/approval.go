package engine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
)

// controlReleases pauses, resumes or approves the releases of a live group, or of all groups if operation.Group is 0.
func (e *Editor) controlReleases(operation api.Operation) ([]Event, error) {
	ids := []uint64{operation.Group}
	if operation.Group == 0 {
		ids = slices.Collect(maps.Keys(e.state.Groups))
	}
	groupCount := 0
	for _, id := range ids {
		group := e.state.Groups[id].clone()
		if operation.Type != api.EventApprove {
			// After a resumption the next trial decides, since the passed model may be outdated by then.
			if group.Check.Paused = operation.Type == api.EventPause; !group.Check.Paused {
				delete(group.Vectors, passedModel)
			}
		} else if !group.approveModel(operation.IsForced || !e.state.isChecked(group), e.state.Version, e.state.TaskTime) {
			continue
		}
		e.state.Groups[id] = group
		groupCount++
	}
	switch {
	case groupCount == 0 && operation.IsForced:
		return nil, newRejection("the served model is already the candidate")
	case groupCount == 0:
		return nil, newRejection("no model awaits approval: releases are not paused, or no candidate has passed its trial")
	}
	evidence := fmt.Appendf(nil, `{"group_count":%d,"force":%t}`, groupCount, operation.IsForced)
	return []Event{{Type: operation.Type, ByOperator: true, Group: operation.Group, Evidence: evidence}}, nil
}

// approveModel serves the last model that passed while the group was paused, or the candidate if isForced. It reports whether there was one.
func (g *Group) approveModel(isForced bool, version uint64, taskTime float64) bool {
	model := g.Vectors[passedModel]
	if isForced && g.Check.Lag != nil {
		model = g.Vectors[CandidateModel]
		defer func() { g.Check.Lag, g.Check.HeldCount, g.Check.ResetCount = nil, 0, 0 }()
	}
	if model != nil {
		// The reports so far refer to the former served model.
		g.closeTrial()
		g.closeComparison()
		if g.ReleasedVersion < version {
			g.addPeriodicCheckpoint(g.Vectors[ServedModel], version-1, taskTime).setServedMass(g.Check.Lag)
		}
		if g.serveModel(model, version, taskTime); g.Check.Lag != nil {
			g.Check.Lag.ServedMass = max(g.Check.Lag.ServedMass, g.Check.Lag.PassedMass)
			g.Check.Lag.UnservedUpdateCount -= min(g.Check.Lag.PassedUpdateCount, g.Check.Lag.UnservedUpdateCount)
			g.Check.Lag.PassedUpdateCount = 0
		}
	}
	return model != nil
}
