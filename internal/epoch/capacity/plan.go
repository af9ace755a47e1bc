package capacity

import (
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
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
	// OmitsHeadroom plans no space for payloads and garbage. The groups, the epochs and an outage still fit.
	OmitsHeadroom bool

	epoch epochDemand
	// taskBytes is what a node stores for any number of groups, and groupBytes what it stores of each while all voters run.
	// outageBytes is what an outage adds to groupBytes.
	taskBytes, groupBytes, outageBytes int64
}

// NewPlan returns the plan of a task with the layout, settings and privacy of state.
func NewPlan(state *engine.State, definitionBytes int64, voterCount int, diskBytes int64) Plan {
	planned := *state
	planned.NodeCount = voterCount
	footprint, dataShardCount := planned.GetFootprint(), blob.CountDataShards(voterCount)
	countGroupBytes := func(dataShardCount int) int64 {
		return countStoredBytes(footprint.GroupBytes, footprint.CountGroupSignatureBytes(), dataShardCount)
	}
	groupBytes := countGroupBytes(dataShardCount)
	// While one of three zones is down, the groups replace about half of their bytes. The checkpoints and the bases take days.
	outageBytes := (countGroupBytes(blob.CountOutageDataShards(voterCount, voterCount-voterCount/3)) - groupBytes) / 2
	baseBytes, _ := catalog.BoundBaseBytes(state)
	groupBytes += baseBytes / int64(dataShardCount)
	return Plan{
		DiskBytes: diskBytes, epoch: *newEpochDemand(&planned, 0),
		taskBytes: definitionBytes + footprint.TaskBytes/int64(dataShardCount), groupBytes: groupBytes, outageBytes: outageBytes,
	}
}

// CountNodeBytes returns the space that each node needs for groupCount groups.
func (p Plan) CountNodeBytes(groupCount int) int64 {
	epoch := p.epoch
	epoch.groupCount = groupCount
	blobBytes := int64(groupCount)*p.groupBytes + plannedEpochCount*epoch.boundEpochBytes(math.MaxInt)
	headroomBytes := blobBytes / headroomDivisor
	if p.OmitsHeadroom {
		headroomBytes = 0
	}
	return p.taskBytes + blobBytes + max(headroomBytes, int64(groupCount)*p.outageBytes)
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

// EstimateUsedBytes returns what a node typically stores of the ledger and of groupCount aged groups, while all voters run.
// Their models share blobs, and most have no buffer, so they take about half of their bound. See journal/disk-plan.md.
func (p Plan) EstimateUsedBytes(groupCount, clientCount int) int64 {
	return store.MaxWALBytes + clientRecordBytes*int64(clientCount) + p.taskBytes + int64(groupCount)*p.groupBytes/2
}

// CountLedgerBytes returns the space that the ledger takes and reserves on each node, beside any Plan.
func CountLedgerBytes(clientCount int) int64 {
	return baseReserveBytes + 2*clientRecordBytes*int64(clientCount)
}

// CountPayloadBytes returns the space at which the limiter admits a load. Its fragments take sealedBytes
// of a node in the open and the sealed epoch, and heldBytes if the seals may hold as many as they choose.
func CountPayloadBytes(sealedBytes, heldBytes float64) int64 {
	neededBytes := sealedBytes / capacityShare
	return int64(min(neededBytes+heldBytes, neededBytes/(1-heldShare)))
}
