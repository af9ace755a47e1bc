package inprocess

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/pacing"
	"github.com/acfl/acfl/internal/tools/simulate"
)

// lastUpdate is what the ledger keeps of a client's last update.
type lastUpdate struct {
	group    uint64
	taskTime float64
}

// findLastGroup returns the live group of the client's last update, or else the default group.
func (b *Backend) findLastGroup(client int) uint64 {
	group := b.lastUpdates[client].group
	for b.successors[group] != 0 {
		group = b.successors[group]
	}
	if group == 0 {
		return b.state.Pool.GetDefaultGroup()
	}
	return group
}

// Ask implements simulate.Pacer.
func (b *Backend) Ask(_ context.Context, checkIn simulate.CheckIn) (simulate.Answer, error) {
	checkIn.Signature = nil
	deployment, assignment := b.assignModels(checkIn)
	last, isKnown := b.lastUpdates[checkIn.Client]
	deferral := b.pacer.DecideCheckIn(pacing.Task{
		Pacing: b.options.Pacing, IsPrivate: b.state.Privacy != nil, Group: b.router.GetPacingGroup(deployment.Group),
		Capacity: pacing.Capacity{UpdatesPerSecond: cmp.Or(b.options.MaxUpdatesPerSecond, math.Inf(1)), Reason: api.DeferralCapacity},
	}, pacing.Client{
		Round:      pacing.Round{Client: uint64(checkIn.Client), LastIndex: b.lastIndexes[checkIn.Client]},
		IsEligible: true, IsNew: !isKnown, SecondsSinceUpdate: b.state.TaskTime - last.taskTime, Balance: b.newApplicant(checkIn).Balance,
		Draw: rand.New(rand.NewPCG(uint64(checkIn.Client), math.Float64bits(checkIn.AtSeconds))).Float64(),
	}, checkIn.AtSeconds)
	return simulate.Answer{
		Group: deployment.Group, Deferral: deferral.Reason, DelaySeconds: deferral.Seconds,
		RequiresRefresh: assignment.Request != nil || deployment.IsIncumbentWithdrawn,
	}, nil
}
