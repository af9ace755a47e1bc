package catalog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/blob"
)

// blobVector is an engine.Vector that is already replicated.
type blobVector struct {
	store *Store
	// digest is a blob.Manifest.
	digest []byte
	// part is zero unless the vector is a part of a buffer.
	part vectorRange
}

// getIdentity returns the digest by which clients name the model.
func (v blobVector) getIdentity() []byte {
	identity := blob.Manifest(v.digest).ComputeIdentity()
	return identity[:]
}

// DecodedSeeds is the result of DecodeSeeds.
type DecodedSeeds struct {
	Seeds  []*grouping.Seed
	Groups map[uint64]*engine.Group
}

// DecodeSeeds returns the seeds and the groups of records. It reads no blob but their centroids.
func (s *Store) DecodeSeeds(ctx context.Context, records []*ledgerpb.Seed, signatureSize int) (*DecodedSeeds, error) {
	return s.decodeSeeds(ctx, records, signatureSize, nil)
}

// decodeSeeds gives the seeds resetSeedIDs a random centroid.
func (s *Store) decodeSeeds(
	ctx context.Context, records []*ledgerpb.Seed, signatureSize int, resetSeedIDs []uint64,
) (*DecodedSeeds, error) {
	groups, err := s.decodeGroups(records)
	if err != nil {
		return nil, err
	}
	seeds := make([]*grouping.Seed, len(records))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReadCount)
	for index, record := range records {
		reads.Go(func() (err error) {
			if slices.Contains(resetSeedIDs, record.Id) {
				seeds[index], err = grouping.UnmarshalSeedWithoutCentroid(record.Id, record.State, signatureSize)
			} else {
				seeds[index], err = s.decodeSavedSeed(record).LoadSeed(ctx)
			}
			if err != nil {
				return fmt.Errorf("decode seed %d: %w", record.Id, err)
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return &DecodedSeeds{Seeds: seeds, Groups: groups}, nil
}

func (s *Store) decodeGroups(records []*ledgerpb.Seed) (map[uint64]*engine.Group, error) {
	groups := map[uint64]*engine.Group{}
	for _, record := range records {
		if !record.Spare {
			checkState, err := check.UnmarshalState(record.Check)
			if err != nil {
				return nil, fmt.Errorf("decode group %d: %w", record.Id, err)
			}
			groups[record.Id] = s.decodeGroup(record, checkState)
		}
	}
	return groups, nil
}

func (s *Store) decodeSavedSeed(record *ledgerpb.Seed) engine.SavedSeed {
	return engine.SavedSeed{ID: record.Id, State: record.State, Centroid: blobVector{store: s, digest: record.Centroid}}
}

func (s *Store) decodeGroup(record *ledgerpb.Seed, checkState *check.State) *engine.Group {
	group := &engine.Group{
		Vectors:        map[string]engine.Vector{},
		CreatedVersion: record.CreatedVersion, ReleasedVersion: record.ReleasedVersion, Check: checkState,
	}
	if len(record.WorkingModel) > 0 {
		group.Vectors[engine.ReleasedSum] = blobVector{store: s, digest: record.WorkingModel}
	}
	s.decodeEntries(record, group)
	// A record omits a candidate that is the served model.
	group.Vectors[engine.CandidateModel] = group.Head.Model
	s.decodeVectors(record, group.Vectors)
	for _, stored := range record.Checkpoints {
		group.Checkpoints = append(group.Checkpoints, s.decodeCheckpoint(stored))
	}
	return group
}

func (s *Store) decodeCheckpoint(stored *ledgerpb.Checkpoint) *engine.Checkpoint {
	checkpoint := &engine.Checkpoint{
		Version: stored.Version, TaskTime: ConvertToSeconds(stored.TaskTimeMilliseconds), ServedMass: stored.ServedMass,
		Entry: s.decodeEntry(blobVector{store: s, digest: stored.ServedModel}, stored.Entry), FormerGroups: stored.FormerGroups,
	}
	if merged := stored.Merged; merged != nil {
		entry := s.decodeEntry(blobVector{store: s, digest: merged.ServedModel}, merged.Head)
		checkpoint.Fold = &engine.Fold{Seed: s.decodeSavedSeed(merged), Entry: entry}
		if stored.Successor != nil {
			checkpoint.Fold.Successor = new(s.decodeSavedSeed(stored.Successor))
		}
		// The seed that an earlier format has saved can have other checkpoints.
		if len(merged.Checkpoints) == 1 && len(merged.Checkpoints[0].FormerGroups) > 0 {
			checkpoint.Fold.Checkpoint = s.decodeCheckpoint(merged.Checkpoints[0])
		}
	}
	return checkpoint
}

// AddSeed returns the record of a seed and its group, which is nil for a spare, and adds the vectors that the engine computed.
// centroidDigest is the digest of seed.Centroid if that is already replicated, and otherwise nil.
func (b *Batch) AddSeed(ctx context.Context, seed *grouping.Seed, group *engine.Group, centroidDigest []byte) (*ledgerpb.Seed, error) {
	saved := engine.SaveSeed(seed)
	if centroidDigest != nil {
		saved.Centroid = blobVector{digest: centroidDigest}
	}
	encoder := recordEncoder{batch: b}
	record := encoder.encodeSavedSeed(saved)
	if record.Spare = seed.Spare; !seed.Spare {
		encoder.encodeGroup(ctx, record, group)
		counts := seed.GetState().Aggregator.CountUpdates()
		record.BufferedUpdateCount, record.ReleasedUpdateCount, record.RemovedUpdateCount = counts.Buffered, counts.Released, counts.Removed
	}
	if encoder.err != nil {
		return nil, fmt.Errorf("encode seed %d: %w", seed.ID, encoder.err)
	}
	return record, nil
}

// recordEncoder keeps its first error in err.
type recordEncoder struct {
	batch *Batch
	err   error
}

// addVector returns the digest of vector.
func (e *recordEncoder) addVector(name string, vector engine.Vector) []byte {
	if stored, isStored := vector.(blobVector); isStored {
		return stored.digest
	}
	if rounded, isRounded := vector.(*engine.Rounded); isRounded {
		return e.batch.addBlob(rounded.Data)
	}
	digest, err := e.batch.AddVector(vector.(engine.Values))
	if err != nil && e.err == nil {
		e.err = fmt.Errorf("%s: %w", name, err)
	}
	return digest
}

// addCommonVector is addVector for a vector that listDigests reports as common.
func (e *recordEncoder) addCommonVector(name string, vector engine.Vector) []byte {
	digest := e.addVector(name, vector)
	if _, isStored := vector.(blobVector); !isStored && e.err == nil {
		e.batch.markCommon(digest)
	}
	return digest
}

func (e *recordEncoder) encodeSavedSeed(seed engine.SavedSeed) *ledgerpb.Seed {
	return &ledgerpb.Seed{Id: seed.ID, State: seed.State, Centroid: e.addCommonVector("centroid", seed.Centroid)}
}

func (e *recordEncoder) encodeGroup(ctx context.Context, record *ledgerpb.Seed, group *engine.Group) {
	if e.err = cmp.Or(e.err, group.CheckRequiredModels()); e.err != nil {
		return
	}
	if record.Vectors, e.err = e.batch.addBuffer(ctx, group.Vectors); e.err != nil {
		return
	}
	record.CreatedVersion, record.ReleasedVersion = group.CreatedVersion, group.ReleasedVersion
	record.Check = check.MarshalState(group.Check)
	e.encodeEntries(record, group)
	for _, name := range slices.Sorted(maps.Keys(group.Vectors)) {
		if engine.IsBufferPart(name) {
			continue
		}
		switch digest := e.addVector(name, group.Vectors[name]); {
		case name == engine.ReleasedSum:
			record.WorkingModel = digest
		case name == engine.CandidateModel && bytes.Equal(digest, record.ServedModel):
		default:
			record.Vectors = append(record.Vectors, &ledgerpb.NamedVector{Name: name, Digest: digest})
		}
	}
	for _, checkpoint := range group.Checkpoints {
		record.Checkpoints = append(record.Checkpoints, e.encodeCheckpoint(checkpoint))
	}
}

func (e *recordEncoder) encodeCheckpoint(checkpoint *engine.Checkpoint) *ledgerpb.Checkpoint {
	stored := &ledgerpb.Checkpoint{
		Version: checkpoint.Version, TaskTimeMilliseconds: uint64(math.Round(1000 * checkpoint.TaskTime)),
		ServedMass: checkpoint.ServedMass, FormerGroups: checkpoint.FormerGroups,
	}
	stored.ServedModel, stored.Entry = e.encodeEntry("checkpoint", checkpoint.Entry)
	if fold := checkpoint.Fold; fold != nil {
		stored.Merged = e.encodeSavedSeed(fold.Seed)
		stored.Merged.ServedModel, stored.Merged.Head = e.encodeEntry("checkpoint", fold.Entry)
		if fold.Successor != nil {
			stored.Successor = e.encodeSavedSeed(*fold.Successor)
		}
		if fold.Checkpoint != nil {
			stored.Merged.Checkpoints = []*ledgerpb.Checkpoint{e.encodeCheckpoint(fold.Checkpoint)}
		}
	}
	return stored
}
