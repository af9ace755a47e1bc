// Package metric averages the product metrics and the failures that clients report. It does no I/O.
//
// A mean changes only by a batch of min_release_clients distinct clients, which have equal weights and values within the
// declared range. So no reading of it, and no difference of two, is one client's value, and one client moves it by at most
// that share of the range. Until then the values wait in rows, which no route shows and an erasure deletes.
package metric

//go:generate protoc --proto_path=../../.. --go_out=../../.. --go_opt=paths=source_relative internal/learn/metric/state.proto

import (
	"maps"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
)

const (
	// maxReportCount bounds the reports that a mean remembers. A smaller group remembers one for each of its clients.
	maxReportCount = 2000
	// expirySeconds is the time without a report after which a mean is deleted, such as that of a removed metric.
	expirySeconds = 14 * 24 * 3600
	// failurePrefix and a reason name the mean of that reason's occurrences. No metric can have such a name.
	failurePrefix = "failure:"
)

// Report is a validated api.MetricsReport. The ledger stores it as JSON.
type Report struct {
	// Values holds the client's mean of each metric.
	Values  map[string]float64 `json:"values,omitempty"`
	Failure api.FailureReason  `json:"failure,omitempty"`
}

// Population describes the group of a report.
type Population struct {
	MinClientCount int
	EstimatedCount float64
}

// AddReport returns means, which it modifies, after the report of client at task time now.
func AddReport(means []*Mean, client uint64, report Report, population Population, now float64) []*Mean {
	values := map[string]float64{}
	for _, reason := range api.ListFailureReasons() {
		values[failurePrefix+string(reason)] = 0
	}
	if maps.Copy(values, report.Values); report.Failure != "" {
		values[failurePrefix+string(report.Failure)] = 1
	}
	means = slices.DeleteFunc(means, func(mean *Mean) bool { return now-mean.ReportedAt > expirySeconds })
	for _, name := range slices.Sorted(maps.Keys(values)) {
		mean := findMean(means, name)
		if mean == nil {
			mean = &Mean{Name: name}
			means = append(means, mean)
		}
		mean.ReportedAt = now
		mean.addRow(&Row{Client: client, Value: values[name]}, population)
	}
	return means
}

func findMean(means []*Mean, name string) *Mean {
	if index := slices.IndexFunc(means, func(mean *Mean) bool { return mean.Name == name }); index >= 0 {
		return means[index]
	}
	return nil
}

func (m *Mean) addRow(row *Row, population Population) {
	m.deleteRow(row.Client)
	if m.Rows = append(m.Rows, row); len(m.Rows) < population.MinClientCount {
		return
	}
	m.Count = max(min(m.Count, min(population.EstimatedCount, maxReportCount)-float64(len(m.Rows))), 0)
	for _, row := range m.Rows {
		m.Count++
		deviation := row.Value - m.Value
		m.Value += deviation / m.Count
		m.Variance = (1 - 1/m.Count) * (m.Variance + deviation*deviation/m.Count)
	}
	m.Rows = nil
}

func (m *Mean) deleteRow(client uint64) {
	m.Rows = slices.DeleteFunc(m.Rows, func(row *Row) bool { return row.Client == client })
}

// EraseClient deletes the rows of client.
func EraseClient(means []*Mean, client uint64) {
	for _, mean := range means {
		mean.deleteRow(client)
	}
}

// SummarizeMetrics returns the summary of each of definitions that enough clients have reported.
func SummarizeMetrics(means []*Mean, definitions []api.MetricDefinition) map[string]api.MetricSummary {
	summaries := map[string]api.MetricSummary{}
	for _, definition := range definitions {
		if mean := findMean(means, definition.Name); mean.GetCount() > 0 {
			summaries[mean.Name] = api.MetricSummary{
				Mean: mean.Value, StandardError: math.Sqrt(mean.Variance / max(mean.Count-1, 1)), ClientCount: uint64(math.Round(mean.Count)),
			}
		}
	}
	return summaries
}

// SummarizeFailures returns api.GroupFleet.FailureShares. It omits a share that has decayed below any single report's.
func SummarizeFailures(means []*Mean) map[api.FailureReason]float64 {
	shares := map[api.FailureReason]float64{}
	for _, reason := range api.ListFailureReasons() {
		if share := findMean(means, failurePrefix+string(reason)).GetValue(); share >= 0.5/maxReportCount {
			shares[reason] = share
		}
	}
	return shares
}
