package repository

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestBackupThatIsDeletedDuringItsVerificationIsNoDamage(t *testing.T) {
	for _, isPruned := range []bool{true, false} {
		store := newMemoryStore()
		r := store.getRepository()
		require.Value(r.WriteBackup(t.Context(), newLargeTask(0).writeBackup, 1))
		var laterID string
		changeStore := sync.OnceFunc(func() {
			laterID = require.Value(r.WriteBackup(t.Context(), newLargeTask(1).writeBackup, 1)).ID
			if isPruned {
				require.Value(r.Prune(t.Context(), []Series{{}}, 1))
			} else {
				delete(store.objects, store.findKey("version 0"))
			}
		})
		verifier := store
		verifier.intercept = func(operation, key string) error {
			if operation == "get" && strings.Contains(key, "/objects/") {
				changeStore()
			}
			return nil
		}
		summaries, failures := require.Value(ReadContents(t.Context(), verifier)).FindTask(api.DefaultTaskName).ReadSummaries(t.Context(), true)
		hasLater := slices.ContainsFunc(summaries, func(summary Summary) bool { return summary.ID == laterID })
		require.True(t, hasLater == isPruned && (len(failures) == 0) == isPruned, "isPruned is %t: read %v, failures %v", isPruned, summaries, failures)
	}
}
