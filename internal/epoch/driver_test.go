package epoch

import (
	"slices"
	"testing"
	"time"
)

func TestFailureOfMostOwnersExcludesNone(t *testing.T) {
	candidates, failed := []uint64{1, 2, 3, 4, 5}, suspects{1: time.Now(), 2: time.Now(), 3: time.Now()}
	if owners := failed.selectNodes(candidates, suspicionDuration); !slices.Equal(owners, candidates) {
		t.Errorf("the owners are %v, expected %v", owners, candidates)
	}
}

func TestOwnerThatFailsAfterAFailureOfAllIsExcludedAlone(t *testing.T) {
	candidates, failed := []uint64{1, 2, 3, 4}, suspects{}
	for _, outcomes := range [][]error{slices.Repeat([]error{errDegradedLink}, 4), {nil, nil, nil, errDegradedLink}} {
		for index, err := range outcomes {
			failed.recordOutcome(candidates[index], err)
		}
	}
	if owners := failed.selectNodes(candidates, time.Hour); !slices.Equal(owners, candidates[:3]) {
		t.Errorf("the owners are %v, expected %v", owners, candidates[:3])
	}
}

func TestLossOfAWorkerClearsTheSuspicionOfOwners(t *testing.T) {
	d := &driver{suspectWorkers: suspects{}, suspectOwners: suspects{}}
	for _, step := range []struct{ failedOwners, available, expectedOwners []uint64 }{
		{nil, []uint64{1, 2, 3, 4}, []uint64{1, 2, 3, 4}},
		{[]uint64{2, 3, 4}, []uint64{1, 2, 3}, []uint64{1, 2, 3}},
		{[]uint64{2}, []uint64{1, 2, 3}, []uint64{1, 3}},
		// The lost worker itself stays suspect.
		{nil, []uint64{1, 2, 3, 4}, []uint64{1, 3}},
	} {
		for _, node := range step.failedOwners {
			d.suspectOwners[node] = time.Now()
		}
		if _, owners := d.selectCandidates(step.available, slices.Clone); !slices.Equal(owners, step.expectedOwners) {
			t.Errorf("%+v: owners are %v", step, owners)
		}
	}
}
