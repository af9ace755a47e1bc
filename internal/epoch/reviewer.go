package epoch

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/review"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	// reviewWaitDuration is how long after its start a review may delay a publication. It matters only
	// to epochs in quick succession, as in a replayed trace, which would otherwise outrun the reviewer.
	reviewWaitDuration = 2 * time.Second
	// maxQueuedSampleBytes bounds the signatures that wait for a running review.
	maxQueuedSampleBytes = 128 << 20
)

// backgroundReviewer runs reviews beside the epochs. A review starts only once the intents of the
// previous one are published, so it never proposes a change twice.
type backgroundReviewer struct {
	// getGroupLimits is capacity.Monitor.GetGroupLimits.
	getGroupLimits func(*catalog.State) (maxAddedCount, maxKeptCount int)
	logger         *slog.Logger

	mutex sync.Mutex
	// reviewer is guarded by mutex, which a review holds throughout.
	reviewer *review.Reviewer
	running  sync.WaitGroup
	// hasRestoredSamples is set once reviewer has the stored samples of the reachable voters.
	hasRestoredSamples atomic.Bool

	queueMutex sync.Mutex
	// queuedSamples and queuedErasures are guarded by queueMutex, which is taken after mutex.
	// The samples are all later than their client's erasure.
	queuedSamples  []queuedSample
	queuedErasures []grouping.ClientKey

	// The remaining fields belong to the driver's goroutine.

	// result is nil unless a review is running or its intents have not been received.
	result    chan []grouping.Intent
	startTime time.Time
	intents   []grouping.Intent
	// reviewedPool is the input of the last review that was started.
	reviewedPool *grouping.Pool
	// erasedClients were erased after that input was published.
	erasedClients []grouping.ClientKey
}

// queuedSample has a signature that is still encoded, in byteCount bytes.
type queuedSample struct {
	update    grouping.Update
	signature tensor.Floats
	byteCount int
}

func newBackgroundReviewer(getGroupLimits func(*catalog.State) (int, int), logger *slog.Logger) *backgroundReviewer {
	return &backgroundReviewer{getGroupLimits: getGroupLimits, logger: logger, reviewer: review.New(rand.Uint64())}
}

// startReview takes the samples of an epoch that was just published, and starts a review unless one is running.
func (b *backgroundReviewer) startReview(state *catalog.State, published *sealedEpoch, samples []*epochpb.Sample) error {
	b.intents = nil
	if err := b.queueSamples(published, samples); err != nil || b.result != nil {
		return err
	}
	b.erasedClients = nil
	b.reviewInBackground(state)
	return nil
}

// startFirstReview reviews the restored samples, unless this leader has already started a review.
// Otherwise, a leader that publishes only one epoch would change no group.
func (b *backgroundReviewer) startFirstReview(state *catalog.State) {
	if b.reviewedPool == nil && b.hasRestoredSamples.Load() {
		b.reviewInBackground(state)
	}
}

func (b *backgroundReviewer) reviewInBackground(state *catalog.State) {
	result := make(chan []grouping.Intent, 1)
	b.result, b.startTime, b.reviewedPool = result, time.Now(), state.Pool
	b.running.Go(func() {
		defer close(result)
		var err error
		defer func() {
			if err != nil {
				b.logger.Error("the review failed", "version", state.GetVersion(), "error", err)
			}
		}()
		defer syncutil.RecoverPanic(&err)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.queueMutex.Lock()
		b.forgetErasedClients()
		queued := b.queuedSamples
		b.queuedSamples = nil
		b.queueMutex.Unlock()
		for _, sample := range queued {
			b.reviewer.Observe([]review.Sample{{Update: sample.update, Signature: sample.signature.Decode()}}, state.GetTaskTime())
		}
		if state.Settings.ReviewerPaused {
			return
		}
		maxAddedCount, maxKeptCount := b.getGroupLimits(state)
		intents := retireExcessGroup(state.State, maxKeptCount)
		if len(intents) == 0 {
			b.reviewer.CheckFold, b.reviewer.MaxFoldCount = state.CheckFold, getFoldLimit(state)
			b.reviewer.ClientCount, b.reviewer.UpdateCount = state.View.Counters.CountActiveClients(), state.View.Counters.Applied
			intents = b.reviewer.Review(limitGroupCount(state.Pool, maxAddedCount), state.GetTaskTime())
		}
		result <- intents
	})
}

// getSampleLimit returns the number of signatures that fill maxQueuedSampleBytes in their largest encoding.
func (e *sealedEpoch) getSampleLimit() int {
	return maxQueuedSampleBytes / (4 * e.state.Task.SignatureSize)
}

func (b *backgroundReviewer) queueSamples(published *sealedEpoch, samples []*epochpb.Sample) error {
	slices.SortFunc(samples, func(left, right *epochpb.Sample) int { return cmp.Compare(left.UpdateIndex, right.UpdateIndex) })
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	freeBytes := maxQueuedSampleBytes
	for _, sample := range b.queuedSamples {
		freeBytes -= sample.byteCount
	}
	for _, sample := range samples {
		if freeBytes -= len(sample.Signature); freeBytes < 0 {
			break
		}
		signature, err := parseSignature(sample.Signature, published.state.Task.SignatureSize)
		if err != nil {
			return fmt.Errorf("decode sample: %w", err)
		}
		b.queuedSamples = append(b.queuedSamples, queuedSample{published.updates[sample.UpdateIndex], signature, len(sample.Signature)})
	}
	return nil
}

func (b *backgroundReviewer) queueErasures(clients []grouping.ClientKey) {
	b.erasedClients = append(b.erasedClients, clients...)
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	b.queuedErasures = append(b.queuedErasures, clients...)
	b.queuedSamples = slices.DeleteFunc(b.queuedSamples, func(sample queuedSample) bool {
		return slices.Contains(clients, sample.update.Client)
	})
}

// forgetErasedClients needs both mutexes.
func (b *backgroundReviewer) forgetErasedClients() {
	for _, client := range b.queuedErasures {
		b.reviewer.Forget(client)
	}
	b.queuedErasures = nil
}

// collectIntents returns the intents of the last review, or none if it is still running.
// It drops those that would store the signature of a client that was erased since.
func (b *backgroundReviewer) collectIntents(ctx context.Context) []grouping.Intent {
	if b.result != nil {
		// The floor lets a finished review win over an expired timer.
		timeout := max(time.Until(b.startTime.Add(reviewWaitDuration)), time.Millisecond)
		select {
		case b.intents = <-b.result:
			b.result = nil
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	}
	b.intents = slices.DeleteFunc(b.intents, func(intent grouping.Intent) bool { return intent.HasClient(b.erasedClients) })
	return b.intents
}

func (b *backgroundReviewer) forceSplit(pool *grouping.Pool, group uint64) (grouping.Intent, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queueMutex.Lock()
	b.forgetErasedClients()
	b.queueMutex.Unlock()
	return b.reviewer.ForceSplit(pool, group)
}
