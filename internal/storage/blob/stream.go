package blob

import (
	"context"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/storage/segment"
)

const (
	// uncachedReadTimeout outlasts a network fault or the restart of a peer.
	uncachedReadTimeout = time.Minute
	readRetryDelay      = time.Second
)

// ReadUncached is Get for a caller that reads many blobs once, such as a backup. It leaves the cache to the blobs
// that requests need, paces its fetches and repeats a failed one.
func (s *Store) ReadUncached(ctx context.Context, d Digest, getVoters func() []uint64) ([]byte, error) {
	if data, err := s.records.Get(segment.Key(d)); err == nil {
		return data, nil
	}
	for deadline := time.Now().Add(uncachedReadTimeout); ; {
		data, err := s.fetchBlob(d, getVoters())
		if err == nil || time.Now().After(deadline) || !syncutil.Sleep(ctx, readRetryDelay) {
			s.paceFetch(ctx, len(data))
			return data, err
		}
	}
}
