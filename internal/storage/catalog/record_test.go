package catalog

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRecordStoresAndRetainsEveryVector(t *testing.T) {
	seeds, model := grouping.NewInitialSeeds(grouping.DefaultConfig(), 4, 1), engine.Values{1}
	group := &engine.Group{
		Vectors: map[string]engine.Vector{
			engine.ReleasedSum: model, engine.ServedModel: engine.Values{2}, engine.CandidateModel: engine.Values{2},
			"alias": model, "empty": engine.Values{}, "long": engine.Values{3, 4, 5},
		},
		CreatedVersion: 2, ReleasedVersion: 5,
		Checkpoints: []*engine.Checkpoint{{
			Version: 3, TaskTime: 1.001, ServedModel: engine.Values{6}, ServedMass: new(0.0),
			Fold: &engine.Fold{Seed: engine.SaveSeed(seeds[1]), ServedModel: engine.Values{7}, Successor: new(engine.SaveSeed(seeds[2]))},
		}},
	}
	var batch, laterBatch Batch
	record := require.Value(batch.AddSeed(seeds[0], group, nil))
	retained := ListDigests(&ledger.View{Control: &ledgerpb.Control{}, Catalog: &ledgerpb.Catalog{Seeds: []*ledgerpb.Seed{record}}})
	for digest, data := range batch.blobs {
		if !slices.Contains(retained, digest) {
			t.Errorf("ListDigests omits the blob of %v", require.Value(decodeVector(data)))
		}
	}
	decoded := new(Store).decodeGroup(record, nil)
	for name, expected := range group.Vectors {
		actual := require.Value(decodeVector(batch.blobs[blob.Digest(decoded.Vectors[name].(blobVector).digest)]))
		if !slices.Equal(actual, expected.(engine.Values)) {
			t.Errorf("vector %q is %v, expected %v", name, actual, expected)
		}
	}
	if mass := decoded.Checkpoints[0].ServedMass; mass == nil || *mass != 0 {
		t.Errorf("the checkpoint's ServedMass is %v, expected a pointer to 0", mass)
	}
	laterRecord := require.Value(laterBatch.AddSeed(seeds[0], decoded, record.Centroid))
	if !proto.Equal(laterRecord, record) || len(laterBatch.blobs) > 0 {
		t.Errorf("an unchanged group has the record %v and %d new blobs, expected %v and none", laterRecord, len(laterBatch.blobs), record)
	}
}

func TestNonFiniteVectorIsRefusedByName(t *testing.T) {
	seed := grouping.NewInitialSeeds(grouping.DefaultConfig(), 4, 1)[0]
	group := newMinimalGroup()
	group.Vectors["moment"] = engine.Values{float32(math.NaN())}
	_, err := new(Batch).AddSeed(seed, group, nil)
	require.ErrorContains(t, err, "moment: vector has a non-finite value")
}

func TestGroupWithoutRequiredModelIsRefused(t *testing.T) {
	seed := grouping.NewInitialSeeds(grouping.DefaultConfig(), 4, 1)[0]
	for name := range newMinimalGroup().Vectors {
		group := newMinimalGroup()
		delete(group.Vectors, name)
		_, err := new(Batch).AddSeed(seed, group, nil)
		require.ErrorContains(t, err, fmt.Sprintf("the required model %q is absent", name))
	}
}

func newMinimalGroup() *engine.Group {
	model := engine.Values{0}
	return &engine.Group{Vectors: map[string]engine.Vector{engine.ServedModel: model, engine.CandidateModel: model}}
}
