package coordinator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// GetGroupModel returns the served model of a group. For a merged or retired group it returns only the final successor's ID.
func (c *Coordinator) GetGroupModel(ctx context.Context, id uint64, encoding api.Encoding) (api.Model, error) {
	state, group, err := c.readGroup(ctx, id)
	if err != nil || group.Id != id {
		return api.Model{Group: group.GetId()}, err
	}
	return c.Catalog.GetServedModel(ctx, state, group, encoding)
}

// GetNamedModel is catalog.Store.GetNamedModel. Another node may have issued the name, so
// a node that does not find it looks again in a linearizable state.
func (c *Coordinator) GetNamedModel(ctx context.Context, name, baseName string) (api.Model, error) {
	loaded, model, err := c.Catalog.GetLoaded(), api.Model{}, error(nil)
	if loaded != nil {
		if model, err = c.Catalog.GetNamedModel(ctx, loaded, name, baseName); err == nil && model.Body != nil {
			return model, nil
		}
	}
	state, readErr := c.readState(ctx)
	if readErr != nil {
		return api.Model{}, readErr
	}
	if state == loaded && err == nil {
		return model, nil
	}
	return c.Catalog.GetNamedModel(ctx, state, name, baseName)
}

// GetWorkingModel is GetGroupModel for the model that holds every applied update.
func (c *Coordinator) GetWorkingModel(ctx context.Context, id uint64) (api.Model, error) {
	state, group, err := c.readGroup(ctx, id)
	if err != nil || group.Id != id {
		return api.Model{Group: group.GetId()}, err
	}
	return c.Catalog.GetWorkingModel(ctx, state, group)
}

// GetPublicModel is GetGroupModel with the running statistics that may be published.
func (c *Coordinator) GetPublicModel(ctx context.Context, id uint64, encoding api.Encoding) (api.Model, error) {
	state, group, err := c.readGroup(ctx, id)
	if err != nil || group.Id != id {
		return api.Model{Group: group.GetId()}, err
	}
	return c.Catalog.GetPublicModel(ctx, state, group, encoding)
}

// GetCandidateModel is GetGroupModel for the model that the optimizer steps.
func (c *Coordinator) GetCandidateModel(ctx context.Context, id uint64) (api.Model, error) {
	state, group, err := c.readGroup(ctx, id)
	if err != nil || group.Id != id {
		return api.Model{Group: group.GetId()}, err
	}
	return c.Catalog.GetCandidateModel(ctx, state, group)
}

func (c *Coordinator) readGroup(ctx context.Context, id uint64) (*catalog.State, *ledgerpb.Seed, error) {
	state, err := c.readState(ctx)
	if err != nil {
		return nil, nil, err
	}
	group := state.View.ResolveGroup(id)
	if group == nil {
		return nil, nil, api.NewProblem(api.CodeGroupNotFound, "group %d does not exist", id)
	}
	return state, group, nil
}

// referencePollInterval is the time between two checks of whether the catalog has decoded the task.
const referencePollInterval = time.Second

// GetReference returns the reference model's trainable tensors, with the buckets and weights of the signature.
// They never change, but the task's name can pass to another task, so the read is linearizable.
func (c *Coordinator) GetReference(ctx context.Context, form api.ReferenceForm) (api.Model, error) {
	state, err := c.readState(ctx)
	if err != nil {
		return api.Model{}, err
	}
	return c.cacheReference(state.Task, form), nil
}

// prepareReference encodes the form that the client libraries request, since that can exceed a proxy's read timeout.
func (c *Coordinator) prepareReference(ctx context.Context) {
	for syncutil.Sleep(ctx, referencePollInterval) {
		if state := c.Catalog.GetLoaded(); state != nil {
			// The encoding cannot be canceled, and must not delay a shutdown.
			go c.cacheReference(state.Task, api.ReferenceCompressed)
			return
		}
	}
}

func (c *Coordinator) cacheReference(definition *task.Task, form api.ReferenceForm) api.Model {
	getReference, _ := c.references.LoadOrStore(form, sync.OnceValue(func() api.Model {
		body, name := definition.EncodeReference(form), definition.ID
		if form != api.ReferencePlain {
			name += "-" + string(form)
		}
		if form == api.ReferenceCompressed {
			// Another release of the compressor can write other bytes, to which a range must not be appended.
			name += fmt.Sprintf("-%.8x", sha256.Sum256(body))
		}
		return api.Model{ETag: `"` + name + `"`, Body: body}
	}))
	return getReference.(func() api.Model)()
}

// GetGraph returns the task's gradient graph.
func (c *Coordinator) GetGraph(ctx context.Context) (api.Model, error) {
	state, err := c.readState(ctx)
	if err != nil {
		return api.Model{}, err
	}
	if state.Task.GraphFile == nil {
		return api.Model{}, api.NewProblem(api.CodeNotFound, "task %q has no graph; create it with acfl task create --graph", c.TaskName)
	}
	return api.Model{ETag: `"` + state.Task.ID + `+graph"`, Body: state.Task.Graph}, nil
}

// AddFrozenTensors is task.Task.AddFrozenTensors for the coordinator's task.
func (c *Coordinator) AddFrozenTensors(ctx context.Context, body []byte) ([][]byte, error) {
	state, err := c.getLocalState(ctx, 0)
	if err != nil {
		return nil, err
	}
	return state.Task.AddFrozenTensors(body)
}
