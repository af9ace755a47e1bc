package capacity

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/segment"
	"github.com/acfl/acfl/internal/testutil/require"
)

// computeReserve returns the bytes that payloads leave free for the blobs of a task on 12 nodes, with many updates in each group.
func computeReserve(groupCount int) (reservedBytes int64, _ *engine.State) {
	const parameterCount = 6_400_000
	config, model := grouping.DefaultConfig(), make(engine.Values, parameterCount)
	config.InitialSeeds = groupCount
	layout := engine.Layout{ParameterCount: parameterCount, SignatureSize: 8, Geometry: &tensor.Geometry{Length: parameterCount}}
	layout.Geometry.AddTensor(0, []int{1000, parameterCount / 1000}, model)
	state := &catalog.State{State: engine.NewState(config, layout, model, 1)}
	state.NodeCount = 12
	reserve := new(Disk).AddTask()
	defer reserve.Release()
	// The payloads that the first epoch frees cover the second.
	reserve.update(&ledger.View{Control: &ledgerpb.Control{}}, state, segment.Space{LiveBytes: 1 << 40, FileBytes: 1 << 40})
	return reserve.ReserveForPayloads(100*groupCount) - reserve.GetLedgerBytes(), state.State
}

// The test compares the reserve with the engine's bound, because an epoch that exceeds the reserve computes gigabytes.
func TestReserveCoversAnEpochWhateverTheNumberOfGroups(t *testing.T) {
	const groupCount = 240
	reservedBytes, state := computeReserve(groupCount)
	epochBytes := state.GetFootprint().BoundEpochBytes(groupCount, state.CountMaxSteps()) / 2 // Any 2 of 7 fragments give a chunk.
	require.True(t, epochBytes <= reservedBytes, "an epoch can write %d bytes, and %d are reserved", epochBytes, reservedBytes)
	doubledBytes, _ := computeReserve(2 * groupCount)
	require.True(t, doubledBytes < reservedBytes*101/100,
		"twice the groups raise the reserve from %d to %d bytes", reservedBytes, doubledBytes)
}

func TestReserveOfFewGroupsIsUnderTwoModelsEach(t *testing.T) {
	const modelBytes = 4 * 6_400_000
	for _, groupCount := range []int{24, 36, 72, 240} {
		_, state := computeReserve(groupCount)
		reservedBytes := reservedEpochCount * BoundEpochBytes(state, groupCount)
		require.True(t, reservedBytes < int64(2*groupCount*modelBytes), "%d groups reserve %d bytes", groupCount, reservedBytes)
	}
}
