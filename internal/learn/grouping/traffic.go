package grouping

import (
	"math"
	"math/bits"

	"google.golang.org/protobuf/proto"
)

// minTrafficClients is the number of distinct clients that ends an outage. Fewer, such as an operator's
// test devices, are no evidence that the clients of a silent group could have reported.
const minTrafficClients = 8

// getTraffic returns nil if no epoch has recorded the traffic yet.
func (p *Pool) getTraffic() *Traffic {
	for _, seed := range p.seeds {
		if seed.state.Traffic != nil {
			return seed.state.Traffic
		}
	}
	return nil
}

// advanceTraffic returns the traffic after an epoch with updates.
func (p *Pool) advanceTraffic(updates []Update, now float64) *Traffic {
	traffic := proto.CloneOf(p.getTraffic())
	if traffic == nil {
		traffic = &Traffic{}
		for _, group := range p.ListGroups() {
			traffic.IntervalStartedAt = max(traffic.IntervalStartedAt, group.state.ActiveAt)
		}
	}
	for index := range updates {
		if update := &updates[index]; !update.IsProtected {
			traffic.ClientMask |= update.Client.getLocaleMask()
		}
	}
	if bits.OnesCount64(traffic.ClientMask) >= minTrafficClients {
		traffic.LongestInterval = p.config.advanceLongestGap(traffic.LongestInterval, clampStatistic(now-traffic.IntervalStartedAt, 0))
		traffic.IntervalStartedAt, traffic.ClientMask = now, 0
	}
	return traffic
}

// RecordExcludedShare stores the share of all clients that the task's traffic_share excludes. It must precede AdvanceSeed.
func (p *Plan) RecordExcludedShare(share float64) {
	if share >= p.traffic.ExcludedShare || p.now-p.traffic.ExcludedAt > p.config.RetireAfterSeconds {
		p.traffic.ExcludedShare, p.traffic.ExcludedAt = share, p.now
	}
}

// GetMaxExcludedShare returns the largest argument of Plan.RecordExcludedShare within retire_after_s.
func (p *Pool) GetMaxExcludedShare() float64 { return p.getTraffic().GetExcludedShare() }

// advanceLongestGap returns the maximum of gap and of longestGap, which decays during gap with the half-life retire_after_s.
func (c Config) advanceLongestGap(longestGap, gap float64) float64 {
	return max(longestGap*math.Exp2(-gap/c.RetireAfterSeconds), gap)
}

// MeasureOutage returns the longest recent time, in seconds, in which fewer than minTrafficClients clients sent an update. It can last until now.
func (p *Pool) MeasureOutage(now float64) float64 {
	traffic := p.getTraffic()
	if traffic == nil {
		return 0
	}
	return max(traffic.LongestInterval, now-traffic.IntervalStartedAt)
}
