package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func buildAddRetention(id uint32, isBackup bool) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_AddRetention{AddRetention: &ledgerpb.Retention{Id: id, Node: 1, Backup: isBackup}}}
}

func buildDeleteRetention(id uint32) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_DeleteRetention{DeleteRetention: &ledgerpb.Retention{Id: id}}}
}

// Any command can be applied late or twice. None may commit blobs whose stamp an earlier view has settled.
func TestNoCommandCommitsASettledStamp(t *testing.T) {
	type stampedCommand struct {
		*ledgerpb.Command
		stamp uint64
	}
	for seed := range uint64(200) {
		random, h := rand.New(rand.NewPCG(seed, 0)), newEmptyHarness(t)
		var proposed []stampedCommand
		var settledStamp uint64
		for range 150 {
			view, id := h.GetView(), 1+random.Uint32N(4)
			choices := []stampedCommand{{buildAddRetention(id, view.HasTask()), 0}, {buildDeleteRetention(id), 0}, {h.buildSeal(), 0}}
			if retention := view.FindRetention(id); retention != nil && !view.HasTask() {
				create := buildCreateTask(id)
				create.GetCreateTask().Stamp = retention.Stamp
				choices = append(choices, stampedCommand{create, retention.Stamp})
			}
			if sealed := view.Control.Sealed; sealed != nil {
				publish, restart := h.buildPublish(), &ledgerpb.RestartEpoch{Stamp: view.GetNextStamp()}
				publish.RestartCount = sealed.RestartCount
				choices = append(choices,
					stampedCommand{&ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: publish}}, view.GetNextStamp()},
					stampedCommand{&ledgerpb.Command{Kind: &ledgerpb.Command_RestartEpoch{RestartEpoch: restart}}, 0})
			}
			proposed = append(proposed, choices[random.IntN(len(choices))])
			command := proposed[len(proposed)-1-random.IntN(min(len(proposed), 3))]
			if h.applyCommand(command.Command).Rejection == nil && command.stamp != 0 && command.stamp <= settledStamp {
				t.Fatalf("seed %d: %v has the stamp %d, and %d was settled", seed, command.Command, command.stamp, settledStamp)
			}
			require.True(t, h.GetView().GetSettledStamp() >= settledStamp, "seed %d: the settled stamp fell from %d", seed, settledStamp)
			settledStamp = h.GetView().GetSettledStamp()
			h.expectRetainedCatalogs()
		}
	}
}

// expectRetainedCatalogs also expects that a restart changes nothing.
func (h *harness) expectRetainedCatalogs() {
	h.Helper()
	view, reloaded := h.GetView(), New()
	require.NoError(h, reloaded.Load(h.store))
	var expected []uint64
	for version := range view.Catalog.Version {
		isRead := func(retention *ledgerpb.Retention) bool {
			return retention.Counters != nil && retention.Epoch == version
		}
		if version+RetainedVersionCount > view.Catalog.Version || slices.ContainsFunc(view.Control.Retentions, isRead) {
			expected = append(expected, version)
		}
	}
	hasVersion := func(catalog *ledgerpb.Catalog, version uint64) bool { return catalog.Version == version }
	require.True(h, slices.EqualFunc(view.FormerCatalogs, expected, hasVersion) &&
		slices.EqualFunc(reloaded.view.FormerCatalogs, expected, hasVersion),
		"the ledger retains %v, expected the versions %v", view.FormerCatalogs, expected)
}
