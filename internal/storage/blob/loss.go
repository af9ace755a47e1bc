package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/segment"
)

// The reply is the node's copy of the blob, or else its fragments. A corrupt record counts as absent.
// Any other read error is returned, since it may be transient.
var fetchReadableMethod = transport.Method{Name: "blob.fetch_readable.1", Bulk: true}

// notFoundError is ErrNotFound for one digest.
type notFoundError struct{ digest Digest }

func (e notFoundError) Error() string { return fmt.Sprintf("%v: %s", ErrNotFound, e.digest) }
func (e notFoundError) Unwrap() error { return ErrNotFound }

// FindLostBlobs returns those of digests that voters together cannot supply. It fails unless every voter answers.
// It reads only the blobs that the inventories lack, so it misses a corrupt one that no node has read or scrubbed yet.
func (s *Store) FindLostBlobs(ctx context.Context, digests []Digest, voters []uint64) (lost []Digest, _ error) {
	listed, _ := s.fetchInventory(ctx, voters)
	// No blob has the zero digest. Its probe shows that every voter answers, even if no blob is missing.
	for _, d := range append([]Digest{{}}, digests...) {
		if listed.countHolders(d).canRebuild() || slices.Contains(lost, d) {
			continue
		}
		isReadable, silentVoters := s.probeBlob(ctx, d, voters)
		if !isReadable && len(silentVoters) > 0 {
			return nil, fmt.Errorf("nodes %v do not answer, or cannot read their disks", silentVoters)
		}
		if !isReadable && d != (Digest{}) {
			lost = append(lost, d)
		}
	}
	return lost, nil
}

// IsLostOnMajority reports whether readError is the ErrNotFound of d, and a majority of voters answers and cannot supply d.
func (s *Store) IsLostOnMajority(ctx context.Context, readError error, d Digest, voters []uint64) bool {
	if !errors.Is(readError, notFoundError{d}) {
		return false
	}
	isReadable, silentVoters := s.probeBlob(ctx, d, voters)
	return !isReadable && 2*len(silentVoters) < len(voters)
}

// ConfirmLoss returns nil only if readError is an ErrNotFound of Get, every one of voters answers, and they cannot supply that blob.
func (s *Store) ConfirmLoss(ctx context.Context, readError error, voters []uint64) error {
	missing, isMissing := errors.AsType[notFoundError](readError)
	if !isMissing {
		return errors.New("the error names no missing blob")
	}
	lost, err := s.FindLostBlobs(ctx, []Digest{missing.digest}, voters)
	if err == nil && len(lost) == 0 {
		err = fmt.Errorf("blob %s is readable again", missing.digest)
	}
	return err
}

// probeBlob reports whether the voters that answer can supply d, and returns the others.
func (s *Store) probeBlob(ctx context.Context, d Digest, voters []uint64) (isReadable bool, silentVoters []uint64) {
	assembler, replies := newAssembler(d), s.callVoters(ctx, voters, fetchReadableMethod, d[:])
	for _, voter := range voters {
		if reply, hasAnswered := replies[voter]; !hasAnswered {
			silentVoters = append(silentVoters, voter)
		} else if ComputeDigest(reply) == d || assembler.AddFragments(reply) == 0 {
			return true, nil
		}
	}
	return false, silentVoters
}

func (h holders) canRebuild() bool {
	for dataShardCount, indexes := range h.shardIndexes {
		if len(indexes) >= dataShardCount {
			return true
		}
	}
	return h.copyCount > 0
}

func (s *Store) handleFetchReadable(d Digest) ([]byte, error) {
	data, err := s.GetLocal(d)
	if !errors.Is(err, segment.ErrNotFound) {
		return data, err
	}
	return s.readFragments(d)
}
