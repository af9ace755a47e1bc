package catalog

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRecordStoresAndRetainsEveryVector(t *testing.T) {
	seeds, model := grouping.NewInitialSeeds(grouping.DefaultConfig(), 4, 1), engine.Values{1}
	newEntry := func(value float32) *registry.Entry {
		return &registry.Entry{
			ID: registry.ID{Group: 1, Version: uint64(value), Index: 1}, Model: engine.Values{value}, Mass: 3, IsChecked: true,
			Coverage: registry.Coverage{Region: engine.Values{value, value}, SquaredNorm: 4, IsNoisy: true},
		}
	}
	group := &engine.Group{
		Head: newEntry(2), FormerEntries: []*registry.Entry{newEntry(8)},
		Withdrawals: []registry.Withdrawal{{After: newEntry(3).ID, Last: newEntry(4).ID}},
		Vectors: map[string]engine.Vector{
			engine.ReleasedSum: model, engine.CandidateModel: engine.Values{2},
			"alias": model, "empty": engine.Values{}, "long": engine.Values{3, 4, 5},
		},
		CreatedVersion: 2, ReleasedVersion: 5,
		Checkpoints: []*engine.Checkpoint{{
			Version: 3, TaskTime: 1.001, Entry: newEntry(6), ServedMass: new(0.0),
			Fold: &engine.Fold{Seed: engine.SaveSeed(seeds[1]), Entry: newEntry(7), Successor: new(engine.SaveSeed(seeds[2]))},
		}},
	}
	var batch, laterBatch Batch
	record := require.Value(batch.AddSeed(t.Context(), seeds[0], group, nil))
	retained := ListDigests(&ledger.View{Control: &ledgerpb.Control{}, Catalog: &ledgerpb.Catalog{Seeds: []*ledgerpb.Seed{record}}})
	for digest, data := range batch.blobs {
		if !slices.Contains(retained, blob.Digest([]byte(digest))) {
			t.Errorf("ListDigests omits the blob of %v", require.Value(decodeVector(data)))
		}
	}
	decoded := new(Store).decodeGroup(record, nil)
	for name, expected := range group.ListStoredVectors() {
		actual := require.Value(decodeVector(batch.blobs[string(decoded.ListStoredVectors()[name].(blobVector).digest)]))
		if !slices.Equal(actual, expected.(engine.Values)) {
			t.Errorf("vector %q is %v, expected %v", name, actual, expected)
		}
	}
	head := *decoded.Head
	head.Model, head.Coverage.Region = group.Head.Model, group.Head.Coverage.Region
	if !reflect.DeepEqual(&head, group.Head) || !slices.Equal(decoded.Withdrawals, group.Withdrawals) {
		t.Errorf("the decoded group has %+v and %v, expected %+v and %v", head, decoded.Withdrawals, group.Head, group.Withdrawals)
	}
	if mass := decoded.Checkpoints[0].ServedMass; mass == nil || *mass != 0 {
		t.Errorf("the checkpoint's ServedMass is %v, expected a pointer to 0", mass)
	}
	laterRecord := require.Value(laterBatch.AddSeed(t.Context(), seeds[0], decoded, record.Centroid))
	if !proto.Equal(laterRecord, record) || len(laterBatch.blobs) > 0 {
		t.Errorf("an unchanged group has the record %v and %d new blobs, expected %v and none", laterRecord, len(laterBatch.blobs), record)
	}
}

func TestNonFiniteVectorIsRefusedByName(t *testing.T) {
	seed := grouping.NewInitialSeeds(grouping.DefaultConfig(), 4, 1)[0]
	group := newMinimalGroup()
	group.Vectors["moment"] = engine.Values{float32(math.NaN())}
	_, err := new(Batch).AddSeed(t.Context(), seed, group, nil)
	require.ErrorContains(t, err, "moment: vector has a non-finite value")
}

func TestGroupWithoutRequiredModelIsRefused(t *testing.T) {
	seed := grouping.NewInitialSeeds(grouping.DefaultConfig(), 4, 1)[0]
	for name := range newMinimalGroup().Vectors {
		group := newMinimalGroup()
		delete(group.Vectors, name)
		_, err := new(Batch).AddSeed(t.Context(), seed, group, nil)
		require.ErrorContains(t, err, fmt.Sprintf("the required model %q is absent", name))
	}
}

func newMinimalGroup() *engine.Group {
	model := engine.Values{0}
	return &engine.Group{Head: &registry.Entry{Model: model}, Vectors: map[string]engine.Vector{engine.CandidateModel: model}}
}
