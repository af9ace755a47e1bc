package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

const (
	// entryOverheadBytes is the memory of a raftpb.Entry apart from its data.
	entryOverheadBytes = 128
	// maxRetentionFactor bounds, as a multiple of LogRetentionBytes, the log
	// that a leader keeps for a peer that is catching up.
	maxRetentionFactor = 8
	// Compaction waits for an excess of 1/compactionSlackDivisor of the
	// retention, so that its cost is amortized.
	compactionSlackDivisor = 4
	// PurgeInterval bounds the time for which the files hold applied commands, and values that the state machine has replaced.
	PurgeInterval = time.Hour
)

// raftStorage adds the applied membership to the store's log.
type raftStorage struct {
	*raft.MemoryStorage
	core *core
}

func (r raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return r.core.store.GetHardState(), r.core.membership.BuildConfState(), nil
}

// Snapshot returns only metadata; beginSnapshotTransfer streams the state.
func (r raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return buildRaftSnapshot(r.core.applied.Position, r.core.membership), nil
}

func buildRaftSnapshot(position *wire.Position, membership *wire.Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(position.GetIndex()), Term: new(position.GetTerm()), ConfState: membership.BuildConfState(),
	}}
}

// appendJob is either a MsgStorageAppend, or a task that runs once all earlier
// appends are durable.
type appendJob struct {
	message *raftpb.Message
	task    func() error
}

// logWriter appends to the log and compacts it.
type logWriter struct {
	*core
	worker[appendJob, []appendJob]
	// retainedBytes is the size of the applied entries that are still in the log.
	retainedBytes uint64
	// busySeconds and squaredSeconds sum the durations of the groups that have finished since takeMeanDuration.
	busySeconds, squaredSeconds float64
}

func newLogWriter(c *core) *logWriter {
	w := &logWriter{core: c}
	w.retainedBytes = measureEntries(w.listAppliedEntries())
	return w
}

func (w *logWriter) finishGroup() {
	seconds := time.Since(w.busySince).Seconds()
	w.isBusy, w.busySeconds, w.squaredSeconds = false, w.busySeconds+seconds, w.squaredSeconds+seconds*seconds
}

// takeMeanDuration returns the mean of the groups that have finished since the previous call, or else the age of the current one.
// Each group is weighted by its duration, so those without a sync hardly count.
func (w *logWriter) takeMeanDuration() (duration time.Duration) {
	if w.busySeconds > 0 {
		duration = time.Duration(w.squaredSeconds / w.busySeconds * float64(time.Second))
	} else if w.isBusy {
		duration = time.Since(w.busySince)
	}
	w.busySeconds, w.squaredSeconds = 0, 0
	return duration
}

func (w *logWriter) queueTask(task func() error) {
	w.queue = append(w.queue, appendJob{task: task})
}

// runAppendJobs runs on the worker's goroutine. Consecutive messages share an fsync.
func (w *logWriter) runAppendJobs(jobs []appendJob) ([]appendJob, error) {
	var messages []*raftpb.Message
	for index, job := range jobs {
		var err error
		if job.task != nil {
			err = job.task()
		} else if messages = append(messages, job.message); index+1 == len(jobs) || jobs[index+1].task != nil {
			startTime := time.Now()
			err = w.store.Append(messages)
			w.metrics.appendDuration.Observe(time.Since(startTime).Seconds())
			messages = nil
		}
		if err != nil {
			return nil, err
		}
	}
	return jobs, nil
}

// findEntry returns the durable entry at index, or nil if it is compacted. index must not exceed the log's last.
func (c *core) findEntry(index uint64) *raftpb.Entry {
	entries, err := c.store.Log.Entries(index, index+1, math.MaxUint64)
	if err != nil {
		return nil
	}
	return entries[0]
}

// listEntries returns nothing if the range is empty, or its start is compacted. lastIndex must not exceed the log's last.
func (c *core) listEntries(firstIndex, lastIndex uint64) []*raftpb.Entry {
	if firstIndex > lastIndex {
		return nil
	}
	entries, _ := c.store.Log.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	return entries
}

func measureEntries(entries []*raftpb.Entry) (byteCount uint64) {
	for _, entry := range entries {
		byteCount += entryOverheadBytes + uint64(len(entry.Data))
	}
	return byteCount
}

func (w *logWriter) listAppliedEntries() []*raftpb.Entry {
	firstIndex, _ := w.store.Log.FirstIndex()
	return w.listEntries(firstIndex, w.applied.Position.GetIndex())
}

// compactLog drops the oldest applied entries beyond retention bytes, except
// those that a reachable peer still needs.
func (w *logWriter) compactLog(retention uint64) {
	if w.retainedBytes <= retention+retention/compactionSlackDivisor {
		return
	}
	limitIndex := w.applied.Position.Index
	if w.retainedBytes < maxRetentionFactor*w.options.LogRetentionBytes {
		w.visitLivePeers(func(_ uint64, progress tracker.Progress) {
			if progress.State == tracker.StateReplicate {
				limitIndex = min(limitIndex, progress.Match)
			} else {
				limitIndex = min(limitIndex, max(progress.PendingSnapshot, progress.Next-1))
			}
		})
	}
	if firstIndex, _ := w.store.Log.FirstIndex(); limitIndex < firstIndex {
		return
	}
	var through *wire.Position
	entries := w.listAppliedEntries()
	for index, entry := range entries {
		if w.retainedBytes <= retention || entry.GetIndex() > limitIndex {
			break
		}
		w.retainedBytes -= measureEntries(entries[index : index+1])
		through = &wire.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	if err := w.store.Log.Compact(through.GetIndex()); err != nil {
		w.stop(err)
		return
	}
	w.queueTask(func() error { return w.store.DeleteEntries(through) })
}

// runPurges drops the applied entries and rewrites the database in each PurgeInterval. Otherwise only later writes
// would displace a client's erased data, which takes months in a small task.
func (w *logWriter) runPurges() {
	for syncutil.Sleep(w.ctx, PurgeInterval) {
		deleted := make(chan struct{})
		_ = w.runOnLoop(w.ctx, func() error {
			w.compactLog(0)
			w.queueTask(func() error {
				close(deleted)
				return nil
			})
			return nil
		})
		select {
		case <-deleted:
			// A failure ends the session through store.Failed.
			_ = w.store.Compact(w.ctx)
		case <-w.ctx.Done():
		}
	}
}
