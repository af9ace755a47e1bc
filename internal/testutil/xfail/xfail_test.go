package xfail

import (
	"io"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

type outcomeRecorder struct {
	testing.TB
	isFailed, isSkipped bool
}

func (r *outcomeRecorder) Error(...any)         { r.isFailed = true }
func (r *outcomeRecorder) Skipf(string, ...any) { r.isSkipped = true }

func TestMarkInvertsAssertion(t *testing.T) {
	for name, err := range map[string]error{"holds": nil, "fails": io.EOF} {
		var recorder outcomeRecorder
		t.Run(name, func(t *testing.T) {
			recorder.TB = t
			require.NoError(Mark(&recorder), err)
		})
		if recorder.isFailed != (err == nil) || recorder.isSkipped != (err != nil) {
			t.Errorf("a marked assertion that %s gives isFailed %t and isSkipped %t", name, recorder.isFailed, recorder.isSkipped)
		}
	}
}
