package catalog

import (
	"bytes"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBufferIsOneBlob(t *testing.T) {
	vectors := map[string]engine.Vector{
		aggregator.DeltaSum: engine.Values{1, 2}, aggregator.SquareSums: engine.Values{3}, "statistics_slots": engine.Values{4},
		engine.CandidateModel: engine.Values{5},
	}
	var batch Batch
	records := require.Value(batch.addBuffer(t.Context(), vectors))
	require.True(t, len(records) == 3 && len(batch.blobs) == 1, "%d parts are in %d blobs, expected 3 in 1", len(records), len(batch.blobs))
	for _, record := range records {
		data := batch.blobs[string(record.Digest)][len(vectorHeader)+4*int(record.Offset):][:4*record.Length]
		require.True(t, bytes.Equal(data, encodeVector(nil, vectors[record.Name].(engine.Values))),
			"part %s has the bytes %v", record.Name, data)
	}
}

// An erasure deletes the statistics, whose values must not stay in the blob.
func TestBufferWithoutOnePartNeedsNewBlob(t *testing.T) {
	vectors := map[string]engine.Vector{
		"first":  blobVector{digest: []byte{1}, part: vectorRange{0, 2, 3}},
		"second": blobVector{digest: []byte{1}, part: vectorRange{2, 1, 3}},
	}
	_, isStored := describeStoredBuffer([]string{"first", "second"}, vectors)
	require.True(t, isStored, "an unchanged buffer is stored again")
	_, isStored = describeStoredBuffer([]string{"first"}, vectors)
	require.True(t, !isStored, "a buffer without its second part keeps its blob")
}
