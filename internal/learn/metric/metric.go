// Package metric averages the product metrics and the failures that clients report. It does no I/O.
//
// A mean changes only by a batch of min_release_clients distinct clients, which have equal weights and values within the
// declared range. So no reading of it, and no difference of two, is one client's value, and one client moves it by at most
// that share of the range. Until then the values wait in rows, which no route shows and an erasure deletes.
// A declared metric counts each client once (period.go), and a failure counts for each round.
// A change of the settings restarts the means, so the arms of an A/B test keep nothing of the task that they copy.
package metric

//go:generate protoc --proto_path=../../.. --go_out=../../.. --go_opt=paths=source_relative internal/learn/metric/state.proto

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
)

const (
	// maxReportCount bounds the reports that a share of failures remembers. A smaller group remembers one for each of its clients.
	maxReportCount = 2000
	// maskBitCount estimates a count of clients up to maxReportCount within 2%.
	maskBitCount = 2048
	// failurePrefix and a reason name the mean of that reason's occurrences. No metric can have such a name.
	failurePrefix = "failure:"
)

// Report is a validated api.MetricsReport. The ledger stores it as JSON.
type Report struct {
	// SettingsVersion is that of the round's check-in.
	SettingsVersion uint64 `json:"settings_version"`
	// Values holds the client's mean of each metric.
	Values  map[string]float64 `json:"values,omitempty"`
	Failure api.FailureReason  `json:"failure,omitempty"`
}

// AddReport returns the state after the report of client at task time now. It modifies the receiver, which may be nil.
func (s *State) AddReport(client uint64, report Report, minClientCount int, now float64) *State {
	return s.addReport(client, report, minClientCount, func(s *State, _ float64) { s.addValues(client, report.Values, minClientCount, now) })
}

// AddRunningReport is AddReport while release 0.4.0 can also modify the state. That would keep the samples, the weights and
// the next sums unchanged, so they would no longer describe the shown sums. This counts each round instead, and stores none of them.
func (s *State) AddRunningReport(client uint64, report Report, minClientCount int) *State {
	return s.addReport(client, report, minClientCount, func(s *State, maxCount float64) {
		for _, name := range slices.Sorted(maps.Keys(report.Values)) {
			s.ensureMean(name).addRunningRow(&Row{Client: client, Value: report.Values[name]}, minClientCount, maxCount)
		}
	})
}

func (s *State) addReport(client uint64, report Report, minClientCount int, addValues func(s *State, maxCount float64)) *State {
	if s == nil || report.SettingsVersion > s.SettingsVersion {
		s = &State{SettingsVersion: report.SettingsVersion, ClientMask: make([]byte, maskBitCount/8)}
	} else if report.SettingsVersion < s.SettingsVersion {
		return s
	}
	s.ClientMask[client%maskBitCount/8] |= 1 << (client % 8)
	maxCount := min(s.estimateClientCount(), maxReportCount)
	for _, reason := range api.ListFailureReasons() {
		row := &Row{Client: client}
		if report.Failure == reason {
			row.Value = 1
		}
		s.ensureMean(failurePrefix+string(reason)).addRunningRow(row, minClientCount, maxCount)
	}
	if len(report.Values) > 0 {
		addValues(s, maxCount)
	}
	return s
}

func (s *State) ensureMean(name string) *Mean {
	index := slices.IndexFunc(s.Means, func(mean *Mean) bool { return mean.Name == name })
	if index < 0 {
		index, s.Means = len(s.Means), append(s.Means, &Mean{Name: name})
	}
	return s.Means[index]
}

// estimateClientCount returns the number of distinct clients that have reported, by linear counting. It can be infinite.
func (s *State) estimateClientCount() float64 {
	setCount := 0
	for _, element := range s.ClientMask {
		setCount += bits.OnesCount8(element)
	}
	return math.Round(-maskBitCount * math.Log1p(-float64(setCount)/maskBitCount))
}

// addRunningRow lets earlier rows decay, so that the mean remembers maxCount.
func (m *Mean) addRunningRow(row *Row, minClientCount int, maxCount float64) {
	m.deleteRow(row.Client)
	if m.Rows = append(m.Rows, row); len(m.Rows) >= minClientCount {
		m.Count = max(min(m.Count, maxCount-float64(len(m.Rows))), 0)
		m.addToSums(m.Rows)
		m.Rows = nil
	}
}

func (m *Mean) addToSums(rows []*Row) {
	for _, row := range rows {
		weight := 1 + row.ExcessWeight
		m.Count, m.ExcessSquaredWeight = m.Count+weight, m.ExcessSquaredWeight+weight*row.ExcessWeight
		share, deviation := weight/m.Count, row.Value-m.Value
		m.Value += share * deviation
		m.Variance = (1 - share) * (m.Variance + share*deviation*deviation)
	}
}

// deleteRow accepts a nil receiver.
func (m *Mean) deleteRow(client uint64) {
	if m != nil {
		m.Rows = slices.DeleteFunc(m.Rows, func(row *Row) bool { return row.Client == client })
		m.Next.deleteRow(client)
	}
}

// EraseClient deletes the rows, the bit and the hashes of client. The receiver may be nil.
func (s *State) EraseClient(client uint64) {
	for _, mean := range s.GetMeans() {
		mean.deleteRow(client)
	}
	if s != nil {
		s.ClientMask[client%maskBitCount/8] &^= 1 << (client % 8)
		s.Clients.deleteClient(client)
		s.NextClients.deleteClient(client)
		s.RecentClients.deleteClient(client)
	}
}

// Summarize returns the Metrics and the FailureShares of an api.GroupFleet, under settingsVersion. The receiver may be nil.
func (s *State) Summarize(settingsVersion uint64) (map[string]api.MetricSummary, map[api.FailureReason]float64) {
	summaries, failureShares := map[string]api.MetricSummary{}, map[api.FailureReason]float64{}
	for _, mean := range s.GetMeans() {
		switch reason, isFailure := strings.CutPrefix(mean.Name, failurePrefix); {
		case s.SettingsVersion != settingsVersion || mean.Count == 0:
		case !isFailure:
			summaries[mean.Name] = mean.summarize()
		case mean.Value >= 0.5/maxReportCount: // A lower share has decayed below that of any single report.
			failureShares[api.FailureReason(reason)] = mean.Value
		}
	}
	return summaries, failureShares
}

// summarize rounds the mean and its error by about what one client adds to them. Two sums can have the same clients but one,
// and those can repeat their values. The difference of the readings then tells no more than the spread of the group does.
func (m *Mean) summarize() api.MetricSummary {
	summary := api.MetricSummary{Mean: m.Value, ClientCount: uint64(math.Round(m.Count))}
	// The weights leave the precision of this many equal ones.
	effectiveCount := m.Count * m.Count / (m.Count + m.ExcessSquaredWeight)
	if m.Variance > 0 {
		_, exponent := math.Frexp(2 * math.Sqrt(m.Variance) / effectiveCount)
		step, logStep := math.Ldexp(1, exponent), 2/effectiveCount
		standardError := math.Sqrt(m.Variance/max(effectiveCount-1, 1) + step*step/12)
		summary.Mean = step * math.Round(m.Value/step)
		summary.StandardError = math.Exp(logStep * math.Round(math.Log(standardError)/logStep))
	}
	return summary
}
