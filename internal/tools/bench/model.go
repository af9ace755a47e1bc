package bench

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// syntheticModel is the model of the benchmark's task, and the source of its deltas.
type syntheticModel interface {
	getShapes() map[string][]int
	// drawInitialModel depends only on the parameter count, so that shards and repeated runs share the task.
	drawInitialModel() client.Parameters
	// countDeltaPairs returns the size of the pool. Encoding a delta for each upload would cost more than sending it.
	countDeltaPairs() int
	drawDelta(random *rand.Rand) client.Parameters
}

func newSyntheticModel(config Config) syntheticModel {
	if config.DeltaBits > 0 {
		return newKeyboardModel(config.ParameterCount, config.DeltaBits)
	}
	return decayingModel{config.ParameterCount}
}

func (w *workload) encodeTask() ([]byte, error) {
	var privacy *api.PrivacyOptions
	if w.config.PrivacyWindowSeconds > 0 {
		// The work does not depend on epsilon. With the largest one, the models change even in short windows.
		privacy = &api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6, WindowSeconds: w.config.PrivacyWindowSeconds}
	}
	return client.EncodeTask(client.TaskSpec{
		Parameters: w.model.drawInitialModel(),
		Shapes:     w.model.getShapes(),
		Options: api.TaskOptions{
			SignatureSize: w.config.SignatureSize, ClientConfig: json.RawMessage(`{"purpose":"acfl bench"}`), Privacy: privacy,
		},
	})
}

// encodeDeltas returns deltas in pairs of opposite sign, so that the models do not drift in one direction.
func (w *workload) encodeDeltas(cluster *client.Cluster) ([]*client.EncodedDelta, error) {
	// Each goroutine holds a whole model.
	const concurrency = 4
	deltas := make([]*client.EncodedDelta, 2*w.model.countDeltaPairs())
	var group errgroup.Group
	group.SetLimit(concurrency)
	for pairIndex := range len(deltas) / 2 {
		group.Go(func() (err error) {
			delta := w.model.drawDelta(rand.New(rand.NewPCG(w.config.Seed, uint64(1+pairIndex))))
			if deltas[2*pairIndex], err = cluster.EncodeDelta(delta); err == nil {
				deltas[2*pairIndex+1], err = cluster.EncodeDelta(scaleParameters(-1, delta))
			}
			return err
		})
	}
	return deltas, group.Wait()
}

// drawParameters returns normal values, in the order of the tensors' names.
func drawParameters(random *rand.Rand, shapes map[string][]int, deviation float64) client.Parameters {
	parameters := client.Parameters{}
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		parameters[name] = tensor.DrawNormal(random, tensor.CountElements(shapes[name]), deviation)
	}
	return parameters
}

// scaleParameters modifies and returns parameters.
func scaleParameters(factor float32, parameters client.Parameters) client.Parameters {
	for _, values := range parameters {
		tensor.Scale(factor, values)
	}
	return parameters
}

// decayingModel has two matrices and a bias, like a next-token model. The rows of its deltas decay like those of
// an embedding, so that a packed delta of 1.4 million parameters has the size of a real LSTM's.
type decayingModel struct{ parameterCount int }

// decayingRowLength sets the number of I8 scales.
const decayingRowLength = 48

func (m decayingModel) getShapes() map[string][]int {
	rowCount := m.parameterCount / (2*decayingRowLength + 1)
	shapes := map[string][]int{"bias": {m.parameterCount - 2*rowCount*decayingRowLength}}
	if rowCount > 0 {
		shapes["embedding"], shapes["output"] = []int{rowCount, decayingRowLength}, []int{rowCount, decayingRowLength}
	}
	return shapes
}

// drawInitialModel makes each row a few times as large as its deltas, so that all rows change noticeably.
func (m decayingModel) drawInitialModel() client.Parameters {
	return scaleParameters(4, m.drawDelta(rand.New(rand.NewPCG(0, 0))))
}

func (decayingModel) countDeltaPairs() int { return 8 }

func (m decayingModel) drawDelta(random *rand.Rand) client.Parameters {
	const maxDeviation = 0.1
	delta := drawParameters(random, m.getShapes(), maxDeviation)
	for _, values := range delta {
		for rowIndex, row := range slices.Collect(slices.Chunk(values, decayingRowLength)) {
			tensor.Scale(float32(1/(1+float64(rowIndex)/4)), row)
		}
	}
	return delta
}
