package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestNodesWithFsyncsOverOneSecondStayReadyWithDefaultTimeout(t *testing.T) {
	err := uploadWithSlowFsyncs(t, 2500*time.Millisecond, 0)
	require.NoError(xfail.Mark(t), err)
}
