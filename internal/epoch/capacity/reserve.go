package capacity

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	// baseReserveBytes is what a node can write apart from new records before it frees any: the ledger's logs,
	// a copy of the stored samples, and the compaction of a segment.
	baseReserveBytes = consensus.MaxLogBytes + (48+32)<<20
	// A compaction or a snapshot of the ledger writes a second copy of the client table.
	clientRecordBytes = 100
	// reservedEpochCount covers the sealed epoch and the open one.
	reservedEpochCount = 2
)

// Disk is the file system that the tasks of a node share. The zero value is valid.
//
// The space that no task needs for its ledger and its blobs is the payload pool, of which each task has an equal share.
// A task's payloads leave free what every task needs to publish, and the unused part of the other tasks' shares.
//
// A task is suspended while it has nothing to publish, and its reserve does not fit beside those of the older tasks.
// It cannot store a payload then, so the others leave nothing free for it.
type Disk struct {
	mutex sync.RWMutex
	// reserves has the oldest task first. Its elements are never overwritten.
	reserves  []*Reserve
	poolBytes atomic.Int64
	// logBytes is the part of baseReserveBytes that the ledger already takes.
	logBytes atomic.Int64
}

// AddTask returns the reserve of a new task. The caller calls Release.
func (d *Disk) AddTask() *Reserve {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reserve := &Reserve{disk: d}
	d.reserves = append(d.reserves, reserve)
	return reserve
}

// listTasks returns the oldest task first. The caller must not modify the result.
func (d *Disk) listTasks() []*Reserve {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.reserves
}

func (d *Disk) sumTasks(getValue func(*Reserve) int64) (sum int64) {
	for _, reserve := range d.listTasks() {
		sum += getValue(reserve)
	}
	return sum
}

// Reserve is the free space that each store of one task leaves on the disk. A Monitor keeps it current.
type Reserve struct {
	disk                           *Disk
	clientTableBytes, payloadBytes atomic.Int64
	// payloadCount includes the next payload.
	payloadCount atomic.Int64
	// demand is nil until the node has decoded a catalog.
	demand      atomic.Pointer[epochDemand]
	isSuspended atomic.Bool
	// monitor is nil until the task's stores are open.
	monitor atomic.Pointer[Monitor]
}

// epochDemand bounds the blobs of the two epochs that can hold acknowledged updates.
type epochDemand struct {
	footprint                    engine.Footprint
	groupCount, unpublishedCount int
	isPrivate                    bool
	// dataShardCount is that of a bare majority of the voters.
	dataShardCount int
	// freedBytes are the payloads of the first epoch, whose space the second may use.
	freedBytes int64
	// baseBytes bounds the base that a step stores with a new head.
	baseBytes int64
}

func newEpochDemand(state *engine.State, groupCount int) *epochDemand {
	demand := &epochDemand{footprint: state.GetFootprint(), groupCount: groupCount, isPrivate: state.Privacy != nil}
	demand.dataShardCount = blob.CountOutageDataShards(state.NodeCount, state.NodeCount/2+1)
	_, demand.baseBytes = catalog.BoundBaseBytes(state)
	return demand
}

func (d *epochDemand) boundEpochBytes(updateCount int) int64 {
	// The epoch that ends a private window can hold no update.
	if !d.isPrivate {
		updateCount = min(updateCount, d.footprint.CountMaxSteps(d.groupCount))
	}
	byteCount := d.footprint.BoundEpochBytes(d.groupCount, updateCount)
	// Each group that may write a model can store a base, and so can one further group.
	byteCount += d.baseBytes * int64(min(d.groupCount, 1+d.footprint.CountModelWriters(d.groupCount, updateCount)))
	return countStoredBytes(byteCount, d.footprint.BoundEpochSignatureBytes(d.groupCount), d.dataShardCount)
}

// countStoredBytes returns what one node stores of byteCount bytes of blobs, of which it has copiedBytes whole.
func countStoredBytes(byteCount, copiedBytes int64, dataShardCount int) int64 {
	return copiedBytes + (byteCount-copiedBytes)/int64(dataShardCount)
}

// getBlobBytes grows with the unpublished updates until both epochs can step as many groups as an ordinary one may.
// So a task with more groups than its Plan allows accepts a lower rate, instead of none.
func (r *Reserve) getBlobBytes() int64 {
	demand := r.demand.Load()
	if demand == nil {
		return 0
	}
	updateCount := max(int(r.payloadCount.Load()), demand.unpublishedCount)
	return max(
		demand.boundEpochBytes(updateCount),
		reservedEpochCount*demand.boundEpochBytes((updateCount+1)/2)-demand.freedBytes,
	)
}

// Release returns the task's space to the other tasks.
func (r *Reserve) Release() {
	r.disk.mutex.Lock()
	defer r.disk.mutex.Unlock()
	r.disk.reserves = slices.DeleteFunc(slices.Clone(r.disk.reserves), func(other *Reserve) bool { return other == r })
}

// GetLedgerBytes returns what blobs leave free. A task that is suspended, or being created or restored,
// has no acknowledged update to publish, so its blobs also leave free what the other tasks need.
func (r *Reserve) GetLedgerBytes() int64 {
	if r.isActive() {
		return r.disk.sumLedgerBytes()
	}
	return r.disk.sumLedgerBytes() + r.disk.sumActiveBlobBytes(nil)
}

// ReserveForPayloads returns what payloadCount payloads leave free, and has the other tasks leave that free too.
func (r *Reserve) ReserveForPayloads(payloadCount int) int64 {
	r.payloadCount.Store(int64(payloadCount))
	return r.GetPublicationBytes()
}

// GetPublicationBytes returns what payloads leave free. It counts the fragments that a bare majority would store.
func (r *Reserve) GetPublicationBytes() int64 {
	return r.disk.sumLedgerBytes() + r.sumUnusedShares() + r.disk.sumTasks(func(task *Reserve) int64 {
		if task != r && !task.isActive() {
			return 0
		}
		return task.getBlobBytes()
	})
}

// IsSuspended reports whether the task has nothing to publish, and its reserve does not fit beside those of the older tasks.
func (r *Reserve) IsSuspended() bool { return r.isSuspended.Load() }

// isActive reports whether the task has a model and is not suspended.
func (r *Reserve) isActive() bool { return r.demand.Load() != nil && !r.isSuspended.Load() }

// sumUnusedShares covers the other active tasks. It counts a share for r even before its Monitor has seen a model.
func (r *Reserve) sumUnusedShares() (byteCount int64) {
	others := slices.DeleteFunc(slices.Clone(r.disk.listTasks()), func(task *Reserve) bool { return task == r || !task.isActive() })
	for _, task := range others {
		byteCount += max(0, r.disk.poolBytes.Load()/int64(1+len(others))-task.payloadBytes.Load())
	}
	return byteCount
}

func (d *Disk) sumLedgerBytes() int64 {
	return baseReserveBytes - d.logBytes.Load() + d.sumTasks(func(task *Reserve) int64 { return task.clientTableBytes.Load() })
}

// update takes a state that is nil until the node has decoded a catalog.
func (r *Reserve) update(view *ledger.View, state *catalog.State, payloads segment.Space) {
	r.clientTableBytes.Store(int64(view.Counters.Clients) * clientRecordBytes)
	if state == nil {
		return
	}
	payloadBytes := payloads.LiveBytes
	if view.Control.Sealed != nil {
		payloadBytes = payloadBytes * int64(len(view.SealedUpdates)) / int64(max(1, view.CountUnpublishedUpdates()))
	}
	demand := newEpochDemand(state.State, len(state.Groups))
	demand.unpublishedCount, demand.freedBytes = int(view.CountUnpublishedUpdates()), payloadBytes
	r.demand.Store(demand)
	r.payloadBytes.Store(payloads.FileBytes)
	usableBytes := payloads.AvailableBytes - r.disk.sumLedgerBytes() + r.disk.sumTasks(func(task *Reserve) int64 {
		return task.payloadBytes.Load()
	})
	isIdle := view.CountUnpublishedUpdates() == 0 && payloads.LiveBytes == 0
	r.isSuspended.Store(isIdle && r.disk.sumActiveBlobBytes(r)+r.getBlobBytes() > usableBytes)
	r.disk.poolBytes.Store(usableBytes - r.disk.sumActiveBlobBytes(nil))
}

// sumActiveBlobBytes covers the tasks that are older than end, or all of them if end is nil.
func (d *Disk) sumActiveBlobBytes(end *Reserve) (byteCount int64) {
	for _, task := range d.listTasks() {
		if task == end {
			break
		}
		if task.isActive() {
			byteCount += task.getBlobBytes()
		}
	}
	return byteCount
}

// countUnclaimedBytes returns the part of availableBytes that neither the ledger needs, nor the other tasks as their groups age.
func (r *Reserve) countUnclaimedBytes(availableBytes int64) int64 {
	for _, task := range r.disk.listTasks() {
		if monitor := task.monitor.Load(); task != r && monitor != nil {
			availableBytes -= max(0, monitor.countPlannedBytes()-monitor.countFileBytes())
		}
	}
	return availableBytes - r.disk.sumLedgerBytes()
}

// BoundEpochBytes returns the most bytes of blobs that one epoch adds to a node, if the task of state has groupCount groups.
func BoundEpochBytes(state *engine.State, groupCount int) int64 {
	return newEpochDemand(state, groupCount).boundEpochBytes(math.MaxInt)
}
