package spool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	testBodyBytes = 600_000
	testName      = "name"
)

type testCluster struct {
	spools      []*Spool
	network     *memnet.Network
	spareBytes  atomic.Int64
	erasedEpoch atomic.Uint64
}

func (*testCluster) GetVoters() []uint64    { return []uint64{1, 2, 3} }
func (*testCluster) GetOpenEpoch() uint64   { return 5 }
func (c *testCluster) GetSpareBytes() int64 { return c.spareBytes.Load() }

func (c *testCluster) GetClient(clientID string) (Client, error) {
	if clientID == "erased" {
		return Client{ErasedEpoch: c.erasedEpoch.Load()}, nil
	}
	return Client{}, nil
}

// runCluster also checks that the spools hold nothing after their end.
func runCluster(t *testing.T, memoryBytes, maxFileBytes int64, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{network: memnet.New(1)}
		c.spareBytes.Store(1 << 40)
		addresses := map[uint64]string{1: "host1:1", 2: "host2:1", 3: "host3:1"}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var running sync.WaitGroup
		for _, nodeID := range c.GetVoters() {
			peers := require.Value(transport.New(transport.Options{
				ClusterID: "test", NodeID: nodeID, ListenAddress: addresses[nodeID], Network: c.network.GetHost(fmt.Sprint("host", nodeID)),
			}))
			defer peers.Close()
			s := require.Value(Open(Options{
				FS: vfs.NewMem(), Directory: "spool", MaxFileBytes: maxFileBytes,
				Memory: NewMemory(memoryBytes, 8, nil), Cluster: c, Transport: peers,
			}))
			peers.SetPeers(addresses)
			require.NoError(t, peers.Start())
			running.Go(func() { s.Run(ctx) })
			c.spools = append(c.spools, s)
		}
		time.Sleep(time.Second)
		test(t, c)
		cancel()
		running.Wait()
		for _, s := range c.spools {
			require.True(t, s.Memory.GetUsedBytes() == 0 && s.GetFileBytes() == 0 && countStoredBytes(s) == 0, "a closed spool holds data")
		}
	})
}

func countStoredBytes(s *Spool) (byteCount int64) {
	names, _ := s.FS.List(s.Directory)
	for _, name := range names {
		byteCount += require.Value(s.FS.Stat(s.FS.PathJoin(s.Directory, name))).Size()
	}
	return byteCount
}

func storePartialBody(s *Spool, clientID string) {
	body := s.NewBody(clientID, 2*testBodyBytes)
	body.SetName(testName, 1)
	require.Value(body.Write(make([]byte, testBodyBytes)))
	body.Close(true)
}

func (c *testCluster) findLength(t *testing.T, clientID string) int64 {
	return c.spools[0].FindPrefix(t.Context(), clientID, testName, 2*testBodyBytes).Length
}

// sendAttempt continues content on s, and is interrupted at random. It returns the loaded body once that is complete.
func sendAttempt(
	ctx context.Context, s *Spool, clientID string, content []byte, random *rand.Rand, sentBytes *atomic.Int64,
) ([]byte, error) {
	prefix := s.FindPrefix(ctx, clientID, testName, int64(len(content)))
	body := s.NewBody(clientID, []int64{int64(len(content)), -1}[random.IntN(2)])
	isComplete := false
	defer func() { body.Close(!isComplete) }()
	if prefix.Length > 0 {
		if err := body.MovePrefix(ctx, prefix); err != nil {
			return nil, err
		}
	}
	body.SetName(testName, 1)
	for remainder := content[prefix.Length:]; len(remainder) > 0; {
		if random.IntN(8) == 0 {
			return nil, errors.New("interrupted")
		}
		time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		count, err := body.Write(remainder[:min(len(remainder), random.IntN(60_000))])
		if err != nil {
			return nil, err
		}
		sentBytes.Add(int64(count))
		remainder = remainder[count:]
	}
	data, err := body.Load(ctx)
	isComplete = err == nil
	return data, err
}

func TestRandomlyInterruptedUploadsArriveIntactWithinTheLimits(t *testing.T) {
	const clientCount, memoryBytes = 24, 3 * testBodyBytes
	for _, maxFileBytes := range []int64{2 * clientCount * testBodyBytes, 4 * testBodyBytes} {
		runCluster(t, memoryBytes, maxFileBytes, func(t *testing.T, c *testCluster) {
			var sentBytes, completedCount atomic.Int64
			for index := range clientCount {
				go func() {
					defer completedCount.Add(1)
					source, content := rand.NewChaCha8([32]byte{byte(index)}), make([]byte, testBodyBytes)
					require.Value(source.Read(content))
					for random := rand.New(source); ; {
						if data, err := sendAttempt(t.Context(), c.spools[random.IntN(3)],
							fmt.Sprint(index), content, random, &sentBytes); err == nil {
							if !bytes.Equal(data, content) {
								t.Errorf("the body of client %d differs", index)
							}
							return
						}
					}
				}()
			}
			for ; completedCount.Load() < clientCount; time.Sleep(100 * time.Millisecond) {
				synctest.Wait()
				for _, s := range c.spools {
					if fileBytes, usedBytes := countStoredBytes(s), s.Memory.GetUsedBytes(); fileBytes > maxFileBytes ||
						usedBytes > memoryBytes {
						t.Errorf("the files hold %d bytes, and the memory %d", fileBytes, usedBytes)
					}
				}
			}
			if maxFileBytes > clientCount*testBodyBytes {
				require.True(t, sentBytes.Load() == clientCount*testBodyBytes, "%d bytes were sent, expected each once", sentBytes.Load())
			}
		})
	}
}

func TestOnlySlowBodyTouchesTheDisk(t *testing.T) {
	runCluster(t, 1<<30, 1<<30, func(t *testing.T, c *testCluster) {
		s := c.spools[0]
		fast, slow := s.NewBody("fast", testBodyBytes), s.NewBody("slow", testBodyBytes)
		require.Value(fast.Write(make([]byte, testBodyBytes)))
		require.Value(slow.Write(make([]byte, 1000)))
		require.Value(fast.Load(t.Context()))
		require.True(t, countStoredBytes(s) == 0, "a body is on disk before spillDelay")
		time.Sleep(spillDelay + time.Millisecond)
		require.True(t, countStoredBytes(s) == 1000 && s.Memory.GetUsedBytes() == testBodyBytes,
			"the files hold %d bytes, and the memory %d", countStoredBytes(s), s.Memory.GetUsedBytes())
		fast.Close(false)
		slow.Close(true)
		require.True(t, countStoredBytes(s) == 0, "a body without a name outlasts its request")
	})
}

func TestDamagedFileIsNotLoaded(t *testing.T) {
	runCluster(t, 1<<30, 1<<30, func(t *testing.T, c *testCluster) {
		body := c.spools[0].NewBody("slow", 2000)
		require.Value(body.Write(make([]byte, 1000)))
		time.Sleep(spillDelay + time.Millisecond)
		require.Value(body.Write(make([]byte, 1000)))
		file := require.Value(c.spools[0].FS.OpenReadWrite(body.path, vfs.WriteCategoryUnspecified))
		require.Value(file.WriteAt([]byte{1}, 500))
		require.NoError(t, file.Close())
		_, err := body.Load(t.Context())
		require.ErrorIs(t, err, ErrDiscarded)
		body.Close(true)
		require.True(t, countStoredBytes(c.spools[0]) == 0, "the damaged file is kept")
	})
}

func TestFilesYieldToTheReserveOldestFirst(t *testing.T) {
	runCluster(t, 1<<30, 1<<30, func(t *testing.T, c *testCluster) {
		storePartialBody(c.spools[1], "older")
		storePartialBody(c.spools[1], "newer")
		c.spareBytes.Store(testBodyBytes)
		time.Sleep(3 * limitInterval)
		require.True(t, c.findLength(t, "older") == 0 && c.findLength(t, "newer") == testBodyBytes, "expected only the newer body")
		c.spareBytes.Store(0)
		time.Sleep(2 * limitInterval)
		require.True(t, countStoredBytes(c.spools[1]) == 0, "a file remains without spare space")
	})
}

func TestPartialBodyExpires(t *testing.T) {
	runCluster(t, 1<<30, 1<<30, func(t *testing.T, c *testCluster) {
		storePartialBody(c.spools[1], "alice")
		c.network.Isolate("host2") // The pings of an hour would take seconds.
		time.Sleep(lifetime - time.Minute)
		require.True(t, countStoredBytes(c.spools[1]) == testBodyBytes, "the body expired early")
		time.Sleep(2 * time.Minute)
		require.True(t, countStoredBytes(c.spools[1]) == 0, "the body has not expired")
	})
}

func TestErasureDeletesBodiesOnEveryNode(t *testing.T) {
	runCluster(t, 1<<30, 1<<30, func(t *testing.T, c *testCluster) {
		for _, s := range c.spools {
			storePartialBody(s, "erased")
			storePartialBody(s, "other")
		}
		arriving := c.spools[1].NewBody("erased", -1)
		defer arriving.Close(true)
		c.network.Isolate("host3")
		c.spools[0].DiscardClient(t.Context(), "erased")
		_, err := arriving.Write([]byte{1})
		require.ErrorIs(t, err, ErrDiscarded)
		require.True(t, countStoredBytes(c.spools[0])+countStoredBytes(c.spools[1]) == 2*testBodyBytes,
			"expected only the other client's bodies")
		c.erasedEpoch.Store(c.GetOpenEpoch())
		time.Sleep(sweepInterval + limitInterval)
		require.True(t, countStoredBytes(c.spools[2]) == testBodyBytes, "the isolated node did not follow the ledger")
	})
}

func TestOpenDeletesTheFilesOfThePreviousProcess(t *testing.T) {
	runCluster(t, 1<<30, 1<<30, func(t *testing.T, c *testCluster) {
		storePartialBody(c.spools[0], "alice")
		options := c.spools[0].Options
		options.Transport = options.Transport.NewScope(1)
		require.True(t, countStoredBytes(require.Value(Open(options))) == 0, "a file outlasts its process")
	})
}
