package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
)

func listFolds(state *engine.State) (folds []*engine.Fold) {
	for _, group := range state.Groups {
		for _, checkpoint := range group.Checkpoints {
			if checkpoint.Fold != nil {
				folds = append(folds, checkpoint.Fold)
			}
		}
	}
	return folds
}

// convertFoldsToLegacy removes CentroidClient, which release 0.3.0 did not store, from each folded seed.
func convertFoldsToLegacy(t *testing.T, state *engine.State) {
	for _, fold := range listFolds(state) {
		seed := require.Value(fold.Seed.LoadSeed(t.Context()))
		seed.GetState().CentroidClient = nil
		fold.Seed = engine.SaveSeed(seed)
	}
}

// requireLegacyErasure lets the only client of a group send its signature twice, retires the group, and erases the client.
// The counts are min_release_clients during the training and at the erasure.
func requireLegacyErasure(t *testing.T, formerMinCount, currentMinCount int) {
	f := newFleet(t)
	f.editConfig(func(config *grouping.Config) { config.MinReleaseClients = formerMinCount })
	f.backend.options.AssignGroup = func(simulate.CheckIn) int { return 0 }
	community := f.addCommunity(f.drawPoint(nil, 1), 1, 0)
	device := community.devices[0]
	f.runRounds(2, 1, community)
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventRetire, Group: f.findGroup(community)}))
	f.editConfig(func(config *grouping.Config) { config.MinReleaseClients = currentMinCount })
	f.backend.state.HasChangedMinReleaseClients = currentMinCount != formerMinCount
	isKeptAfterErasure := func() bool {
		editor := engine.NewEditor(f.backend.state)
		editor.EraseClient(grouping.ClientKey{byte(device.Client)})
		return slices.ContainsFunc(listFolds(editor.GetState()), func(fold *engine.Fold) bool {
			return tensor.SquaredDistance(require.Value(fold.Seed.LoadSeed(t.Context())).GetCentroid(), device.Signature) < 1e-6
		})
	}
	require.True(t, !isKeptAfterErasure(), "a checkpoint in the current format contains the erased client's signature")

	convertFoldsToLegacy(t, f.backend.state)
	require.True(t, !isKeptAfterErasure(), "a checkpoint in the format of 0.3.0 contains the erased client's signature")
}

func TestErasureRemovesRepeatedSignatureFromLegacyCheckpoint(t *testing.T) {
	requireLegacyErasure(t, 5, 5)
}

func TestErasureRemovesSignatureFromLegacyCheckpointOfOneClientRelease(t *testing.T) {
	requireLegacyErasure(t, 1, 1)
}

func TestErasureRemovesLegacySignatureAfterIncreaseOfMinReleaseClients(t *testing.T) {
	requireLegacyErasure(t, 1, 5)
}

func TestErasureKeepsLegacyCheckpointOfReleasedGroup(t *testing.T) {
	f := newFleet(t)
	f.backend.options.AssignGroup = func(simulate.CheckIn) int { return 0 }
	community := f.addCommunity(f.drawPoint(nil, 1), 8, 0)
	f.runRounds(2, 1, community)
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventRetire, Group: f.findGroup(community)}))
	convertFoldsToLegacy(t, f.backend.state)
	editor := engine.NewEditor(f.backend.state)
	editor.EraseClient(grouping.ClientKey{byte(community.devices[0].Client)})
	seed := require.Value(listFolds(editor.GetState())[0].Seed.LoadSeed(t.Context()))
	require.True(t, seed.GetState().CentroidMass > 0, "the erasure of one of 8 clients reset the checkpoint's centroid")
}
