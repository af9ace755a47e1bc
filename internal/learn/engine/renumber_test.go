package engine

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// visitNumbers calls visit with the path and the value of each number in the exported fields of value.
func visitNumbers(path string, value reflect.Value, visit func(path string, number float64)) {
	switch kind := value.Kind(); {
	case value.CanFloat():
		visit(path, value.Float())
	case value.CanInt():
		visit(path, float64(value.Int()))
	case value.CanUint():
		visit(path, float64(value.Uint()))
	case kind == reflect.Pointer && !value.IsNil():
		visitNumbers(path, value.Elem(), visit)
	case value.Type() == reflect.TypeFor[SavedSeed]():
		saved := value.Interface().(SavedSeed)
		visitNumbers(path, reflect.ValueOf(require.Value(grouping.UnmarshalSeed(saved.ID, saved.State, nil)).GetState()), visit)
	case kind == reflect.Slice:
		for index := range value.Len() {
			visitNumbers(fmt.Sprintf("%s[%d]", path, index), value.Index(index), visit)
		}
	case kind == reflect.Struct:
		for field, element := range value.Fields() {
			if field.IsExported() {
				visitNumbers(path+"."+field.Name, element, visit)
			}
		}
	}
}

func collectNumbers(state *State) map[string]float64 {
	numbers := map[string]float64{}
	visit := func(path string, number float64) { numbers[path] = number }
	for _, seed := range state.Pool.ListSeeds() {
		visitNumbers(fmt.Sprintf("Seed[%d]", seed.ID), reflect.ValueOf(seed.GetState()), visit)
		visitNumbers(fmt.Sprintf("Group[%d]", seed.ID), reflect.ValueOf(state.Groups[seed.ID]), visit)
	}
	return numbers
}

// The histories start at a time that no other quantity is near, so a time is recognized by its value and not by its name.
func TestRenumberMovesEveryTime(t *testing.T) {
	const startTime, elapsedSeconds = 1e12, 1e9
	isSeen, indexPattern := map[string]bool{}, regexp.MustCompile(`\[\d+\]`)
	for randomSeed := range uint64(3) {
		h := newRegistryHistory(t, randomSeed, map[string]int{})
		h.State = require.Value(h.Renumber(nil, 1, startTime))
		for range 40 {
			h.runRandomEpoch()
			h.applyRandomEdit()
			before := collectNumbers(h.State)
			after := collectNumbers(require.Value(h.Renumber(nil, h.Version+1, h.TaskTime+elapsedSeconds)))
			require.True(t, reflect.DeepEqual(before, collectNumbers(h.State)), "Renumber has changed its receiver")
			for path, number := range before {
				isTime := number >= startTime && number <= h.TaskTime
				isSeen[indexPattern.ReplaceAllString(path, "")] = isSeen[indexPattern.ReplaceAllString(path, "")] || isTime
				require.True(t, !isTime || after[path] == number+elapsedSeconds, "%s moves from %v to %v", path, number, after[path])
			}
		}
	}
	for _, path := range []string{
		"Seed.ActiveAt", "Seed.Optimizer.Snapshots.ReplacedAt", "Group.Check.ReportedAt", "Group.Check.Trial.Votes.RequestedAt",
		"Group.Checkpoints.TaskTime", "Group.Checkpoints.Fold.Seed.FadedAt",
	} {
		require.True(t, isSeen[path], "no history has a time in %s", path)
	}
}

// This covers the fields that no random history sets.
func TestStoredTimesFollowTheNamingRule(t *testing.T) {
	timePattern := regexp.MustCompile(`(^|_)(at|since|until|time|timestamp|deadline|expiry)(_|$)`)
	protoregistry.GlobalTypes.RangeMessages(func(message protoreflect.MessageType) bool {
		fields := message.Descriptor().Fields()
		for index := range fields.Len() {
			field := fields.Get(index)
			if strings.HasPrefix(field.ParentFile().Path(), "internal/learn/") && timePattern.MatchString(string(field.Name())) {
				require.True(t, grouping.IsTimeField(field), "%s is no single double whose name ends in _at or _since", field.FullName())
			}
		}
		return true
	})
}
