package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// The dialect arrives in two epochs, and its optimum lies between the initial model and the language's.
func TestReleasesDoNotHarmMinority(t *testing.T) {
	f := newFleet(t)
	language := f.addCommunity(f.drawPoint(nil, 1), 23, 23)
	optimum := slices.Clone(language.optimum)
	tensor.Scale(0.6, optimum)
	dialect := f.addCommunity(f.drawPoint(optimum, 0.25), 7, 7)
	f.trainUntilGrouped(language)
	f.runRounds(20, 2, language, dialect)
	requireBetterThanLocalOnly(t, f.measureError(language))
	requireBetterThanLocalOnly(t, f.measureError(dialect))
}
