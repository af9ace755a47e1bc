package publish

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestGroupThatARestoreReturnsUnderANewIDNeedsFurtherClients(t *testing.T) {
	source, directory := newFakeSource(), t.TempDir()
	source.releaseModel(2, 1)
	require.Value(runPublisher(source, directory, 0, true))
	source.releaseModel(2, 1)
	backup := source.clone()
	source.mergeGroup(2, 1)
	require.Value(runPublisher(source, directory, 0, true))

	backup.heads[3], backup.returnedGroups = backup.heads[2], map[uint64]uint64{2: 3}
	delete(backup.heads, 2)
	backup.successors[2] = 1
	source.replaceGroups(backup)
	var manifest api.Manifest
	for range 2 {
		manifest = require.Value(runPublisher(source, directory, 0, true))
		require.True(t, len(manifest.Groups) == 0, "a model of too few further clients is published: %+v", manifest.Groups)
	}
	source.releaseModel(3, source.version)
	manifest = require.Value(runPublisher(source, directory, 0, true))
	require.True(t, manifest.FindGroup(3) != nil, "the groups are %+v, expected group 3", manifest.Groups)
}
