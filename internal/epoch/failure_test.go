package epoch

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

func fillVector(value float64) engine.Values {
	return slices.Repeat(engine.Values{float32(value)}, testUpdateCount)
}

// planReleasingEpoch gives group 1 enough updates for a release.
func planReleasingEpoch(t *testing.T) *sealedEpoch {
	parsed := sumTestSlice(t, 0, testUpdateCount).sealed.state.Task
	state := engine.NewState(grouping.DefaultConfig(), engine.GetLayout(parsed), engine.Values(parsed.InitialParameters), 1)
	state.StartAudit()
	sealed := &sealedEpoch{number: 1, view: &ledger.View{
		Control: &ledgerpb.Control{}, Catalog: &ledgerpb.Catalog{},
	}, state: &catalog.State{State: state, Task: parsed}}
	for index := range testUpdateCount {
		sealed.updates = append(sealed.updates, grouping.Update{
			Client: grouping.ComputeClientKey(strconv.Itoa(index)), Outcome: grouping.Outcome{Group: 1},
			Balance: grouping.BalanceOne, DeltaNorm: float32(math.Sqrt(testUpdateCount)),
		})
	}
	sealed.plan = state.PlanEpoch(sealed.updates, nil, 0)
	return sealed
}

func advanceFirstGroup(
	t *testing.T, sealed *sealedEpoch, deltaValue float64, isDiscardAllowed bool,
) (*ledgerpb.Seed, *ledgerpb.Tally, error) {
	s := &stepper{sealedEpoch: sealed, batch: &catalog.Batch{}, reportDeferral: func(uint64, error) {}}
	if isDiscardAllowed {
		sealed.discards = []*ledgerpb.Operation{{DiscardEpoch: sealed.number}}
	}
	s.gatherSum = func(seed uint64) (*seedSum, error) {
		sum := seedSums{}.getSum(seed)
		for index := range sealed.updates {
			sealed.plan.AddDelta(sum.vectors, index, fillVector(deltaValue))
			sum.tally.AppliedCount++
		}
		return sum, nil
	}
	result, err := s.advanceSeed(t.Context(), 1, require.Value(s.gatherSum(1)))
	return result.record, result.tally, err
}

func TestNonFiniteReleaseKeepsItsUpdatesBuffered(t *testing.T) {
	sealed := planReleasingEpoch(t)
	vectors := sealed.state.Groups[1].Vectors
	vectors[aggregator.SquareSums] = fillVector(math.Inf(1))[:1]
	vectors[engine.ReleasedSum], vectors[engine.BufferedSum] = fillVector(math.MaxFloat32), fillVector(math.MaxFloat32)
	record, tally, err := advanceFirstGroup(t, sealed, 1, true)
	require.NoError(t, err)
	if record.BufferedUpdateCount != testUpdateCount || record.ReleasedVersion != 0 || tally.AppliedCount != testUpdateCount {
		t.Errorf("the group has %d buffered updates, released version %d and tally %v, expected %d applied and buffered updates and no release",
			record.BufferedUpdateCount, record.ReleasedVersion, tally, testUpdateCount)
	}
}

func TestUpdatesThatCannotBeBufferedNeedADiscard(t *testing.T) {
	sealed := planReleasingEpoch(t)
	_, _, err := advanceFirstGroup(t, sealed, math.Inf(1), false)
	require.ErrorIs(t, err, catalog.ErrNonFinite)
	record, tally, err := advanceFirstGroup(t, sealed, math.Inf(1), true)
	require.NoError(t, err)
	if record.BufferedUpdateCount != 0 || tally.AppliedCount != 0 || tally.DiscardedCount != testUpdateCount {
		t.Errorf("the group has %d buffered updates and tally %v, expected only %d discarded ones",
			record.BufferedUpdateCount, tally, testUpdateCount)
	}
}

// newFailingEditor returns an editor in which every merge of group 1 has a non-finite result.
func newFailingEditor(t *testing.T, failures *editFailures) *editor {
	sealed := planReleasingEpoch(t)
	sealed.state.Groups[1].Vectors[engine.ReleasedSum] = fillVector(math.NaN())
	e := newEditor(sealed, &epochpb.AdvanceSeedsReply{}, nil, nil, failures)
	e.state = sealed.state.State
	return e
}

func encodeMerge(group, successor uint64) *ledgerpb.Operation {
	return &ledgerpb.Operation{Id: []byte{byte(group)}, Request: require.Value(json.Marshal(api.Operation{
		Type: api.EventMerge, Group: group, Successor: successor,
	}))}
}

func expectOnlyGroupOneUnmerged(t *testing.T, e *editor) {
	t.Helper()
	if groups := e.state.Groups; groups[1] == nil || groups[3] != nil || groups[5] != nil || len(e.publish.Events) != 2 {
		t.Errorf("the events are %v, expected the merges of groups 3 and 5", e.publish.Events)
	}
	require.NoError(t, catalog.CheckFinite(e.state.Pool.GetSeed(2), e.state.Groups[2]))
}

func TestOperationWithANonFiniteResultIsRejected(t *testing.T) {
	e := newFailingEditor(t, &editFailures{})
	for _, group := range []uint64{3, 1, 5} {
		require.NoError(t, e.applyOperation(t.Context(), encodeMerge(group, group+1)))
	}
	if rejection := e.publish.Outcomes[1].Rejection; !strings.Contains(rejection, "non-finite") {
		t.Errorf("the rejection is %q, expected it to name the non-finite value", rejection)
	}
	expectOnlyGroupOneUnmerged(t, e)
}

func TestIntentWithANonFiniteResultIsDroppedAlone(t *testing.T) {
	e := newFailingEditor(t, &editFailures{})
	var intents []grouping.Intent
	for _, group := range []uint64{3, 1, 5} {
		intents = append(intents, grouping.Intent{Type: api.EventMerge, Group: group, Successor: group + 1})
	}
	require.ErrorContains(t, e.applyIntents(t.Context(), e.state.Pool, intents), "merge of group 1")
	expectOnlyGroupOneUnmerged(t, e)
}

func TestOperationIsRejectedOnceItsPublicationFailsPersistently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures, cause := &editFailures{}, errors.New("the disk is full")
		for attempt, isRejectionExpected := range []bool{false, false, true} {
			e := newFailingEditor(t, failures)
			require.NoError(t, e.applyOperation(t.Context(), encodeMerge(3, 4)))
			if rejection := e.publish.Outcomes[0].Rejection; strings.Contains(rejection, cause.Error()) != isRejectionExpected {
				t.Errorf("attempt %d has the rejection %q; a rejection is expected: %t", attempt, rejection, isRejectionExpected)
			}
			failures.recordCause(cause, e.groupOperations...)
			time.Sleep(persistentFailureDuration)
		}
	})
}

func TestOperationIsRejectedOnlyIfLedgerRefusesContentOfPublish(t *testing.T) {
	for _, test := range []struct {
		cause               error
		generation          uint64
		isRejectionExpected bool
	}{{context.DeadlineExceeded, 0, false}, {ledger.ErrRejected, 1, false}, {ledger.ErrRejected, 0, true}} {
		synctest.Test(t, func(t *testing.T) {
			failures, rejection := &editFailures{}, ""
			for range 3 {
				e := newFailingEditor(t, failures)
				require.NoError(t, e.applyOperation(t.Context(), encodeMerge(3, 4)))
				rejection = e.publish.Outcomes[0].Rejection
				e.recordProposalFailure(test.cause, &ledgerpb.Control{Generation: test.generation})
				time.Sleep(persistentFailureDuration)
			}
			require.True(t, (rejection != "") == test.isRejectionExpected, "%+v: the rejection is %q", test, rejection)
		})
	}
}
