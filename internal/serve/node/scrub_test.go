package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Until the damage is found, the node counts as an intact voter.
func TestStartFindsFlippedBitInUnreadClientRecord(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		var keys [][]byte
		for index := range 400 {
			key := grouping.ComputeClientKey(fmt.Sprint(index))
			keys = append(keys, key[:])
			require.NoError(c, c.getCoordinator(1).SetClientBlocked(c.ctx, fmt.Sprint(index), true))
		}
		slices.SortFunc(keys, bytes.Compare)
		c.flushEpoch(3)
		// A restart moves the records from the write-ahead log to a table.
		c.stopNode(3)
		c.startNode(3)
		time.Sleep(startupDuration)
		c.stopNode(3)
		disk, directory := c.options[3].FS.(*vfs.MemFS), "/data/ledger/store/"
		for _, name := range require.Value(disk.List(directory)) {
			data := require.Value(disk.UnsafeGetFileDataBuffer(directory + name))
			// The log's copy of the key sorts before the state's, which shares its first bytes with the previous key.
			if offset := bytes.LastIndex(data, keys[len(keys)/2][4:]); strings.HasSuffix(name, ".sst") && offset >= 0 {
				data[offset] ^= 1
			}
		}
		var log bytes.Buffer
		c.configureNode(3, func(options *Options) { options.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
		c.startNode(3)
		time.Sleep(time.Second)
		c.stopNode(3)
		require.True(c, strings.Contains(log.String(), "discarding the local replica"), "the node kept its store, and logged %s", &log)
	})
}
