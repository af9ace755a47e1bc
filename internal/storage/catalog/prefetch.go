package catalog

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
)

// parallelPrefetchCount lets several encoders work for a node at once, without a burst on its link.
const parallelPrefetchCount = 4

// packServedModels caches the packed bodies of the heads that are new since its last success, if clients ask for that
// encoding by default. The first check-in of each release on each node would otherwise wait, and those are over 1% of all.
func (s *Store) packServedModels(ctx context.Context, state *State) error {
	if state.Task.ParameterCount < client.MinPackedParameterCount {
		return nil
	}
	previous := s.bodies.prefetchedView.Load()
	var fetches errgroup.Group
	fetches.SetLimit(parallelPrefetchCount)
	for _, seed := range state.View.Catalog.Seeds {
		if seed.Spare || previous != nil && bytes.Equal(previous.FindSeed(seed.Id).GetServedModel(), seed.ServedModel) {
			continue
		}
		fetches.Go(func() error {
			_, err := s.GetServedModel(ctx, state, seed, api.EncodingPacked)
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	s.bodies.prefetchedView.Store(state.View)
	return nil
}
