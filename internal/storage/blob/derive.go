package blob

import (
	"context"
	"errors"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/cluster/transport"
)

// A derive request is a store request with each blob's derivation in its place.
var deriveMethod = transport.Method{Name: "blob.derive.1", Background: true}

// HandleDerivations makes derive compute the blobs that peers describe in WriteDerived. It may be called once.
func (s *Store) HandleDerivations(derive func(ctx context.Context, derivation []byte) ([]byte, error)) {
	s.transport.Handle(deriveMethod, s.newStoreHandler(derive))
}

func (t *transfer) encodeCopies(stamp uint64, blobs, derivations map[Digest][]byte) {
	copied, derived, selectedDerivations := maps.Clone(blobs), map[Digest][]byte{}, map[Digest][]byte{}
	for digest, derivation := range derivations {
		if data, found := blobs[digest]; found {
			derived[digest], selectedDerivations[digest] = data, derivation
			delete(copied, digest)
		}
	}
	t.sendToPeer = func(ctx context.Context, voter uint64) error {
		calls, ctx := errgroup.WithContext(ctx)
		calls.Go(func() error { return t.store.sendItems(ctx, voter, storeMethod, stamp, copied) })
		calls.Go(func() error {
			err := t.store.sendItems(ctx, voter, deriveMethod, stamp, selectedDerivations)
			if errors.As(err, new(*transport.RemoteError)) {
				return t.store.sendItems(ctx, voter, storeMethod, stamp, derived)
			}
			return err
		})
		return calls.Wait()
	}
}
