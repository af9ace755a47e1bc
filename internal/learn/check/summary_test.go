package check

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSummaryOmitsTheLossesOfTooFewClients(t *testing.T) {
	for clientCount, isShown := range map[uint32]bool{1: false, 4: false, 5: true} {
		state := &State{HeldCount: 1, LastResult: &Result{ClientCount: clientCount, LossChange: 0.375, StandardError: 0.25}}
		text := string(require.Value(json.Marshal(state.Summarize(true, false, 5))))
		if strings.Contains(text, "0.375") != isShown || strings.Contains(text, "0.25") != isShown {
			t.Errorf("a trial of %d clients has the summary %s", clientCount, text)
		}
	}
}
