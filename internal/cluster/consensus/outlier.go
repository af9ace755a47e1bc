package consensus

import (
	"slices"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
)

// A node's latency is its round trip to a majority, plus an append to its log and its waits for a processor. Its stall
// is a delay that is rarer, as on a lossy link. Every node measures both in windows of one election timeout, and
// compares them with the median of the voters. Only a minority can exceed that, so a uniformly slow cluster changes
// nothing. See journal/slow-nodes.md.
const (
	// An outlier exceeds outlierFactor times the median, and a margin more.
	outlierFactor = 4
	// A leader delays every request, and replacing it is cheap. The margins are in ticks, by default of 10 ms.
	leaderMarginTicks = 1
	// A request takes about five round trips and appends, so only such a margin puts the node's own clients at risk.
	degradedMarginTicks = 3
	// A stall of that length, with the usual latency, takes most of the 250 ms that a check-in may have.
	stallMarginTicks = 10
	// A check-in wakes the leader for its read and its proposal, and for the followers' answers to each.
	wakeUpsPerCheckIn = 4
	// A score rises in each window as an outlier and falls in any other. A single stall does not reach outlierScore.
	outlierScore, maxOutlierScore = 5, 10
	// A leader's links are the busiest, so a follower with a little loss can stall on only the link to each leader.
	// A node that transfers for that reason is therefore no successor for this many windows, by default 10 minutes.
	linkStallHoldWindows = 1000
)

// outlierDetector belongs to the loop.
type outlierDetector struct {
	*core
	log        *logWriter
	leadership *leadership

	stalls                     stallHistory
	leaderScore, degradedScore int
	linkStallHoldCount         int
	// isDegraded makes the node refuse requests, until degradedScore is 0 again.
	isDegraded bool
}

// finishWindow runs once in each election timeout.
func (d *outlierDetector) finishWindow() {
	peers := d.options.Transport
	meanWakeUp, maxWakeUp := peers.TakeWakeUpDelays()
	var roundTrips, delays []time.Duration
	maxDelays := map[uint64]time.Duration{}
	for _, roundTrip := range peers.TakeRoundTrips() {
		roundTrips, delays = append(roundTrips, roundTrip.Mean), append(delays, roundTrip.Mean-roundTrip.Minimum)
		maxDelays[roundTrip.PeerID] = max(roundTrip.Maximum-roundTrip.Minimum, maxWakeUp)
	}
	d.stalls.addWindow(maxDelays)
	appendDuration := d.log.takeMeanDuration()
	localDelay := appendDuration + wakeUpsPerCheckIn*meanWakeUp
	report := transport.LatencyReport{
		Latency: transport.FindMajorityDuration(roundTrips) + localDelay, Stall: d.stalls.computeStall(reportedStallCount),
	}
	median := d.computeMedianReport(report)
	isOutlier := func(measured, median, marginTicks time.Duration) bool {
		return measured > outlierFactor*median+marginTicks*d.electionTimeout/electionTicks
	}
	isStalling := isOutlier(d.stalls.computeStall(ownStallCount), median.Stall, stallMarginTicks)
	updateScore := func(score int, measured time.Duration, marginTicks time.Duration) int {
		if isOutlier(measured, median.Latency, marginTicks) {
			return min(score+1, maxOutlierScore)
		}
		return max(score-1, 0)
	}

	// A node that has always been distant has clients of its own, so only the delay beyond its distance counts here.
	d.degradedScore = updateScore(d.degradedScore, transport.FindMajorityDuration(delays)+localDelay, degradedMarginTicks)
	d.isDegraded = isStalling || d.degradedScore >= outlierScore || d.isDegraded && d.degradedScore > 0
	if d.isDegraded {
		d.alarms.setAlarm(degradedAlarm, "this node refuses requests, because its links, processor or disk are far slower than its peers'")
	} else {
		d.alarms.setAlarm(degradedAlarm, "")
	}
	// One stalling link makes neither end an outlier. It delays a follower's requests only while the other end leads.
	worstPeer := d.stalls.findWorstPeer()
	isLinkStalling := func(windowCount int) bool {
		return peers.IsReachable(worstPeer) && !peers.GetLatencyReport(worstPeer).IsDegraded &&
			isOutlier(d.stalls.computeLinkStall(windowCount, worstPeer), median.Stall, stallMarginTicks)
	}
	d.linkStallHoldCount = max(d.linkStallHoldCount-1, 0)
	report.IsDegraded, report.HasStallingLink = d.isDegraded, d.linkStallHoldCount > 0 || isLinkStalling(reportedStallCount)
	peers.SetLatencyReport(report)

	d.leaderScore = updateScore(d.leaderScore, report.Latency, leaderMarginTicks)
	if d.isLeader() && (d.leaderScore >= outlierScore || isStalling) {
		d.leaderScore = 0
		d.options.Logger.Warn("transferring leadership because this node is far slower than its peers",
			"latency", report.Latency, "append_duration", appendDuration, "wake_up_delay", meanWakeUp, "stall", report.Stall,
			"median_latency", median.Latency, "median_stall", median.Stall)
		d.leadership.transferToFastest(func(transport.LatencyReport) bool { return true })
	} else if d.isLeader() && isLinkStalling(ownStallCount) {
		isEligible := func(peer transport.LatencyReport) bool {
			return !peer.HasStallingLink && !peer.IsDegraded && !isOutlier(peer.Latency, median.Latency, leaderMarginTicks)
		}
		if d.leadership.transferToFastest(isEligible) {
			d.linkStallHoldCount = linkStallHoldWindows
			d.options.Logger.Warn("transferring leadership because the link to a peer stalls", "peer", worstPeer,
				"stall", d.stalls.computeLinkStall(ownStallCount, worstPeer), "median_stall", median.Stall)
		}
	}
}

// computeMedianReport returns the medians of own and of the reachable voters' reports.
func (d *outlierDetector) computeMedianReport(own transport.LatencyReport) transport.LatencyReport {
	latencies, stalls := []time.Duration{own.Latency}, []time.Duration{own.Stall}
	for _, nodeID := range d.membership.ListVoterNodes() {
		if nodeID != d.options.NodeID && d.options.Transport.IsReachable(nodeID) {
			report := d.options.Transport.GetLatencyReport(nodeID)
			latencies, stalls = append(latencies, report.Latency), append(stalls, report.Stall)
		}
	}
	slices.Sort(latencies)
	slices.Sort(stalls)
	return transport.LatencyReport{Latency: latencies[len(latencies)/2], Stall: stalls[len(stalls)/2]}
}
