package review

import (
	"cmp"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// The signatures take one byte for each element, and in all sampleBytesPerGroup for each group, within MinSampleBytes
	// and maxSampleBytes. At the default signature size a group's latest members then suffice for a quick test.
	sampleBytesPerGroup            = 544 << 10
	MinSampleBytes, maxSampleBytes = 160 << 20, 1 << 30
	// maxCohortElements and maxCohortClients bound the matrices of one test.
	maxCohortElements = 8 << 20
	maxCohortClients  = 2048
	// latestDivisor is the ratio of the cohort limit to the latest members, which no eviction removes from a larger sample.
	latestDivisor = 4
	// bucketsPerOctave is the resolution at which example counts are alike.
	bucketsPerOctave = 8
	// runningMeanMemory is the number of reports that a mean distance and the eviction rate average.
	runningMeanMemory = 256
	// maxCompleteEvictionRate is the eviction rate up to which the sample is complete.
	maxCompleteEvictionRate = 0.25
)

// groupSample is the sampled clients of one group, with the state of its review schedule.
type groupSample struct {
	// reportCount includes the repeated reports of a client.
	reportCount int
	members     []*member // oldest first
	// arrivalCount counts the signatures that were new to this sample.
	arrivalCount int
	// departureCount counts the members that moved to another group or expired.
	departureCount int
	// expiredCount counts the members that have expired, less those that have arrived since.
	expiredCount int
	// revision is the group's revision, plus 1, when the members last competed because it had changed.
	revision     uint64
	search, pair testRecord
	// changedAt is the review that first saw that revision, and refreshedAt the last one in which the members competed.
	changedAt, refreshedAt int
	// splitNeighborRevisions has the revision of each group against which the last proposed split has a boundary, until the group's own changes.
	splitNeighborRevisions map[uint64]uint64
	// screenedCount is the arrivalCount when the latest members were last searched, at screenedAt.
	screenedCount int
	screenedAt    float64
	// searchYield is the running mean of the splits and pending splits that a search adds.
	searchYield float64
	// feature is from the last full search that was conclusive about features.
	feature medianFeature
	// mergeOption is nil unless the last pair test kept the group and had a neighbor.
	mergeOption *mergeOption
	// evictionRate is the running mean of the members evicted from this sample for each of its reports.
	evictionRate float64
	// size is the group's at the last review.
	size float64
	// distanceMeans holds the mean logarithm of recent reports' squared distances, by the logarithm of their example count.
	distanceMeans [32*bucketsPerOctave + 1]runningMean
	// distanceDeviation is the mean absolute deviation from those means.
	distanceDeviation runningMean
}

func (s *groupSample) getDistanceMean(exampleCount uint32) *runningMean {
	return &s.distanceMeans[int(bucketsPerOctave*math.Log2(float64(max(exampleCount, 1))))]
}

func computeLogDistance(squaredDistance float32) float64 {
	return math.Log(min(max(float64(squaredDistance), minVariance), math.MaxFloat32))
}

func (s *groupSample) addDistance(squaredDistance float32, exampleCount uint32) {
	mean, logDistance := s.getDistanceMean(exampleCount), computeLogDistance(squaredDistance)
	mean.addValue(logDistance)
	s.distanceDeviation.addValue(math.Abs(logDistance - mean.value))
}

// computePriority returns how much m can show of a rare dialect. The odds that it belongs to one rise with the number of deviations
// by which it fits worse than clients with as many examples. Their precision counts too, since a signature of little data hardly shows a direction.
// The deviation varies, so only priorities of the same moment are comparable.
func (s *groupSample) computePriority(m *member) float64 {
	return m.logDistance - m.meanLogDistance - s.distanceDeviation.value*m.meanLogDistance
}

// runningMean averages about the last runningMeanMemory values.
type runningMean struct{ value, count float64 }

func (m *runningMean) addValue(value float64) {
	m.count = min(m.count+1, runningMeanMemory)
	m.value += (value - m.value) / m.count
}

// isComplete reports whether the reservoir holds most of the clients that report. The sample of a large group stays
// incomplete while only small groups report, as in their night.
func (r *reservoir) isComplete(sample *groupSample) bool {
	return r.evictionRate <= maxCompleteEvictionRate && sample.evictionRate <= 1-maxCompleteEvictionRate
}

// listOutliers returns the members among which evictMember chooses: all but the latest. The sample must not be empty.
func (r *reservoir) listOutliers(sample *groupSample) []*member {
	return sample.members[:max(len(sample.members)-r.getLatestLimit(), 1)]
}

// listRepresentatives returns a copy of sample's members without excluded, and without the outliers, which would bias a centroid or a loss gain.
func (r *reservoir) listRepresentatives(sample *groupSample, excluded []*member) []*member {
	members := excludeMembers(sample.members, excluded)
	if r.isComplete(sample) {
		return members
	}
	return getLatest(members, max(r.getLatestLimit(), quickTestClients))
}

func (r *reservoir) getByteLimit() int {
	return min(max(len(r.groups)*sampleBytesPerGroup, MinSampleBytes), maxSampleBytes)
}

// getLatestLimit returns the number of latest members that each group keeps. In all they take at most three quarters of the byte limit.
func (r *reservoir) getLatestLimit() int {
	meanMemberBytes := max(r.byteCount/max(len(r.members), 1), 1)
	return min(r.getCohortLimit()/latestDivisor, r.getByteLimit()/4*3/len(r.groups)/meanMemberBytes)
}

// evictMember removes the outlier of sample with the least priority, so that the clients of a rare dialect accumulate.
func (r *reservoir) evictMember(sample *groupSample) {
	r.removeMember(slices.MinFunc(r.listOutliers(sample), func(a, b *member) int {
		return cmp.Compare(sample.computePriority(a), sample.computePriority(b))
	}))
	r.evictionRate += 1.0 / runningMeanMemory
	sample.evictionRate += 1.0 / runningMeanMemory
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

// reservoir is a bounded sample of distinct clients. Each group keeps its latest members, which represent it, so a small group
// is held whole. The remaining memory holds outliers: older members with the highest priority. It is divided by size,
// so that a dialect of a given size is retained as well in a large group as in a small one.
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
		var previous *member
		if isKnown {
			if arrivedAt = m.arrivedAt; m.group != sample.Group {
				r.groups[m.group].departureCount++
			} else if len(r.groups[m.group].members) <= maxSmallSampleClients {
				previous = &member{values: m.values, scale: m.scale, remainder: m.remainder, remainderScale: m.remainderScale}
			}
			r.removeMember(m)
		}
		m = &member{client: sample.Client, values: values, scale: scale, arrivedAt: arrivedAt, previous: previous}
		m.addRemainder(sample, r.buffer)
	} else {
		r.byteCount -= m.previous.countBytes()
		m.previous = nil
	}
	m.seenAt, m.exampleCount, m.hasCompeted = seenAt, sample.ExampleCount, false
	m.reportIndex = r.getSample(sample.Group).reportCount
	r.getSample(sample.Group).reportCount++
	r.getSample(sample.Group).addDistance(sample.SquaredDistance, m.exampleCount)
	r.storeMember(m, sample.Outcome)
	r.evictionRate *= 1 - 1.0/runningMeanMemory
	r.getSample(sample.Group).evictionRate *= 1 - 1.0/runningMeanMemory
	return m
}

// storeMember assigns m, and adds it unless its client is a member.
func (r *reservoir) storeMember(m *member, outcome grouping.Outcome) {
	if r.members[m.client] == nil {
		r.members[m.client], m.group = m, 0
		r.byteCount += m.countBytes()
	}
	r.assignMember(m, outcome)
	for r.byteCount > r.getByteLimit() {
		r.evictMember(r.findMostSampledGroup())
	}
}

// assignMember moves m into the sample of outcome's group.
func (r *reservoir) assignMember(m *member, outcome grouping.Outcome) {
	sample := r.getSample(outcome.Group)
	mean := sample.getDistanceMean(m.exampleCount)
	if mean.count == 0 {
		sample.addDistance(outcome.SquaredDistance, m.exampleCount)
	}
	m.spare, m.logDistance, m.meanLogDistance = 0, computeLogDistance(outcome.SquaredDistance), mean.value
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

// findMostSampledGroup returns the sample with the most outliers for its group's size. byteCount must exceed the byte limit.
func (r *reservoir) findMostSampledGroup() *groupSample {
	var largestID uint64
	largestRatio, latestLimit := 0.0, r.getLatestLimit()
	for id, sample := range r.groups {
		if ratio := float64(len(sample.members)-latestLimit) / (sample.size + 1); ratio > largestRatio || ratio == largestRatio && id < largestID {
			largestID, largestRatio = id, ratio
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
