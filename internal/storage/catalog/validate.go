package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/blob"
)

// ChunkSummary has the first bytes and the size of a chunk or a blob. They determine a vector's number of values.
type ChunkSummary struct {
	header    string
	byteCount int
}

// SummarizeChunk keeps no reference to data.
func SummarizeChunk(data []byte) ChunkSummary {
	return ChunkSummary{string(data[:min(len(data), len(vectorHeader))]), len(data)}
}

// ValidateState returns an error unless the records, the definition and the vectors of state, from DecodeCreation, fit one another.
// Of the blobs whose chunks are in summaries, it reads only one for each encoding and size.
func (s *Store) ValidateState(ctx context.Context, state *State, summaries map[blob.Digest]ChunkSummary) error {
	for _, record := range state.View.Catalog.Seeds {
		if err := state.validateRecord(record); err != nil {
			return err
		}
	}
	if isPrivate := state.Task.Privacy != nil; isPrivate != state.View.IsPrivate() {
		return errors.New("only one of the task's record and its definition is private")
	}
	valueCounts := map[ChunkSummary]int{}
	return state.CheckLengths(ctx, func(vector engine.Vector) (int, error) {
		stored, isStored := vector.(blobVector)
		if !isStored {
			return len(vector.(engine.Values)), nil
		}
		summary, isKnown := summarizeBlob(stored.digest, summaries)
		count, isCounted := valueCounts[summary]
		if !isKnown || !isCounted {
			var err error
			if count, err = s.countBlobValues(ctx, stored.digest, state.Task.InitialParameters); err != nil {
				return 0, err
			}
			valueCounts[summary] = count
		}
		if part := stored.part; part.length > uint64(count) || part.offset > uint64(count)-part.length {
			return 0, fmt.Errorf("its blob has %d values, expected %d from index %d", count, part.length, part.offset)
		} else if part.length > 0 {
			return int(part.length), nil
		}
		return count, nil
	})
}

func (s *State) validateRecord(record *ledgerpb.Seed) error {
	seed := s.Pool.GetSeed(record.Id)
	if seed.Spare != record.Spare {
		return fmt.Errorf("seed %d is a spare in only one of its record and its state", record.Id)
	}
	counts := seed.GetState().Aggregator.CountUpdates()
	if !seed.Spare && (counts.Buffered != record.BufferedUpdateCount || counts.Released != record.ReleasedUpdateCount ||
		counts.Removed != record.RemovedUpdateCount) {
		return fmt.Errorf("the state of group %d has the update counts %+v, which differ from those of its record", record.Id, counts)
	}
	return nil
}

// summarizeBlob returns the zero value and false unless summaries has every chunk.
func summarizeBlob(manifest blob.Manifest, summaries map[blob.Digest]ChunkSummary) (total ChunkSummary, isKnown bool) {
	for index, digest := range manifest.AppendDigests(nil) {
		var summary ChunkSummary
		if summary, isKnown = summaries[digest]; !isKnown {
			return ChunkSummary{}, false
		}
		if total.byteCount += summary.byteCount; index == 0 {
			total.header = summary.header
		}
	}
	return total, isKnown
}

func (s *Store) countBlobValues(ctx context.Context, manifest blob.Manifest, initialModel []float32) (count int, _ error) {
	data, err := s.ReadBlob(ctx, manifest)
	if err != nil {
		return 0, err
	}
	vector, err := decodeBlob(data, func() ([]float32, error) { return initialModel, nil })
	if err != nil {
		return 0, err
	}
	values, err := vector.ReadValues(ctx)
	return len(values), err
}
