package api

import (
	"bytes"
	"encoding/json"
)

// HeaderMetricsTicket in the reply to a check-in asks the client for a MetricsReport at the end of its round.
const HeaderMetricsTicket = "Acfl-Metrics-Ticket"

// MaxMetricsReportBytes bounds the body of a MetricsReport.
const MaxMetricsReportBytes = 4 << 10

// MetricsReport is the body of POST /v1/clients/{client_id}/metrics.
type MetricsReport struct {
	Ticket  string                 `json:"ticket"`
	Metrics map[string]MetricValue `json:"metrics,omitempty"`
	// Failure is empty if the round succeeded.
	Failure FailureReason `json:"failure,omitempty"`
}

// MetricValue is one client's measurement, whose mean is Sum / Count. It is ignored if Count is 0.
type MetricValue struct {
	Sum   float64 `json:"sum"`
	Count uint64  `json:"count"`
}

// FailureReason names the step in which a round failed.
type FailureReason string

// The failure reasons.
const (
	FailureSignature  FailureReason = "signature"
	FailureDownload   FailureReason = "download"
	FailureEvaluation FailureReason = "evaluation"
	FailureTraining   FailureReason = "training"
	FailureStorage    FailureReason = "storage"
	FailureUpload     FailureReason = "upload"
)

// ListFailureReasons returns every failure reason.
func ListFailureReasons() []FailureReason {
	return []FailureReason{FailureSignature, FailureDownload, FailureEvaluation, FailureTraining, FailureStorage, FailureUpload}
}

// MetricDefinition is an element of Settings.Metrics. A client's mean must be from Min to Max.
type MetricDefinition struct {
	Name string  `json:"name"`
	Min  float64 `json:"min"`
	Max  float64 `json:"max"`
}

// UnmarshalJSON also accepts a name alone. The default range is from 0 to 1.
func (d *MetricDefinition) UnmarshalJSON(data []byte) error {
	type fields MetricDefinition
	if *d = (MetricDefinition{Max: 1}); bytes.HasPrefix(data, []byte(`"`)) {
		return json.Unmarshal(data, &d.Name)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*fields)(d))
}

// GroupFleet describes the clients of a group.
type GroupFleet struct {
	// ActiveClientCount is an estimate: FleetShare of the task's clients that have not departed.
	ActiveClientCount uint64  `json:"active_client_count"`
	FleetShare        float64 `json:"fleet_share"`
	// UploadIntervalSeconds is the time for which a client is deferred after its update, because the group has converged.
	UploadIntervalSeconds float64 `json:"upload_interval_s"`
	// Metrics has the declared metrics that at least min_release_clients clients have reported.
	Metrics map[string]MetricSummary `json:"metrics,omitempty"`
	// FailureShares has the share of the reported rounds that failed, for each reason that occurred.
	FailureShares map[FailureReason]float64 `json:"failure_shares,omitempty"`
}

// MetricSummary is a running mean over clients, each of which has the same weight.
type MetricSummary struct {
	Mean          float64 `json:"mean"`
	StandardError float64 `json:"standard_error"`
	// ClientCount is the number of clients that Mean represents.
	ClientCount uint64 `json:"client_count"`
}

// MetricSample holds the Mean of each of GroupFleet.Metrics, and the FailureShares, at one version.
type MetricSample struct {
	Metrics       map[string]float64        `json:"metrics,omitempty"`
	FailureShares map[FailureReason]float64 `json:"failure_shares,omitempty"`
}
