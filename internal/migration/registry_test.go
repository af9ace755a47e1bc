package migration

import (
	"bytes"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (b testBlobs) newGroupOfSeveralClients() *format4pb.Seed {
	return b.newGroup(encodeState(&format4pb.SeedState{CentroidMass: 10, CentroidClient: &format4pb.MainClient{}}))
}

func TestServedAndRetainedModelsBecomeEntries(t *testing.T) {
	blobs := testBlobs{}
	record, retained := blobs.newGroupOfSeveralClients(), blobs.addVector(testParameterCount, 2)
	region, retainedRegion := blobs.addVector(2*testSignatureSize, 5), blobs.addVector(2*testSignatureSize, 6)
	for name, digest := range map[string][]byte{
		"coverage": region, "retained_7": retained, "retained_coverage_7": retainedRegion,
		"pinned_8": retained, "pending_8": retained, "neighbor": retained,
	} {
		setVector(record, name, digest)
	}
	record.Check = format4pb.Encode(&format4pb.CheckState{
		SquaredCentroidNorm: 25, RetainedModels: []*format4pb.RetainedModel{{Group: 7, SquaredCentroidNorm: 36}},
	})
	converted, _ := blobs.convertSeed(t, record)
	head, former := converted.Head, converted.FormerEntries[0]
	require.True(t, head.Id.Group == 1 && bytes.Equal(head.Region, region) && head.SquaredNorm == 25 && head.Checked,
		"the head is %v", head)
	require.True(t, bytes.Equal(former.Model, retained) && former.Entry.Id.Group == 7 && bytes.Equal(former.Entry.Region, retainedRegion) &&
		former.Entry.SquaredNorm == 36 && former.Entry.Checked, "the former entry is %v", former)
	require.True(t, len(converted.Vectors) == 0, "the vectors %v remain, expected none", converted.Vectors)
}

func TestModelWithoutCoverageIsAnchoredAtItsCentroid(t *testing.T) {
	blobs := testBlobs{}
	converted, _ := blobs.convertSeed(t, blobs.newGroupOfSeveralClients())
	region := require.Value(blobs.readVector(t.Context(), converted.Head.Region))
	require.True(t, region[0] == 3 && region[1] == 4 && !converted.Head.Checked,
		"the head is %v with the region %v, expected an unchecked one at (3, 4)", converted.Head, region)
}

// Release 0.3.0 stored the checkpoint of an approval after that of a merge in the same epoch.
func TestCheckpointsAndTheirEntriesAreInOrderOfVersion(t *testing.T) {
	blobs := testBlobs{}
	record, merged := blobs.newGroupOfSeveralClients(), blobs.newGroupOfSeveralClients()
	merged.Id = 2
	record.Checkpoints = []*format4pb.Checkpoint{
		{Version: 9, ServedModel: record.ServedModel, Merged: merged}, {Version: 8, ServedModel: record.ServedModel},
	}
	converted, _ := blobs.convertSeed(t, record)
	first, second := converted.Checkpoints[0], converted.Checkpoints[1]
	precedes := func(left, right *ledgerpb.EntryID) bool {
		return left.Version <= right.Version && left.Index < right.Index
	}
	require.True(t, first.Version == 8 && second.Merged.Head.Id.Group == 2 &&
		precedes(first.Entry.Id, second.Entry.Id) && precedes(second.Entry.Id, converted.Head.Id),
		"the checkpoints are %v and the head is %v", converted.Checkpoints, converted.Head)
}

func TestNegativeVariancesOfHeadAndCheckpointsAreReset(t *testing.T) {
	blobs := testBlobs{}
	model := blobs.addVector(testParameterCount, -0.35, -2)
	old := &format4pb.Seed{
		Id: 1, ServedModel: model, ReleasedVersion: 2, Checkpoints: []*format4pb.Checkpoint{{Version: 1, ServedModel: model}},
	}
	seed := &seedConversion{
		oldRecord: old, oldState: &format4pb.SeedState{}, oldCheck: &format4pb.CheckState{},
		record: format4pb.Transcode[ledgerpb.Seed](old),
	}
	require.NoError(t, convertToEntries(&conversion{
		ctx: t.Context(), blobs: blobs, definition: &task.Task{}, catalog: &ledgerpb.Catalog{}, seeds: []*seedConversion{seed},
		layout: engine.Layout{Statistics: []task.StatisticRange{{End: 1, IsVariance: true}}},
	}))
	for _, digest := range [][]byte{seed.record.ServedModel, seed.record.Checkpoints[0].ServedModel} {
		actual := blobs[string(digest)]
		require.True(t, actual[0] == 1 && actual[1] == -2,
			"the model begins with %v, expected the variance 1 and the parameter -2", actual[:2])
	}
}
