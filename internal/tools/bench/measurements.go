package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxViolationCount bounds the violation messages that are kept.
const maxViolationCount = 20

// Measurements is the raw result of some shards. Every figure of a Report derives from it,
// so that merged percentiles are exact.
type Measurements struct {
	Config    Config    `json:"config"`
	Shards    []int     `json:"shards"`
	StartTime time.Time `json:"start_time"`
	Seconds   []*Second `json:"seconds"`

	// These cover the check-ins that were due after the warm-up.
	DownloadLatency Histogram `json:"download_latency"`
	UploadLatency   Histogram `json:"upload_latency"`
	ScheduleDelay   Histogram `json:"schedule_delay"`
	OnTimeCount     uint64    `json:"on_time_count"`
	// EvaluationLatency covers only those of them that evaluated.
	EvaluationLatency         Histogram `json:"evaluation_latency"`
	AckLatencyWithEvaluation  Histogram `json:"ack_latency_with_evaluation"`
	OnTimeCountWithEvaluation uint64    `json:"on_time_count_with_evaluation"`

	// FetchOnly and WithoutModel cover the check-ins after the warm-up that did not upload.
	FetchOnly    KindMeasurements `json:"fetch_only"`
	WithoutModel KindMeasurements `json:"without_model"`
	// Returning and First cover the acknowledged check-ins after the warm-up of clients with a base, and of new installations.
	Returning Counts `json:"returning"`
	First     Counts `json:"first"`
	// RefusedBaseCount of the returning ones asked for a difference, and got the whole base.
	RefusedBaseCount uint64 `json:"refused_base_count"`
	// HeadChangeCount is the most changes of served models that a shard saw between the warm-up and the last arrival.
	HeadChangeCount uint64 `json:"head_change_count"`
	// Freshness is indexed by group, and Censuses by second.
	Freshness map[uint64]*GroupFreshness `json:"freshness,omitempty"`
	Censuses  map[int]Census             `json:"censuses,omitempty"`

	// FailedAttempts counts by problem code, or "network".
	FailedAttempts map[string]uint64 `json:"failed_attempts"`
	// ReceiptChecksum is the sum of mixBits over the indexes of all receipts.
	ReceiptChecksum     uint64   `json:"receipt_checksum,string"`
	SampledReceiptCount int      `json:"sampled_receipt_count"`
	UnresolvedCount     uint64   `json:"unresolved_count"`
	Violations          []string `json:"violations"`

	// AppliedBefore and AppliedAfter are the cluster's counter, each after a flush.
	AppliedBefore uint64 `json:"applied_before"`
	AppliedAfter  uint64 `json:"applied_after"`
	// KnownClientCount and GroupCount are the cluster's, at the end.
	KnownClientCount uint64 `json:"known_client_count"`
	GroupCount       int    `json:"group_count"`
	// CPUShare is the CPU time of the busiest shard, as a share of its cores.
	CPUShare float64 `json:"cpu_share"`
}

// KindMeasurements describe check-ins that do not upload. One is acknowledged when it has its reply.
type KindMeasurements struct {
	Counts
	Latency Histogram `json:"latency"`
}

func (k *KindMeasurements) addKind(other KindMeasurements) {
	k.addCounts(other.Counts)
	k.Latency.addHistogram(other.Latency)
}

// Second holds one second of the run, the warm-up and the drain included.
type Second struct {
	Counts
	// AckLatency covers the check-ins that were due in this second,
	// and ApplyLag those that were acknowledged in it.
	AckLatency Histogram `json:"ack_latency"`
	ApplyLag   Histogram `json:"apply_lag"`
}

// Counts are numbers of check-ins, replies and bytes.
type Counts struct {
	// OfferedCount is the number of arrivals. Each ends as acknowledged, dropped, abandoned or unresolved.
	OfferedCount      uint64 `json:"offered_count"`
	AcknowledgedCount uint64 `json:"acknowledged_count"`
	// DroppedCount arrivals were not sent, since MaxInFlight check-ins were in flight.
	DroppedCount uint64 `json:"dropped_count"`
	// AbandonedCount check-ins got no model, or a final refusal.
	AbandonedCount uint64 `json:"abandoned_count"`
	// RefusedCount is the number of 429 and 503 replies, which are retried.
	RefusedCount uint64 `json:"refused_count"`
	// SentBytes and ReceivedBytes are the bodies of the acknowledged check-ins, retries included.
	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
}

func (c *Counts) addCounts(other Counts) {
	c.OfferedCount += other.OfferedCount
	c.AcknowledgedCount += other.AcknowledgedCount
	c.DroppedCount += other.DroppedCount
	c.AbandonedCount += other.AbandonedCount
	c.RefusedCount += other.RefusedCount
	c.SentBytes += other.SentBytes
	c.ReceivedBytes += other.ReceivedBytes
}

func (s *Second) addSecond(other *Second) {
	s.addCounts(other.Counts)
	s.AckLatency.addHistogram(other.AckLatency)
	s.ApplyLag.addHistogram(other.ApplyLag)
}

func (m *Measurements) getSecond(index int) *Second {
	for len(m.Seconds) <= index {
		m.Seconds = append(m.Seconds, &Second{})
	}
	return m.Seconds[index]
}

func (m *Measurements) addViolation(message string) {
	if len(m.Violations) < maxViolationCount {
		m.Violations = append(m.Violations, message)
	}
}

// Histogram records durations within 1%, rounding up. The zero value is empty.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

const maxRecordedDuration = time.Hour

func (h *Histogram) allocateCounts() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		const significantDigits = 2
		h.microseconds = hdrhistogram.New(1, maxRecordedDuration.Microseconds(), significantDigits)
	}
	return h.microseconds
}

func (h *Histogram) recordDuration(duration time.Duration) {
	_ = h.allocateCounts().RecordValue(min(max(duration, 0), maxRecordedDuration).Microseconds()) // The value is in range.
}

func (h *Histogram) addHistogram(other Histogram) {
	if other.microseconds != nil {
		h.allocateCounts().Merge(other.microseconds)
	}
}

func (h Histogram) countValues() int64 {
	if h.microseconds == nil {
		return 0
	}
	return h.microseconds.TotalCount()
}

// getMilliseconds returns the given percentile, or 0 if the histogram is empty.
func (h Histogram) getMilliseconds(percentile float64) float64 {
	if h.microseconds == nil {
		return 0
	}
	return float64(h.microseconds.ValueAtPercentile(percentile)) / 1000
}

// MarshalText returns the compressed HdrHistogram encoding, in base64.
func (h Histogram) MarshalText() ([]byte, error) {
	if h.microseconds == nil {
		return nil, nil
	}
	return h.microseconds.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText reverses MarshalText.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		h.microseconds, err = hdrhistogram.Decode(text)
	}
	return err
}
