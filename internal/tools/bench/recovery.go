package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// A community is recovered if one group holds minRecall of its clients that checked in twice or more,
	// and they are minPrecision of such clients in that group.
	minRecall, minPrecision = 0.8, 0.7
	// panelSize is the number of such clients of a community whose groups are read, in all shards together.
	panelSize = 10
	// recoveredShareGoal is the share of the communities in RecoveryReport.SecondsTo95Percent.
	recoveredShareGoal = 0.95
)

// panel holds the first clients of each community that checked in twice. It is safe for concurrent use.
type panel struct {
	maxPhoneCount int
	mutex         sync.Mutex
	phones        map[int][]phone
	// clientCounts also includes the later clients.
	clientCounts map[int]int
}

func newPanel(shardCount int) *panel {
	return &panel{maxPhoneCount: (panelSize + shardCount - 1) / shardCount, phones: map[int][]phone{}, clientCounts: map[int]int{}}
}

func (p *panel) addPhone(added phone) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clientCounts[added.community]++; p.clientCounts[added.community] <= p.maxPhoneCount {
		p.phones[added.community] = append(p.phones[added.community], added)
	}
}

// listPhones returns each phone with the number of clients that it stands for.
func (p *panel) listPhones() (phones []phone, weights []float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for community, members := range p.phones {
		for _, member := range members {
			phones, weights = append(phones, member), append(weights, float64(p.clientCounts[community])/float64(len(members)))
		}
	}
	return phones, weights
}

// Census holds the clients that checked in twice or more, by community and then by their current group.
// Group 0 has those whose group could not be read.
type Census map[int]map[uint64]float64

func (c Census) addClients(community int, group uint64, count float64) {
	if c[community] == nil {
		c[community] = map[uint64]float64{}
	}
	c[community][group] += count
}

func (m *Measurements) addCensus(second int, census Census) {
	if m.Censuses == nil {
		m.Censuses = map[int]Census{}
	}
	if m.Censuses[second] == nil {
		m.Censuses[second] = Census{}
	}
	for community, counts := range census {
		for group, count := range counts {
			m.Censuses[second].addClients(community, group, count)
		}
	}
}

func (c Census) countRecovered() (recoveredCount int) {
	groupSizes, communitySizes := map[uint64]float64{}, map[int]float64{}
	for community, counts := range c {
		for group, count := range counts {
			groupSizes[group] += count
			communitySizes[community] += count
		}
	}
	const tolerance = 1 - 1e-9
	for community, counts := range c {
		for group, count := range counts {
			if group != 0 && count >= tolerance*max(minRecall*communitySizes[community], minPrecision*groupSizes[group]) {
				recoveredCount++
			}
		}
	}
	return recoveredCount
}

// takeCensuses spreads the check-ins of each census over the second half of its interval.
func (s *shard) takeCensuses(ctx context.Context) {
	interval := s.Config.CensusIntervalSeconds
	for second := interval; interval > 0 && second <= s.Config.WarmUpSeconds+s.Config.DurationSeconds; second += interval {
		endTime, duration := s.recorder.startTime.Add(time.Duration(second)*time.Second), time.Duration(interval)*time.Second/2
		syncutil.Sleep(ctx, time.Until(endTime.Add(-duration)))
		phones, weights := s.panel.listPhones()
		groups := make([]uint64, len(phones))
		censusContext, cancel := context.WithDeadline(ctx, endTime.Add(duration))
		// A census that times out leaves group 0.
		_ = runConcurrently(censusContext, len(phones), func(ctx context.Context, index int) (err error) {
			syncutil.Sleep(ctx, time.Until(endTime.Add(-duration*time.Duration(len(phones)-index)/time.Duration(len(phones)))))
			groups[index], err = s.findGroup(ctx, phones[index].id, s.workload.drawSignature(phones[index]))
			return err
		})
		cancel()
		census := Census{}
		for index, member := range phones {
			census.addClients(member.community, groups[index], weights[index])
		}
		s.recorder.updateMeasurements(func(m *Measurements) { m.addCensus(second, census) })
	}
}

// RecoveryReport holds the recovered communities over time, from the start of the warm-up.
type RecoveryReport struct {
	CommunityCount int              `json:"community_count"`
	Samples        []RecoverySample `json:"samples"`
	// SecondsTo95Percent is nil if no sample reached that share.
	SecondsTo95Percent *int `json:"time_to_95_percent_s"`
}

// RecoverySample is the result of one census.
type RecoverySample struct {
	Second         int `json:"second"`
	RecoveredCount int `json:"recovered_count"`
}

// computeRecoveryReport returns nil if the run took no census.
func (m *Measurements) computeRecoveryReport() *RecoveryReport {
	if len(m.Censuses) == 0 {
		return nil
	}
	report := &RecoveryReport{CommunityCount: m.Config.countActiveGroups()}
	for _, second := range slices.Sorted(maps.Keys(m.Censuses)) {
		count := m.Censuses[second].countRecovered()
		report.Samples = append(report.Samples, RecoverySample{second, count})
		if report.SecondsTo95Percent == nil && float64(count) >= recoveredShareGoal*float64(report.CommunityCount) {
			report.SecondsTo95Percent = &second
		}
	}
	return report
}
