package migration

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newTrainedState returns the state of a seed of format 3 that has won 3 signatures.
func newTrainedState(releasedMass float64) *format4pb.SeedState {
	return &format4pb.SeedState{
		Version: 1, CentroidMass: 3, SquaredRadius: &format4pb.RunningMedian{Value: 1, Count: 3},
		Optimizer: &format4pb.OptimizerState{ReleasedMass: releasedMass},
	}
}

func TestSpareThatCanHoldOneSignatureIsReset(t *testing.T) {
	blobs, state := testBlobs{}, newTrainedState(0)
	state.Spare = true
	record := &format4pb.Seed{Id: 1, Spare: true, State: encodeState(state), Centroid: blobs.addVector(testSignatureSize, 3, 4)}
	require.True(t, !blobs.hasVectorWith(blobs.convertTask(t, newOldTask(record, "{}")), 3, 4), "the spare keeps its centroid")
}

func TestErasureFindsCentroidOfClientThatReleasedAlone(t *testing.T) {
	blobs, client := testBlobs{}, grouping.ComputeClientKey("single")
	record := blobs.newGroup(encodeState(newTrainedState(3), client.GetContributorID()))
	setVector(record, coverageName, blobs.addVector(2*testSignatureSize, 3, 4, 5))
	converted := blobs.convertTask(t, newOldTask(record, `{"grouping":{"min_release_clients":1}}`))
	require.True(t, blobs.hasVectorWith(converted, 3, 4, 0), "the group has lost its centroid before the erasure")

	group := converted.Seeds[0]
	seed := require.Value(grouping.UnmarshalSeed(1, group.State, blobs[string(group.Centroid)]))
	centroid := grouping.NewPool(grouping.DefaultConfig(), []*grouping.Seed{seed}).EraseClient(client).GetSeed(1).Centroid
	require.True(t, !slices.Equal(centroid[:2], []float32{3, 4}), "the erasure keeps the centroid")
	group.Centroid = nil
	require.True(t, !blobs.hasVectorWith(converted, 3, 4), "another blob holds a copy of the centroid")
}

func TestCheckpointKeepsOnlyCentroidOfSeveralClients(t *testing.T) {
	for _, test := range []struct {
		name, settings                      string
		releasedMass                        float64
		hasChangedSetting, isMarked, isKept bool
	}{
		{name: "no release", settings: "{}"},
		{name: "release", settings: `{"grouping":{"min_release_clients":5}}`, releasedMass: 3, isKept: true},
		{name: "release of one client", settings: `{"grouping":{"min_release_clients":1}}`, releasedMass: 3},
		{name: "release before an increase", settings: `{"grouping":{"min_release_clients":5}}`, releasedMass: 3, hasChangedSetting: true},
		{name: "unknown client of format 4", settings: "{}", isMarked: true},
	} {
		blobs, state := testBlobs{}, newTrainedState(test.releasedMass)
		if test.isMarked {
			state.CentroidClient = &format4pb.MainClient{Client: unknownClient, Share: 1}
		}
		record := blobs.newGroup(encodeState(newTrainedState(3), 1, 2))
		merged := &format4pb.Seed{
			Id: 2, State: format4pb.Encode(state), Centroid: blobs.addVector(testSignatureSize, 7, 8), ServedModel: record.ServedModel,
		}
		record.Checkpoints = []*format4pb.Checkpoint{{Version: 2, ServedModel: record.ServedModel, Merged: merged}}
		record.Check = format4pb.Encode(&format4pb.CheckState{
			RetainedModels: []*format4pb.RetainedModel{{Group: 2, SquaredCentroidNorm: 113, Support: 1}},
		})
		setVector(record, "retained_2", blobs.addVector(testParameterCount, 2))
		setVector(record, "retained_coverage_2", blobs.addVector(2*testSignatureSize, 7, 8, 9))
		old := newOldTask(record, test.settings)
		old.hasChangedMinReleaseClients = test.hasChangedSetting
		converted := blobs.convertTask(t, old)
		require.True(t, blobs.hasVectorWith(converted, 7, 8) == test.isKept,
			"%s: expected the merged group's centroid to be kept: %t", test.name, test.isKept)
		require.True(t, blobs.hasVectorWith(converted, 3, 4), "%s: the group of two clients has lost its centroid", test.name)
	}
}

func TestBackupFindsChangeOfMinReleaseClients(t *testing.T) {
	backup := &Backup{FormatVersion: 3}
	for _, evidence := range []string{`{"grouping":{"max_groups":9}}`, `{"grouping":{"min_release_clients":5}}`} {
		require.True(t, !backup.old.hasChangedMinReleaseClients, "the setting counts as changed before %s", evidence)
		backup.ConvertEntries(&ledgerpb.Import{Events: []*ledgerpb.Event{{Type: "settings", Evidence: []byte(evidence)}}})
	}
	require.True(t, backup.old.hasChangedMinReleaseClients, "the setting does not count as changed")
}
