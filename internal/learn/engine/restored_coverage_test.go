package engine

import (
	"context"
	"errors"
	"io/fs"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

type unreadableCoverage struct{ Vector }

func (unreadableCoverage) ReadValues(context.Context) ([]float32, error) { return nil, fs.ErrNotExist }

func TestRollbackFailsIfCoverageIsLost(t *testing.T) {
	c, successor := mergeUncoveredChild(t, false)
	checkpoint := c.Groups[successor].Checkpoints[0]
	checkpoint.Coverage.Vector = unreadableCoverage{}
	_, err := NewEditor(c.State).ApplyOperation(t.Context(), api.Operation{Type: api.EventRollback, Group: successor, Version: checkpoint.Version}, nil)
	require.True(t, errors.Is(err, fs.ErrNotExist), "the rollback returned %v, expected the read error of the coverage", err)
}
