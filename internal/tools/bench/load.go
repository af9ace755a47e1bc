package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// downloadTimeout ends a check-in that has no model yet. An upload is instead retried until
	// the drain ends, because the verification needs its outcome.
	downloadTimeout = 10 * time.Second
	// maxDrawCount bounds the search for a client that has no check-in in flight.
	maxDrawCount = 32
	exampleCount = 100
)

// clientState is what the verification knows about one client. The check-in that set isBusy owns it.
type clientState struct {
	isBusy       atomic.Bool
	lastSequence uint64
	versionFloor uint64
	// baseName is the zero value unless Config.KeepsBases is set and the client has checked in.
	baseName unique.Handle[string]
}

// generateLoad returns once every check-in has ended, or has been cancelled by the drain timeout.
func (s *shard) generateLoad(ctx context.Context) {
	config, startTime := s.Config, s.recorder.startTime
	endTime := startTime.Add(time.Duration(config.WarmUpSeconds+config.DurationSeconds) * time.Second)
	ctx, cancel := context.WithDeadline(ctx, endTime.Add(time.Duration(config.DrainSeconds)*time.Second))
	defer cancel()
	var checkIns sync.WaitGroup
	defer checkIns.Wait()
	meanGap := float64(time.Second) * float64(config.ShardCount) / config.Rate
	for due := startTime; ; {
		due = due.Add(time.Duration(min(rand.ExpFloat64()*meanGap, float64(endTime.Sub(startTime)))))
		if !due.Before(endTime) || !syncutil.Sleep(ctx, time.Until(due)) {
			return
		}
		index, found := s.reserveClient()
		if !found {
			s.recorder.recordCounts(due, Counts{OfferedCount: 1, DroppedCount: 1})
			continue
		}
		s.recorder.recordCounts(due, Counts{OfferedCount: 1})
		times := timeline{due: due}
		checkIns.Go(func() {
			s.runCheckIn(ctx, index, times)
			s.clients[index].isBusy.Store(false)
			s.inFlightCount.Add(-1)
		})
	}
}

func (s *shard) reserveClient() (index int, found bool) {
	if s.inFlightCount.Load() >= int64(s.Config.MaxInFlight) {
		return 0, false
	}
	for range maxDrawCount {
		if index = s.selectClient(); s.clients[index].isBusy.CompareAndSwap(false, true) {
			s.inFlightCount.Add(1)
			return index, true
		}
	}
	return 0, false
}

func (s *shard) selectClient() int {
	if s.Config.PrivacyWindowSeconds == 0 {
		return drawClient(len(s.clients))
	}
	s.lastClientIndex = (s.lastClientIndex + 1) % len(s.clients)
	return s.lastClientIndex
}

// abandonKey holds the context.CancelFunc of a check-in that has no model yet.
type abandonKey struct{}

// handleFailedAttempt abandons a failed download once half of MaxInFlight is in use. Otherwise check-ins
// that wait for Retry-After would displace new arrivals, and an overload would never reach the cluster.
func (s *shard) handleFailedAttempt(ctx context.Context, _ string, err error) {
	s.recorder.recordFailedAttempt(err)
	if abandon, found := ctx.Value(abandonKey{}).(context.CancelFunc); found && s.inFlightCount.Load() > int64(s.Config.MaxInFlight/2) {
		abandon()
	}
}

// FormatClientID returns the ID of the client with the given index among those of all shards.
func FormatClientID(index int) string { return "bench-" + strconv.Itoa(index) }

// runCheckIn downloads a model and uploads an update. Its Client is new, so it sends no Acfl-Have
// and has no version floor that would hide a stale reply from the checks here.
func (s *shard) runCheckIn(ctx context.Context, index int, times timeline) {
	times.started = time.Now()
	globalIndex := index*s.Config.ShardCount + s.ShardIndex
	id, state := FormatClientID(globalIndex), &s.clients[index]
	ctx, closeConnections := s.transport.scopeConnections(ctx)
	defer closeConnections()
	scope := ctx.Value(scopeKey{}).(*connectionScope)
	if state.baseName != (unique.Handle[string]{}) {
		scope.baseName = state.baseName.Value()
	}
	signature, _ := s.workload.drawSignature(globalIndex)

	downloadContext, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	var assignment *client.Assignment
	participant, err := s.newClient(id)
	if err == nil {
		assignment, err = participant.CheckInAndEvaluate(context.WithValue(downloadContext, abandonKey{}, cancel), signature, s.newEvaluator(scope))
	}
	if err != nil {
		s.recorder.recordCounts(times.due, Counts{AbandonedCount: 1})
		if downloadContext.Err() == nil {
			s.recorder.recordViolation("client %s: valid check-in failed: %v", id, err)
		}
		return
	}
	if times.downloaded = time.Now(); !scope.evaluationStart.IsZero() {
		times.evaluationDuration = times.downloaded.Sub(scope.evaluationStart)
	}
	s.recorder.recordVersion(assignment.Version, times.downloaded)
	if assignment.Version < state.versionFloor {
		s.recorder.recordViolation("client %s: version fell from %d to %d", id, state.versionFloor, assignment.Version)
	}
	if state.lastSequence != 0 && assignment.LastSequence != state.lastSequence {
		s.recorder.recordViolation("client %s: last sequence is %d, but %d was acknowledged", id, assignment.LastSequence, state.lastSequence)
	}
	if state.versionFloor = assignment.Version; s.Config.KeepsBases {
		state.baseName = unique.Make(scope.baseName)
	}
	// A delta needs no base model, and an upload that is being retried must not retain one.
	assignment = &client.Assignment{GroupModel: client.GroupModel{Version: assignment.Version}, Ticket: assignment.Ticket, LastSequence: assignment.LastSequence}

	receipt, err := participant.Upload(ctx, assignment, client.Update{EncodedDelta: s.deltas[rand.N(len(s.deltas))], Signature: signature, ExampleCount: exampleCount})
	times.acknowledged = time.Now()
	switch {
	case errors.Is(err, client.ErrUploadPending) && ctx.Err() != nil:
		s.recorder.updateMeasurements(func(m *Measurements) { m.UnresolvedCount++ })
	case err != nil:
		s.recorder.recordCounts(times.due, Counts{AbandonedCount: 1})
		s.recorder.recordViolation("client %s: valid upload failed: %v", id, err)
	default:
		if receipt.Sequence != assignment.LastSequence+1 || receipt.Epoch <= assignment.Version {
			s.recorder.recordViolation("client %s: receipt %+v does not follow sequence %d and version %d", id, receipt, assignment.LastSequence, assignment.Version)
		}
		state.lastSequence = receipt.Sequence
		s.recorder.recordReceipt(id, receipt, times)
		s.recorder.recordCounts(times.acknowledged, scope.byteCounts)
	}
}

func (s *shard) newClient(id string) (*client.Client, error) {
	issueToken := s.Credentials.IssueClientToken
	// A tenth of the clients are in the grouping cohort.
	if s.Config.PrivacyWindowSeconds > 0 && s.Credentials.Signer != nil && strings.HasSuffix(id, "0") {
		issueToken = s.Credentials.IssueCohortToken
	}
	token, err := issueToken(id)
	if err != nil {
		return nil, err
	}
	return s.cluster.NewClient(id, client.ClientOptions{Token: func(context.Context) (string, error) { return token, nil }})
}
