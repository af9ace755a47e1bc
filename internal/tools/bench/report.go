package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

const reportFormatVersion = 1

// Report is the JSON result of a run. Rates and latencies exclude the warm-up; counts include it.
type Report struct {
	FormatVersion int `json:"format_version"`
	// CheckInsPerSecond is the rate of acknowledgments between the warm-up and the last arrival.
	CheckInsPerSecond float64 `json:"checkins_per_second"`
	Latencies
	// OnTimeShare is the share of all arrivals that were acknowledged within 250 ms. Unlike the
	// percentiles, it counts the dropped and abandoned ones. A rate is sustained if it is 0.99 or more.
	OnTimeShare float64 `json:"on_time_share"`
	// Only these include the time in which a sampled client evaluates models, between its download and its upload.
	OnTimeShareWithEvaluation float64 `json:"on_time_share_with_evaluation"`
	AckP99WithEvaluation      float64 `json:"ack_p99_with_evaluation_ms"`
	EvaluationP99             float64 `json:"evaluation_p99_ms"`
	// The parts of a check-in's latency. A high schedule delay means that the generator is the limit.
	ScheduleDelayP99 float64 `json:"schedule_delay_p99_ms"`
	DownloadP99      float64 `json:"download_p99_ms"`
	UploadP99        float64 `json:"upload_p99_ms"`

	FetchOnly    KindSummary `json:"fetch_only"`
	WithoutModel KindSummary `json:"without_model"`
	// These are the mean body bytes of an acknowledged check-in in both directions, evaluations included.
	ReturningBytes uint64          `json:"returning_checkin_bytes"`
	FirstBytes     uint64          `json:"first_checkin_bytes"`
	Freshness      FreshnessReport `json:"freshness"`
	Recovery       *RecoveryReport `json:"recovery,omitempty"`
	// HeadChangeCount counts the changes of served models between the warm-up and the last arrival.
	HeadChangeCount uint64 `json:"head_change_count"`

	Counts
	AppliedCount uint64 `json:"applied_count"`
	// IsComplete is false until the reports of all shards are merged. The checks of the cluster's
	// counters need all of them.
	IsComplete bool `json:"complete"`
	// IsVerified means complete, with no violation.
	IsVerified bool     `json:"verified"`
	Violations []string `json:"violations"`

	TimeSeries   []Sample      `json:"time_series"`
	Measurements *Measurements `json:"measurements"`
}

// Latencies are in milliseconds. An acknowledgment's runs from the time at which the check-in was
// due, over the model download and the upload, to the receipt. The apply lag runs from the receipt
// to the first reply that shows its epoch as published.
type Latencies struct {
	AckP50      float64 `json:"ack_p50_ms"`
	AckP99      float64 `json:"ack_p99_ms"`
	AckMax      float64 `json:"ack_max_ms"`
	ApplyLagP99 float64 `json:"apply_lag_p99_ms"`
}

// KindSummary describes the check-ins of one kind that does not upload.
type KindSummary struct {
	PerSecond   float64 `json:"per_second"`
	P50         float64 `json:"p50_ms"`
	P99         float64 `json:"p99_ms"`
	FailedCount uint64  `json:"failed_count"`
}

func (k KindMeasurements) computeSummary(durationSeconds int) KindSummary {
	rate := float64(k.AcknowledgedCount) / float64(durationSeconds)
	return KindSummary{rate, k.Latency.getMilliseconds(50), k.Latency.getMilliseconds(99), k.DroppedCount + k.AbandonedCount}
}

func (c Counts) computeMeanBytes() uint64 {
	return (c.SentBytes + c.ReceivedBytes) / max(1, c.AcknowledgedCount)
}

// Sample is one second of the time series.
type Sample struct {
	Second int `json:"second"`
	Counts
	Latencies
}

func (s *Second) computeLatencies() Latencies {
	return Latencies{
		s.AckLatency.getMilliseconds(50), s.AckLatency.getMilliseconds(99),
		s.AckLatency.getMilliseconds(100), s.ApplyLag.getMilliseconds(99),
	}
}

func (m *Measurements) sumSeconds(begin, end int) (total Second) {
	for index := begin; index < min(end, len(m.Seconds)); index++ {
		total.addSecond(m.Seconds[index])
	}
	return total
}

func newReport(m *Measurements) *Report {
	begin := m.Config.WarmUpSeconds
	end := begin + m.Config.DurationSeconds
	// Check-ins that were due before the end can be acknowledged after it, so their lags lie beyond it.
	afterWarmUp := m.sumSeconds(begin, len(m.Seconds))
	report := &Report{
		FormatVersion:             reportFormatVersion,
		CheckInsPerSecond:         float64(m.sumSeconds(begin, end).AcknowledgedCount) / float64(end-begin),
		Latencies:                 afterWarmUp.computeLatencies(),
		OnTimeShare:               float64(m.OnTimeCount) / float64(max(afterWarmUp.OfferedCount, 1)),
		OnTimeShareWithEvaluation: float64(m.OnTimeCountWithEvaluation) / float64(max(afterWarmUp.OfferedCount, 1)),
		AckP99WithEvaluation:      m.AckLatencyWithEvaluation.getMilliseconds(99),
		EvaluationP99:             m.EvaluationLatency.getMilliseconds(99),
		ScheduleDelayP99:          m.ScheduleDelay.getMilliseconds(99),
		DownloadP99:               m.DownloadLatency.getMilliseconds(99),
		UploadP99:                 m.UploadLatency.getMilliseconds(99),
		FetchOnly:                 m.FetchOnly.computeSummary(end - begin),
		WithoutModel:              m.WithoutModel.computeSummary(end - begin),
		ReturningBytes:            m.Returning.computeMeanBytes(),
		FirstBytes:                m.First.computeMeanBytes(),
		Freshness:                 m.computeFreshnessReport(),
		HeadChangeCount:           m.HeadChangeCount,
		Recovery:                  m.computeRecoveryReport(),
		Counts:                    m.sumSeconds(0, len(m.Seconds)).Counts,
		AppliedCount:              m.AppliedAfter - m.AppliedBefore,
		IsComplete:                len(m.Shards) == m.Config.ShardCount,
		Violations:                append([]string{}, m.Violations...),
		Measurements:              m,
	}
	for index, second := range m.Seconds {
		report.TimeSeries = append(report.TimeSeries, Sample{index, second.Counts, second.computeLatencies()})
	}
	if violation := report.checkTotals(); violation != "" {
		report.Violations = append(report.Violations, violation)
	}
	report.IsVerified = report.IsComplete && len(report.Violations) == 0
	return report
}

// checkTotals returns a violation, or "". The receipts must carry exactly the indexes that the
// cluster's counter passed, each once. Comparing sums of hashes shows that in constant memory, across shards.
func (r *Report) checkTotals() string {
	m := r.Measurements
	switch {
	case m.UnresolvedCount > 0:
		return fmt.Sprintf("%d uploads had neither a receipt nor a refusal when the drain ended", m.UnresolvedCount)
	case !r.IsComplete:
		return ""
	case r.AcknowledgedCount == 0:
		return "no update was acknowledged"
	case r.AcknowledgedCount != r.AppliedCount:
		return fmt.Sprintf("%d updates were acknowledged, but %d were applied", r.AcknowledgedCount, r.AppliedCount)
	case m.Config.PrivacyWindowSeconds > 0: // Its receipts have no index.
		return ""
	}
	var expected uint64
	for index := m.AppliedBefore + 1; index <= m.AppliedAfter; index++ {
		expected += mixBits(index)
	}
	if expected != m.ReceiptChecksum {
		return fmt.Sprintf("the receipts do not carry each index from %d to %d exactly once", m.AppliedBefore+1, m.AppliedAfter)
	}
	return ""
}

// MergeReports combines the reports of all shards of one run.
func MergeReports(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	var merged *Measurements
	for i, report := range reports {
		m := report.Measurements
		if report.FormatVersion != reportFormatVersion || m == nil || slices.Contains(m.Seconds, nil) ||
			slices.Contains(slices.Collect(maps.Values(m.Freshness)), nil) {
			return nil, fmt.Errorf("input %d is not a benchmark report of format version %d", i+1, reportFormatVersion)
		}
		if merged == nil {
			merged = &Measurements{
				Config: m.Config, StartTime: m.StartTime, AppliedBefore: m.AppliedBefore, FailedAttempts: map[string]uint64{},
			}
		}
		if m.Config != merged.Config || !m.StartTime.Equal(merged.StartTime) {
			return nil, fmt.Errorf("input %d is from another run: its configuration or start time differs", i+1)
		}
		merged.addShards(m)
	}
	slices.Sort(merged.Shards)
	if len(merged.Shards) != merged.Config.ShardCount || len(slices.Compact(slices.Clone(merged.Shards))) != len(merged.Shards) {
		return nil, fmt.Errorf("got shards %v, expected each of %d once", merged.Shards, merged.Config.ShardCount)
	}
	return newReport(merged), nil
}

func (m *Measurements) addShards(other *Measurements) {
	m.Shards = append(m.Shards, other.Shards...)
	for index, second := range other.Seconds {
		m.getSecond(index).addSecond(second)
	}
	m.DownloadLatency.addHistogram(other.DownloadLatency)
	m.UploadLatency.addHistogram(other.UploadLatency)
	m.ScheduleDelay.addHistogram(other.ScheduleDelay)
	m.OnTimeCount += other.OnTimeCount
	m.EvaluationLatency.addHistogram(other.EvaluationLatency)
	m.AckLatencyWithEvaluation.addHistogram(other.AckLatencyWithEvaluation)
	m.OnTimeCountWithEvaluation += other.OnTimeCountWithEvaluation
	m.FetchOnly.addKind(other.FetchOnly)
	m.WithoutModel.addKind(other.WithoutModel)
	m.Returning.addCounts(other.Returning)
	m.First.addCounts(other.First)
	m.RefusedBaseCount += other.RefusedBaseCount
	for group, freshness := range other.Freshness {
		m.getFreshness(group).addFreshness(freshness)
	}
	for second, census := range other.Censuses {
		m.addCensus(second, census)
	}
	for code, count := range other.FailedAttempts {
		m.FailedAttempts[code] += count
	}
	m.ReceiptChecksum += other.ReceiptChecksum
	m.SampledReceiptCount += other.SampledReceiptCount
	m.UnresolvedCount += other.UnresolvedCount
	for _, violation := range other.Violations {
		m.addViolation(violation)
	}
	m.CPUShare, m.HeadChangeCount = max(m.CPUShare, other.CPUShare), max(m.HeadChangeCount, other.HeadChangeCount)
	// The first shard to start read the counter before all load, and the last to finish after all of it.
	m.AppliedBefore = min(m.AppliedBefore, other.AppliedBefore)
	if other.AppliedAfter >= m.AppliedAfter {
		m.AppliedAfter, m.KnownClientCount, m.GroupCount = other.AppliedAfter, other.KnownClientCount, other.GroupCount
	}
}

// WriteSummary prints the main figures.
func (r *Report) WriteSummary(w io.Writer) {
	m := r.Measurements
	offeredRate := m.Config.Rate * float64(len(m.Shards)) / float64(m.Config.ShardCount)
	if m.Config.IsPaced {
		offeredRate = float64(m.sumSeconds(m.Config.WarmUpSeconds, len(m.Seconds)).OfferedCount) / float64(m.Config.DurationSeconds)
	}
	fmt.Fprintf(w, "rate:       %.0f check-ins/s acknowledged, of %.0f offered; %.2f%% within %v\n",
		r.CheckInsPerSecond, offeredRate, 100*r.OnTimeShare, onTimeLatency)
	fmt.Fprintf(w, "latency:    p50 %.1f ms, p99 %.1f ms, max %.1f ms; p99 of download %.1f ms, upload %.1f ms, apply lag %.0f ms\n",
		r.AckP50, r.AckP99, r.AckMax, r.DownloadP99, r.UploadP99, r.ApplyLagP99)
	fmt.Fprintf(w, "evaluation: p99 %.1f ms; with it, %.2f%% of all check-ins on time, p99 %.1f ms\n",
		r.EvaluationP99, 100*r.OnTimeShareWithEvaluation, r.AckP99WithEvaluation)
	fmt.Fprintf(w, "counts:     %d acknowledged, %d applied, %d refusals, %d dropped, %d abandoned; failed attempts %v\n",
		r.AcknowledgedCount, r.AppliedCount, r.RefusedCount, r.DroppedCount, r.AbandonedCount, m.FailedAttempts)
	fmt.Fprintf(w, "bodies:     %d bytes sent and %d received for each check-in\n",
		r.SentBytes/max(1, r.AcknowledgedCount), r.ReceivedBytes/max(1, r.AcknowledgedCount))
	r.writeOptionalFigures(w)
	fmt.Fprintf(w, "releases:   %d changes of served models in %d s\n", r.HeadChangeCount, m.Config.DurationSeconds)
	fmt.Fprintf(w, "cluster:    %d clients, %d groups of %d hidden\n", m.KnownClientCount, m.GroupCount, m.Config.GroupCount)
	fmt.Fprintf(w, "generator:  %.0f%% CPU, schedule delay p99 %.1f ms\n", 100*m.CPUShare, r.ScheduleDelayP99)
	if r.IsComplete {
		fmt.Fprintf(w, "verified:   %v\n", r.IsVerified)
	} else {
		fmt.Fprintln(w, "verified:   not until the reports of all shards are merged")
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(w, "violation: ", violation)
	}
}

// writeOptionalFigures prints the figures that only some loads have.
func (r *Report) writeOptionalFigures(w io.Writer) {
	m := r.Measurements
	if count := m.Returning.AcknowledgedCount; count > 0 {
		fmt.Fprintf(w, "returning:  %d bytes sent and %d received; %d of %d got a whole base instead of a difference\n",
			m.Returning.SentBytes/count, m.Returning.ReceivedBytes/count, m.RefusedBaseCount, count)
	}
	if count := m.First.AcknowledgedCount; count > 0 {
		fmt.Fprintf(w, "first:      %d bytes for each of %d new installations\n", r.FirstBytes, count)
	}
	writeKind := func(label string, kind KindSummary) {
		if kind != (KindSummary{}) {
			fmt.Fprintf(w, "%-11s %.0f check-ins/s, p50 %.1f ms, p99 %.1f ms, %d failed\n",
				label, kind.PerSecond, kind.P50, kind.P99, kind.FailedCount)
		}
	}
	writeKind("fetch only:", r.FetchOnly)
	writeKind("no model:", r.WithoutModel)
	if f := r.Freshness; len(f.Groups) > 0 {
		fmt.Fprintf(w, "freshness:  p50 %.1f s, p99 %.1f s; worst p99 %.1f s, in group %d; %d of %d updates unreleased at the end\n",
			f.P50, f.P99, f.Groups[0].P99, f.Groups[0].Group, f.UnreleasedCount, f.UpdateCount)
	}
	if recovery := r.Recovery; recovery != nil {
		last, outcome := recovery.Samples[len(recovery.Samples)-1], "never 95%"
		if recovery.SecondsTo95Percent != nil {
			outcome = fmt.Sprintf("95%% after %d s", *recovery.SecondsTo95Percent)
		}
		fmt.Fprintf(w, "recovered:  %d of %d communities after %d s; %s\n",
			last.RecoveredCount, recovery.CommunityCount, last.Second, outcome)
	}
}
