package bench

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"unique"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
)

// phone is the identity of one synthetic client.
type phone struct {
	id string
	// traitSeed determines the client's own noise.
	traitSeed uint64
	community int
}

// FormatClientID returns the ID of the client with the given index among those of all shards.
func FormatClientID(index int) string { return "bench-" + strconv.Itoa(index) }

// clientState is what the verification knows about one client. The check-in that set isBusy owns it.
type clientState struct {
	isBusy atomic.Bool
	// checkInCount belongs to the goroutine that schedules arrivals.
	checkInCount uint32
	lastSequence uint64
	versionFloor uint64
	// baseName is the zero value unless Config.KeepsBases is set and the client has checked in.
	baseName unique.Handle[string]
}

// newClient returns a Client that sends no Acfl-Have, and has no version floor that would hide a stale reply.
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
	getToken := func(context.Context) (string, error) { return token, nil }
	return s.cluster.NewClient(id, client.ClientOptions{Token: getToken})
}

// requestInvitation sends the check-in without a signature that begins a round, and keeps its invitation or deferral in scope.
func requestInvitation(ctx context.Context, participant *client.Client, scope *connectionScope) error {
	scope.isAsking = true
	defer func() { scope.isAsking = false }()
	_, err := participant.CheckIn(ctx, nil)
	return err
}

// checkIn takes part in the release check unless evaluate is nil.
func (s *shard) checkIn(
	ctx context.Context, participant *client.Client, signature []float32, evaluate client.EvaluateFunc,
) (*client.Assignment, error) {
	if s.Config.DeltaBits == 0 || evaluate == nil {
		return participant.CheckInAndEvaluate(ctx, signature, evaluate)
	}
	computeLoss := func(client.Parameters) (float32, error) { return 1, nil }
	assignment, _, err := participant.CheckInAndDecide(ctx, signature, computeLoss, evaluate)
	return assignment, err
}

// checkInWithoutModel is checkIn for a new Client, which downloads nothing. It evaluates if losses is not nil.
func (s *shard) checkInWithoutModel(
	ctx context.Context, id string, signature []float32, losses *trialLosses,
) (_ *client.Client, _ *client.Assignment, _ *connectionScope, _ error) {
	participant, err := s.newClient(id)
	if err != nil {
		return nil, nil, nil, err
	}
	scope := &connectionScope{transport: s.transport.shared, isHeadersOnly: true}
	var evaluate client.EvaluateFunc
	if losses != nil {
		evaluate = s.newEvaluator(scope, *losses, true)
	}
	assignment, err := s.checkIn(context.WithValue(ctx, scopeKey{}, scope), participant, signature, evaluate)
	return participant, assignment, scope, err
}

// findGroup returns the group that the cluster assigns to signature now. It downloads no model.
func (s *shard) findGroup(ctx context.Context, id string, signature []float32) (uint64, error) {
	_, assignment, _, err := s.checkInWithoutModel(ctx, id, signature, nil)
	if err != nil {
		return 0, err
	}
	return assignment.Group, nil
}

// uploadDelta sends delta under ticket. It retains no model, and does not evaluate again.
func uploadDelta(
	ctx context.Context, participant *client.Client, ticket string, lastSequence uint64, signature []float32, delta *client.EncodedDelta,
) (api.Receipt, error) {
	const exampleCount = 100
	update := client.Update{EncodedDelta: delta, Signature: signature, ExampleCount: exampleCount}
	return participant.Upload(ctx, &client.Assignment{Ticket: ticket, LastSequence: lastSequence}, update)
}
