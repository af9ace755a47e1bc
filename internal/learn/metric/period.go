package metric

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
)

// No value of a client is stored beyond its batch, so a later report cannot replace it. Instead each metric has two sums, each
// of the first report of every client since that sum began. The older one is shown. The next one replaces it once it has
// lasted periodSeconds, or earlier if, for every metric, it has nearly all clients since the last such replacement.
// So how often a client reports, or has a metric, does not change its weight.
//
// A batch enters both sums if its clients are new, and otherwise only the next. So any two shown sums differ by whole batches.
const (
	// periodSeconds is also the time after which other clients are sampled.
	periodSeconds = api.RefreshIntervalSeconds
	// replacingShare is high, since the clients that the next sum lacks are those that report least often.
	replacingShare = 0.95
	// maxSampleCount gives a mean over any number of clients the precision of about twice as many.
	maxSampleCount = 1024
	// droppedBitShift separates the two halves of a mask in Sample.MetricMasks.
	droppedBitShift = maxDefinitionCount
)

func hashClient(client uint64) uint32 { return uint32(client * 0x9e3779b97f4a7c15 >> 32) }

// admitClient returns 0 if client was added before with metricBit or is outside the sample, and otherwise the inverse of the
// probability with which it was admitted. So the early clients, which are the frequent ones, weigh no more than the others.
func (s *Sample) admitClient(client uint64, metricBit uint32) (weight float64) {
	hash := hashClient(client)
	index, isKnown := slices.BinarySearch(s.Hashes, hash)
	if isKnown && s.MetricMasks[index]&metricBit != 0 || s.Limit != 0 && hash >= s.Limit {
		return 0
	}
	if !isKnown {
		s.Hashes, s.MetricMasks = slices.Insert(s.Hashes, index, hash), slices.Insert(s.MetricMasks, index, 0)
	}
	s.MetricMasks[index] |= metricBit
	return 1 / s.getSampledShare()
}

// dropExcess follows the calls of admitClient for one report, so that all its metrics have one probability.
func (s *Sample) dropExcess() {
	if len(s.Hashes) > maxSampleCount {
		s.Hashes, s.MetricMasks, s.Limit = s.Hashes[:maxSampleCount], s.MetricMasks[:maxSampleCount], s.Hashes[maxSampleCount]
	}
}

func (s *Sample) getSampledShare() float64 {
	if s.Limit == 0 {
		return 1
	}
	return float64(s.Limit) / (math.MaxUint32 + 1)
}

func (s *Sample) hasClient(client uint64) bool {
	_, isKnown := slices.BinarySearch(s.Hashes, hashClient(client))
	return isKnown
}

// countClients returns, for each metric, the number of its present and dropped clients with a hash below limit, unless that is 0.
func (s *Sample) countClients(limit uint32) (counts [droppedBitShift]int) {
	for index, mask := range s.MetricMasks {
		for mask = joinDroppedBits(mask); mask != 0 && (limit == 0 || s.Hashes[index] < limit); mask &= mask - 1 {
			counts[bits.TrailingZeros32(mask)]++
		}
	}
	return counts
}

func joinDroppedBits(mask uint32) uint32 {
	return (mask | mask>>droppedBitShift) % (1 << droppedBitShift)
}

// markDroppedClients lets each client that kept lacks enter the sums again, and still counts it for isNextComplete.
// Otherwise each early replacement could drop further rare clients.
func (s *Sample) markDroppedClients(kept *Sample) {
	for index, hash := range s.Hashes {
		var keptMask uint32
		if keptIndex, isKept := slices.BinarySearch(kept.Hashes, hash); isKept {
			keptMask = kept.MetricMasks[keptIndex]
		}
		s.MetricMasks[index] = keptMask | (joinDroppedBits(s.MetricMasks[index])&^keptMask)<<droppedBitShift
	}
}

// isNextComplete reports whether each metric's next sum has replacingShare of its Clients, of which they are a subset.
func (s *State) isNextComplete() bool {
	if float64(len(s.NextClients.Hashes)) < replacingShare*float64(len(s.Clients.Hashes)) {
		return false
	}
	nextCounts := s.NextClients.countClients(s.Clients.Limit)
	for bit, count := range s.Clients.countClients(0) {
		if float64(nextCounts[bit]) < replacingShare*float64(count) {
			return false
		}
	}
	return true
}

// deleteClient accepts a nil receiver.
func (s *Sample) deleteClient(client uint64) {
	if index, isKnown := slices.BinarySearch(s.GetHashes(), hashClient(client)); isKnown {
		s.Hashes, s.MetricMasks = slices.Delete(s.Hashes, index, index+1), slices.Delete(s.MetricMasks, index, index+1)
	}
}

// getMetricBit returns the bit of mean, a declared metric of s, in the masks of a Sample.
func (s *State) getMetricBit(mean *Mean) uint32 {
	bit := uint32(1)
	for _, earlier := range s.Means[:slices.Index(s.Means, mean)] {
		if !earlier.isFailure() {
			bit <<= 1
		}
	}
	return bit
}

func (s *State) addValues(client uint64, values map[string]float64, minClientCount int, now float64) {
	if s.Clients == nil {
		s.Clients, s.NextClients, s.RecentClients, s.NextStartedAt = &Sample{}, &Sample{}, &Sample{}, now
	}
	isOverdue := now-s.NextStartedAt >= periodSeconds
	// While all clients are new, both sums are equal, and the next ones start again at the first repetition.
	if isOverdue || s.NextClients.hasClient(client) && s.isNextComplete() {
		isOverdue = !s.replaceSums(minClientCount, now) && isOverdue
	}
	if len(s.RecentClients.Hashes) < minClientCount {
		s.RecentClients.admitClient(client, 1)
	}
	hasRepeatedMetric := false
	for _, name := range slices.Sorted(maps.Keys(values)) {
		mean := s.ensureMean(name)
		metricBit := s.getMetricBit(mean)
		shownWeight, nextWeight := s.Clients.admitClient(client, metricBit), s.NextClients.admitClient(client, metricBit)
		if nextWeight == 0 {
			continue
		}
		hasRepeatedMetric = hasRepeatedMetric || shownWeight == 0
		mean.addFirstRow(client, values[name], shownWeight, nextWeight, minClientCount)
		// A stream of new clients must not keep an overdue replacement waiting for RecentClients.
		if len(mean.Rows) >= minClientCount && !isOverdue {
			mean.addToSums(mean.Rows)
			mean.Next.addToSums(mean.takeRowsForNext())
			s.RecentClients = &Sample{}
		}
	}
	s.Clients.dropExcess()
	if s.NextClients.dropExcess(); isOverdue || hasRepeatedMetric && s.isNextComplete() {
		s.replaceSums(minClientCount, now)
	}
}

// addFirstRow adds the first value of client for the next sums, and unless shownWeight is 0 for the shown ones too.
func (m *Mean) addFirstRow(client uint64, value, shownWeight, nextWeight float64, minClientCount int) {
	if m.deleteRow(client); m.Next == nil {
		m.Next = &Mean{}
	}
	if shownWeight > 0 {
		m.Rows = append(m.Rows, &Row{Client: client, Value: value, ExcessWeight: shownWeight - 1, NextExcessWeight: nextWeight - 1})
		return
	}
	next := m.Next
	// One batch stays, so that the rows of both kinds can be added at the replacement.
	if next.Rows = append(next.Rows, &Row{Client: client, Value: value, ExcessWeight: nextWeight - 1}); len(next.Rows) >= 2*minClientCount {
		next.addToSums(next.Rows[:minClientCount])
		next.Rows = slices.Delete(next.Rows, 0, minClientCount)
	}
}

// takeRowsForNext removes the rows that wait for both sums, and returns them with their weights in the next.
func (m *Mean) takeRowsForNext() []*Row {
	rows := m.Rows
	for _, row := range rows {
		row.ExcessWeight = row.NextExcessWeight
	}
	m.Rows = nil
	return rows
}

// replaceSums shows the next sums, unless too few clients are in them, or have reported since the last change.
func (s *State) replaceSums(minClientCount int, now float64) (isReplaced bool) {
	isChanged := func(mean *Mean) bool {
		next := mean.Next
		return !mean.isFailure() && (next.GetCount() != mean.Count || next.GetValue() != mean.Value || len(next.GetRows()) > 0 ||
			len(mean.Rows) >= minClientCount)
	}
	if len(s.NextClients.Hashes) < minClientCount || len(s.RecentClients.Hashes) < minClientCount && slices.ContainsFunc(s.Means, isChanged) {
		return false
	}
	if now-s.NextStartedAt >= periodSeconds {
		s.Clients = s.NextClients
	} else {
		s.Clients.markDroppedClients(s.NextClients)
	}
	s.NextClients, s.RecentClients, s.NextStartedAt = &Sample{}, &Sample{}, now
	for index, mean := range s.Means {
		if mean.isFailure() {
			continue
		}
		next := cmp.Or(mean.Next, &Mean{})
		if rows := append(next.Rows, mean.takeRowsForNext()...); len(rows) >= minClientCount {
			next.addToSums(rows)
		}
		next.Name, next.Rows, s.Means[index] = mean.Name, nil, next
	}
	return true
}

func (m *Mean) isFailure() bool { return strings.HasPrefix(m.Name, failurePrefix) }
