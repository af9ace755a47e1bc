package sizing

import (
	"cmp"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/node"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/quorum"
)

// These bounds on a Load only keep the arithmetic within its types.
const maxClientCount, maxUploadsPerSecond, maxBodyBytes = 2_000_000_000, 1_000_000, 1 << 30

// The sizes of packed bodies, in bytes for each parameter. See docs/encodings.md and docs/benchmark.md.
const (
	packedUploadBytes = 1.0 / 8
	packedModelBytes  = 3.2 / 8
	// A returning phone gets a difference of 1.5 bits. New phones, evaluations and phones that do not upload add a third.
	packedDownloadBytes = 2.0 / 8
	// A release leads to the bodies of a whole model, of a trial's points, and of their differences.
	releasedBodyCount = 4
	// compressedShare is what Zstandard leaves of a packed upload.
	compressedShare = 0.75
)

// The processor time, in seconds of one core of a server, summed over the nodes. These two are fitted to runs.
const (
	// secondsPerUpload includes the check-ins, the TLS handshakes and the ledger.
	secondsPerUpload   = 5e-3
	secondsPerSentByte = 14e-9
)

// Usage is the mean use of each running node.
type Usage struct {
	RunningCount       int     `json:"running_node_count"`
	CoreCount          float64 `json:"busy_core_count"`
	SentBytesPerSecond float64 `json:"sent_bytes_per_second"`
	// PeerBytesPerSecond is the part of SentBytesPerSecond that goes to other nodes. The rest is downloads.
	PeerBytesPerSecond float64 `json:"peer_bytes_per_second"`

	// The rates are the bytes that the node stores a second. heldBytes are its fragments of the held updates.
	payloadRate, blobRate, heldBytes, payloadCacheBytes float64
}

func (l *Load) setDefaultSizes() {
	uploadBytes, downloadBytes := float64(l.ParameterCount), float64(l.ParameterCount)
	if l.isPacked() {
		uploadBytes, downloadBytes = packedUploadBytes*uploadBytes, packedDownloadBytes*downloadBytes
	}
	l.UploadBytes, l.DownloadBytes = cmp.Or(l.UploadBytes, uploadBytes+task.DefaultSignatureSize), cmp.Or(l.DownloadBytes, downloadBytes)
}

// countReleasedBodyBytes returns the bytes that each node fetches from a group's encoder, and caches, for one release.
func (l Load) countReleasedBodyBytes() float64 {
	if !l.isPacked() {
		return 0
	}
	return releasedBodyCount * packedModelBytes * float64(l.ParameterCount)
}

// listUpdateRates returns the updates a second of each group.
func (l Load) listUpdateRates() []float64 {
	rates, weightSum := make([]float64, l.GroupCount), 0.0
	for index := range rates {
		weightSum += 1 / float64(index+1)
	}
	for index := range rates {
		rates[index] = l.UploadsPerSecond / float64(index+1) / weightSum
	}
	return rates
}

func (e *Estimator) estimateUsage(nodeCount, runningCount int) Usage {
	running, modelBytes, rates := float64(runningCount), 4*float64(e.ParameterCount), e.listUpdateRates()
	// A node is itself one of the receivers of its fragments, sums and blobs.
	remoteShare := (running - 1) / running
	downloadRate, uploadRate := e.UploadsPerSecond*e.DownloadBytes, e.UploadsPerSecond*e.UploadBytes

	dataShardCount, storageNodeCount := quorum.EstimateCode(nodeCount, runningCount, false)
	payloadShare := 1.0
	if (downloadRate+uploadRate*float64(storageNodeCount-1)/float64(dataShardCount))/running > transport.HeavyBytesPerSecond {
		dataShardCount, storageNodeCount = quorum.EstimateCode(nodeCount, runningCount, true)
		if e.isPacked() {
			payloadShare = compressedShare
		}
	}
	fragmentShare := payloadShare / float64(dataShardCount)
	peerRate := uploadRate * fragmentShare * float64(storageNodeCount-1)

	state := *e.state
	state.NodeCount = nodeCount
	stepRates, cacheBytes := epoch.SteadyLoad{
		UpdateRates: rates, ModelBytes: modelBytes, BodyBytes: e.UploadBytes, Interval: config.DefaultEpochInterval,
		RetireAfterSeconds: state.Pool.GetConfig().RetireAfterSeconds, MaxSteps: float64(state.GetFootprint().CountMaxSteps(len(rates))),
		PayloadCacheBytes: running * float64(node.ComputeMemoryShareBytes(config.DefaultMemoryBytes)),
	}.EstimateSteps()
	_, baseBytes := catalog.BoundBaseBytes(&state)
	releaseBytes := float64(state.GetFootprint().CountReleaseBytes()) + min(float64(baseBytes), packedModelBytes*float64(e.ParameterCount))
	blobCopyCount := running / float64(blob.CountOutageDataShards(nodeCount, runningCount))
	blobRate := 0.0
	for index, stepRate := range stepRates {
		blobRate += stepRate * releaseBytes * blobCopyCount / running
		// Each ingress sends the group's owner its payloads or their sum, whichever is smaller.
		peerRate += remoteShare * min(rates[index]*e.UploadBytes*payloadShare, stepRate*running*modelBytes)
		// The owner fetches the vectors that it replaces, and sends the fragments of the new ones.
		peerRate += remoteShare * stepRate * releaseBytes * (1 + blobCopyCount)
		peerRate += remoteShare * min(rates[index]*e.DownloadBytes, stepRate*running*e.countReleasedBodyBytes())
	}

	storedShare := fragmentShare * float64(storageNodeCount) / running
	return Usage{
		RunningCount:       runningCount,
		CoreCount:          (secondsPerUpload*e.UploadsPerSecond + secondsPerSentByte*(peerRate+downloadRate)) / running,
		SentBytesPerSecond: (peerRate + downloadRate) / running, PeerBytesPerSecond: peerRate / running,
		payloadRate: uploadRate * storedShare, blobRate: blobRate,
		heldBytes: cacheBytes * storedShare, payloadCacheBytes: cacheBytes / running,
	}
}
