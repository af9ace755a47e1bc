package catalog

import (
	"context"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// BoundDefinitionBytes returns the size of the task's definition, rounded up to whole parts.
func BoundDefinitionBytes(record *ledgerpb.Task) int64 {
	return int64(len(listDefinitionParts(record))) * maxDefinitionPartBytes
}

// RoundDefinitionBytes is BoundDefinitionBytes for a definition of byteCount that is not stored yet.
func RoundDefinitionBytes(byteCount int) int64 {
	return int64((byteCount-1)/maxDefinitionPartBytes+1) * maxDefinitionPartBytes
}

// DecodeCreation returns the state that create would install. Its blobs must be stored.
func (s *Store) DecodeCreation(ctx context.Context, create *ledgerpb.CreateTask) (*State, error) {
	return s.decodeState(ctx, &ledger.View{Control: &ledgerpb.Control{Task: create.Task}, Catalog: create.Catalog}, nil)
}
