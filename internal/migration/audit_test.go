package migration

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestConversionDeletesWorkingModels(t *testing.T) {
	blobs := testBlobs{}
	converted := blobs.convertTask(t, newOldTask(blobs.newGroup(), "{}"))
	require.True(t, len(converted.Seeds[0].WorkingModel) == 0, "the converted group has a working model")
}
