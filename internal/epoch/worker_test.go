package epoch

import (
	"maps"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	testUpdateCount   = 6
	testSignatureSize = 64
)

// testSlice has one parameter for each update. The delta of update i is i+1 at parameter i, and goes to group i%3+1.
// The sums of a slice must equal those in expected, which the engine accumulates directly.
type testSlice struct {
	*sliceSum
	sealed   *sealedEpoch
	expected seedSums
	bodies   [][]byte
	lost     []int
}

// sumTestSlice has parameterCount - testUpdateCount further parameters, which are zero.
func sumTestSlice(t *testing.T, maxModelCount, parameterCount int) *testSlice {
	definition, err := client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, parameterCount)},
		Options:    api.TaskOptions{SignatureSize: testSignatureSize},
	})
	require.NoError(t, err)
	parsed, err := task.Parse(definition)
	require.NoError(t, err)
	s := &testSlice{
		sealed: &sealedEpoch{view: &ledger.View{Catalog: &ledgerpb.Catalog{}}, state: &catalog.State{Task: parsed}}, expected: seedSums{},
	}
	for index := range testUpdateCount {
		delta := make([]float32, parameterCount)
		delta[index] = float32(index + 1)
		var builder tensor.Builder
		builder.AddFloats("w", []int{parameterCount}, delta, tensor.I8)
		builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, slices.Repeat([]float32{1}, testSignatureSize), tensor.F32)
		s.bodies = append(s.bodies, builder.Encode())
		s.sealed.view.SealedUpdates = append(s.sealed.view.SealedUpdates, &ledgerpb.Update{
			Ingress: 1, BodyDigest: ComputeBodyDigest(s.bodies[index]), BodyBytes: uint32(len(s.bodies[index])),
		})
		s.sealed.updates = append(s.sealed.updates, grouping.Update{
			Outcome: grouping.Outcome{Group: uint64(index%3 + 1)}, Balance: grouping.BalanceOne, DeltaNorm: 1,
		})
	}
	state := engine.NewState(grouping.DefaultConfig(), engine.GetLayout(parsed), engine.Values(parsed.InitialParameters), 1)
	slice := s.sealed.cutSlices(&epochpb.Assignment{Workers: []uint64{1}, Owners: []uint64{1}})[1]
	s.sliceSum = &sliceSum{digest: slice.digest, seeds: seedSums{}}
	s.sealed.plan, s.sealed.sum = state.PlanEpoch(s.sealed.updates, nil, 0), s.sliceSum
	s.sealed.sumBytes = s.sealed.plan.CountDeltaSumBytes()
	summedGroups := s.sealed.listSummedGroups(slice)
	summedGroups = summedGroups[:min(maxModelCount, len(summedGroups))]
	for index, body := range s.bodies {
		part := &sliceSum{seeds: seedSums{}}
		require.NoError(t, part.addUpdate(s.sealed, index, body, slices.Contains(summedGroups, s.sealed.updates[index].Group), false))
		s.addPart(part)
		s.sealed.plan.AddDelta(s.expected.getVectors(s.sealed.updates[index].Group), index, require.Value(parsed.ParseUpdate(body)))
	}
	return s
}

func (s *testSlice) readUpdates(indexes []int, visit func(int, []byte) error) (missing, corrupt []int, err error) {
	for _, index := range indexes {
		if slices.Contains(s.lost, index) {
			missing = append(missing, index)
		} else if err := visit(index, s.bodies[index]); err != nil {
			return nil, nil, err
		}
	}
	return missing, nil, nil
}

func (s *testSlice) getPartialSums() (*epochpb.GetPartialSumsReply, error) {
	return s.encodePartialSums(s.sealed, &epochpb.GetPartialSumsRequest{Seeds: []uint64{1, 2, 3}}, s.readUpdates)
}

func TestPartialSumsDoNotDependOnTheMemoryLimit(t *testing.T) {
	for maxModelCount := range 4 {
		slice := sumTestSlice(t, maxModelCount, testUpdateCount)
		// A repeated attempt asks again.
		for range 2 {
			reply, err := slice.getPartialSums()
			require.NoError(t, err)
			for group, sum := range slice.expected {
				partial, actual := reply.Sums[group-1], engine.Sums{}
				for name, encoded := range partial.Vectors {
					actual[name] = require.Value(tensor.DecodeFloats(encoded))
				}
				if len(actual) == 0 || !maps.EqualFunc(actual, sum.vectors, slices.Equal) || partial.Tally.AppliedCount != 2 {
					t.Errorf("limit of %d models: sums are %v with tally %v, expected %v from 2 updates",
						maxModelCount, actual, partial.Tally, sum.vectors)
				}
			}
		}
		modelCount := 0
		for _, sum := range slice.seeds {
			modelCount += min(len(sum.vectors), 1)
		}
		if modelCount != maxModelCount {
			t.Errorf("the slice holds %d models, expected %d", modelCount, maxModelCount)
		}
	}
}

func TestLossOfADeferredPayloadDropsTheSlice(t *testing.T) {
	slice := sumTestSlice(t, 1, testUpdateCount)
	slice.lost = []int{5}
	if reply, err := slice.getPartialSums(); err == nil {
		t.Errorf("reply is %v, expected an error", reply)
	}
	if slice.sealed.findSliceSum(slice.digest) != nil {
		t.Error("the epoch still holds a slice that cannot discard the lost update")
	}
}

func TestOwnerAppliesPayloadsThatAreSmallerThanTheirSum(t *testing.T) {
	slice := sumTestSlice(t, 3, 10_000)
	for _, partial := range require.Value(slice.getPartialSums()).Sums {
		group := partial.Tally.Group
		if len(partial.Payloads) != 2 || len(partial.Vectors) != 0 {
			t.Fatalf("group %d has %d payloads and %d vectors, expected 2 and 0", group, len(partial.Payloads), len(partial.Vectors))
		}
		sum := seedSums{}.getSum(group)
		require.NoError(t, sum.addPartialSum(slice.sealed, partial))
		if !maps.EqualFunc(sum.vectors, slice.expected[group].vectors, slices.Equal) || sum.tally.AppliedCount != 2 {
			t.Errorf("group %d has tally %v, or differs from the direct sum of its 2 updates", group, sum.tally)
		}
		partial.Payloads[uint32(group-1)] = slice.bodies[group]
		if sum.addPartialSum(slice.sealed, partial) == nil {
			t.Errorf("group %d took the payload of another update", group)
		}
	}
}
