package migration

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Group 1 releases a model at each of the versions 2, 4, 6 and 8, and has checkpoints of the first and the third.
// Group 2 is its child, and group 3 the child of that.
func TestConvertedChildKeepsEntryOfItsParent(t *testing.T) {
	for _, test := range []struct {
		name                          string
		splitVersion, releasedVersion uint64
		evidence                      string
		isWithdrawnByRollbackTo       map[uint64]bool
	}{
		{"model of the first checkpoint", 3, 2, "", map[uint64]bool{2: false, 6: false}},
		{"model that the parent no longer has", 4, 4, "", map[uint64]bool{2: true, 6: false}},
		{"model of the second checkpoint", 7, 6, "", map[uint64]bool{2: true, 6: false}},
		{"head", 8, 8, "", map[uint64]bool{2: true, 6: true}},
		{"own release", 3, 7, "", map[uint64]bool{2: false, 6: false}},
		{"returned group", 7, 7, `{"restored_group":9}`, map[uint64]bool{2: false, 6: false}},
	} {
		blobs := testBlobs{}
		newRelease := func(id, version uint64) *format4pb.Seed {
			group := blobs.newGroup()
			group.Id, group.ReleasedVersion, group.ServedModel = id, version, blobs.addVector(testParameterCount, float32(version))
			return group
		}
		parent := newRelease(1, 8)
		for _, version := range []uint64{2, 6} {
			parent.Checkpoints = append(parent.Checkpoints, &format4pb.Checkpoint{Version: version, ServedModel: newRelease(1, version).ServedModel})
		}
		old := newOldTask(parent, "{}")
		old.catalog.Seeds = append(old.catalog.Seeds, newRelease(2, test.releasedVersion), newRelease(3, test.releasedVersion))
		old.addSplit(&ledgerpb.Event{Version: test.splitVersion, Group: 1, Child: 2, Evidence: []byte(test.evidence)})
		old.addSplit(&ledgerpb.Event{Version: 9, Group: 2, Child: 3})
		seeds := blobs.convertTask(t, old).Seeds
		convertID := func(entry *ledgerpb.Entry) registry.ID {
			return registry.ID{Group: entry.Id.Group, Version: entry.Id.Version, Index: entry.Id.Index}
		}
		for _, checkpoint := range seeds[0].Checkpoints {
			withdrawal := registry.Withdrawal{After: convertID(checkpoint.Entry), Last: registry.ID{Group: 1, Version: 10}}
			for _, child := range seeds[1:] {
				expected := test.isWithdrawnByRollbackTo[checkpoint.Version]
				require.True(t, withdrawal.Contains(convertID(child.Head)) == expected,
					"%s: group %d has the head %v; expected a rollback to version %d to withdraw it: %t",
					test.name, child.Id, child.Head.Id, checkpoint.Version, expected)
			}
		}
	}
}
