package blob

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func (c testCluster) disperseBlobs(blobs [][]byte) (digests []Digest) {
	c.t.Helper()
	require.NoError(c.t, c.Nodes[1].Store.Write(c.t.Context(), 1, indexBlobs(blobs...), c.Voters, PlacementLocalCopy))
	time.Sleep(time.Second)
	for _, data := range blobs {
		digests = append(digests, ComputeDigest(data))
	}
	return digests
}

// expectCollected makes digests garbage on every node, and expects node 3 to lack exactly the first expectedCount.
func (c testCluster) expectCollected(digests []Digest, expectedCount int) {
	c.t.Helper()
	for _, node := range c.Nodes {
		node.Store.Collect(2, nil)
	}
	if absent := c.Nodes[3].Store.SelectAbsent(digests); !slices.Equal(absent, digests[:expectedCount]) {
		c.t.Errorf("%d blobs are collected, expected the first %d", len(absent), expectedCount)
	}
}

func TestReaderKeepsOnlyItsUnreadBlobs(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, c testCluster) {
		blobs := generateBlobs(0, 3, 1000)
		digests := c.disperseBlobs(blobs)
		reader := require.Value(c.Nodes[2].Store.NewReader(t.Context(), 1, digests, c.Voters))
		c.CrashNodes(1, 6)
		c.StartNodes(1, 6)
		for index, expected := range blobs[:2] {
			time.Sleep(2 * leaseDuration)
			c.expectCollected(digests, index)
			c.Network.Isolate(storetest.FormatHost(2))
			time.AfterFunc(leaseDuration/2, c.Network.Heal)
			if !bytes.Equal(require.Value(reader.ReadBlob(t.Context())), expected) {
				t.Errorf("blob %d differs", index)
			}
		}
		time.Sleep(leaseRenewInterval)
		reader.Close()
		c.expectCollected(digests, len(digests))
		_, err := c.Nodes[2].Store.NewReader(t.Context(), 1, digests, c.Voters)
		require.ErrorIs(t, err, ErrCollected)
	})
}

func TestLeaseOfUnreachableReaderExpires(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c testCluster) {
		digests := c.disperseBlobs(generateBlobs(0, 1, 1000))
		defer require.Value(c.Nodes[2].Store.NewReader(t.Context(), 1, digests, c.Voters)).Close()
		c.Network.Isolate(storetest.FormatHost(2))
		c.expectCollected(digests, 0)
		time.Sleep(leaseDuration + time.Second)
		c.expectCollected(digests, 1)
	})
}

func TestLeasesOfCrashedReadersDoNotRefuseNewReader(t *testing.T) {
	var err error
	runWithCluster(t, 3, func(t *testing.T, c testCluster) {
		digests := c.disperseBlobs(generateBlobs(0, 1, 1000))
		for range MaxReaderCount {
			require.Value(c.Nodes[2].Store.NewReader(t.Context(), 1, digests, c.Voters)).stopRenewal()
		}
		c.CrashNodes(2)
		c.StartNodes(2)
		time.Sleep(leaseDuration / 2)
		var reader *Reader
		if reader, err = c.Nodes[1].Store.NewReader(t.Context(), 1, digests, c.Voters); err == nil {
			reader.Close()
		}
		time.Sleep(leaseDuration)
		require.Value(c.Nodes[1].Store.NewReader(t.Context(), 1, digests, c.Voters)).Close()
	})
	require.NoError(xfail.Mark(t), err)
}
