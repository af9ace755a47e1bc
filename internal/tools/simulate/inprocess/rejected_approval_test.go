package inprocess

import (
	"errors"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestApprovalDoesNotServeRejectedModel(t *testing.T) {
	f := newFleet(t)
	evaluating := f.addCommunity(f.drawPoint(nil, 1), 40, 40)
	// These are the same devices, before they report losses.
	silent := &fleetCommunity{optimum: evaluating.optimum}
	for _, device := range evaluating.devices {
		copied := *device
		copied.Evaluate = nil
		silent.devices = append(silent.devices, &copied)
	}
	f.trainUntilGrouped(silent)
	f.runRounds(4, 1, silent)
	requireBetterThanLocalOnly(t, f.measureError(silent))
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventPause, Group: f.findGroup(silent)}))
	labelError := f.drawPoint(nil, 5)
	for _, device := range silent.devices {
		tensor.Axpy(1, labelError, device.trainingOffset)
	}
	f.runRounds(8, 1, silent)
	f.runRounds(10, 0.02, evaluating)
	release := require.Value(f.backend.ListGroups(t.Context())).Groups[0].Release
	require.True(t, release.ResetCount > 0, "the release is %+v, expected a diverged candidate", release)
	_, err := f.backend.Operate(t.Context(), api.Operation{Type: api.EventApprove, Group: f.findGroup(silent)})
	require.True(t, err == nil || errors.As(err, &engine.RejectionError{}), "the approval returned %v", err)
	requireBetterThanLocalOnly(t, f.measureError(silent))
}
