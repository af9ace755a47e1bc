package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestServedModelIsItsOwnBaseOnlyIfThatSavesBytes(t *testing.T) {
	for _, test := range []struct {
		packedLength, unpackedTensorCount int
		hasBase                           bool
	}{{200_000, 1, true}, {20_000, 0, false}, {200_000, 8, false}} {
		parameters := client.Parameters{"w": make([]float32, test.packedLength)}
		for index := range test.unpackedTensorCount {
			parameters[fmt.Sprint("bias", index)] = make([]float32, 4000)
		}
		state := &State{
			State: &engine.State{},
			Task:  require.Value(task.Parse(require.Value(client.EncodeTask(client.TaskSpec{Parameters: parameters})))),
		}
		values := tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), state.Task.ParameterCount, 1)
		served := modelSource{"model" + packedNameSuffix, engine.Values(values), api.EncodingPacked}
		model := require.Value((&Store{bodies: newBodyCache(NewBodyMemory(1 << 30))}).getServedBody(t.Context(), state, served))
		if hasBase := model.BaseName == served.name; hasBase != test.hasBase {
			t.Errorf("%+v: the base is %q", test, model.BaseName)
		}
	}
}

func TestTasksShareTheCapacityForBodiesButNoBody(t *testing.T) {
	memory := NewBodyMemory(10)
	first, second, key := newBodyCache(memory), newBodyCache(memory), bodyKey{name: "model"}
	load := func(context.Context) ([]byte, error) { return make([]byte, 6), nil }
	require.Value(first.loadBody(t.Context(), &first.reads, key, load))
	_, isVisibleToOwner := first.findBody(key)
	_, isVisibleToOther := second.findBody(key)
	require.Value(second.loadBody(t.Context(), &second.reads, bodyKey{name: "other"}, load))
	if _, isKept := first.findBody(key); !isVisibleToOwner || isVisibleToOther || isKept {
		t.Errorf("isVisibleToOwner, isVisibleToOther, isKept = %t, %t, %t, expected true, false, false",
			isVisibleToOwner, isVisibleToOther, isKept)
	}
}

// A node of release 0.2.0 sends other bytes under the quoted name, and a client must not append a range to them.
func TestPackedETagDiffersFromThatOfEarlierReleases(t *testing.T) {
	name := "model" + packedNameSuffix
	if etag := (bodyKey{name: name}).formatETag(); etag == fmt.Sprintf("%q", name) {
		t.Errorf("the ETag %s has no body version", etag)
	}
}

// Release 0.3.1 did not round a trial's point, and a trial stays open through an upgrade.
func TestPointHasAnotherNameThanInEarlierReleases(t *testing.T) {
	point := engine.Point{From: engine.Values{0}, To: engine.Values{1}, Fraction: 0.5}
	earlier := sha256.Sum256(fmt.Appendf(nil, "point %x %x 0.5", identifyVector(point.From), identifyVector(point.To)))
	require.True(t, !bytes.Equal(identifyVector(point), earlier[:]), "the point has the digest of release 0.3.1")
}
