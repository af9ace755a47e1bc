package capacity

import (
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
)

const (
	// plannedEpochCount covers the two epochs of the reserve, and the blobs that the last one replaced.
	plannedEpochCount = 3
	// Payloads and garbage get 1/headroomDivisor of the bytes of the blobs.
	headroomDivisor = 4
	// maxPlannedGroupCount is far above any max_groups.
	maxPlannedGroupCount = 1 << 20
)

// ErrDiskTooSmall is wrapped by the error of Plan.CheckGroupCount.
var ErrDiskTooSmall = errors.New("the disks are too small")

// Plan decides how many groups of a task the disks can carry. No task, restore or group is created beyond that.
// It counts each group with a complete history, which takes days to grow, so that no later epoch lacks space.
type Plan struct {
	// DiskBytes is the space that a majority of the voters has for the task.
	DiskBytes int64

	footprint engine.Footprint
	// groupBytes is what a node stores of one group, and taskBytes what it stores for any number of them.
	taskBytes, groupBytes int64
}

// NewPlan returns the plan of a task with the layout, settings and privacy of state, while all voters run.
func NewPlan(state *engine.State, definitionBytes int64, voterCount int, diskBytes int64) Plan {
	footprint := state.GetFootprint()
	shardCount := int64(blob.CountDataShards(voterCount))
	return Plan{diskBytes, footprint, definitionBytes + footprint.TaskBytes/shardCount, footprint.GroupBytes / shardCount}
}

// CountNodeBytes returns the space that each node needs for groupCount groups.
func (p Plan) CountNodeBytes(groupCount int) int64 {
	blobBytes := int64(groupCount)*p.groupBytes + plannedEpochCount*p.footprint.BoundEpochBytes(groupCount, math.MaxInt)
	return p.taskBytes + blobBytes + blobBytes/headroomDivisor
}

// CheckGroupCount returns an error that names both sizes, unless the disks carry groupCount groups.
func (p Plan) CheckGroupCount(groupCount int) error {
	if neededBytes := p.CountNodeBytes(groupCount); neededBytes > p.DiskBytes {
		return fmt.Errorf("%w: a group count of %d needs %d MiB on each node, and %d MiB are left for this task",
			ErrDiskTooSmall, groupCount, (neededBytes-1)>>20+1, max(0, p.DiskBytes>>20))
	}
	return nil
}

// CountMaxGroups returns the largest count that CheckGroupCount accepts, or 0.
func (p Plan) CountMaxGroups() int {
	return sort.Search(maxPlannedGroupCount, func(groupCount int) bool { return p.CountNodeBytes(groupCount+1) > p.DiskBytes })
}
