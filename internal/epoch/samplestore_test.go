package epoch

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/internal/storage/sample/samplepb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSamplesOutlastFailedCatalogLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		var observed []uint64
		collectRecords(t.Context(), []uint64{1, 2}, func(node uint64) ([]*samplepb.Record, bool) {
			if node == 2 && attemptCount == 0 {
				return nil, false
			}
			return []*samplepb.Record{{Group: node}}, true
		}, func(records []*samplepb.Record) error {
			if attemptCount++; attemptCount <= 2 {
				return errors.New("the catalog is unavailable")
			}
			for _, record := range records {
				observed = append(observed, record.Group)
			}
			return nil
		})
		require.True(t, slices.Equal(observed, []uint64{1, 2}), "observed the records of nodes %v, expected 1 and 2, once each", observed)
	})
}
