package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// downloadTimeout ends a check-in that has no model yet. An upload is instead retried until
	// the drain ends, because the verification needs its outcome.
	downloadTimeout = 10 * time.Second
	// maxDrawCount bounds the search for a client that has no check-in in flight.
	maxDrawCount = 32
)

// arrivalKind says how much of the protocol an arrival runs.
type arrivalKind int

const (
	kindUpload arrivalKind = iota
	kindFetchOnly
	kindWithoutModel
)

// arrival is one check-in of the load.
type arrival struct {
	phone
	kind  arrivalKind
	state *clientState
	times timeline
	// staleTicket, unless it is empty, replaces the check-in's ticket in the upload.
	staleTicket string
	// hasBase is set if the client held a base when it arrived, and isFirst if it is a new installation.
	hasBase, isFirst bool
}

// generateLoad returns once every check-in has ended, or has been cancelled by the drain timeout.
func (s *shard) generateLoad(ctx context.Context) {
	config, startTime := s.Config, s.recorder.startTime
	endTime := startTime.Add(time.Duration(config.WarmUpSeconds+config.DurationSeconds) * time.Second)
	ctx, cancel := context.WithDeadline(ctx, endTime.Add(time.Duration(config.DrainSeconds)*time.Second))
	defer cancel()
	var checkIns sync.WaitGroup
	defer checkIns.Wait()
	meanGap := float64(time.Second) * float64(config.ShardCount) / config.computeArrivalRate()
	for due := startTime; ; {
		due = due.Add(time.Duration(min(rand.ExpFloat64()*meanGap, float64(endTime.Sub(startTime)))))
		if !due.Before(endTime) || !syncutil.Sleep(ctx, time.Until(due)) {
			return
		}
		a := &arrival{kind: config.drawKind(), times: timeline{due: due}}
		s.recorder.recordOutcome(a, Counts{OfferedCount: 1})
		if s.getInFlightCount(a.kind).Load() >= int64(config.MaxInFlight) || !s.reserveClient(a) {
			s.recorder.recordOutcome(a, Counts{DroppedCount: 1})
			continue
		}
		s.getInFlightCount(a.kind).Add(1)
		checkIns.Go(func() {
			s.runCheckIn(ctx, a)
			a.state.isBusy.Store(false)
			s.getInFlightCount(a.kind).Add(-1)
		})
	}
}

// getInFlightCount separates the check-ins without a model, which hold no large body and must not displace the others.
func (s *shard) getInFlightCount(kind arrivalKind) *atomic.Int64 {
	if kind == kindWithoutModel {
		return &s.inFlightWithoutModelCount
	}
	return &s.inFlightCount
}

// reserveClient gives a to a client that has no check-in in flight.
func (s *shard) reserveClient(a *arrival) (found bool) {
	for range maxDrawCount {
		a.phone, a.staleTicket = s.selectPhone(a.kind)
		if a.state = s.clients[a.traitSeed]; a.state == nil {
			a.state = &clientState{}
			s.clients[a.traitSeed] = a.state
		}
		if a.state.isBusy.CompareAndSwap(false, true) {
			if a.state.checkInCount++; a.state.checkInCount == 2 {
				s.panel.addPhone(a.phone)
			}
			return true
		}
	}
	return false
}

func (s *shard) selectPhone(kind arrivalKind) (_ phone, staleTicket string) {
	clientCount := (s.Config.ClientCount - s.ShardIndex + s.Config.ShardCount - 1) / s.Config.ShardCount
	index := drawClient(clientCount)
	if s.Config.PrivacyWindowSeconds > 0 && kind == kindUpload {
		s.lastClientIndex = (s.lastClientIndex + 1) % clientCount
		index = s.lastClientIndex
	}
	selected := s.workload.getPhone(index*s.Config.ShardCount + s.ShardIndex)
	if s.History != nil && (kind == kindUpload || s.Config.IsPaced) && rand.Float64() < s.Config.StaleShare {
		if ticket, found := s.History.drawTicket(selected.community, s.ShardIndex, s.Config.ShardCount); found {
			return newAgingPhone(ticket.ClientNumber, selected.community), ticket.Ticket
		}
	}
	return selected, ""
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

// runCheckIn asks for an invitation, downloads a model and uploads an update, as far as a.kind says.
func (s *shard) runCheckIn(ctx context.Context, a *arrival) {
	a.times.started = time.Now()
	ctx, closeConnections := s.transport.scopeConnections(ctx)
	defer closeConnections()
	scope := ctx.Value(scopeKey{}).(*connectionScope)
	downloadContext, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	downloadContext = context.WithValue(downloadContext, abandonKey{}, cancel)

	var assignment *client.Assignment
	var signature []float32
	participant, err := s.newClient(a.id)
	if err == nil && s.Config.DeltaBits > 0 {
		err = requestInvitation(downloadContext, participant, scope)
	}
	if err == nil && s.Config.IsPaced && !scope.isDeferred && !s.acceptInvitation(a) {
		return
	}
	if err == nil && a.kind != kindWithoutModel {
		s.selectBase(scope, a)
		signature = s.workload.drawSignature(a.phone)
		assignment, err = s.checkIn(downloadContext, participant, signature, s.newEvaluator(scope, middlePointLosses, s.History != nil))
	}
	if err != nil {
		s.recorder.recordOutcome(a, Counts{AbandonedCount: 1})
		if downloadContext.Err() == nil && !client.HasCode(err, api.CodeOverloaded) && !client.HasCode(err, api.CodeRateLimited) {
			s.recorder.recordViolation("client %s: valid check-in failed: %v", a.id, err)
		}
		return
	}
	if a.times.downloaded = time.Now(); !scope.evaluationStart.IsZero() {
		a.times.evaluationDuration = a.times.downloaded.Sub(scope.evaluationStart)
	}
	if assignment != nil {
		s.verifyAssignment(a, assignment)
	}
	if s.Config.KeepsBases && scope.baseName != "" {
		a.state.baseName = unique.Make(scope.baseName)
	}
	if a.kind == kindUpload {
		s.runUpload(ctx, a, participant, signature, cmp.Or(a.staleTicket, assignment.Ticket), assignment.LastSequence)
	} else {
		s.recorder.recordReply(a, scope.byteCounts)
	}
}

// acceptInvitation turns a into an arrival that downloads a model, unless too many of those are in flight.
func (s *shard) acceptInvitation(a *arrival) (isAccepted bool) {
	a.times.downloaded = time.Now()
	s.recorder.recordReply(a, Counts{})
	s.getInFlightCount(a.kind).Add(-1)
	if a.kind = kindUpload; rand.Float64() < s.Config.FetchOnlyShare {
		a.kind = kindFetchOnly
	}
	s.recorder.recordOutcome(a, Counts{OfferedCount: 1})
	if s.getInFlightCount(a.kind).Add(1) > int64(s.Config.MaxInFlight) {
		s.recorder.recordOutcome(a, Counts{DroppedCount: 1})
		return false
	}
	return true
}

func (s *shard) runUpload(
	ctx context.Context, a *arrival, participant *client.Client, signature []float32, ticket string, lastSequence uint64,
) {
	scope, version := ctx.Value(scopeKey{}).(*connectionScope), a.state.versionFloor
	receipt, err := uploadDelta(ctx, participant, ticket, lastSequence, signature, s.deltas[rand.N(len(s.deltas))])
	a.times.acknowledged = time.Now()
	switch {
	case errors.Is(err, client.ErrUploadPending) && ctx.Err() != nil:
		s.recorder.updateMeasurements(func(m *Measurements) { m.UnresolvedCount++ })
	case err != nil:
		s.recorder.recordOutcome(a, Counts{AbandonedCount: 1})
		s.recorder.recordViolation("client %s: valid upload failed: %v", a.id, err)
	default:
		if receipt.Sequence != lastSequence+1 || receipt.Epoch <= version {
			s.recorder.recordViolation("client %s: receipt %+v does not follow sequence %d and version %d",
				a.id, receipt, lastSequence, version)
		}
		a.state.lastSequence = receipt.Sequence
		s.recorder.recordReceipt(a.id, receipt, a.times)
		// The reference precedes a real phone's first check-in, and is no part of its latency.
		if a.isFirst && scope.lastCheckIn != nil {
			if err := s.transport.downloadReference(ctx, scope); err != nil {
				s.recorder.recordFailedAttempt(err)
				return
			}
		}
		s.recorder.recordBytes(a, scope)
	}
}

// selectBase gives scope the base that the client holds.
func (s *shard) selectBase(scope *connectionScope, a *arrival) {
	switch {
	case a.kind == kindUpload && rand.Float64() < s.Config.FirstShare:
		a.isFirst = true
	case a.state.baseName != unique.Handle[string]{}:
		scope.baseName = a.state.baseName.Value()
	case s.History != nil:
		scope.baseName = s.History.drawBaseName(a.community)
	}
	a.hasBase = scope.baseName != ""
}

func (s *shard) verifyAssignment(a *arrival, assignment *client.Assignment) {
	s.recorder.recordVersion(assignment.Version, a.times.downloaded)
	if assignment.Version < a.state.versionFloor {
		s.recorder.recordViolation("client %s: version fell from %d to %d", a.id, a.state.versionFloor, assignment.Version)
	}
	if a.state.lastSequence != 0 && assignment.LastSequence != a.state.lastSequence {
		s.recorder.recordViolation("client %s: last sequence is %d, but %d was acknowledged",
			a.id, assignment.LastSequence, a.state.lastSequence)
	}
	a.state.versionFloor = assignment.Version
}
