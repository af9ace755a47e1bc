package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
)

const (
	// maxPreloadBytes lets the preloaded bodies of all encodings fit in the cache together.
	maxPreloadBytes = maxServedBodyBytes / 8
	// preloadTimeout keeps one group's unreadable blob from failing the downloads of the others.
	preloadTimeout = time.Second
)

// cacheCurrentModels caches the current models in an order that no request affects,
// so that the latency of a download does not reveal which of them another client requested.
func (s *Store) cacheCurrentModels(ctx context.Context, state *State, encoding api.Encoding) {
	ctx, cancel := context.WithTimeout(ctx, preloadTimeout)
	defer cancel()
	freeBytes := maxPreloadBytes
	for _, stem := range slices.Sorted(maps.Keys(state.releasedModels)) {
		if released := state.releasedModels[stem]; released.isCurrent && freeBytes > 0 && ctx.Err() == nil {
			// A request for this model reports its error.
			source := newModelSource(state, released.vector, encoding)
			model, _ := s.cacheWholeModel(ctx, state, source)
			if freeBytes -= cap(model.Body); model.IsPacked {
				unchanged, _ := s.cacheUnchangedModel(ctx, state, source)
				freeBytes -= cap(unchanged.Body)
			}
		}
	}
}

// encodePrivateDifference uses no cached body, since there are too many pairs of models to cache them all.
// It returns nil if base is not packed, or the budget does not cover the encodings of both the base and the difference.
func (s *Store) encodePrivateDifference(ctx context.Context, state *State, source, base modelSource) ([]byte, error) {
	if base.encoding != api.EncodingPacked || !s.bodies.admitDifference(2*state.Task.ParameterCount) {
		return nil, nil
	}
	baseBody, err := s.encodeModel(ctx, state, base, "", nil)
	if err != nil {
		return nil, err
	}
	return s.encodeModel(ctx, state, source, base.name, baseBody)
}
