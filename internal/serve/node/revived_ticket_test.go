package node

import (
	"bytes"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRestoreKeepsPrivateTicketExpired(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{Epsilon: 1e6, ClipNorm: 1, WindowSeconds: 10}, func(c *testCluster) {
		request := c.prepareUpload(1, 0, 0)
		var backup bytes.Buffer
		require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
		c.closeWindows(2)
		c.flushEpoch(1)
		require.Value(c.getCoordinator(1).ListGroups(c.ctx))
		_, err := c.getCoordinator(1).Upload(c.ctx, request)
		c.expectCode(err, api.CodeTicketExpired)

		// The start of the new cluster takes three windows.
		c = c.replaceFromBackup(backup.Bytes())
		c.closeWindows(1)
		c.contributeUpdate(1, 0, 1)
		_, err = c.getCoordinator(1).Upload(c.ctx, request)
		require.True(c, client.HasCode(err, api.CodeTicketExpired),
			"the upload returned the error %v, expected %s", err, api.CodeTicketExpired)
	})
}
