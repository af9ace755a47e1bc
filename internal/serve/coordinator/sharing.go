package coordinator

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// sharedLoadPerProcessor keeps the processors busy while requests wait for peers and disks. See journal/tasks.md.
	sharedLoadPerProcessor = 32
	// A task counts as active for activeTaskDuration after a request on this node.
	activeTaskDuration = 10 * time.Minute
)

// TaskSet holds the running coordinators of one node. The zero value is valid.
//
// The requests that a node executes share its processors, links and disk, so each takes as long as all of them together.
// A flooded task would execute a thousand. While another task is active, a task therefore executes a limited number at once,
// and the others wait in its own queue. They still count as in progress, so the queue itself refuses nothing.
// Each busy task has the same limit, and a task that stays below it leaves its time to the others.
type TaskSet struct {
	// coordinators is a set of *Coordinator.
	coordinators sync.Map
}

// listOtherTasks visits the coordinators of the node's other tasks.
func (c *Coordinator) listOtherTasks(visit func(*Coordinator) bool) {
	c.Tasks.coordinators.Range(func(other, _ any) bool { return other == c || visit(other.(*Coordinator)) })
}

// listDiskAlarms covers every task of the node, since each has its own share of the disk.
func (c *Coordinator) listDiskAlarms() (alarms []string) {
	if err := c.Payloads.CheckWritable(); err != nil {
		alarms = append(alarms, err.Error())
	}
	for other := range c.listOtherTasks {
		if err := other.Payloads.CheckWritable(); err != nil && other.Ledger.GetView().HasTask() {
			alarms = append(alarms, fmt.Sprintf("task %q: %v", other.TaskName, err))
		}
	}
	slices.Sort(alarms)
	return alarms
}

// requestQueue is one task's part of a TaskSet.
type requestQueue struct {
	maxLoad       int64
	executingLoad *semaphore.Weighted
	// lastRequestTime is nil before the first request.
	lastRequestTime atomic.Pointer[time.Time]
	// isEnded is set if the last request found the task ended. Outdated apps call such a task for months, and must not limit the others.
	isEnded atomic.Bool
}

func newRequestQueue() *requestQueue {
	maxLoad := int64(sharedLoadPerProcessor * runtime.GOMAXPROCS(0))
	return &requestQueue{maxLoad: maxLoad, executingLoad: semaphore.NewWeighted(maxLoad)}
}

func (c *Coordinator) isOtherTaskActive(now time.Time) bool {
	for other := range c.listOtherTasks {
		if last := other.queue.lastRequestTime.Load(); last != nil && now.Sub(*last) < activeTaskDuration && !other.queue.isEnded.Load() {
			return true
		}
	}
	return false
}

// waitInQueue returns once a request of that load may execute, or ctx has ended. The caller calls release at its end.
func (c *Coordinator) waitInQueue(ctx context.Context, load int64) (release func()) {
	now := time.Now()
	c.queue.lastRequestTime.Store(&now)
	// However large the requests are, one executes for each processor.
	load = min(load, sharedLoadPerProcessor)
	if !c.isOtherTaskActive(now) || c.queue.executingLoad.Acquire(ctx, load) != nil {
		return func() {}
	}
	return func() { c.queue.executingLoad.Release(load) }
}
