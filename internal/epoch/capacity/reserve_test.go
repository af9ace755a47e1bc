package capacity

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The test compares the reserve with the engine's budget, because an epoch that exceeds the reserve computes hundreds of megabytes.
func TestReserveCoversLongEpoch(t *testing.T) {
	const parameterCount, groupCount, longEpochDuration = 1_400_000, 50, 3 * time.Minute
	config, model := grouping.DefaultConfig(), make(engine.Values, parameterCount)
	config.InitialSeeds = groupCount
	layout := engine.Layout{ParameterCount: parameterCount, SignatureSize: 8, Geometry: &tensor.Geometry{Length: parameterCount}}
	layout.Geometry.AddTensor(0, []int{1000, parameterCount / 1000}, model)
	state := &catalog.State{State: engine.NewState(config, layout, model, 1)}
	reserve := new(Disk).AddTask()
	defer reserve.Release()
	// The payloads that the first epoch frees cover the second.
	reserve.update(&ledger.View{Control: &ledgerpb.Control{}}, state, segment.Space{LiveBytes: 1 << 30, FileBytes: 1 << 30})
	reservedBytes := reserve.ReserveForPayloads(groupCount) - reserve.GetLedgerBytes()
	epochBytes := state.GetFootprint().BoundEpochBytes(groupCount, groupCount)
	require.True(t, epochBytes <= reservedBytes, "an epoch can write %d bytes, and %d are reserved", epochBytes, reservedBytes)
	releaseCount, reservedCount := state.CountMaxReleases(longEpochDuration.Seconds()), state.CountMaxReleases(targetEpochDuration.Seconds())
	require.True(t, releaseCount <= reservedCount, "an epoch of %v can release %d models, and %d are reserved", longEpochDuration, releaseCount, reservedCount)
}
