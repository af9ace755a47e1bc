package migration

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// No task of an earlier format chose to be audited.
func TestConversionDeletesWorkingModels(t *testing.T) {
	blobs := testBlobs{}
	converted := blobs.convertTask(t, newOldTask(blobs.newGroup(), "{}"))
	require.True(xfail.Mark(t), len(converted.Seeds[0].WorkingModel) == 0, "the converted group has a working model")
}

// A rollback finds a child by the group in the ID of its head.
func TestConvertedChildKeepsEntryOfItsParent(t *testing.T) {
	blobs := testBlobs{}
	old, child := newOldTask(blobs.newGroup(), "{}"), blobs.newGroup()
	child.Id, child.CreatedVersion = 2, child.ReleasedVersion+1
	old.catalog.Seeds = append(old.catalog.Seeds, child)
	publisher := blobs.convertTask(t, old).Seeds[1].Head.Id.Group
	require.True(xfail.Mark(t), publisher == 1, "the child's head is an entry of group %d, expected its parent's", publisher)
}
