// Package sizing estimates the cluster that a load needs. The disk space of the groups is the one by which a cluster
// admits them. The rest follows from the byte counts of the design, with the codes and the schedule that the nodes use.
// journal/sizing.md compares the estimates with measured runs.
package sizing

import (
	"fmt"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/epoch"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/node"
	"github.com/acfl/acfl/internal/storage/catalog"
)

const (
	minNodeCount, zoneCount = 4, 3
	// maxUtilization is the share of a node's processors and link that the load may take while a zone is down.
	maxUtilization = 0.8
	// rowLength is that of a keyboard model's embeddings. Shorter rows enlarge a group's buffer.
	rowLength = 96
	// A step reads and computes about this many exact models at a time.
	stepModelCount = 6
	// A payload or a replaced blob stays for two epochs, and then for half of the 9 s in which garbage is collected.
	recordLifetimeSeconds = 2*2 + 9.0/2
	memoryStepBytes       = 256 << 20
	// These are the least memory that docs/operations.md asks for.
	baseMemoryBytes, memoryBytesPerParameter = 1280 << 20, 100
)

// Load is the peak load of one task that is neither private nor audited. Its groups' sizes follow Zipf's law.
type Load struct {
	ParameterCount, GroupCount, ClientCount int
	UploadsPerSecond                        float64
	// UploadBytes is the size of an update, and DownloadBytes that of all models that are downloaded for each update.
	// 0 selects the typical size in the client libraries' default encoding.
	UploadBytes, DownloadBytes float64
}

// Estimate is what each of NodeCount nodes needs.
type Estimate struct {
	NodeCount int  `json:"node_count"`
	Disk      Disk `json:"disk"`
	// MemoryBytes is the value for limits.memory_bytes.
	MemoryBytes int64 `json:"memory_bytes"`
	AllUp       Usage `json:"all_up"`
	ZoneDown    Usage `json:"zone_down"`
}

// Disk is the space that a node needs, with a zone down and with each group's complete history.
type Disk struct {
	TotalBytes   int64 `json:"total_bytes"`
	LedgerBytes  int64 `json:"ledger_bytes"`
	GroupBytes   int64 `json:"group_bytes"`
	PayloadBytes int64 `json:"payload_bytes"`
	// UsedBytes is the part that is in use while all nodes run. The rest is for outages and for the reserve.
	UsedBytes int64 `json:"used_bytes"`
}

// Estimator sizes clusters for one Load.
type Estimator struct {
	Load
	state *engine.State
}

// NewEstimator validates load.
func NewEstimator(load Load) (*Estimator, error) {
	settings := grouping.DefaultConfig()
	settings.InitialSeeds, settings.MaxGroups = 1, load.GroupCount
	isValidSize := func(value float64) bool { return value >= 0 && value <= maxBodyBytes }
	switch {
	case load.ParameterCount < 1 || load.ParameterCount > task.MaxParameterCount:
		return nil, fmt.Errorf("the parameter count is %d, expected 1 to %d", load.ParameterCount, task.MaxParameterCount)
	case settings.Validate() != nil:
		return nil, fmt.Errorf("the group count is %d: %w", load.GroupCount, settings.Validate())
	case load.ClientCount < 1 || load.ClientCount > maxClientCount:
		return nil, fmt.Errorf("the client count is %d, expected 1 to %d", load.ClientCount, maxClientCount)
	case !(load.UploadsPerSecond > 0 && load.UploadsPerSecond <= maxUploadsPerSecond):
		return nil, fmt.Errorf("the rate is %v, expected above 0 and at most %d", load.UploadsPerSecond, maxUploadsPerSecond)
	case !isValidSize(load.UploadBytes) || !isValidSize(load.DownloadBytes):
		return nil, fmt.Errorf("the upload and download sizes are %v and %v bytes, expected 0 to %d",
			load.UploadBytes, load.DownloadBytes, maxBodyBytes)
	}
	load.setDefaultSizes()
	model := make(engine.Values, load.ParameterCount)
	layout := engine.Layout{
		ParameterCount: len(model), SignatureSize: task.DefaultSignatureSize, Geometry: &tensor.Geometry{Length: len(model)},
	}
	layout.Geometry.AddTensor(0, []int{max(1, len(model)/rowLength), min(len(model), rowLength)}, model)
	return &Estimator{load, engine.NewState(settings, layout, model, 1)}, nil
}

func (l Load) isPacked() bool { return l.ParameterCount >= client.MinPackedParameterCount }

// SelectCluster returns the estimate for the smallest even number of nodes that carries the load with a zone down.
func (e *Estimator) SelectCluster(coreCount, linkBytesPerSecond float64) (Estimate, error) {
	var estimate Estimate
	for nodeCount := minNodeCount; nodeCount <= consensus.MaxMemberCount; nodeCount += 2 {
		estimate = e.EstimateCluster(nodeCount)
		if usage := estimate.ZoneDown; usage.CoreCount <= maxUtilization*coreCount &&
			usage.SentBytesPerSecond <= maxUtilization*linkBytesPerSecond {
			return estimate, nil
		}
	}
	return estimate, fmt.Errorf("even with the limit of %d nodes, each needs %.1f cores and a link of %.0f MB/s", estimate.NodeCount,
		estimate.ZoneDown.CoreCount/maxUtilization, estimate.ZoneDown.SentBytesPerSecond/maxUtilization/1e6)
}

// EstimateCluster takes a nodeCount from 1 to consensus.MaxMemberCount.
func (e *Estimator) EstimateCluster(nodeCount int) Estimate {
	// Fewer than five nodes each need their own zone.
	lostCount := min((nodeCount+zoneCount-1)/zoneCount, (nodeCount-1)/2)
	estimate := Estimate{
		NodeCount: nodeCount, AllUp: e.estimateUsage(nodeCount, nodeCount), ZoneDown: e.estimateUsage(nodeCount, nodeCount-lostCount),
	}

	// Smaller caches than the default's are enough while they cause no further traffic.
	shareBytes := max(estimate.ZoneDown.payloadCacheBytes,
		float64(e.GroupCount)*e.countReleasedBodyBytes(), stepModelCount*4*float64(e.ParameterCount))
	minBytes := baseMemoryBytes + memoryBytesPerParameter*int64(e.ParameterCount)
	estimate.MemoryBytes = (minBytes + memoryStepBytes - 1) / memoryStepBytes * memoryStepBytes
	for estimate.MemoryBytes < config.DefaultMemoryBytes && node.ComputeMemoryShareBytes(estimate.MemoryBytes) < int64(shareBytes) {
		estimate.MemoryBytes += memoryStepBytes
	}

	// A task's file has the initial model and its signature scales.
	plan := capacity.NewPlan(e.state, catalog.RoundDefinitionBytes(8*e.ParameterCount), nodeCount, 0)
	disk := &estimate.Disk
	disk.LedgerBytes, disk.GroupBytes = capacity.CountLedgerBytes(e.ClientCount), plan.CountNodeBytes(e.GroupCount)
	disk.PayloadBytes = capacity.CountPayloadBytes(estimate.ZoneDown.payloadRate*epoch.MaxPayloadLifetime.Seconds(),
		estimate.ZoneDown.heldBytes)
	disk.TotalBytes = disk.LedgerBytes + disk.GroupBytes + disk.PayloadBytes
	disk.UsedBytes = plan.EstimateUsedBytes(e.GroupCount, e.ClientCount) +
		int64(estimate.AllUp.heldBytes+(estimate.AllUp.payloadRate+estimate.AllUp.blobRate)*recordLifetimeSeconds)
	return estimate
}
