package verify

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/acfl/acfl/api"
)

// Report is the result of a run.
type Report struct {
	Passed    bool          `json:"passed"`
	Seed      uint64        `json:"seed"`
	StartTime time.Time     `json:"start_time"`
	Checks    []CheckResult `json:"checks"`
	// Totals covers the whole run, and Seconds has one element for each second from StartTime.
	Totals  Period   `json:"totals"`
	Seconds []Period `json:"seconds"`
	// LongestGap is the longest time without an acknowledgment, while the load ran.
	LongestGap Gap `json:"longest_ack_gap"`
	// Gaps lists those over minReportedGap.
	Gaps []Gap `json:"ack_gaps"`
	// MaxHeldEpochCount is the most epochs that have held one update for a later one.
	MaxHeldEpochCount uint64 `json:"max_held_epoch_count"`
	// EventCounts is keyed by source and type, such as "operator merge".
	EventCounts map[string]int `json:"event_counts"`
	Events      []api.Event    `json:"events"`
	Refusals    []RefusalCount `json:"refusals"`
	// FinalStatuses has the status of each node that served at the end.
	FinalStatuses []api.Status `json:"final_statuses"`
	// Faults omits those that came from outside.
	Faults []Fault `json:"faults,omitempty"`
	// OtherTasks has the reports of the runs that shared the cluster, by task name. Passed covers them too.
	OtherTasks map[string]*Report `json:"other_tasks,omitempty"`
}

// Period summarizes the replies of a time span. An acknowledgment's latency runs from the intended time
// of its check-in, and includes the model download and all retries, but no training delay.
type Period struct {
	AcknowledgedCount int `json:"acknowledged_count"`
	// RefusedCount counts refused check-in and upload attempts.
	RefusedCount int `json:"refused_count"`
	// ErrorCount counts requests that got no reply.
	ErrorCount int `json:"error_count"`
	// AbandonedCount counts arrivals that got no model, and so uploaded nothing.
	AbandonedCount         int     `json:"abandoned_count"`
	AckP50Milliseconds     float64 `json:"ack_p50_ms"`
	AckP99Milliseconds     float64 `json:"ack_p99_ms"`
	AckMaxMilliseconds     float64 `json:"ack_max_ms"`
	RefusalP99Milliseconds float64 `json:"refusal_p99_ms"`
}

// Gap is a time span without an acknowledgment.
type Gap struct {
	StartSeconds    float64 `json:"start_s"`
	DurationSeconds float64 `json:"duration_s"`
}

// RefusalCount is the number of replies of one class.
type RefusalCount struct {
	Refusal
	Count int `json:"count"`
}

const minReportedGap = 500 * time.Millisecond

type secondSamples struct {
	ackLatencies, refusalLatencies []time.Duration
	errorCount, abandonedCount     int
}

type timeline struct {
	seconds []secondSamples
	// ackTimes are offsets from the start, in increasing order.
	ackTimes []time.Duration
}

func (r *Run) recordSecond(modify func(*secondSamples)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := int(time.Since(r.startTime) / time.Second)
	for len(r.timeline.seconds) <= index {
		r.timeline.seconds = append(r.timeline.seconds, secondSamples{})
	}
	modify(&r.timeline.seconds[index])
}

func (r *Run) recordAcknowledgment(latency time.Duration) {
	r.recordSecond(func(second *secondSamples) {
		second.ackLatencies = append(second.ackLatencies, latency)
		r.timeline.ackTimes = append(r.timeline.ackTimes, time.Since(r.startTime))
	})
}

func summarizeSeconds(seconds []secondSamples) Period {
	var period Period
	var ackLatencies, refusalLatencies []time.Duration
	for _, second := range seconds {
		ackLatencies = append(ackLatencies, second.ackLatencies...)
		refusalLatencies = append(refusalLatencies, second.refusalLatencies...)
		period.ErrorCount += second.errorCount
		period.AbandonedCount += second.abandonedCount
	}
	slices.Sort(ackLatencies)
	slices.Sort(refusalLatencies)
	period.AcknowledgedCount, period.RefusedCount = len(ackLatencies), len(refusalLatencies)
	period.AckP50Milliseconds = computeQuantileMilliseconds(ackLatencies, 0.5)
	period.AckP99Milliseconds = computeQuantileMilliseconds(ackLatencies, 0.99)
	period.AckMaxMilliseconds = computeQuantileMilliseconds(ackLatencies, 1)
	period.RefusalP99Milliseconds = computeQuantileMilliseconds(refusalLatencies, 0.99)
	return period
}

func computeQuantileMilliseconds(sorted []time.Duration, quantile float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return float64(sorted[int(math.Ceil(quantile*float64(len(sorted))))-1].Microseconds()) / 1000
}

// findGaps returns the longest gap and all long gaps between the start and loadDuration.
func findGaps(ackTimes []time.Duration, loadDuration time.Duration) (longest Gap, gaps []Gap) {
	var previous time.Duration
	endIndex, _ := slices.BinarySearch(ackTimes, loadDuration)
	for _, ackTime := range append(ackTimes[:endIndex:endIndex], loadDuration) {
		gap := Gap{previous.Seconds(), (ackTime - previous).Seconds()}
		if gap.DurationSeconds > longest.DurationSeconds {
			longest = gap
		}
		if ackTime-previous > minReportedGap {
			gaps = append(gaps, gap)
		}
		previous = ackTime
	}
	return longest, gaps
}

func (r *Run) buildReport(loadDuration time.Duration) *Report {
	report := &Report{
		Seed:          r.options.Seed,
		StartTime:     r.startTime,
		Checks:        CheckHistory(&r.history),
		Totals:        summarizeSeconds(r.timeline.seconds),
		EventCounts:   map[string]int{},
		Events:        r.history.Events,
		FinalStatuses: r.history.FinalStatuses,
		Faults:        r.history.Faults,
	}
	report.Passed = !slices.ContainsFunc(report.Checks, func(check CheckResult) bool { return check.ViolationCount > 0 })
	for second := range slices.Chunk(r.timeline.seconds, 1) {
		report.Seconds = append(report.Seconds, summarizeSeconds(second))
	}
	report.LongestGap, report.Gaps = findGaps(r.timeline.ackTimes, min(loadDuration, r.options.Duration))
	for _, event := range r.history.Events {
		report.EventCounts[event.Source+" "+string(event.Type)]++
	}
	for refusal, count := range r.history.Refusals {
		report.Refusals = append(report.Refusals, RefusalCount{refusal, count})
	}
	report.MaxHeldEpochCount = r.history.countMaxHeldEpochs()
	slices.SortFunc(report.Refusals, func(a, b RefusalCount) int { return cmp.Compare(b.Count, a.Count) })
	return report
}

// WriteSummary writes the totals, a table of the checks, and the violations.
func (r *Report) WriteSummary(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %d updates acknowledged (p50 %.0f ms, p99 %.0f ms), %d attempts refused, %d check-ins abandoned\n",
		r.Seed, r.Totals.AcknowledgedCount, r.Totals.AckP50Milliseconds,
		r.Totals.AckP99Milliseconds, r.Totals.RefusedCount, r.Totals.AbandonedCount)
	fmt.Fprintf(&text, "longest gap in acknowledgments: %.2f s, from %.1f s; %d faults injected; events: %v\n\n",
		r.LongestGap.DurationSeconds, r.LongestGap.StartSeconds, len(r.Faults), r.EventCounts)
	text.WriteString("CHECK\tOBSERVATIONS\tVIOLATIONS\tPROMISE\n")
	for _, check := range r.Checks {
		fmt.Fprintf(&text, "%s\t%d\t%d\t%s\n", check.Name, check.ObservationCount, check.ViolationCount, check.Promise)
	}
	for _, check := range r.Checks {
		for _, violation := range check.Violations {
			fmt.Fprintf(&text, "violation of %s: %s\n", check.Name, violation)
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}
