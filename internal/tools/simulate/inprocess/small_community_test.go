package inprocess

import "testing"

// The communities differ in their signatures, and have one optimum. The small ones have fewer devices than min_release_clients.
func TestCommunityOfFourDevicesLearnsFromOthers(t *testing.T) {
	f := newFleet(t)
	communities := []*fleetCommunity{f.addCommunity(f.drawPoint(nil, 1), 40, 0)}
	for range 6 {
		small := f.addCommunity(f.drawPoint(nil, 1), 4, 0)
		small.optimum, communities = communities[0].optimum, append(communities, small)
	}
	f.runRounds(30, 24, communities...)
	requireBetterThanLocalOnly(t, f.measureError(communities[0]))
	var maxError float64
	for _, community := range communities {
		maxError = max(maxError, f.measureError(community))
	}
	requireBetterThanLocalOnly(t, maxError)
}
