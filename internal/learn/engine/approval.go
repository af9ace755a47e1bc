package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
)

// controlReleases pauses, resumes or approves the releases of a live group, or of all groups if operation.Group is 0.
func (e *Editor) controlReleases(ctx context.Context, operation api.Operation) ([]Event, error) {
	ids := []uint64{operation.Group}
	if operation.Group == 0 {
		ids = slices.Sorted(maps.Keys(e.state.Groups))
	}
	groupCount := 0
	for _, id := range ids {
		group := e.state.Groups[id].clone()
		if operation.Type != api.EventApprove {
			// After a resumption the next trial decides, since the passed model may be outdated by then.
			if group.Check.Paused = operation.Type == api.EventPause; !group.Check.Paused {
				delete(group.Vectors, passedModel)
			}
		} else if isApproved, err := e.approveModel(ctx, id, group, operation.IsForced || !e.state.isChecked(group)); err != nil {
			return nil, err
		} else if !isApproved {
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
func (e *Editor) approveModel(ctx context.Context, id uint64, group *Group, isForced bool) (bool, error) {
	model, state := group.Vectors[passedModel], group.Check
	contributionVersion := state.Contributors.GetPassedVersion()
	if isForced = isForced && state.Lag != nil; isForced {
		model, contributionVersion = group.Vectors[CandidateModel], state.Contributors.GetCandidateVersion()
	}
	if model == nil {
		return false, nil
	}
	// The reports so far refer to the former head.
	if group.closeTrial(); group.ReleasedVersion < e.state.Version {
		group.addPeriodicCheckpoint(group.newCheckpoint(e.state.Version-1, e.state.TaskTime, nil))
	}
	if err := e.newPublisher(id).publishModel(ctx, group, model, contributionVersion); err != nil {
		return false, err
	}
	if lag := state.Lag; isForced {
		state.Lag, state.HeldCount, state.ResetCount = nil, 0, 0
	} else if lag != nil {
		lag.ServedMass = max(lag.ServedMass, lag.PassedMass)
		lag.UnservedUpdateCount -= min(lag.PassedUpdateCount, lag.UnservedUpdateCount)
		lag.PassedUpdateCount = 0
	}
	return true, nil
}
