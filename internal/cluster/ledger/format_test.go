package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestReplicaStopsAtLaterFormatVersion(t *testing.T) {
	h := newHarness(t)
	command := &ledgerpb.Command{FormatVersion: FormatVersion + 1, Kind: h.buildSeal().Kind}
	_, err := h.set.Apply(h.store, require.Value(proto.Marshal(command)))
	require.ErrorContains(t, err, "ledger command has format version")

	h.updateControl(h.store, func(control *ledgerpb.Control) { control.FormatVersion = FormatVersion + 1 })
	require.ErrorContains(t, h.Load(h.store), "stored ledger has format version")
}
