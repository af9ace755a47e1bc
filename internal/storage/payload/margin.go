package payload

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/erasure"
	"github.com/acfl/acfl/internal/storage/quorum"
)

// repairBackoff is how long repairs skip a node that has refused one, or a payload that could not be read.
const repairBackoff = 2 * time.Second

// A distribution records which voters have synced a fragment of one encoding of a payload. It does not refer to the payload's bytes.
type distribution struct {
	quorum.Layout
	key      Key
	encoding erasure.Encoding

	// marginTracker.mutex guards the remaining fields.
	syncedNodes []uint64
	// pendingCount is the number of deliveries that are queued or in flight.
	pendingCount int
	// trackedIndex orders the payloads by the end of their Replicate.
	trackedIndex  uint64
	readRetryTime time.Time
}

func (d *distribution) countMissingFragments() int { return d.TargetNodeCount - len(d.syncedNodes) }

func (d *distribution) hasMargin() bool { return d.countMissingFragments() <= 0 }

// A marginTracker lists the durable payloads of this ingress that fewer than Layout.TargetNodeCount voters have synced.
type marginTracker struct {
	isReachable func(node uint64) bool
	hasWork     chan struct{}

	mutex          sync.Mutex
	incomplete     map[Key]*distribution
	nodeRetryTimes map[uint64]time.Time
	// newBytes is the size of the payloads that have entered incomplete since the last selectRepairs.
	newBytes     int
	trackedCount uint64
}

func newMarginTracker(isReachable func(node uint64) bool) *marginTracker {
	return &marginTracker{
		isReachable: isReachable, hasWork: make(chan struct{}, 1),
		incomplete: map[Key]*distribution{}, nodeRetryTimes: map[uint64]time.Time{},
	}
}

func (m *marginTracker) trackPayload(d *distribution) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !d.hasMargin() {
		m.trackedCount++
		m.incomplete[d.key], d.trackedIndex = d, m.trackedCount
		m.newBytes += d.encoding.DataBytes
		syncutil.Notify(m.hasWork)
	}
}

func (m *marginTracker) dropPayloads(isDropped func(Key) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.incomplete, func(key Key, _ *distribution) bool { return isDropped(key) })
}

func (m *marginTracker) beginDeliveries(d *distribution, count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	d.pendingCount += count
}

func (m *marginTracker) finishDelivery(d *distribution, node uint64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if d.pendingCount--; err != nil {
		return
	}
	if d.syncedNodes = append(d.syncedNodes, node); d.hasMargin() && m.incomplete[d.key] == d {
		delete(m.incomplete, d.key)
	}
}

// recordRepairOutcome starts the backoff of node if err is a refusal or a timeout.
// An unreachable node is asked as soon as it is reachable again.
func (m *marginTracker) recordRepairOutcome(node uint64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil && !errors.Is(err, transport.ErrUnreachable) {
		m.nodeRetryTimes[node] = time.Now().Add(repairBackoff)
	}
}

func (m *marginTracker) recordReadFailure(d *distribution) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	d.readRetryTime = time.Now().Add(repairBackoff)
}

// listCandidates returns the voters that lack a fragment of d, and can be asked at now. The caller holds mutex.
func (m *marginTracker) listCandidates(d *distribution, now time.Time) (candidates []uint64) {
	for _, node := range d.Voters {
		if !slices.Contains(d.syncedNodes, node) && !now.Before(m.nodeRetryTimes[node]) && m.isReachable(node) {
			candidates = append(candidates, node)
		}
	}
	return candidates
}

// selectRepairs returns the candidates of payloads that have no delivery in progress.
// It takes repairBatchBytes more than have arrived since the last call, so the backlog shrinks with each batch,
// however long a slow node takes for one. It signals hasWork while any payload lacks its margin.
func (m *marginTracker) selectRepairs() map[*distribution][]uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maxBytes := min(m.newBytes+repairBatchBytes, maxRepairBatchBytes)
	m.newBytes = 0
	if len(m.incomplete) > 0 {
		syncutil.Notify(m.hasWork)
	}
	repairs, now := map[*distribution][]uint64{}, time.Now()
	for _, d := range m.incomplete {
		if d.pendingCount > 0 || now.Before(d.readRetryTime) {
			continue
		}
		if candidates := m.listCandidates(d, now); len(candidates) > 0 {
			repairs[d] = candidates
		}
	}
	// The oldest go first, so that later uploads cannot prolong a WaitForMargin.
	compareAges := func(left, right *distribution) int { return cmp.Compare(left.trackedIndex, right.trackedIndex) }
	for _, d := range slices.SortedFunc(maps.Keys(repairs), compareAges) {
		if maxBytes <= 0 {
			delete(repairs, d)
		}
		maxBytes -= d.encoding.DataBytes
	}
	return repairs
}

func (m *marginTracker) listKeys() []Key {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.incomplete))
}

// listAwaitedNodes returns the candidates for the payload of key, or nil if it has its margin or is deleted.
func (m *marginTracker) listAwaitedNodes(key Key) []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if d := m.incomplete[key]; d != nil {
		return m.listCandidates(d, time.Now())
	}
	return nil
}
