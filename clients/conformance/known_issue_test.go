package conformance

import (
	"path"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// markLanguages is xfail.Mark for the clients in languages, and returns t for the others.
func markLanguages(t *testing.T, languages ...string) require.TestingT {
	t.Helper()
	if slices.Contains(languages, path.Base(t.Name())) {
		return xfail.Mark(t)
	}
	return t
}
