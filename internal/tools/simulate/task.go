package simulate

import (
	"fmt"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/tools/simulate/model"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// SignatureSize is the length of simulated clients' signatures.
const SignatureSize = task.DefaultSignatureSize

// encodeTask returns the body of PUT /v1/task.
func encodeTask(w *workload.Workload, privacy *api.PrivacyOptions) ([]byte, error) {
	shapes := map[string][]int{}
	for _, t := range w.Tensors {
		shapes[t.Name] = t.Shape
	}
	return client.EncodeTask(client.TaskSpec{
		Parameters: nameParameters(w.Tensors, w.InitialParameters), Shapes: shapes,
		SignatureScales: nameParameters(w.Tensors, w.SignatureScales), Options: api.TaskOptions{Privacy: privacy},
	})
}

// nameParameters returns views of values.
func nameParameters(tensors []model.Tensor, values []float32) client.Parameters {
	parameters := make(client.Parameters, len(tensors))
	for _, t := range tensors {
		parameters[t.Name], values = values[:t.CountElements()], values[t.CountElements():]
	}
	return parameters
}

// parseTask returns the task that a cluster derives from w. Its sketch, and so every signature,
// is the same with every backend.
func parseTask(w *workload.Workload) (*task.Task, error) {
	body, err := encodeTask(w, nil)
	if err != nil {
		return nil, fmt.Errorf("encode task: %w", err)
	}
	created, _, err := task.ParseNew(body)
	return created, err
}
