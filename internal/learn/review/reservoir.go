package review

import (
	"cmp"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// MaxSampleBytes bounds the stored signatures, at one byte for each element.
	MaxSampleBytes = 160 << 20
	// maxCohortElements and maxCohortClients bound the matrices of one test.
	maxCohortElements = 8 << 20
	maxCohortClients  = 2048
	// outlierDivisor is the ratio of a full sample to the outliers that it retains.
	outlierDivisor = 3
	// bucketsPerOctave is the resolution at which example counts are alike.
	bucketsPerOctave = 8
	// runningMeanMemory is the number of reports that a mean distance and the eviction rate average.
	runningMeanMemory = 256
	// maxCompleteEvictionRate is the eviction rate up to which the sample is complete.
	maxCompleteEvictionRate = 0.25
)

// groupSample is the sampled clients of one group, with the state of its review schedule.
type groupSample struct {
	members []*member // oldest first
	// arrivalCount counts the signatures that were new to this sample.
	arrivalCount int
	// departureCount counts the members that moved to another group or expired.
	departureCount int
	// expiredCount counts the members that have expired, less those that have arrived since.
	expiredCount int
	// revision is the group's revision, plus 1, when the members last competed because it had changed.
	revision     uint64
	search, pair testRecord
	// screenedCount is the arrivalCount when the latest members were last searched.
	screenedCount int
	// mergeOption is nil unless the last pair test kept the group and had a neighbor.
	mergeOption *mergeOption
	// distanceMeans holds the mean squared distance of recent reports, by the logarithm of their example count.
	distanceMeans [32*bucketsPerOctave + 1]runningMean
}

func (s *groupSample) getDistanceMean(exampleCount uint32) *runningMean {
	return &s.distanceMeans[int(bucketsPerOctave*math.Log2(float64(max(exampleCount, 1))))]
}

// runningMean averages about the last runningMeanMemory values.
type runningMean struct{ value, count float64 }

func (m *runningMean) addValue(value float64) {
	m.count = min(m.count+1, runningMeanMemory)
	m.value += (value - m.value) / m.count
}

// isComplete reports whether the sample holds most of the clients that report.
func (r *reservoir) isComplete() bool { return r.evictionRate <= maxCompleteEvictionRate }

// listOutliers returns the oldest members, among which evictMember chooses. The sample must not be empty.
func (s *groupSample) listOutliers() []*member { return s.members[:1+len(s.members)/outlierDivisor] }

// evictMember removes the best-fitting of sample's oldest members, so that the worst-fitting of all clients accumulate there.
func (r *reservoir) evictMember(sample *groupSample) {
	r.removeMember(slices.MinFunc(sample.listOutliers(), func(a, b *member) int { return cmp.Compare(a.residual, b.residual) }))
	r.evictionRate += 1.0 / runningMeanMemory
}

// evictOutliers removes those of members that sample retains as outliers.
func (r *reservoir) evictOutliers(sample *groupSample, members []*member) {
	if r.isComplete() {
		return
	}
	for _, m := range slices.Clone(sample.listOutliers()) {
		if slices.Contains(members, m) {
			r.removeMember(m)
		}
	}
}

// isMostlyWithin reports whether more than half of members are among others.
func isMostlyWithin(members, others []*member) bool {
	return 2*len(excludeMembers(members, others)) < len(members)
}

// getLatest returns at most count of members, in a slice that the caller must not modify.
func getLatest(members []*member, count int) []*member {
	return members[max(len(members)-count, 0):]
}

// excludeMembers returns a copy of members without those of excluded.
func excludeMembers(members, excluded []*member) []*member {
	isExcluded := make(map[*member]bool, len(excluded))
	for _, m := range excluded {
		isExcluded[m] = true
	}
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return isExcluded[m] })
}

// reservoir is a bounded sample of distinct clients. When it is full it evicts an old member of the
// largest group, so every small group is held whole.
type reservoir struct {
	members       map[grouping.ClientKey]*member
	groups        map[uint64]*groupSample
	signatureSize int
	// buffer is scratch space for one signature.
	buffer []float32
	// byteCount is the size of all members.
	byteCount int
	// evictionRate is the running mean of the members evicted for each report.
	evictionRate float64
}

func (r *reservoir) getSample(group uint64) *groupSample {
	if r.groups[group] == nil {
		r.groups[group] = &groupSample{}
	}
	return r.groups[group]
}

// getCohortLimit returns the most clients that one group's sample and one test may hold.
func (r *reservoir) getCohortLimit() int {
	return min(max(maxCohortElements/max(r.signatureSize, 1), 8*minSideClients), maxCohortClients)
}

// isValidSignature reports whether signature is finite and has the length of the first one.
func (r *reservoir) isValidSignature(signature []float32) bool {
	if r.signatureSize == 0 {
		r.signatureSize, r.buffer = len(signature), make([]float32, len(signature))
	}
	return r.signatureSize > 0 && len(signature) == r.signatureSize && tensor.IsFinite(signature)
}

// addSample returns the client's member. It ignores arrivedAt if the client is a member.
func (r *reservoir) addSample(sample *Sample, arrivedAt, seenAt float64) *member {
	values, scale := quantizeSignature(sample.Signature)
	m, isKnown := r.members[sample.Client]
	if !isKnown || m.scale != scale || !slices.Equal(m.values, values) {
		if isKnown {
			if arrivedAt = m.arrivedAt; m.group != sample.Group {
				r.groups[m.group].departureCount++
			}
			r.removeMember(m)
		}
		m = &member{client: sample.Client, values: values, scale: scale, arrivedAt: arrivedAt}
		m.addRemainder(sample, r.buffer)
	}
	m.seenAt, m.exampleCount = seenAt, sample.ExampleCount
	r.getSample(sample.Group).getDistanceMean(m.exampleCount).addValue(float64(sample.SquaredDistance))
	r.storeMember(m, sample.Outcome)
	r.evictionRate *= 1 - 1.0/runningMeanMemory
	return m
}

// storeMember assigns m, and adds it unless its client is a member.
func (r *reservoir) storeMember(m *member, outcome grouping.Outcome) {
	if r.members[m.client] == nil {
		r.members[m.client], m.group = m, 0
		r.byteCount += m.countBytes()
	}
	r.assignMember(m, outcome)
	for r.byteCount > MaxSampleBytes {
		r.evictMember(r.findLargestSample())
	}
}

// assignMember moves m into the sample of outcome's group.
func (r *reservoir) assignMember(m *member, outcome grouping.Outcome) {
	sample := r.getSample(outcome.Group)
	m.spare, m.residual = 0, float64(outcome.SquaredDistance)/max(sample.getDistanceMean(m.exampleCount).value, minVariance)
	if outcome.Winner != outcome.Group {
		m.spare = outcome.Winner
	}
	if m.group == outcome.Group {
		return
	}
	if previous := r.groups[m.group]; previous != nil {
		previous.members = removePointer(previous.members, m)
		previous.departureCount++
	}
	if len(sample.members) >= r.getCohortLimit() {
		r.evictMember(sample)
	}
	m.group = outcome.Group
	sample.members = append(sample.members, m)
	sample.arrivalCount++
	sample.expiredCount = max(sample.expiredCount-1, 0)
}

// reassignMembers lets members compete in pool, whose seeds may have changed since they reported.
func (r *reservoir) reassignMembers(pool *grouping.Pool, members []*member) {
	for _, m := range slices.Clone(members) {
		if r.members[m.client] == m {
			r.assignMember(m, r.competeMember(pool, m))
		}
	}
}

func (r *reservoir) competeMember(pool *grouping.Pool, m *member) grouping.Outcome {
	m.decodeSignature(r.buffer)
	// No member enters or leaves an anchored group.
	return pool.AssignClient(r.buffer, m.group)
}

func (r *reservoir) findLargestSample() *groupSample {
	var largestID uint64
	largestCount := 0
	for id, sample := range r.groups {
		if count := len(sample.members); count > largestCount || count == largestCount && id < largestID {
			largestID, largestCount = id, count
		}
	}
	return r.groups[largestID]
}

func (r *reservoir) removeMember(m *member) {
	sample := r.groups[m.group]
	sample.members = removePointer(sample.members, m)
	delete(r.members, m.client)
	r.byteCount -= m.countBytes()
}

func removePointer(members []*member, m *member) []*member {
	if index := slices.Index(members, m); index >= 0 {
		return slices.Delete(members, index, index+1)
	}
	return members
}
