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

// searchBreadthFirst returns a shortest trace to a state that isViolation accepts, or "".
func searchBreadthFirst[State comparable](
	initial State, isViolation func(State) bool, expand func(State, func(string, State)),
) (trace string, stateCount int) {
	type visit struct {
		state       State
		parentIndex int32
		step        string
	}
	visits, seen := []visit{{state: initial}}, map[State]struct{}{initial: {}}
	for index := 0; index < len(visits); index++ {
		if isViolation(visits[index].state) {
			var steps []string
			for ; index > 0; index = int(visits[index].parentIndex) {
				steps = append(steps, visits[index].step)
			}
			slices.Reverse(steps)
			return strings.Join(steps, "; "), len(visits)
		}
		expand(visits[index].state, func(step string, next State) {
			if _, isSeen := seen[next]; !isSeen {
				seen[next] = struct{}{}
				visits = append(visits, visit{next, int32(index), step})
			}
		})
	}
	return "", len(visits)
}

// searchStates explores v until it finds a violation for which isReported holds, and returns it with a shortest trace.
func searchStates(v variant, limits bounds, isReported func(violation) bool) (found violation, trace string, stateCount int) {
	trace, stateCount = searchBreadthFirst(newInitialState(), func(s state) bool {
		if candidate := findViolation(&s); candidate != noViolation && isReported(candidate) {
			found = candidate
		}
		return found != noViolation
	}, func(s state, emit func(string, state)) {
		model{v, limits, func(step string, next state) { emit(step, normalizeState(next, limits)) }}.expandState(s)
	})
	return found, trace, stateCount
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
		"attached fences":   {variant{skipsAttachedFences: true}, longLog, committedEntryLost},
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
