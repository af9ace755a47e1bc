package bench

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/serve/auth"
)

const (
	// statusInterval bounds the overestimate of the apply lag while no check-in shows the version.
	statusInterval    = 100 * time.Millisecond
	progressInterval  = 5 * time.Second
	verifyConcurrency = 16
)

// Options select the cluster, and this process's part of the load.
type Options struct {
	Config      Config
	Endpoints   []string
	Credentials auth.Credentials
	// ShardIndex is below Config.ShardCount. Shards have disjoint clients.
	ShardIndex int
	// StartTime is the start that all shards share. The zero value starts at once.
	StartTime time.Time
	// History is nil unless the task is aged.
	History *History
	// Progress receives a line every few seconds.
	Progress io.Writer

	// dial replaces the network in tests, which run on a simulated clock.
	dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type shard struct {
	Options
	workload                                 *workload
	recorder                                 *recorder
	transport                                scopedTransport
	admin                                    *client.Admin
	cluster                                  *client.Cluster
	deltas                                   []*client.EncodedDelta
	panel                                    *panel
	inFlightCount, inFlightWithoutModelCount atomic.Int64
	// clients, by phone.traitSeed, and lastClientIndex belong to the goroutine that schedules arrivals.
	clients         map[uint64]*clientState
	lastClientIndex int
}

// Run creates the benchmark's task, sends the load and verifies the result. It refuses a cluster
// that trains any other task, so it cannot damage a real model. No other traffic may reach the
// cluster during the run.
func Run(ctx context.Context, options Options) (*Report, error) {
	s, err := openShard(ctx, options)
	if err != nil {
		return nil, err
	}
	defer s.close()
	if s.History != nil {
		if err := s.History.verifyTask(s.cluster.GetTask().TaskID, s.Config); err != nil {
			return nil, err
		}
	}
	if err := s.measureLoad(ctx); err != nil {
		return nil, err
	}
	return newReport(&s.recorder.measurements), nil
}

// openShard creates the task, connects to it, and encodes the deltas.
func openShard(ctx context.Context, options Options) (_ *shard, err error) {
	config := options.Config
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if options.ShardIndex < 0 || options.ShardIndex >= config.ShardCount {
		return nil, fmt.Errorf("shard index %d is outside [0, %d)", options.ShardIndex, config.ShardCount)
	}
	s := &shard{
		Options:   options,
		workload:  newWorkload(config),
		recorder:  newRecorder(config, options.ShardIndex),
		transport: scopedTransport{shared: client.NewTransport(options.Credentials.RootCAs), mode: config.Connections},
		panel:     newPanel(config.ShardCount),
		clients:   map[uint64]*clientState{},
	}
	s.transport.shared.MaxIdleConnsPerHost = config.MaxInFlight
	if options.dial != nil {
		s.transport.shared.DialContext = options.dial
	}
	s.admin, err = client.NewAdmin(client.Options{
		Endpoints: options.Endpoints, HTTPClient: &http.Client{Transport: s.transport},
	}, options.Credentials.AdminToken)
	if err != nil {
		return nil, err
	}
	if err = s.connectToCluster(ctx); err == nil {
		s.deltas, err = s.workload.encodeDeltas(s.cluster)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *shard) close() {
	if s.cluster != nil {
		s.cluster.Close()
	}
	s.admin.Close()
	s.transport.shared.CloseIdleConnections()
}

func (s *shard) connectToCluster(ctx context.Context) error {
	body, err := s.workload.encodeTask()
	if err != nil {
		return err
	}
	if _, err := s.admin.CreateTask(ctx, body); client.HasCode(err, api.CodeTaskConflict) {
		return fmt.Errorf("the benchmark needs a new cluster, or one that it used with the same model and signature size: %w", err)
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRetryTimeout)
	defer cancel()
	transport, endpoints := s.transport, s.Endpoints
	if s.Config.IsNodeChoiceRandom {
		if transport, endpoints, err = transport.hideEndpoints(endpoints); err != nil {
			return err
		}
	}
	s.cluster, err = client.Connect(ctx, client.Options{
		ShareModels:       true,
		DiscardModels:     s.Config.DeltaBits > 0,
		Endpoints:         endpoints,
		Token:             func(context.Context) (string, error) { return s.Credentials.IssueClientToken(FormatClientID(0)) },
		HTTPClient:        &http.Client{Transport: transport},
		UploadEncoding:    s.Config.UploadEncoding,
		DownloadEncoding:  s.Config.DownloadEncoding,
		SignatureEncoding: s.Config.SignatureEncoding,
		RetryTimeout:      3 * maxRunSeconds * time.Second, // Contexts bound every call instead.
		OnRetry:           s.handleFailedAttempt,
	})
	return err
}

func (s *shard) measureLoad(ctx context.Context) error {
	before, err := s.flushAndGetStatus(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	if s.StartTime.IsZero() {
		s.StartTime = now
	} else if s.StartTime.Before(now) {
		return fmt.Errorf("the start time passed %v before this shard was ready", now.Sub(s.StartTime).Round(time.Millisecond))
	}
	s.recorder.startTime = now.Add(s.StartTime.Sub(now))
	syncutil.Sleep(ctx, time.Until(s.recorder.startTime))

	observeContext, stopObserving := context.WithCancel(ctx)
	var observers sync.WaitGroup
	observers.Go(func() { s.pollVersion(observeContext) })
	observers.Go(func() { s.printProgress(observeContext) })
	var censuses sync.WaitGroup
	censuses.Go(func() { s.takeCensuses(ctx) })
	cpuBefore := getCPUTime()
	s.generateLoad(ctx)
	censuses.Wait()
	// The final flush would release groups sooner than the load does.
	s.recorder.recordUnreleased(time.Now())
	cpuShare := (getCPUTime() - cpuBefore).Seconds() / time.Since(s.recorder.startTime).Seconds() / float64(runtime.GOMAXPROCS(0))
	after, err := s.flushAndGetStatus(ctx)
	stopObserving()
	observers.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	// The measurements of a run that broke the cluster are still reported.
	if err != nil {
		s.recorder.recordViolation("final flush: %v", err)
	} else {
		s.recorder.recordVersion(after.Version, time.Now())
		for epoch := range s.recorder.unpublished {
			s.recorder.recordViolation("a receipt names epoch %d, but the flush ended at version %d", epoch, after.Version)
		}
		s.verifyLastReceipts(ctx)
	}
	s.recorder.updateMeasurements(func(m *Measurements) {
		m.StartTime, m.CPUShare = s.StartTime.UTC(), cpuShare
		m.AppliedBefore, m.AppliedAfter = before.AppliedUpdateCount, max(before.AppliedUpdateCount, after.AppliedUpdateCount)
		m.KnownClientCount, m.GroupCount = after.ClientCount, after.GroupCount
	})
	return ctx.Err()
}

// flushAndGetStatus returns a status that includes every update acknowledged so far.
// A status is one node's local state, so it may lag behind the flush.
func (s *shard) flushAndGetStatus(ctx context.Context) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRetryTimeout)
	defer cancel()
	flushed, err := s.admin.Flush(ctx, api.FlushRequest{})
	for err == nil {
		var status api.Status
		if status, err = s.admin.GetStatus(ctx); err == nil && status.Version >= flushed.Version {
			return status, nil
		}
		syncutil.Sleep(ctx, statusInterval)
	}
	return api.Status{}, err
}

func (s *shard) pollVersion(ctx context.Context) {
	for listedVersion := uint64(0); syncutil.Sleep(ctx, statusInterval); {
		status, err := s.admin.GetStatus(ctx)
		if err != nil {
			continue
		}
		if s.recorder.recordVersion(status.Version, time.Now()); status.Version > listedVersion {
			// After a failure, the next version gives a later time.
			version, _ := s.pollGroups(ctx)
			listedVersion = max(status.Version, version)
		}
	}
}

func (s *shard) printProgress(ctx context.Context) {
	const length = int(progressInterval / time.Second)
	for end := length; syncutil.Sleep(ctx, time.Until(s.recorder.startTime.Add(time.Duration(end)*time.Second))); end += length {
		var total Second
		s.recorder.updateMeasurements(func(m *Measurements) { total = m.sumSeconds(end-length, end) })
		fmt.Fprintf(s.Progress, "%4d s: %6.0f acknowledged/s, p99 %.1f ms, %d refused, %d dropped\n", end,
			float64(total.AcknowledgedCount)/float64(length), total.AckLatency.getMilliseconds(99), total.RefusedCount, total.DroppedCount)
	}
}

// isSameReceipt ignores the fields that describe one reply.
func isSameReceipt(actual, expected api.Receipt) bool {
	actual.Duplicate, actual.IsEvaluationRequested = expected.Duplicate, expected.IsEvaluationRequested
	return actual == expected
}

// verifyLastReceipts requires that no check-in is in flight.
func (s *shard) verifyLastReceipts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRetryTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(verifyConcurrency)
	for id, expected := range s.recorder.lastReceipts {
		group.Go(func() error {
			participant, err := s.newClient(id)
			if err != nil {
				return err
			}
			actual, err := participant.GetLatestReceipt(ctx)
			if err == nil && !isSameReceipt(actual, expected) {
				s.recorder.recordViolation("client %s: latest receipt is %+v, but %+v was acknowledged", id, actual, expected)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		s.recorder.recordViolation("read latest receipt: %v", err)
	}
	s.recorder.updateMeasurements(func(m *Measurements) { m.SampledReceiptCount = len(s.recorder.lastReceipts) })
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
