package optimizer

import "testing"

func TestRareRowsConvergeWithTheFrequentOnes(t *testing.T) {
	g := newTestGroup(1, 0.1, 0, 0.002)
	g.getClientRate = getZipfRate
	finalError := g.runReleases(20)
	expectWithin(t, "the error", finalError, 0, 0.02)
}

func TestMomentsAverageRecentReleases(t *testing.T) {
	g := newTestGroup(1, 0, 0.1, 0.01)
	g.runReleases(100)
	g.getClientRate = func(row, _ int) float64 { return 0.1 * min(float64(row), 1) }
	g.runReleases(1)
	expectWithin(t, "the moment of a row that one release lacks", float64(g.release.Moments[0]), 0.7, 1)
	g.runReleases(20)
	expectWithin(t, "the moment of a row that is no longer used", float64(g.release.Moments[0]), 0, 0.1)
}

func TestStepSizeOfOneAppliesTheDeltaOfASingleRow(t *testing.T) {
	g := newTestGroup(1, 0.1, 0, 0)
	g.getClientRate, g.release.TaskStepSize = func(row, _ int) float64 { return max(1-float64(row), 0) }, 1
	measureRowError := func() float64 {
		return measureDistance(g.release.Served[:testColumnCount], g.optimum[:testColumnCount])
	}
	initialError := measureRowError()
	g.runReleases(1)
	expectWithin(t, "the share of the error that a gain of 0.5 leaves", measureRowError()/initialError, 0.49, 0.51)
}

func TestChildStartsFromItsParentsMoments(t *testing.T) {
	g := newTestGroup(1, 0, 0.1, 0.01)
	g.runReleases(20)
	g.State, g.getClientRate = g.NewChild(), func(row, _ int) float64 { return 0.1 * min(float64(row), 1) }
	g.runReleases(1)
	expectWithin(t, "the moment of a row that only the parent used", float64(g.release.Moments[0]), 0.4, 0.6)
}
