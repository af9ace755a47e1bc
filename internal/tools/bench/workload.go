package bench

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// One client in busyClientDivisor is busy, and the busy ones send busyTrafficShare of the updates.
	busyClientDivisor = 5
	busyTrafficShare  = 0.7

	// centroidDistance is the typical distance of two groups, in standard deviations of a
	// signature's noise along the axis between them. At the default signature size,
	// a centroid is then about as long as the noise.
	centroidDistance = 100
	// windowCount is the number of offsets into the table of noise.
	windowCount = 1 << 17
)

// workload generates synthetic clients with no per-client state. Noise is a window into a
// precomputed table, since drawing it would cost more than sending it.
type workload struct {
	model     syntheticModel
	centroids [][]float32
	// groupThresholds are the cumulative Zipf shares of the groups.
	groupThresholds []float64
	signatureNoise  []float32
	config          Config
}

func newWorkload(config Config) *workload {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	// The noise of a signature has unit length: half of its variance is the client's, half the check-in's.
	deviation := 1 / math.Sqrt(2*float64(config.SignatureSize))
	w := &workload{
		config:         config,
		model:          newSyntheticModel(config),
		signatureNoise: tensor.DrawNormal(random, windowCount+config.SignatureSize, deviation),
	}
	total := 0.0
	for rank := range config.GroupCount {
		w.centroids = append(w.centroids, tensor.DrawNormal(random, config.SignatureSize,
			deviation*centroidDistance/math.Sqrt(float64(config.SignatureSize))))
		total += 1 / float64(rank+1)
		w.groupThresholds = append(w.groupThresholds, total)
	}
	if share := config.LargestGroupShare; share > 0 {
		// The first group has a weight of 1, and the others have the rest of total.
		for rank := range w.groupThresholds {
			w.groupThresholds[rank] += (total-1)*share/(1-share) - 1
		}
	}
	return w
}

// selectCommunity returns the hidden group at a quantile of the clients of the first groupCount groups.
func (w *workload) selectCommunity(quantile float64, groupCount int) int {
	community, _ := slices.BinarySearch(w.groupThresholds, quantile*w.groupThresholds[groupCount-1])
	return community
}

// getPhone returns the client with the given index among those of all shards.
func (w *workload) getPhone(index int) phone {
	quantile := rand.New(rand.NewPCG(w.config.Seed, mixBits(uint64(index)))).Float64()
	return phone{FormatClientID(index), uint64(index), w.selectCommunity(quantile, w.config.countActiveGroups())}
}

// drawSignature returns a new signature of p.
func (w *workload) drawSignature(p phone) []float32 {
	traits := rand.New(rand.NewPCG(w.config.Seed, mixBits(p.traitSeed)))
	traits.Uint64() // getPhone uses the first value.
	signature := slices.Clone(w.centroids[p.community])
	// Two windows for each client make it unlikely that any two of millions have the same noise.
	tensor.Axpy(math.Sqrt2/2, w.signatureNoise[traits.IntN(windowCount):][:len(signature)], signature)
	tensor.Axpy(math.Sqrt2/2, w.signatureNoise[traits.IntN(windowCount):][:len(signature)], signature)
	tensor.Axpy(1, w.signatureNoise[rand.N(windowCount):][:len(signature)], signature)
	return signature
}

// drawClient returns an index below clientCount under the 20/70 distribution.
func drawClient(clientCount int) int {
	busyCount := clientCount / busyClientDivisor
	if rand.Float64() < busyTrafficShare {
		return rand.N(busyCount)
	}
	return busyCount + rand.N(clientCount-busyCount)
}

// mixBits hashes x to a well-distributed value.
func mixBits(x uint64) uint64 {
	return rand.NewPCG(x, ^x).Uint64()
}
