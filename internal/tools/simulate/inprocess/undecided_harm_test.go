package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// In each case a node gets the same requests as from a client that the offer suits.
func TestOfferWithoutDeviceRuleSuitsClientThatLooksLikeItsGroup(t *testing.T) {
	const evaluatorCount = 0
	for name, prepare := range map[string]func(f *fleet, language *fleetCommunity) (affected *fleetCommunity, change func()){
		"the language's data changes, but not its signatures": func(f *fleet, language *fleetCommunity) (*fleetCommunity, func()) {
			dialect := f.addCommunity(f.drawPoint(language.optimum, 0.2), 12, evaluatorCount)
			return dialect, func() { language.optimum = f.drawPoint(language.optimum, 4) }
		},
		"a community has never had a group": func(f *fleet, _ *fleetCommunity) (*fleetCommunity, func()) {
			return f.addCommunity(f.drawPoint(nil, 1), 12, evaluatorCount), func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			language := f.addCommunity(f.drawPoint(nil, 1), 30, evaluatorCount)
			affected, change := prepare(f, language)
			initialError := f.measureError(affected)
			f.trainUntilGrouped(language)
			f.runRounds(10, 1, language)
			change()
			f.runRounds(40, 0.5, language)
			actualError := f.measureError(affected)
			require.True(xfail.Mark(t), actualError < initialError+0.05,
				"the offer has the error %.2f, expected at most the initial model's %.2f", actualError, initialError)
		})
	}
}
