package bench

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
)

// interceptor runs before the fake cluster, and returns true if it has answered the request.
type interceptor func(fake *fakecluster.Cluster, w http.ResponseWriter, r *http.Request) bool

type testServer struct {
	options         Options
	connectionCount atomic.Uint64
	resumedCount    atomic.Uint64
}

// startServer needs a synctest bubble. On its clock a request takes no time, so no test depends on speed.
func startServer(t *testing.T, intercept interceptor) *testServer {
	fake, s := fakecluster.New(), &testServer{}
	host := memnet.New(1).GetHost("127.0.0.1")
	listener, err := host.Listen("127.0.0.1:443")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{}}
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS.DidResume && r.Method == http.MethodPut {
			s.resumedCount.Add(1)
		}
		if intercept == nil || !intercept(fake, w, r) {
			fake.ServeHTTP(w, r)
		}
	})
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			s.connectionCount.Add(1)
		}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	s.options = Options{Endpoints: []string{server.URL}, Progress: io.Discard, Config: Config{
		Rate: 100, DurationSeconds: 1, DrainSeconds: 30, ClientCount: 20, GroupCount: 3, ParameterCount: 200, SignatureSize: 16,
		Connections: ConnectionsPooled, MaxInFlight: 64, ShardCount: 1,
	}}
	s.options.dial = func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }
	s.options.Credentials.RootCAs = x509.NewCertPool()
	s.options.Credentials.RootCAs.AddCert(server.Certificate())
	return s
}

func runBenchmark(t *testing.T, options Options) *Report {
	t.Helper()
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	return report
}

func assertVerified(t *testing.T, r *Report) {
	t.Helper()
	if !r.IsVerified || r.OfferedCount != r.AcknowledgedCount+r.DroppedCount+r.AbandonedCount || r.Measurements.SampledReceiptCount == 0 {
		t.Errorf("violations = %q, counts = %+v", r.Violations, r.Counts)
	}
}

// interceptNthRequest intercepts only the request with the given number among those whose path contains pattern.
func interceptNthRequest(pattern string, number int64, intercept interceptor) interceptor {
	var count atomic.Int64
	return func(fake *fakecluster.Cluster, w http.ResponseWriter, r *http.Request) bool {
		return strings.Contains(r.URL.Path, pattern) && count.Add(1) == number && intercept(fake, w, r)
	}
}

func corruptState(corrupt func(*fakecluster.State)) interceptor {
	return func(fake *fakecluster.Cluster, _ http.ResponseWriter, _ *http.Request) bool {
		fake.AccessState(corrupt)
		return false
	}
}

func corruptReceipt(corrupt func(*api.Receipt)) interceptor {
	return func(fake *fakecluster.Cluster, w http.ResponseWriter, r *http.Request) bool {
		recorder := httptest.NewRecorder()
		fake.ServeHTTP(recorder, r)
		var receipt api.Receipt
		if err := json.NewDecoder(recorder.Body).Decode(&receipt); err != nil {
			panic(err)
		}
		corrupt(&receipt)
		return json.NewEncoder(w).Encode(receipt) == nil
	}
}

func refuseWithCode(code api.Code) interceptor {
	return func(_ *fakecluster.Cluster, w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Retry-After", "1")
		fakecluster.WriteProblem(w, api.NewProblem(code, "injected"))
		return true
	}
}

func TestEachCheckDetectsItsBug(t *testing.T) {
	for expected, bug := range map[string]interceptor{
		"were applied":          interceptNthRequest("/updates/", 5, corruptState(func(s *fakecluster.State) { s.AppliedCount++ })),
		"exactly once":          interceptNthRequest("/updates/", 5, corruptReceipt(func(r *api.Receipt) { r.Index-- })),
		"a receipt names epoch": interceptNthRequest("/updates/", 5, corruptReceipt(func(r *api.Receipt) { r.Epoch += 1e6 })),
		"does not follow":       interceptNthRequest("/updates/", 30, corruptReceipt(func(r *api.Receipt) { r.Epoch = 0 })),
		"latest receipt is":     interceptNthRequest("/latest", 1, corruptReceipt(func(r *api.Receipt) { r.Sequence-- })),
		"version fell":          interceptNthRequest("/updates/", 30, corruptState(func(s *fakecluster.State) { s.Version = 0 })),
		"last sequence is":      interceptNthRequest("/updates/", 30, corruptState(func(s *fakecluster.State) { clear(s.Uploads) })),
		"valid upload failed":   interceptNthRequest("/updates/", 5, refuseWithCode(api.CodeInvalidTicket)),
		"valid check-in failed": interceptNthRequest("/checkins", 5, refuseWithCode(api.CodeForbidden)),
	} {
		t.Run(expected, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				report := runBenchmark(t, startServer(t, bug).options)
				if report.IsVerified || !strings.Contains(strings.Join(report.Violations, "\n"), expected) {
					t.Errorf("violations = %q", report.Violations)
				}
			})
		})
	}
}

func TestUploadWithoutOutcomeFailsVerification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := startServer(t, func(fake *fakecluster.Cluster, w http.ResponseWriter, r *http.Request) bool {
			return strings.Contains(r.URL.Path, "/updates/") && refuseWithCode(api.CodeOverloaded)(fake, w, r)
		}).options
		options.Config.DrainSeconds, options.Config.MaxInFlight = 2, 3
		report := runBenchmark(t, options)
		if report.IsVerified || report.Measurements.UnresolvedCount != 3 ||
			report.DroppedCount != report.OfferedCount-3 || report.OnTimeShare != 0 {
			t.Errorf("violations = %q, counts = %+v", report.Violations, report.Counts)
		}
	})
}

func TestWaitingCheckInsDoNotReduceOfferedLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := startServer(t, func(fake *fakecluster.Cluster, w http.ResponseWriter, r *http.Request) bool {
			return strings.Contains(r.URL.Path, "/checkins") && refuseWithCode(api.CodeOverloaded)(fake, w, r)
		}).options
		options.Config.DrainSeconds, options.Config.MaxInFlight, options.Config.ClientCount = 2, 20, 1000
		report := runBenchmark(t, options)
		if report.IsVerified || report.AbandonedCount <= 20 {
			t.Errorf("violations = %q, counts = %+v", report.Violations, report.Counts)
		}
	})
}

func TestRefusalCountsAndDelaysAcknowledgment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := runBenchmark(t, startServer(t, interceptNthRequest("/checkins", 5, refuseWithCode(api.CodeOverloaded))).options)
		assertVerified(t, report)
		if report.RefusedCount != 1 || report.AckMax < 1000 || report.OnTimeShare == 1 {
			t.Errorf("refused = %d, max latency = %v ms, on time = %v", report.RefusedCount, report.AckMax, report.OnTimeShare)
		}
	})
}

func TestLatencyCountsFromDueTime(t *testing.T) {
	r := newRecorder(Config{WarmUpSeconds: 1, DurationSeconds: 2, ShardCount: 1}, 0)
	r.startTime = time.Now()
	at := func(milliseconds int) time.Time {
		return r.startTime.Add(time.Duration(milliseconds) * time.Millisecond)
	}
	r.recordReceipt("warm-up", api.Receipt{Epoch: 1}, timeline{at(0), at(0), at(1), at(900), 0})
	r.recordReceipt("late", api.Receipt{Epoch: 2}, timeline{at(1000), at(1400), at(1450), at(1500), 0})
	r.recordVersion(1, at(2000))
	r.recordVersion(2, at(4500))
	report := newReport(&r.measurements)
	if math.Abs(report.AckMax-500) > 5 || math.Abs(report.ApplyLagP99-3000) > 30 || report.CheckInsPerSecond != 0.5 {
		t.Errorf("latencies = %+v at %v/s", report.Latencies, report.CheckInsPerSecond)
	}
}

func TestConnectionModes(t *testing.T) {
	for _, mode := range []ConnectionMode{ConnectionsNew, ConnectionsResumed} {
		t.Run(string(mode), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := startServer(t, nil)
				server.options.Config.Connections = mode
				report := runBenchmark(t, server.options)
				assertVerified(t, report)
				connectionCount, resumedCount := server.connectionCount.Load(), server.resumedCount.Load()
				if connectionCount < report.AcknowledgedCount ||
					(resumedCount > report.AcknowledgedCount/2) != (mode == ConnectionsResumed) {
					t.Errorf("%d check-ins used %d connections, %d resumed", report.AcknowledgedCount, connectionCount, resumedCount)
				}
			})
		})
	}
}

func TestShardsShareOneClusterAndMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := startServer(t, nil).options
		options.Config.ShardCount, options.Config.ClientCount = 2, 51
		options.StartTime = time.Now().Add(5 * time.Second)
		reports := make([]*Report, 2)
		var shards sync.WaitGroup
		for index := range reports {
			shards.Go(func() {
				options := options
				options.ShardIndex = index
				report, err := Run(t.Context(), options)
				var encoded bytes.Buffer
				if err != nil || report.IsVerified || json.NewEncoder(&encoded).Encode(report) != nil ||
					json.NewDecoder(&encoded).Decode(&reports[index]) != nil {
					t.Errorf("shard %d: report = %+v, error = %v", index, report, err)
				}
			})
		}
		if shards.Wait(); t.Failed() {
			return
		}
		merged, err := MergeReports(reports)
		require.NoError(t, err)
		assertVerified(t, merged)
		if merged.AppliedCount != reports[0].AcknowledgedCount+reports[1].AcknowledgedCount ||
			merged.AckMax != max(reports[0].AckMax, reports[1].AckMax) {
			t.Errorf("merged %d updates of %d clients, with latencies %+v",
				merged.AppliedCount, merged.Measurements.KnownClientCount, merged.Latencies)
		}
		for _, invalid := range [][]*Report{reports[:1], {reports[0], reports[0]}, {reports[0], {}}} {
			if _, err := MergeReports(invalid); err == nil {
				t.Error("merged an incomplete set of shards")
			}
		}
	})
}

func TestRunRefusesClusterWithAnotherTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := startServer(t, nil).options
		assertVerified(t, runBenchmark(t, options))
		assertVerified(t, runBenchmark(t, options))
		options.Config.ParameterCount++
		if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), "needs a new cluster") {
			t.Errorf("error = %v", err)
		}
	})
}

func TestWorkloadHasSkewedClientsAndSeparableZipfGroups(t *testing.T) {
	const drawCount = 20_000
	w := newWorkload(Config{GroupCount: 4, SignatureSize: 256, ParameterCount: 1})
	busyCount, groupSizes := 0, make([]float64, 4)
	for index := range drawCount {
		if drawClient(1000) < 200 {
			busyCount++
		}
		signature, group := w.drawSignature(w.getPhone(index)), w.getPhone(index).community
		groupSizes[group]++
		for other, centroid := range w.centroids {
			if tensor.SquaredDistance(signature, centroid) < tensor.SquaredDistance(signature, w.centroids[group]) {
				t.Fatalf("client %d of group %d is nearer to group %d", index, group, other)
			}
		}
	}
	if share, ratio := float64(busyCount)/drawCount, groupSizes[0]/groupSizes[3]; math.Abs(share-0.7) > 0.03 || math.Abs(ratio-4) > 0.5 {
		t.Errorf("busy share = %v, group sizes = %v", share, groupSizes)
	}
}

func TestEvaluationIsTimedApartAndAlsoIncluded(t *testing.T) {
	r := newRecorder(Config{DurationSeconds: 1, ShardCount: 1}, 0)
	r.startTime = time.Now()
	r.recordCounts(r.startTime, Counts{OfferedCount: 1})
	evaluated := r.startTime.Add(time.Second)
	r.recordReceipt("client", api.Receipt{}, timeline{r.startTime, r.startTime, evaluated, evaluated.Add(time.Millisecond), time.Second})
	report := require.Value(MergeReports([]*Report{newReport(&r.measurements)}))
	if report.OnTimeShare != 1 || math.Round(report.AckP99) != 1 || report.OnTimeShareWithEvaluation != 0 ||
		min(report.AckP99WithEvaluation, report.EvaluationP99) < 1000 {
		t.Errorf("got %+v, expected 1 ms without the evaluation and 1 s with it", report)
	}
}
