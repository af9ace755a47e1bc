package ledger

import (
	"maps"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func wrapPart(part *ledgerpb.Part) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Part{Part: part}}
}

func TestPartsHaveEffectOfWholeCommandOnce(t *testing.T) {
	whole, split := newHarness(t), newHarness(t)
	whole.runEpoch()
	split.expectApplied(split.buildSeal())
	encoded := require.Value(EncodeCommand(wrapPublish(split.buildPublish())))
	abandoned, parts := SplitCommand([]byte("abandoned"), encoded, len(encoded)/2+1), SplitCommand([]byte("complete"), encoded, 4)
	split.expectApplied(wrapPart(abandoned[0]))
	for _, part := range parts[:len(parts)-1] {
		split.expectApplied(wrapPart(part))
	}
	split.expectRejected(wrapPart(abandoned[1]))
	split.expectApplied(wrapPart(parts[len(parts)-1]))
	split.expectRejected(wrapPart(parts[len(parts)-1]))
	require.True(t, maps.Equal(split.dumpStore(), whole.dumpStore()), "the parts wrote other records than the whole command")

	split.expectApplied(wrapPart(abandoned[0]))
	split.runEpoch()
	whole.runEpoch()
	require.True(t, maps.Equal(split.dumpStore(), whole.dumpStore()), "an abandoned part outlasts a publication")
}
