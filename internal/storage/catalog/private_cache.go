package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
)

// preloadTimeout keeps one group's unreadable blob from failing the downloads of the others.
const preloadTimeout = time.Second

// cacheCurrentModels caches the current models in an order that no request affects,
// so that the latency of a download does not reveal which of them another client requested.
func (s *Store) cacheCurrentModels(ctx context.Context, state *State, encoding api.Encoding) {
	ctx, cancel := context.WithTimeout(ctx, preloadTimeout)
	defer cancel()
	// The preloaded bodies of all encodings must fit in the cache together.
	freeBytes := int(s.bodies.memory.limitBytes / 16)
	for _, stem := range slices.Sorted(maps.Keys(state.releasedModels)) {
		if released := state.releasedModels[stem]; released.isCurrent && freeBytes > 0 && ctx.Err() == nil {
			// A request for this model reports its error.
			model, _ := s.cacheWholeModel(ctx, state, newModelSource(state, released.vector, encoding))
			freeBytes -= cap(model.Body)
		}
	}
}
