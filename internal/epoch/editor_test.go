package epoch

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

func TestOnlyIntentsThatWriteModelsAreLimited(t *testing.T) {
	intents := []grouping.Intent{{Type: api.EventMerge}, {Type: grouping.IntentRefit}, {Type: api.EventSplit}, {Type: api.EventRetire}}
	for limit, expected := range map[int]int{1: 3, 2: 4} {
		if current, later := splitIntents(intents, limit); len(current) != expected || len(later) != len(intents)-expected {
			t.Errorf("a limit of %d leaves %d intents for now and %d for later, expected %d for now",
				limit, len(current), len(later), expected)
		}
	}
}
