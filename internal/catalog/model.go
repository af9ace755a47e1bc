package catalog

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/blob"
	"github.com/acfl/acfl/internal/ledger/ledgerpb"
)

// encodedModel caches the reply bodies of one served model, for as long as some group serves it.
type encodedModel struct {
	// lock guards bodies. It is not a mutex because its holder may wait for a peer.
	lock   *semaphore.Weighted
	bodies map[api.Encoding]api.Model
}

func newEncodedModel() *encodedModel {
	return &encodedModel{lock: semaphore.NewWeighted(1), bodies: map[api.Encoding]api.Model{}}
}

// GetServedModel returns the model that clients of group, a group of state, receive.
func (s *Store) GetServedModel(ctx context.Context, state *State, group *ledgerpb.Seed, encoding api.Encoding) (api.Model, error) {
	cached := state.servedModels[blob.Digest(group.ServedModel)]
	if err := cached.lock.Acquire(ctx, 1); err != nil {
		return api.Model{}, err
	}
	defer cached.lock.Release(1)
	model, found := cached.bodies[encoding]
	if !found {
		var err error
		if model, err = s.encodeModel(ctx, state, group.ServedModel, encoding); err != nil {
			return api.Model{}, err
		}
		cached.bodies[encoding] = model
	}
	model.Group, model.Version = group.Id, state.GetVersion()
	return model, nil
}

// GetWorkingModel returns the model of group that holds every applied update.
func (s *Store) GetWorkingModel(ctx context.Context, state *State, group *ledgerpb.Seed) (api.Model, error) {
	model, err := s.encodeModel(ctx, state, group.WorkingModel, api.EncodingF32)
	model.Group, model.Version = group.Id, state.GetVersion()
	return model, err
}

func (s *Store) encodeModel(ctx context.Context, state *State, digest []byte, encoding api.Encoding) (api.Model, error) {
	parameters, err := s.ReadVector(ctx, digest)
	if err != nil {
		return api.Model{}, err
	}
	body, err := state.Task.EncodeModel(parameters, encoding)
	return api.Model{ETag: fmt.Sprintf(`"%x-%s"`, digest[:16], encoding), Body: body}, err
}
