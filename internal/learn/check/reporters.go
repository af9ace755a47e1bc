package check

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// A client is one of State.Reporters for reporterMemorySeconds after its report.
	reporterMemorySeconds = 24 * 3600
	// A group with more reporters than maxSmallReporterCount gets maxClientCount votes, even if the false clients withhold theirs.
	maxSmallReporterCount = int(maxClientCount / (1 - falseReportShare))
	// reportTimeoutSeconds is the time without a report after which clients count as unable to evaluate.
	reportTimeoutSeconds = 7 * 24 * 3600
)

// isResent reports whether an earlier epoch has counted a report of that client from the same check-in or a later one.
func (s *State) isResent(report Report, now float64) bool {
	return report.TaskTime < now && slices.ContainsFunc(s.Reporters, func(reporter *Reporter) bool {
		return reporter.Client == report.Client && reporter.RequestedAt != nil && report.TaskTime <= *reporter.RequestedAt
	})
}

func (s *State) recordReporter(report Report, now float64) {
	client := report.Client
	s.ReportedAt, s.UnreportedSince = &now, nil
	s.Reporters = slices.DeleteFunc(s.Reporters, func(reporter *Reporter) bool { return now-reporter.ReportedAt > reporterMemorySeconds })
	if len(s.Reporters) == 0 {
		s.ReportersSince = now
	}
	if !s.isReporter(client) {
		// At minEvaluatorShare, this many requests are unanswered for each report.
		s.addUnansweredRequests(-(1/minEvaluatorShare - 1))
	}
	s.Reporters = slices.DeleteFunc(s.Reporters, func(reporter *Reporter) bool { return reporter.Client == client })
	s.Reporters = append(s.Reporters[max(len(s.Reporters)-maxSmallReporterCount, 0):], &Reporter{Client: client, ReportedAt: now, RequestedAt: &report.TaskTime})
	// Each client has one latency, however often it reports.
	var latencies []float64
	for _, reporter := range s.Reporters {
		if reporter.RequestedAt != nil {
			latencies = append(latencies, max(reporter.ReportedAt-*reporter.RequestedAt, 0))
		}
	}
	s.MedianLatency = tensor.ComputeMedian(latencies)
}

func (s *State) isReporter(client uint64) bool {
	return slices.ContainsFunc(s.Reporters, func(reporter *Reporter) bool { return reporter.Client == client })
}

// isExhausted reports whether a small group can expect no vote beyond votes: all its reporters but the share
// that may be false have voted, and the last repeatCount reports came from voters again.
func (s *State) isExhausted(votes []*Vote, repeatCount int) bool {
	return s.hasOnlyRepeats(votes, repeatCount) && float64(s.countMissingReporters(votes)) <= falseReportShare*float64(len(s.Reporters))
}

// lacksOnlyDepartedReporters reports whether the reporters of a small group that have not voted count as departed: most
// voters have reported again since their vote, and those are too many to be false. That ends a poll, but lowers no quorum.
func (s *State) lacksOnlyDepartedReporters(votes []*Vote, repeatCount int) bool {
	repeaterCount := len(votes) - len(slices.DeleteFunc(slices.Clone(votes), (*Vote).GetRepeated))
	return s.hasOnlyRepeats(votes, repeatCount) && 2*repeaterCount > len(votes) &&
		float64(repeaterCount) > falseReportShare*float64(len(s.Reporters))
}

func (s *State) hasOnlyRepeats(votes []*Vote, repeatCount int) bool {
	return len(s.Reporters) <= maxSmallReporterCount && repeatCount >= max(min(2*len(votes), maxClientCount-len(votes)), 1)
}

func (s *State) countMissingReporters(votes []*Vote) (count int) {
	for _, reporter := range s.Reporters {
		if !hasVote(votes, reporter.Client) {
			count++
		}
	}
	return count
}

// HasReports reports whether a client of the group has reported within reportTimeoutSeconds before now.
func (s *State) HasReports(now float64) bool {
	return s.ReportedAt != nil && now-*s.ReportedAt <= reportTimeoutSeconds
}

// HasReportTimedOut reports whether no report has followed an update of the group for reportTimeoutSeconds.
func (s *State) HasReportTimedOut(now float64) bool {
	return s.UnreportedSince != nil && now-*s.UnreportedSince > reportTimeoutSeconds
}
