package payload

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

const (
	benchmarkNodeCount = 12
	benchmarkEpoch     = time.Second
	warmUpEpochs       = 7
	measuredEpochs     = 5
)

// boundNetwork listens on a port that was chosen before the peers were configured.
type boundNetwork struct {
	transport.TCP
	listener net.Listener
}

func (n boundNetwork) Listen(string) (net.Listener, error) { return n.listener, nil }

// A loopbackCluster runs all nodes in this process, with TLS and the real disk.
type loopbackCluster struct {
	voters     []uint64
	stores     []*Store
	transports []*transport.Transport
	registries prometheus.Gatherers
}

func startLoopbackCluster(b *testing.B, upCount int, options Options) *loopbackCluster {
	c := &loopbackCluster{}
	addresses := map[uint64]string{}
	configs := storetest.GenerateTLSConfigs(b, benchmarkNodeCount)
	for id := uint64(1); id <= benchmarkNodeCount; id++ {
		if c.voters = append(c.voters, id); id > uint64(upCount) {
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		addresses[id] = listener.Addr().String()
		registry := prometheus.NewRegistry()
		options.NodeID, options.Directory, options.Registerer = id, b.TempDir(), registry
		options.Transport, err = transport.New(transport.Options{
			ClusterID: "benchmark", NodeID: id, Network: boundNetwork{listener: listener}, TLS: configs[id], Registerer: registry,
		})
		require.NoError(b, err)
		store, err := Open(options)
		require.NoError(b, err)
		require.NoError(b, options.Transport.Start())
		c.stores = append(c.stores, store)
		c.transports = append(c.transports, options.Transport)
		c.registries = append(c.registries, registry)
	}
	for index, peer := range c.transports {
		peer.SetPeers(addresses)
		b.Cleanup(func() { peer.Close(); c.stores[index].Close() })
	}
	time.Sleep(time.Second)
	return c
}

// readCounters returns the cumulative costs of the whole cluster, by the unit under which they are reported.
func (c *loopbackCluster) readCounters(b *testing.B) map[string]float64 {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	statistics, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	var readCalls, writeCalls float64
	_, err = fmt.Sscanf(string(statistics[strings.Index(string(statistics), "syscr"):]), "syscr: %f\nsyscw: %f", &readCalls, &writeCalls)
	require.NoError(b, err)
	counters := map[string]float64{
		"cpu-µs":       float64(storetest.ReadCPUTime(b).Microseconds()),
		"io-syscalls":  readCalls + writeCalls,
		"allocations":  float64(memory.Mallocs),
		"allocated-KB": float64(memory.TotalAlloc) / 1e3,
	}
	for _, registry := range c.registries {
		families, err := registry.Gather()
		require.NoError(b, err)
		for _, family := range families {
			switch metric := family.Metric[0]; family.GetName() {
			case "acfl_transport_sent_bytes_total":
				counters["network-KB"] += metric.Counter.GetValue() / 1e3
			case "acfl_storage_written_bytes_total":
				counters["disk-KB"] += metric.Counter.GetValue() / 1e3
			case "acfl_payload_reencodings_total":
				counters["reencodings"] += metric.Counter.GetValue()
			case "acfl_storage_batch_duration_seconds":
				counters["syncs"] += float64(metric.Histogram.GetSampleCount())
			}
		}
	}
	return counters
}

func (c *loopbackCluster) reportCosts(b *testing.B, before map[string]float64, payloadCount int) {
	for unit, value := range c.readCounters(b) {
		b.ReportMetric((value-before[unit])/float64(payloadCount), unit+"/payload")
	}
}

// A load offers Poisson arrivals, open loop. A payload is a window of source that depends on its key.
type load struct {
	payloadBytes, ratePerSecond, ingressCount, upCount int
}

var source = sync.OnceValue(func() []byte { return storetest.GenerateBytes(1, 64<<20) })

func (l load) getPayload(key Key) []byte {
	offset := int(binary.LittleEndian.Uint32(key.Attempt[:])) % (len(source()) - l.payloadBytes)
	return source()[offset : offset+l.payloadBytes : offset+l.payloadBytes]
}

// runEpochs returns the keys of the last epoch, and the latencies from the intended send times.
func (l load) runEpochs(b *testing.B, c *loopbackCluster, firstStamp, epochCount uint64) (keys []Key, latencies []time.Duration) {
	var collections sync.WaitGroup
	var mutex sync.Mutex
	var previousFinished chan struct{}
	intended := time.Now()
	for stamp := firstStamp; stamp < firstStamp+epochCount; stamp++ {
		var uploads sync.WaitGroup
		keys = nil
		for end := intended.Add(benchmarkEpoch); intended.Before(end); {
			intended = intended.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(l.ratePerSecond)))
			time.Sleep(time.Until(intended))
			key, start := Key{Stamp: stamp}, intended
			binary.LittleEndian.PutUint64(key.Attempt[:], rand.Uint64())
			keys = append(keys, key)
			uploads.Go(func() {
				if err := c.stores[rand.IntN(l.ingressCount)].Replicate(context.Background(),
					key, l.getPayload(key), c.voters); err != nil {
					b.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(start))
			})
		}
		// Like publication, collection waits for the uploads, so overload shows as latency.
		previous, finished := previousFinished, make(chan struct{})
		previousFinished = finished
		collections.Go(func() {
			defer close(finished)
			if uploads.Wait(); previous != nil {
				<-previous
			}
			for _, store := range c.stores {
				store.Collect(max(stamp, 3) - 3)
			}
		})
	}
	collections.Wait()
	return keys, latencies
}

// verifyPayloads reads keys on the last node, from the disks of the cluster.
func (l load) verifyPayloads(b *testing.B, c *loopbackCluster, keys []Key) {
	reader := c.stores[len(c.stores)-1]
	reader.cache.dropPayloads(func(Key) bool { return true })
	missing, err := reader.Read(b.Context(), keys, c.voters, func(index int, data []byte) error {
		if !bytes.Equal(data, l.getPayload(keys[index])) {
			return fmt.Errorf("payload %d has the wrong content", index)
		}
		return nil
	})
	if err != nil || len(missing) > 0 {
		b.Fatalf("%d payloads are missing, error %v", len(missing), err)
	}
}

func runWithEachCoding(b *testing.B, name string, benchmark func(*testing.B, Options)) {
	b.Run(name+"/copies", func(b *testing.B) { benchmark(b, Options{WholeCopies: true}) })
	b.Run(name+"/fragments", func(b *testing.B) { benchmark(b, Options{}) })
}

// BenchmarkReplicate reports the cost of one payload, summed over all nodes.
// The loads with one ingress offer it a twelfth of the cluster's target rate,
// so that the process does about the work of one machine.
func BenchmarkReplicate(b *testing.B) {
	for _, l := range []load{
		{216_000, 433, 1, 12}, {60_000, 833, 1, 12}, {216_000, 667, 12, 12}, {216_000, 667, 7, 7}, {60_000, 4000, 12, 12},
	} {
		name := fmt.Sprintf("bytes=%d,rate=%d,ingresses=%d,up=%d", l.payloadBytes, l.ratePerSecond, l.ingressCount, l.upCount)
		runWithEachCoding(b, name, func(b *testing.B, options Options) {
			c := startLoopbackCluster(b, l.upCount, options)
			l.runEpochs(b, c, 1, warmUpEpochs)
			before := c.readCounters(b)
			keys, latencies := l.runEpochs(b, c, 1+warmUpEpochs, measuredEpochs)
			c.reportCosts(b, before, len(latencies))
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
			l.verifyPayloads(b, c, keys)
		})
	}
}

// BenchmarkRebuild reads about 2,000 payloads of an ingress that has stopped.
func BenchmarkRebuild(b *testing.B) {
	l := load{216_000, 500, 1, 12}
	runWithEachCoding(b, "bytes=216000", func(b *testing.B, options Options) {
		c := startLoopbackCluster(b, l.upCount, options)
		var keys []Key
		for range 4 {
			added, _ := l.runEpochs(b, c, 1, 1)
			keys = append(keys, added...)
		}
		c.transports[0].Close()
		before, start := c.readCounters(b), time.Now()
		l.verifyPayloads(b, c, keys)
		b.ReportMetric(time.Since(start).Seconds()*1e3/float64(len(keys))*2000, "ms/2000-payloads")
		c.reportCosts(b, before, len(keys))
	})
}
