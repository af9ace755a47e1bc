package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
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
	// Row i of a delta has the deviation maxDeltaDeviation * (1 + i/4)^-rowDecayExponent, like the rows of an embedding.
	// The exponent gives a packed delta of 1.4 million parameters the size of a real LSTM's; see docs/encodings.md.
	maxDeltaDeviation, rowDecayExponent = 0.1, 1.0
	// deltaCount is the number of distinct deltas. Encoding one for each upload would cost more than sending it.
	deltaCount = 16
	// rowLength is the width of the model's matrices, which sets the number of I8 scales.
	rowLength = 48
	// windowCount is the number of offsets into the table of noise.
	windowCount = 1 << 17
)

// workload generates synthetic clients with no per-client state. Noise is a window into a
// precomputed table, since drawing it would cost more than sending it.
type workload struct {
	shapes    map[string][]int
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
		shapes:         computeShapes(config.ParameterCount),
		signatureNoise: tensor.DrawNormal(random, windowCount+config.SignatureSize, deviation),
	}
	total := 0.0
	for rank := range config.GroupCount {
		w.centroids = append(w.centroids, tensor.DrawNormal(random, config.SignatureSize, deviation*centroidDistance/math.Sqrt(float64(config.SignatureSize))))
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

// computeShapes splits parameterCount into two matrices and a bias, like a next-token model.
func computeShapes(parameterCount int) map[string][]int {
	rowCount := parameterCount / (2*rowLength + 1)
	shapes := map[string][]int{"bias": {parameterCount - 2*rowCount*rowLength}}
	if rowCount > 0 {
		shapes["embedding"], shapes["output"] = []int{rowCount, rowLength}, []int{rowCount, rowLength}
	}
	return shapes
}

// encodeTask returns a task that depends only on the model's size, so that shards and repeated runs share it.
func (w *workload) encodeTask() ([]byte, error) {
	// Each row is a few times as large as its deltas. So all rows change noticeably, and a packed model has a realistic size.
	const initialMultiple = 4
	values := w.drawDelta(rand.New(rand.NewPCG(0, 0)))
	tensor.Scale(initialMultiple, values)
	var privacy *api.PrivacyOptions
	if w.config.PrivacyWindowSeconds > 0 {
		// The work does not depend on epsilon. With the largest one, the models change even in short windows.
		privacy = &api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6, WindowSeconds: w.config.PrivacyWindowSeconds}
	}
	return client.EncodeTask(client.TaskSpec{
		Parameters: w.splitParameters(values),
		Shapes:     w.shapes,
		Options:    api.TaskOptions{SignatureSize: w.config.SignatureSize, ClientConfig: json.RawMessage(`{"purpose":"acfl bench"}`), Privacy: privacy},
	})
}

func (w *workload) splitParameters(values []float32) client.Parameters {
	parameters := make(client.Parameters, len(w.shapes))
	for _, name := range []string{"bias", "embedding", "output"} {
		if shape, found := w.shapes[name]; found {
			length := tensor.CountElements(shape)
			parameters[name], values = values[:length], values[length:]
		}
	}
	return parameters
}

// encodeDeltas returns deltas in pairs of opposite sign, so that the models do not drift in one direction.
func (w *workload) encodeDeltas(cluster *client.Cluster) (_ []*client.EncodedDelta, err error) {
	random, deltas := rand.New(rand.NewPCG(w.config.Seed, 1)), make([]*client.EncodedDelta, deltaCount)
	var values []float32
	for index := range deltas {
		if tensor.Scale(-1, values); index%2 == 0 {
			values = w.drawDelta(random)
		}
		if deltas[index], err = cluster.EncodeDelta(w.splitParameters(values)); err != nil {
			return nil, err
		}
	}
	return deltas, nil
}

func (w *workload) drawDelta(random *rand.Rand) []float32 {
	delta := tensor.DrawNormal(random, w.config.ParameterCount, maxDeltaDeviation)
	for _, values := range w.splitParameters(delta) {
		for rowIndex, row := range slices.Collect(slices.Chunk(values, rowLength)) {
			tensor.Scale(float32(math.Pow(1+float64(rowIndex)/4, -rowDecayExponent)), row)
		}
	}
	return delta
}

// drawSignature returns a new signature of the client with the given global index, and its hidden group.
func (w *workload) drawSignature(clientIndex int) (signature []float32, group int) {
	traits := rand.New(rand.NewPCG(w.config.Seed, mixBits(uint64(clientIndex))))
	group, _ = slices.BinarySearch(w.groupThresholds, traits.Float64()*w.groupThresholds[len(w.groupThresholds)-1])
	signature = slices.Clone(w.centroids[group])
	// Two windows for each client make it unlikely that any two of millions have the same noise.
	tensor.Axpy(math.Sqrt2/2, w.signatureNoise[traits.IntN(windowCount):][:len(signature)], signature)
	tensor.Axpy(math.Sqrt2/2, w.signatureNoise[traits.IntN(windowCount):][:len(signature)], signature)
	tensor.Axpy(1, w.signatureNoise[rand.N(windowCount):][:len(signature)], signature)
	return signature, group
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
