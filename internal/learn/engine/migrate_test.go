package engine

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	legacyParameterCount = 64
	// legacyValue is the contribution of legacyClient, the one client in a legacy buffer. It is that of 3 fresh updates.
	legacyValue = 0.6
)

var legacyClient = grouping.ComputeClientKey("legacy")

func encodeLegacyState(legacy *aggregator.LegacySeedState) []byte {
	return slices.Concat(require.Value(proto.Marshal(&grouping.SeedState{Version: 1, Support: 100})), require.Value(proto.Marshal(legacy)))
}

// newMigratedTask returns a task whose group 2 was stored by release, with one unreleased update that marks the last parameter.
func newMigratedTask(t *testing.T, release string) *testTask {
	c, sum := newTestTask(t, make(Values, legacyParameterCount), []float32{0}, []float32{9}), make(Values, legacyParameterCount)
	sum[legacyParameterCount-1] = legacyValue
	group, client := c.Groups[2], legacyClient.GetContributorID()
	legacy := &aggregator.LegacySeedState{AbsorbedMass: 7, Contributors: []uint64{client}}
	switch release {
	case "0.1.0":
		group.Vectors[ReleasedSum] = sum
	case "0.1.1":
		group.Vectors[ReleasedSum], legacy.UnreleasedMass = sum, 1
	case "0.2.0":
		group.Vectors["buffer"], group.Vectors["squares"] = sum, Values{0, 0, 0, legacyValue}
		legacy = &aggregator.LegacySeedState{Optimizer: &aggregator.State{
			Buffer:        &aggregator.Buffer{Mass: 1, CoefficientSum: legacyValue, MaxNorm: 1, UpdateCount: 1, Slots: []*aggregator.Slot{{Client: client, Norm: legacyValue}}},
			RecentUpdates: []*aggregator.RecentUpdate{{Client: client, Norm: 1, ExampleCount: 1}},
		}}
	}
	stored := encodeLegacyState(legacy)
	group.addCheckpoint(group.Vectors[ServedModel], 0, 0, &Fold{Seed: SavedSeed{State: stored}, Successor: &SavedSeed{State: stored}})
	c.Pool = grouping.NewPool(c.Pool.GetConfig(), []*grouping.Seed{c.Pool.GetSeed(1), require.Value(grouping.UnmarshalSeed(2, stored, []float32{9}))})
	require.NoError(t, c.MigrateSeed(t.Context(), 2, stored, 7))
	return c
}

func TestMigratedBufferSurvivesAMergeAndDoesNotDominateItsRelease(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.1.1", "0.2.0"} {
		c := newMigratedTask(t, release)
		if counts := c.Pool.GetSeed(2).GetState().Aggregator.CountUpdates(); counts != (aggregator.Counts{Buffered: 1, Released: 6}) {
			t.Errorf("%s: the counts are %+v, expected 1 buffered and 6 released updates", release, counts)
		}
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
		for client := 0; client < legacyParameterCount-1 && c.readVector(1, ServedModel)[0] == 0; client++ {
			c.runEpoch(c.newMarkedUpdate(client, 0.4))
		}
		model := c.readVector(1, ServedModel)
		value := model[legacyParameterCount-1]
		// The merge halves the legacy contribution, and a fresh update has the coefficient 0.2.
		const expectedRatio = legacyValue / 2 / (0.2 * 0.4)
		if share := value * value / tensor.Dot(model, model); !(share <= 0.4 && math.Abs(math.Log2(float64(value/model[0]/expectedRatio))) < 1.5) {
			t.Errorf("%s: the served model is %v, expected a last value of about %v times the first, with at most 0.4 of the squared norm", release, model, expectedRatio)
		}
	}
}

func (c *testTask) isClientStored(client grouping.ClientKey) bool {
	var stored []byte
	for id, group := range c.Groups {
		stored = append(stored, c.Pool.GetSeed(id).MarshalState()...)
		for _, checkpoint := range group.Checkpoints {
			if fold := checkpoint.Fold; fold != nil {
				stored = slices.Concat(stored, fold.Seed.State, fold.Successor.State)
			}
		}
	}
	return bytes.Contains(stored, binary.LittleEndian.AppendUint64(nil, client.GetContributorID()))
}

func TestErasedClientIsInNoSeedOrCheckpoint(t *testing.T) {
	c := newMigratedTask(t, "0.2.0")
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
	editor := NewEditor(c.State)
	if editor.EraseClient(legacyClient); !c.isClientStored(legacyClient) {
		t.Fatal("the state before the erasure lacks the client's key")
	}
	if c.State = editor.GetState(); c.isClientStored(legacyClient) {
		t.Error("the state holds the key of the erased client")
	}
}
