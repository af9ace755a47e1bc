package bench

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/acfl/acfl/api"
)

const (
	// onTimeLatency is the acknowledgment latency that the product aims for at p99.
	onTimeLatency = 250 * time.Millisecond
	// maxSampledReceiptCount is the number of clients whose last receipt is read back after the run.
	maxSampledReceiptCount = 1000
)

// timeline holds the times of one check-in.
type timeline struct {
	due, started, downloaded, acknowledged time.Time
	// evaluationDuration is the time before downloaded in which the client fetched further models and reported their losses.
	evaluationDuration time.Duration
}

// recorder collects the measurements of one shard. It is safe for concurrent use.
type recorder struct {
	// startTime has a monotonic clock reading, and does not change once load is sent.
	startTime time.Time

	mutex        sync.Mutex
	measurements Measurements
	// version is the highest catalog version that any reply has shown.
	version uint64
	// unpublished holds the acknowledgment times for each epoch above version.
	unpublished  map[uint64][]time.Time
	lastReceipts map[string]api.Receipt
	// waitingUpdates are indexed by the group that buffers them.
	waitingUpdates map[uint64][]waitingUpdate
	// listedGroups are those of the last list, which had listedVersion.
	listedGroups  map[uint64]api.Group
	listedVersion uint64
}

func newRecorder(config Config, shardIndex int) *recorder {
	return &recorder{
		measurements:   Measurements{Config: config, Shards: []int{shardIndex}, FailedAttempts: map[string]uint64{}},
		unpublished:    map[uint64][]time.Time{},
		waitingUpdates: map[uint64][]waitingUpdate{},
		lastReceipts:   map[string]api.Receipt{},
	}
}

func (r *recorder) updateMeasurements(update func(*Measurements)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.measurements)
}

// getSecond requires r.mutex.
func (r *recorder) getSecond(at time.Time) *Second {
	return r.measurements.getSecond(max(0, int(at.Sub(r.startTime)/time.Second)))
}

func (r *recorder) recordCounts(at time.Time, counts Counts) {
	r.updateMeasurements(func(*Measurements) { r.getSecond(at).addCounts(counts) })
}

func (r *recorder) isMeasured(times timeline) bool {
	return times.due.Sub(r.startTime) >= time.Duration(r.measurements.Config.WarmUpSeconds)*time.Second
}

// getKind requires r.mutex, and an arrival that does not upload.
func (r *recorder) getKind(a *arrival) *KindMeasurements {
	if a.kind == kindFetchOnly {
		return &r.measurements.FetchOnly
	}
	return &r.measurements.WithoutModel
}

// recordOutcome adds counts to those of the kind of a.
func (r *recorder) recordOutcome(a *arrival, counts Counts) {
	if a.kind == kindUpload {
		r.recordCounts(a.times.due, counts)
	} else if r.isMeasured(a.times) {
		r.updateMeasurements(func(*Measurements) { r.getKind(a).addCounts(counts) })
	}
}

// recordReply ends an arrival that does not upload.
func (r *recorder) recordReply(a *arrival, byteCounts Counts) {
	byteCounts.AcknowledgedCount = 1
	if r.recordOutcome(a, byteCounts); r.isMeasured(a.times) {
		latency := a.times.downloaded.Sub(a.times.due) - a.times.evaluationDuration
		r.updateMeasurements(func(*Measurements) { r.getKind(a).Latency.recordDuration(latency) })
	}
}

// recordBytes records the bodies of an acknowledged check-in.
func (r *recorder) recordBytes(a *arrival, scope *connectionScope) {
	if r.recordCounts(a.times.acknowledged, scope.byteCounts); !r.isMeasured(a.times) {
		return
	}
	counts := scope.byteCounts
	counts.AcknowledgedCount = 1
	r.updateMeasurements(func(m *Measurements) {
		if a.isFirst {
			m.First.addCounts(counts)
		} else if a.hasBase {
			m.Returning.addCounts(counts)
		}
		if scope.isBaseRefused {
			m.RefusedBaseCount++
		}
	})
}

func (r *recorder) recordViolation(format string, arguments ...any) {
	r.updateMeasurements(func(m *Measurements) { m.addViolation(fmt.Sprintf(format, arguments...)) })
}

func (r *recorder) recordFailedAttempt(err error) {
	r.updateMeasurements(func(m *Measurements) {
		problem, isProblem := errors.AsType[*api.Problem](err)
		if !isProblem {
			m.FailedAttempts["network"]++
			return
		}
		m.FailedAttempts[string(problem.Code)]++
		if !r.startTime.IsZero() && (problem.Status == http.StatusTooManyRequests || problem.Status == http.StatusServiceUnavailable) {
			r.getSecond(time.Now()).RefusedCount++
		}
	})
}

// recordVersion ends the apply lag of the updates in every epoch up to version.
func (r *recorder) recordVersion(version uint64, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if version <= r.version {
		return
	}
	r.version = version
	for epoch, acknowledgmentTimes := range r.unpublished {
		if epoch <= version {
			for _, at := range acknowledgmentTimes {
				r.getSecond(at).ApplyLag.recordDuration(now.Sub(at))
			}
			delete(r.unpublished, epoch)
		}
	}
}

func (r *recorder) recordReceipt(clientID string, receipt api.Receipt, times timeline) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m := &r.measurements
	latencyWithEvaluation := times.acknowledged.Sub(times.due)
	latency := latencyWithEvaluation - times.evaluationDuration
	r.getSecond(times.due).AckLatency.recordDuration(latency)
	if r.isMeasured(times) {
		r.addWaitingUpdate(receipt, times.acknowledged)
		m.ScheduleDelay.recordDuration(times.started.Sub(times.due))
		m.DownloadLatency.recordDuration(times.downloaded.Sub(times.started) - times.evaluationDuration)
		m.UploadLatency.recordDuration(times.acknowledged.Sub(times.downloaded))
		if latency <= onTimeLatency {
			m.OnTimeCount++
		}
		if m.AckLatencyWithEvaluation.recordDuration(latencyWithEvaluation); latencyWithEvaluation <= onTimeLatency {
			m.OnTimeCountWithEvaluation++
		}
		if times.evaluationDuration > 0 {
			m.EvaluationLatency.recordDuration(times.evaluationDuration)
		}
	}
	second := r.getSecond(times.acknowledged)
	second.AcknowledgedCount++
	if receipt.Epoch <= r.version {
		second.ApplyLag.recordDuration(0)
	} else {
		r.unpublished[receipt.Epoch] = append(r.unpublished[receipt.Epoch], times.acknowledged)
	}
	m.ReceiptChecksum += mixBits(receipt.Index)
	if _, isSampled := r.lastReceipts[clientID]; isSampled || len(r.lastReceipts) < maxSampledReceiptCount {
		r.lastReceipts[clientID] = receipt
	}
}
