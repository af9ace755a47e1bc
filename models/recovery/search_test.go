package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// findViolation also checks leader completeness, which is a property of a state.
func findViolation(s *state) violation {
	for _, n := range s.nodes {
		for index, term := range s.committed {
			if n.role == leader && term != 0 && n.term > s.commitTerms[index] && n.log[index] != term {
				return committedEntryLost
			}
		}
	}
	return s.violation
}

// searchStates explores v breadth-first until it finds a violation for which
// isReported holds, and returns it with a shortest trace.
func searchStates(v variant, limits bounds, isReported func(violation) bool) (found violation, trace string, stateCount int) {
	type visit struct {
		state       state
		parentIndex int32
		step        string
	}
	visits := []visit{{state: newInitialState()}}
	seen := map[state]struct{}{visits[0].state: {}}
	for index := 0; index < len(visits); index++ {
		if found = findViolation(&visits[index].state); found != noViolation && isReported(found) {
			var steps []string
			for ; index > 0; index = int(visits[index].parentIndex) {
				steps = append(steps, visits[index].step)
			}
			slices.Reverse(steps)
			return found, strings.Join(steps, "; "), len(visits)
		}
		model{v, limits, func(step string, next state) {
			next = normalizeState(next, limits)
			if _, isSeen := seen[next]; !isSeen {
				seen[next] = struct{}{}
				visits = append(visits, visit{next, int32(index), step})
			}
		}}.expandState(visits[index].state)
	}
	return noViolation, "", len(visits)
}

func TestProtocolIsSafe(t *testing.T) {
	for _, limits := range []bounds{longLog, twoRestarts} {
		t.Run(fmt.Sprintf("%+v", limits), func(t *testing.T) {
			t.Parallel()
			found, trace, stateCount := searchStates(variant{}, limits, func(violation) bool { return true })
			if found != noViolation {
				t.Fatalf("%v: %s", found, trace)
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEverySafeguardIsNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		variant  variant
		limits   bounds
		expected violation
	}{
		"fence":             {variant{skipsFence: true}, longLog, staleMatch},
		"incarnation check": {variant{skipsIncarnationCheck: true}, twoRestarts, staleMatch},
		"match check":       {variant{skipsMatchCheck: true}, longLog, staleMatch},
		"abstention":        {variant{skipsAbstention: true}, longLog, twoLeadersInTerm},
		"floor":             {variant{skipsFloor: true}, longLog, committedEntryLost},
		"second round":      {variant{skipsSecondRound: true}, longLog, committedEntryLost},
		"all peers":         {variant{trustsMajority: true}, longLog, committedEntryLost},
	} {
		t.Run(name, func(t *testing.T) {
			found, trace, stateCount := searchStates(test.variant, test.limits, func(v violation) bool { return v == test.expected })
			if found != test.expected {
				t.Fatalf("no %q in %d states", test.expected, stateCount)
			}
			t.Logf("%v: %s", found, trace)
		})
	}
}
