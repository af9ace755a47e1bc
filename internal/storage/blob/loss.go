package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// FindLostChunks returns those of digests that the voters together cannot supply. It fails unless every voter answers.
// It reads only the chunks that the inventories lack, so it misses a corrupt one that no node has read or scrubbed yet.
func (s *Store) FindLostChunks(ctx context.Context, view View, digests []Digest) (lost []Digest, _ error) {
	// No chunk has the zero digest. Its probe shows that every voter answers, even if no chunk is missing.
	for batch := range slices.Chunk(append([]Digest{{}}, digests...), maxInventoryLength) {
		listed := s.fetchInventory(ctx, view, 0, view.Voters, batch)
		for _, d := range batch {
			if listed.findHolders(d).canRebuild() || slices.Contains(lost, d) {
				continue
			}
			isReadable, silentVoters := s.probeChunk(ctx, d, view.Voters)
			if !isReadable && len(silentVoters) > 0 {
				return nil, fmt.Errorf("nodes %v do not answer, or cannot read their disks", silentVoters)
			}
			if !isReadable && d != (Digest{}) {
				lost = append(lost, d)
			}
		}
	}
	return lost, nil
}

// IsLostOnMajority reports whether readError is the ErrNotFound of a chunk of manifest,
// and a majority of voters answers and cannot supply that chunk.
func (s *Store) IsLostOnMajority(ctx context.Context, readError error, manifest Manifest, voters []uint64) bool {
	return slices.ContainsFunc(manifest.AppendDigests(nil), func(d Digest) bool {
		if !errors.Is(readError, notFoundError{d}) {
			return false
		}
		isReadable, silentVoters := s.probeChunk(ctx, d, voters)
		return !isReadable && 2*len(silentVoters) < len(voters)
	})
}

// ConfirmLoss returns nil only if readError is an ErrNotFound of Get, every one of voters answers, and they cannot supply that chunk.
func (s *Store) ConfirmLoss(ctx context.Context, readError error, voters []uint64) error {
	missing, isMissing := errors.AsType[notFoundError](readError)
	if !isMissing {
		return errors.New("the error names no missing blob")
	}
	switch isReadable, silentVoters := s.probeChunk(ctx, missing.digest, voters); {
	case isReadable:
		return fmt.Errorf("blob %s is readable again", missing.digest)
	case len(silentVoters) > 0:
		return fmt.Errorf("nodes %v do not answer, or cannot read their disks", silentVoters)
	}
	return nil
}

// probeChunk reports whether the voters that answer can supply d, and returns the others.
func (s *Store) probeChunk(ctx context.Context, d Digest, voters []uint64) (isReadable bool, silentVoters []uint64) {
	decoder := newChunkDecoder(d)
	replies, _ := s.callNodes(ctx, voters, probeMethod, callTimeout, func(uint64) [][]byte { return [][]byte{d[:]} })
	for _, voter := range voters {
		if reply, hasAnswered := replies[voter]; !hasAnswered {
			silentVoters = append(silentVoters, voter)
		} else if decoder.addReply(reply) == 0 {
			return true, nil
		}
	}
	return false, silentVoters
}
