package node

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/testutil/require"
)

// An earlier release refuses a backup by this line alone.
func TestBackupHasVersionOfLedgerFormat(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		backup, formatVersion := c.writeBackupBytes(), c.getCoordinator(1).Ledger.GetView().Control.FormatVersion
		require.True(c, bytes.HasPrefix(backup, fmt.Appendf(nil, "acfl backup %d\n", formatVersion)),
			"the backup begins with %q, expected version %d", backup[:14], formatVersion)
		require.NoError(c, backupframe.VerifyStream(bytes.NewReader(backup)))
	})
}
