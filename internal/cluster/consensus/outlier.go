package consensus

import (
	"slices"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
)

// A node's latency is its round trip to a majority, plus the duration of an append to its log. So it rises with slow or
// lossy links, a starved processor and a slow disk. Every node measures it in windows of one election timeout, and
// compares it with the median of the voters. Only a minority can exceed that, so a uniformly slow cluster changes
// nothing. See journal/slow-nodes.md.
const (
	// An outlier exceeds outlierFactor times the median, and a margin more.
	outlierFactor = 4
	// A leader delays every request, and replacing it is cheap. The margins are in ticks, by default of 10 ms.
	leaderMarginTicks = 1
	// A request takes about five round trips and appends, so only such a margin puts the node's own clients at risk.
	degradedMarginTicks = 3
	// A score rises in each window as an outlier and falls in any other. A single stall does not reach outlierScore.
	outlierScore, maxOutlierScore = 5, 10
)

// outlierDetector belongs to the loop.
type outlierDetector struct {
	*core
	log        *logWriter
	leadership *leadership

	leaderScore, degradedScore int
	// isDegraded makes the node refuse requests, until degradedScore is 0 again.
	isDegraded bool
}

// finishWindow runs once in each election timeout.
func (d *outlierDetector) finishWindow() {
	peers := d.options.Transport
	var roundTrips, delays []time.Duration
	for _, roundTrip := range peers.TakeRoundTrips() {
		roundTrips, delays = append(roundTrips, roundTrip.Mean), append(delays, roundTrip.Mean-roundTrip.Minimum)
	}
	appendDuration := d.log.takeMeanDuration()
	latency := transport.FindMajorityDuration(roundTrips) + appendDuration
	latencies := []time.Duration{latency}
	for _, nodeID := range d.membership.ListVoterNodes() {
		if nodeID != d.options.NodeID && peers.IsReachable(nodeID) {
			latencies = append(latencies, peers.GetLatencyReport(nodeID).Latency)
		}
	}
	slices.Sort(latencies)
	median := latencies[len(latencies)/2]
	updateScore := func(score int, measured time.Duration, marginTicks time.Duration) int {
		if measured > outlierFactor*median+marginTicks*d.electionTimeout/electionTicks {
			return min(score+1, maxOutlierScore)
		}
		return max(score-1, 0)
	}

	// A node that has always been distant has clients of its own, so only the delay beyond its distance counts here.
	d.degradedScore = updateScore(d.degradedScore, transport.FindMajorityDuration(delays)+appendDuration, degradedMarginTicks)
	d.isDegraded = d.degradedScore >= outlierScore || d.isDegraded && d.degradedScore > 0
	if d.isDegraded {
		d.alarms.setAlarm(degradedAlarm, "this node refuses requests, because its links, processor or disk are far slower than its peers'")
	} else {
		d.alarms.setAlarm(degradedAlarm, "")
	}
	peers.SetLatencyReport(transport.LatencyReport{Latency: latency, IsDegraded: d.isDegraded})

	if d.leaderScore = updateScore(d.leaderScore, latency, leaderMarginTicks); d.isLeader() && d.leaderScore >= outlierScore {
		d.leaderScore = 0
		d.options.Logger.Warn("transferring leadership because this node is far slower than its peers",
			"latency", latency, "append_duration", appendDuration, "median_latency", median)
		d.leadership.transferToFastest()
	}
}
