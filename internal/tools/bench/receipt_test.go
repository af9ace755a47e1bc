package bench

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEvaluationRequestIsNoPartOfReceipt(t *testing.T) {
	acknowledged := api.Receipt{Sequence: 1, IsEvaluationRequested: true}
	require.True(t, isSameReceipt(api.Receipt{Sequence: 1}, acknowledged), "the stored receipt differs from the acknowledged one")
	require.True(t, !isSameReceipt(api.Receipt{Sequence: 2}, acknowledged), "receipts of two sequence numbers are equal")
}
