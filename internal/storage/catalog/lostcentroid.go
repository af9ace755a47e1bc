package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/blob"
)

// canResetCentroid reports whether a pending operation gives up the centroid of record, and every voter answers without it.
func (s *Store) canResetCentroid(ctx context.Context, record *ledgerpb.Seed, readError error) bool {
	view := s.ledger.GetView()
	if !errors.Is(readError, blob.ErrNotFound) || !isResetRequested(view, record.Id) || s.ConfirmBlobLoss(ctx, readError, view.Control.Voters) != nil {
		return false
	}
	return bytes.Equal(view.FindSeed(record.Id).GetCentroid(), record.Centroid) && s.isLatestVersion(ctx, view.Catalog.GetVersion())
}

// isResetRequested reports whether a discard, or a retirement of the seed id, is pending.
func isResetRequested(view *ledger.View, id uint64) bool {
	return view.IsDiscardAllowed() || slices.ContainsFunc(view.Control.PendingOperations, func(operation *ledgerpb.Operation) bool {
		var request api.Operation
		return json.Unmarshal(operation.Request, &request) == nil && request.Type == api.EventRetire && request.Group == id
	})
}
