package catalog

import (
	"context"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// createPrivateState returns a state with two served models, and their names.
func createPrivateState(encoding api.Encoding) (state *State, requested, other string) {
	state = &State{
		State: &engine.State{Privacy: &privacy.Mechanism{}},
		View:  &ledger.View{Control: &ledgerpb.Control{Task: &ledgerpb.Task{Id: "private"}}},
		Task: require.Value(
			task.Parse(require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {0}}})))),
		releasedModels: map[string]releasedModel{},
	}
	addServedModel := func(fraction float32) (name string) {
		model := engine.Point{
			From: engine.Values{0}, To: engine.Values{1}, Fraction: fraction,
			Geometry: &tensor.Geometry{Length: 1}, Reference: []float32{0},
		}
		state.releasedModels[formatNameStem(state, model)] = releasedModel{vector: model, isCurrent: true}
		return state.FormatModelName(model, encoding)
	}
	return state, addServedModel(0.25), addServedModel(0.5)
}

// A cached body is served without an encoding, so the latency of a download reveals the cache's content.
func TestPrivateModelCacheDoesNotRevealRequestedGroup(t *testing.T) {
	state, requested, other := createPrivateState(api.EncodingF32)
	store := &Store{bodies: newBodyCache(NewBodyMemory(1 << 30))}
	require.Value(store.GetNamedModel(t.Context(), state, requested, ""))
	_, isRequestedCached := store.bodies.findBody(bodyKey{name: requested})
	_, isOtherCached := store.bodies.findBody(bodyKey{name: other})
	require.True(t, isRequestedCached == isOtherCached, "only the model that a client requested is cached")
}

func TestPrivateModelCacheDoesNotRevealRequestedDifference(t *testing.T) {
	state, requested, other := createPrivateState(api.EncodingPacked)
	store := &Store{bodies: newBodyCache(NewBodyMemory(1 << 30))}
	reply := require.Value(store.GetNamedModel(t.Context(), state, requested, other))
	require.True(t, reply.Location == api.FormatModelURL(requested, ""), "got %s, expected the whole model", reply.Location)
	_, isRequestedCached := store.bodies.findBody(bodyKey{requested, other})
	_, isOtherCached := store.bodies.findBody(bodyKey{other, requested})
	require.True(t, isRequestedCached == isOtherCached, "only the difference that a client requested is cached")
}

func TestPrivateRequestDoesNotDelayEviction(t *testing.T) {
	state, requested, other := createPrivateState(api.EncodingF32)
	memory := NewBodyMemory(20)
	cache := newBodyCache(memory)
	cache.dropOutdated(state)
	for _, name := range []string{requested, other, requested, "third"} {
		require.Value(cache.loadBody(t.Context(), &cache.encodings, bodyKey{name: name}, func(context.Context) ([]byte, error) {
			return make([]byte, 10), nil
		}))
	}
	_, isRequestedCached := cache.findBody(bodyKey{name: requested})
	require.True(t, !isRequestedCached, "the oldest body outlasted a newer one, because a client requested it")
}

func TestPrivateModelsBeyondPreloadLimitDoNotRevealRequestedGroup(t *testing.T) {
	state, first, second := createPrivateState(api.EncodingF32)
	listCached := func(requested string) (isCached [2]bool) {
		store := &Store{bodies: newBodyCache(NewBodyMemory(512))}
		require.Value(store.GetNamedModel(t.Context(), state, requested, ""))
		for index, name := range []string{first, second} {
			_, isCached[index] = store.bodies.findBody(bodyKey{name: name})
		}
		return isCached
	}
	afterFirst, afterSecond := listCached(first), listCached(second)
	require.True(xfail.Mark(t), afterFirst == afterSecond, "the cache holds %v or %v, depending on the request", afterFirst, afterSecond)
}
