package inprocess

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBadSubstituteDoesNotReachPausedGroup(t *testing.T) {
	f := newFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 30, 30)
	dialect := f.addCommunity(f.drawPoint(language.optimum, 0.2), 12, 12)
	f.trainUntilGrouped(language)
	f.trainUntilGrouped(language, dialect)
	require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventPause, Group: f.findGroup(dialect)}))
	// After a common drift the dialect prefers the language's model to its own.
	drift := f.drawPoint(nil, 0.4)
	tensor.Axpy(1, drift, language.optimum)
	tensor.Axpy(1, drift, dialect.optimum)
	f.runRounds(10, 1, language, dialect)
	requireBetterThanLocalOnly(t, f.measureError(dialect))

	language.optimum = f.drawPoint(language.optimum, 4)
	f.runRounds(8, 0.5, language)
	requireBetterThanLocalOnly(t, f.measureError(dialect))
}
