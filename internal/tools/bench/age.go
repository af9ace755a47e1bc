package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
)

// roundAges holds, for each round of the aging, the hours of task time that follow it. In a round, new clients of
// each group evaluate its candidate and upload, so each group has one trial and one release.
var roundAges = []int{216, 192, 168, 96, 48, 30, 24, 12, 6, 4, 2, 1, 0}

const (
	// clientsPerRound suffice for a release and for a trial's quorum.
	clientsPerRound = 8
	// reviewedAge is the round from which the reviewer runs. Earlier, it would have too few clients to keep every group.
	reviewedAge = 6
	// maxStaleHours is the age of the oldest ticket. A round keeps ticketsPerGroup for each group, on average.
	maxStaleHours, ticketsPerGroup = 6, 25
	// firstDeltaDeviation stands for the task's early training, which moves every row by about its own size.
	firstDeltaDeviation = 0.7 * initialDeviation
)

// ager drives one task through roundAges.
type ager struct {
	*shard
	history *History
	// communities has the hidden group of each claimed group.
	communities map[uint64]int
	// lastClientNumber starts at a random value, so that an aged task can be aged again.
	lastClientNumber atomic.Uint64
	// mutex guards history.
	mutex sync.Mutex
}

// Age creates the benchmark's task, gives each hidden group a group of its own, and trains them through nine days
// of task time. The task must start with at least Config.GroupCount groups.
func Age(ctx context.Context, options Options) (*History, error) {
	if options.Config.DeltaBits == 0 || options.Config.PrivacyWindowSeconds > 0 {
		return nil, errors.New("aging requires delta bits above 0, and a task that is not private")
	}
	s, err := openShard(ctx, options)
	if err != nil {
		return nil, err
	}
	defer s.close()
	a := &ager{shard: s, communities: map[uint64]int{}, history: &History{TaskID: s.cluster.GetTask().TaskID, Seed: s.Config.Seed}}
	a.lastClientNumber.Store(rand.Uint64N(1 << 50))
	for range s.Config.GroupCount {
		a.history.Communities = append(a.history.Communities, CommunityHistory{BaseNames: map[int]string{}})
	}
	if err := a.runRounds(ctx); err != nil {
		return nil, err
	}
	return a.history, nil
}

func (a *ager) runRounds(ctx context.Context) error {
	startTime := time.Now()
	before, err := a.flushAndGetStatus(ctx)
	if err != nil {
		return err
	}
	settings, err := a.admin.GetSettings(ctx)
	if err != nil {
		return err
	}
	if err := a.stopRegrouping(ctx); err != nil {
		return err
	}
	for index, age := range roundAges {
		if age == reviewedAge {
			err = a.changeSettings(ctx, fmt.Sprintf(`{"reviewer_paused": %t, "grouping": %s}`, settings.ReviewerPaused, settings.Grouping))
		}
		if err == nil {
			err = a.runRound(ctx, index)
		}
		if err != nil {
			return fmt.Errorf("round %d: %w", index+1, err)
		}
		fmt.Fprintf(a.Progress, "%4.0f s: round %d of %d, %d hours before the end\n",
			time.Since(startTime).Seconds(), index+1, len(roundAges), age)
	}
	after, err := a.flushAndGetStatus(ctx)
	applied, acknowledged := after.AppliedUpdateCount-before.AppliedUpdateCount, len(roundAges)*clientsPerRound*a.Config.GroupCount
	if err == nil && applied != uint64(acknowledged) {
		err = fmt.Errorf("%d updates were acknowledged, but %d were applied", acknowledged, applied)
	}
	return err
}

// stopRegrouping pauses the reviewer once it has removed the spares, which would win a community and not serve it.
func (a *ager) stopRegrouping(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRetryTimeout)
	defer cancel()
	err := a.changeSettings(ctx, `{"reviewer_paused": false, "grouping": {"spare_seeds": 0}}`)
	for err == nil {
		var list api.GroupList
		if list, err = a.flushAndListGroups(ctx); err == nil && list.SpareSeedCount == 0 {
			return a.changeSettings(ctx, `{"reviewer_paused": true}`)
		}
	}
	return fmt.Errorf("remove the spare seeds: %w", err)
}

func (a *ager) flushAndListGroups(ctx context.Context) (api.GroupList, error) {
	if _, err := a.admin.Flush(ctx, api.FlushRequest{}); err != nil {
		return api.GroupList{}, err
	}
	return a.admin.ListGroups(ctx)
}

func (a *ager) changeSettings(ctx context.Context, settings string) error {
	_, err := a.admin.Operate(ctx, api.Operation{Type: api.EventSettings, Settings: json.RawMessage(settings)})
	return err
}

func (a *ager) runRound(ctx context.Context, index int) error {
	age := roundAges[index]
	if index == 0 {
		return a.claimGroups(ctx)
	}
	advance := time.Duration(roundAges[index-1]-age) * time.Hour
	if _, err := a.admin.Flush(ctx, api.FlushRequest{AdvanceSeconds: advance.Seconds()}); err != nil {
		return err
	}
	if err := a.decideTrials(ctx); err != nil {
		return err
	}
	err := runConcurrently(ctx, a.Config.GroupCount*clientsPerRound, func(ctx context.Context, index int) error {
		selected := a.newPhone(index / clientsPerRound)
		baseName, err := a.trainClient(ctx, selected, a.workload.drawSignature(selected), a.deltas[rand.N(len(a.deltas))])
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if baseNames := a.history.Communities[selected.community].BaseNames; baseNames[age] == "" {
			baseNames[age] = baseName
		}
		return err
	})
	if err == nil {
		err = a.waitForReleases(ctx)
	}
	if err == nil && age <= maxStaleHours && age > 0 {
		err = a.collectTickets(ctx)
	}
	return err
}

func (a *ager) newPhone(community int) phone {
	return newAgingPhone(a.lastClientNumber.Add(1), community)
}

// claimGroups is the first round. Two communities that pulled the same seed would share a group, so in each epoch
// only one community uploads to each unused group. That seed is then too far from the others to win them.
func (a *ager) claimGroups(ctx context.Context) error {
	random := rand.New(rand.NewPCG(a.Config.Seed, 0))
	delta, err := a.cluster.EncodeDelta(drawParameters(random, a.workload.model.getShapes(), firstDeltaDeviation))
	if err != nil {
		return err
	}
	hasGroup := make([]bool, a.Config.GroupCount)
	for len(a.communities) < len(hasGroup) {
		var claimants []int
		for community, centroid := range a.workload.centroids {
			if hasGroup[community] {
				continue
			}
			group, err := a.findGroup(ctx, a.newPhone(community).id, centroid)
			if err != nil {
				return err
			}
			if _, isClaimed := a.communities[group]; !isClaimed {
				a.communities[group], hasGroup[community], claimants = community, true, append(claimants, community)
			}
		}
		if len(claimants) == 0 {
			return fmt.Errorf("only %d of %d hidden groups got a group: raise grouping.initial_seeds in each node's file "+
				"before the task is created, and see disk_group_limit in the status", len(a.communities), len(hasGroup))
		}
		err := runConcurrently(ctx, len(claimants)*clientsPerRound, func(ctx context.Context, index int) error {
			community := claimants[index/clientsPerRound]
			_, err := a.trainClient(ctx, a.newPhone(community), a.workload.centroids[community], delta)
			return err
		})
		if err == nil {
			_, err = a.admin.Flush(ctx, api.FlushRequest{})
		}
		if err != nil {
			return err
		}
	}
	return a.waitForReleases(ctx)
}

// trainClient evaluates and uploads without downloading a model, and returns the base that the check-in named.
func (a *ager) trainClient(ctx context.Context, p phone, signature []float32, delta *client.EncodedDelta) (baseName string, _ error) {
	participant, assignment, scope, err := a.checkInWithoutModel(ctx, p.id, signature, &candidateLosses)
	if err != nil {
		return "", err
	}
	_, err = uploadDelta(ctx, participant, assignment.Ticket, assignment.LastSequence, signature, delta)
	return scope.namedBase, err
}

// decideTrials checks in new clients of each group that is evaluating its candidate, until none is.
// A task with many clients samples few of them, and an epoch decides only some trials.
func (a *ager) decideTrials(ctx context.Context) error {
	const checkInsPerEpoch, maxEpochCount = 32, 200
	for range maxEpochCount {
		list, err := a.flushAndListGroups(ctx)
		if err != nil {
			return err
		}
		groups := slices.DeleteFunc(list.Groups, func(group api.Group) bool {
			_, isClaimed := a.communities[group.ID]
			return !isClaimed || group.Release.State != api.ReleaseEvaluating
		})
		if len(groups) == 0 {
			return nil
		}
		err = runConcurrently(ctx, len(groups)*checkInsPerEpoch, func(ctx context.Context, index int) error {
			selected := a.newPhone(a.communities[groups[index/checkInsPerEpoch].ID])
			_, _, _, err := a.checkInWithoutModel(ctx, selected.id, a.workload.drawSignature(selected), &candidateLosses)
			return err
		})
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("a trial is still open after %d epochs", maxEpochCount)
}

// waitForReleases publishes epochs until no update is buffered, or several in a row have released none.
func (a *ager) waitForReleases(ctx context.Context) error {
	const maxUnchangedCount = 3
	for lastCount, unchangedCount := uint64(math.MaxUint64), 0; lastCount > 0 && unchangedCount < maxUnchangedCount; {
		list, err := a.flushAndListGroups(ctx)
		if err != nil {
			return err
		}
		var count uint64
		for _, group := range list.Groups {
			count += group.UnreleasedUpdateCount
		}
		if unchangedCount++; count < lastCount {
			lastCount, unchangedCount = count, 0
		}
	}
	return nil
}

// collectTickets checks in clients that upload only in a later run.
func (a *ager) collectTickets(ctx context.Context) error {
	groupCount := a.Config.GroupCount
	return runConcurrently(ctx, groupCount*ticketsPerGroup, func(ctx context.Context, index int) error {
		community := index
		if index >= groupCount {
			community = a.workload.selectCommunity(rand.Float64(), groupCount)
		}
		number := a.lastClientNumber.Add(1)
		selected := newAgingPhone(number, community)
		_, assignment, _, err := a.checkInWithoutModel(ctx, selected.id, a.workload.drawSignature(selected), &candidateLosses)
		if err != nil {
			return err
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		tickets := &a.history.Communities[community].Tickets
		*tickets = append(*tickets, HeldTicket{number, assignment.Ticket})
		return nil
	})
}

// runConcurrently calls run for each index below count, until one call fails.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	const concurrency = 128
	return syncutil.RunInParallel(ctx, count, concurrency, func(ctx context.Context, index int) error {
		ctx, cancel := context.WithTimeout(ctx, client.DefaultRetryTimeout)
		defer cancel()
		return run(ctx, index)
	})
}
