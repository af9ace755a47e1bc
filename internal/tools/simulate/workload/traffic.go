package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// Traffic describes a generated trace. In all of them, 20% of the clients send 70% of the check-ins.
type Traffic struct {
	CheckInCount  int
	DurationHours float64
	// StaleShare of the uploads are between MinStaleHours and MaxStaleHours stale; the rest take minutes.
	StaleShare, MinStaleHours, MaxStaleHours float64
	// DropOutShare of the check-ins are never followed by an upload.
	DropOutShare float64
	// A community's clients check in during NightHours of each day. The nights of TimeZoneCount
	// time zones start one hour apart, and the communities take the time zones in turn.
	NightHours    float64
	TimeZoneCount int
	// A slow community reports at half the rate, and always at least half of MaxStaleHours stale.
	SlowCommunityCount int
	// A late community starts at 40% of the duration. A silent one pauses from 35% to 70% of it.
	// A departing one stops at 25% of it.
	LateCommunityCount, SilentCommunityCount, DepartingCommunityCount int
}

const (
	secondsPerHour      = 3600
	hoursPerDay         = 24
	busyClientShare     = 0.2
	busyCheckInShare    = 0.7
	slowRateFactor      = 0.5
	medianPromptSeconds = 120
)

// activity is when and how often a community reports.
type activity int

const (
	activityRegular activity = iota
	activitySlow
	activityLate
	activitySilent
	activityDeparting
)

// isActive takes the time as a share of the duration.
func (a activity) isActive(timeShare float64) bool {
	switch a {
	case activityLate:
		return timeShare >= 0.4
	case activitySilent:
		return timeShare < 0.35 || timeShare >= 0.7
	case activityDeparting:
		return timeShare < 0.25
	default:
		return true
	}
}

func (t Traffic) listIrregularCounts() []int {
	return []int{
		activitySlow: t.SlowCommunityCount, activityLate: t.LateCommunityCount,
		activitySilent: t.SilentCommunityCount, activityDeparting: t.DepartingCommunityCount,
	}
}

func (t Traffic) validateTraffic(communityCount int) error {
	irregularCount := t.SlowCommunityCount + t.LateCommunityCount + t.SilentCommunityCount + t.DepartingCommunityCount
	return cmp.Or(
		checkRange("the check-in count", t.CheckInCount, 1, 100_000_000),
		checkRange("the duration in hours", t.DurationHours, 0.1, maxTraceSeconds/secondsPerHour),
		checkRange("the length of a night in hours", t.NightHours, 0.1, hoursPerDay),
		checkRange("the time zone count", t.TimeZoneCount, 1, hoursPerDay),
		checkRange("the stale share", t.StaleShare, 0, 1),
		checkRange("the maximum staleness in hours", t.MaxStaleHours, 0, 7*24),
		checkRange("the minimum staleness in hours", t.MinStaleHours, 0, t.MaxStaleHours),
		checkRange("the drop-out share", t.DropOutShare, 0, 1),
		checkRange("a count of slow, late, silent or departing communities", slices.Min(t.listIrregularCounts()), 0, communityCount),
		checkRange("the sum of slow, late, silent and departing communities", irregularCount, 0, communityCount-1),
	)
}

// assignActivities keeps community 0 regular, so some client is active from the start of every trace.
func (t Traffic) assignActivities(communityCount int, random *rand.Rand) []activity {
	activities, candidates := make([]activity, communityCount), random.Perm(communityCount-1)
	for kind, count := range t.listIrregularCounts() {
		for _, candidate := range candidates[:count] {
			activities[1+candidate] = activity(kind)
		}
		candidates = candidates[count:]
	}
	return activities
}

// isNight reports whether a community's clients check in at a time. Community 0's night starts at 0.
func (t Traffic) isNight(community int, atHours float64) bool {
	return math.Mod(atHours+float64(hoursPerDay-community%t.TimeZoneCount), hoursPerDay) < t.NightHours
}

// generateTrace takes each client's community index, and each community's activity.
func (t Traffic) generateTrace(memberships []int, activities []activity, seed uint64) []CheckIn {
	random := rand.New(rand.NewPCG(seed, streamTrace))
	rates := make([]float64, len(memberships))
	for client, community := range memberships {
		rates[client] = (1 - busyCheckInShare) / (1 - busyClientShare)
		if random.Float64() < busyClientShare {
			rates[client] = busyCheckInShare / busyClientShare
		}
		if activities[community] == activitySlow {
			rates[client] *= slowRateFactor
		}
	}
	floats.CumSum(rates, rates)
	trace := make([]CheckIn, 0, t.CheckInCount)
	for len(trace) < t.CheckInCount {
		client, timeShare := sampleIndex(rates, random), random.Float64()
		kind := activities[memberships[client]]
		if !kind.isActive(timeShare) || !t.isNight(memberships[client], timeShare*t.DurationHours) {
			continue
		}
		checkIn := CheckIn{
			Client: client, FetchSeconds: timeShare * t.DurationHours * secondsPerHour, IsDropOut: random.Float64() < t.DropOutShare,
		}
		if !checkIn.IsDropOut {
			checkIn.UploadSeconds = checkIn.FetchSeconds + t.sampleStaleness(kind, random)
		}
		trace = append(trace, checkIn)
	}
	slices.SortFunc(trace, func(a, b CheckIn) int { return cmp.Compare(a.FetchSeconds, b.FetchSeconds) })
	return trace
}

func (t Traffic) sampleStaleness(kind activity, random *rand.Rand) (seconds float64) {
	minHours := t.MinStaleHours
	if kind == activitySlow {
		minHours = max(minHours, t.MaxStaleHours/2)
	} else if random.Float64() >= t.StaleShare {
		return medianPromptSeconds * math.Exp(random.NormFloat64())
	}
	return (minHours + random.Float64()*(t.MaxStaleHours-minHours)) * secondsPerHour
}
