package migration

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	testParameterCount, testSignatureSize = 64, 16
	testClient                            = 0x1122334455667788
)

// testBlobs is a blobStore in memory.
type testBlobs map[string][]float32

func (testBlobs) readDefinition(context.Context, *ledgerpb.Task) (*task.Task, error) {
	return task.Parse(require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, testParameterCount)}, Options: api.TaskOptions{SignatureSize: testSignatureSize},
	})))
}

func (b testBlobs) readVector(_ context.Context, digest []byte) ([]float32, error) {
	if values, exists := b[string(digest)]; exists {
		return slices.Clone(values), nil
	}
	return nil, errLost
}

func (b testBlobs) writeVector(_ context.Context, values []float32) ([]byte, error) {
	digest := sha256.Sum256(fmt.Append(nil, values))
	b[string(digest[:])] = slices.Clone(values)
	return digest[:], nil
}

func (b testBlobs) writeOldVector(ctx context.Context, values []float32) ([]byte, error) {
	return b.writeVector(ctx, values)
}

// addVector stores a vector of length values that begins with first.
func (b testBlobs) addVector(length int, first ...float32) []byte {
	return require.Value(b.writeVector(context.Background(), append(first, make([]float32, length-len(first))...)))
}

// newGroup returns the record of a group whose state has the fields of all states.
func (b testBlobs) newGroup(states ...[]byte) *format4pb.Seed {
	model := b.addVector(testParameterCount, 1)
	return &format4pb.Seed{
		Id: 1, State: slices.Concat(format4pb.Encode(&format4pb.SeedState{Version: 1}), slices.Concat(states...)),
		Centroid: b.addVector(testSignatureSize, 3, 4), WorkingModel: model, ServedModel: model, ReleasedVersion: 2,
	}
}

func newOldTask(record *format4pb.Seed, settings string) oldTask {
	return oldTask{record: &format4pb.Task{}, catalog: &format4pb.Catalog{
		Version: 9, Seeds: []*format4pb.Seed{record}, Settings: []byte(settings),
	}}
}

func (b testBlobs) convertTask(t *testing.T, old oldTask) *ledgerpb.Catalog {
	t.Helper()
	_, converted, err := convertTask(t.Context(), b, old)
	require.NoError(t, err)
	return converted
}

func (b testBlobs) convertSeed(t *testing.T, record *format4pb.Seed) (*ledgerpb.Seed, *grouping.SeedState) {
	t.Helper()
	converted := b.convertTask(t, newOldTask(record, "{}")).Seeds[0]
	return converted, require.Value(format4pb.Decode[grouping.SeedState](converted.State))
}

// hasVectorWith reports whether a blob of converted holds values, consecutively.
func (b testBlobs) hasVectorWith(converted *ledgerpb.Catalog, values ...float32) bool {
	for _, digest := range catalog.ListDigests(&ledger.View{Control: &ledgerpb.Control{}, Catalog: converted}) {
		for stored := b[string(digest[:])]; len(stored) >= len(values); stored = stored[1:] {
			if slices.Equal(stored[:len(values)], values) {
				return true
			}
		}
	}
	return false
}

func hasClientKey(data []byte) bool {
	return bytes.Contains(data, binary.LittleEndian.AppendUint64(nil, testClient))
}

// encodeState returns state with the parts that every seed of format 3 has.
func encodeState(state *format4pb.SeedState, recentClients ...uint64) []byte {
	aggregator := &format4pb.AggregatorState{Buffer: &format4pb.Buffer{}}
	for _, client := range recentClients {
		aggregator.RecentUpdates = append(aggregator.RecentUpdates, &format4pb.RecentUpdate{Client: client, Norm: 1, Weight: 1})
	}
	return slices.Concat(format4pb.Encode(&format4pb.SeedState{
		Version: 1, Optimizer: &format4pb.OptimizerState{}, Aggregator: aggregator,
	}), format4pb.Encode(state))
}

func TestUnservedUpdatesOfFormats1And2AreBuffered(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.1.1", "0.2.0"} {
		blobs, legacy := testBlobs{}, &format4pb.LegacySeedState{AbsorbedMass: 7, Contributors: []uint64{testClient}}
		switch release {
		case "0.1.1":
			legacy.UnreleasedMass = 1
		case "0.2.0":
			buffer := &format4pb.Buffer{
				Mass: 1, CoefficientSum: 1, MaxNorm: 1, UpdateCount: 1, Slots: []*format4pb.Slot{{Client: testClient, Norm: 1}},
			}
			legacy = &format4pb.LegacySeedState{Optimizer: &format4pb.AggregatorState{Buffer: buffer}}
		}
		record := blobs.newGroup(format4pb.Encode(legacy))
		if record.AppliedUpdateCount = 7; release == "0.2.0" {
			setVector(record, oldDeltaSum, blobs.addVector(testParameterCount, 0, 0.5, 0.25))
			setVector(record, oldSquareSums, blobs.addVector(4, 0.3))
		} else {
			record.WorkingModel = blobs.addVector(testParameterCount, 1, 0.5, 0.25)
		}
		converted := blobs.convertTask(t, newOldTask(record, "{}"))
		seed := converted.Seeds[0]
		counts := require.Value(format4pb.Decode[grouping.SeedState](seed.State)).Aggregator.CountUpdates()
		require.True(t, counts.Buffered == 1 && counts.Released == 6 && seed.BufferedUpdateCount == 1 && seed.ReleasedUpdateCount == 6,
			"%s: the counts are %+v in the record %v, expected 1 buffered and 6 released updates", release, counts, seed)
		require.True(t, blobs.hasVectorWith(converted, 0, 0.5, 0.25) && !blobs.hasVectorWith(converted, 1, 0.5, 0.25),
			"%s: the update is not in the buffer alone", release)
	}
}

func TestConversionSucceedsWithAnyLostBlob(t *testing.T) {
	for lostIndex := range 5 {
		blobs := testBlobs{}
		buffer := &format4pb.Buffer{
			Mass: 1, CoefficientSum: 1, MaxNorm: 1, UpdateCount: 1, Slots: []*format4pb.Slot{{Client: testClient, Norm: 1}},
		}
		record := blobs.newGroup(format4pb.Encode(&format4pb.LegacySeedState{
			AbsorbedMass: 7, Optimizer: &format4pb.AggregatorState{Buffer: buffer},
		}))
		record.WorkingModel, record.AppliedUpdateCount = blobs.addVector(testParameterCount, 2), 7
		setVector(record, oldDeltaSum, blobs.addVector(testParameterCount, 0, 0.5))
		setVector(record, oldSquareSums, blobs.addVector(4, 0.3))
		delete(blobs,
			string([][]byte{record.Centroid, record.ServedModel, record.WorkingModel, record.Vectors[0].Digest, record.Vectors[1].Digest}[lostIndex]))
		seed, _ := blobs.convertSeed(t, record)
		require.True(t, seed.BufferedUpdateCount >= 1 && seed.BufferedUpdateCount+seed.ReleasedUpdateCount == 7,
			"without blob %d, the record is %v", lostIndex, seed)
	}
}

func TestStepSizeThatOverflowedIsCleared(t *testing.T) {
	for _, stepSize := range []float64{math.Inf(1), math.NaN(), 1e300} {
		blobs := testBlobs{}
		_, state := blobs.convertSeed(t, blobs.newGroup(encodeState(&format4pb.SeedState{
			Optimizer: &format4pb.OptimizerState{StepSize: stepSize, StepSizeEvidence: 1},
		}, 1, 2)))
		require.True(t, state.Optimizer.StepSize == 0 && state.Optimizer.StepSizeEvidence == 0, "the state is %v", state)
	}
}

func TestOnlyMeanLossesOfSeveralClientsRemain(t *testing.T) {
	blobs := testBlobs{}
	_, state := blobs.convertSeed(t, blobs.newGroup(encodeState(&format4pb.SeedState{
		ServedLoss:     &format4pb.RunningMean{Value: 1, Mass: 1},
		LocalLoss:      &format4pb.RunningMean{Value: 2, Mass: 1, MainClient: &format4pb.MainClient{Client: testClient, Share: 0.95}},
		WorseThanLocal: &format4pb.RunningMean{Value: 3, Mass: 1, MainClient: &format4pb.MainClient{Client: testClient, Share: 0.2}},
	})))
	require.True(t, state.ServedLoss == nil && state.LocalLoss == nil && state.WorseThanLocal.GetValue() == 3,
		"the state is %v, expected only the last mean", state)
	require.True(t, !hasClientKey(format4pb.Encode(state)), "the state has the key of a client")
}

func TestCheckpointOfFormat2LosesClientKeys(t *testing.T) {
	blobs := testBlobs{}
	legacy := &format4pb.LegacySeedState{Contributors: []uint64{testClient}, Optimizer: &format4pb.AggregatorState{
		RecentUpdates: []*format4pb.RecentUpdate{{Client: testClient}},
	}}
	record, merged := blobs.newGroup(), blobs.newGroup(format4pb.Encode(legacy))
	merged.Id = 2
	record.Checkpoints = []*format4pb.Checkpoint{
		{Version: 2, ServedModel: record.ServedModel, Merged: merged, Successor: blobs.newGroup(format4pb.Encode(legacy))},
	}
	require.True(t, hasClientKey(format4pb.Encode(record)), "the old record lacks the client's key")
	seed, _ := blobs.convertSeed(t, record)
	require.True(t, len(seed.Checkpoints) == 1 && !hasClientKey(format4pb.Encode(seed)),
		"the record is %v, expected a checkpoint without the client's key", seed)
}

func TestOnlyHistoryOfFormat4WithoutErasureKeepsItsLosses(t *testing.T) {
	for _, test := range []struct {
		formatVersion uint32
		client        *ledgerpb.Client
		expected      uint64
	}{
		{3, &ledgerpb.Client{Sequence: 1, Index: 1}, 0},
		{4, &ledgerpb.Client{Sequence: 1, Index: 1}, 9},
		{4, &ledgerpb.Client{Blocked: true}, 9},
		{4, &ledgerpb.Client{Sequence: 1}, 0},
		{4, &ledgerpb.Client{Sequence: 2, Index: 5, ErasedEpoch: 3}, 0},
	} {
		backup := &Backup{FormatVersion: test.formatVersion, old: newOldTask(nil, "{}")}
		backup.old.formatVersion = test.formatVersion
		backup.ConvertEntries(&ledgerpb.Import{Clients: []*ledgerpb.ClientEntry{{Client: test.client}}})
		actual := backup.old.getMaxPersonalSampleVersion()
		require.True(t, actual == test.expected, "%+v: MaxPersonalSampleVersion is %d", test, actual)
	}
}
