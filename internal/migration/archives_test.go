package migration

import (
	"bytes"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestArchivedModelsRegainTheirFirstDigests(t *testing.T) {
	blobs := testBlobs{}
	record, merged := blobs.newGroup(encodeState(&format4pb.SeedState{})), blobs.newGroup(encodeState(&format4pb.SeedState{}))
	archiveModel := func(digest []byte) []byte {
		archived := slices.Concat([]byte("arc"), digest[3:])
		blobs[string(archived)] = blobs[string(digest)]
		return archived
	}
	model, mergedModel, lost := blobs.addVector(testParameterCount, 2), blobs.addVector(testParameterCount, 3), make([]byte, 32)
	merged.Id, merged.ServedModel = 2, archiveModel(mergedModel)
	record.Checkpoints = []*format4pb.Checkpoint{
		{Version: 1, ServedModel: archiveModel(model), OriginalModel: model, Merged: merged},
		{Version: 2, ServedModel: lost, OriginalModel: model},
	}
	converted, _ := blobs.convertSeed(t, record)
	first := converted.Checkpoints[0]
	require.True(t, bytes.Equal(first.ServedModel, model) && bytes.Equal(first.Merged.ServedModel, mergedModel),
		"the digests are %x and %x, expected %x and %x", first.ServedModel, first.Merged.ServedModel, model, mergedModel)
	require.True(t, bytes.Equal(converted.Checkpoints[1].ServedModel, lost), "a lost model has another digest")
}
