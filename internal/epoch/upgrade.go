package epoch

import (
	"context"
	"slices"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/transport"
)

// upgradePollInterval is also the time for a stopping node, which has just handed over its leadership, to exit.
const upgradePollInterval = 500 * time.Millisecond

// An unavailable voter may be a paused or restarting node of an earlier release, so it counts as stopped only after
// absenceTimeout. That is measured in consecutive polls with a majority, which excludes outages and pauses of the leader.
const absenceTimeout = 15 * time.Second

// A leader drops proposals while its offer is pending. So once each earlier voter has had one, only every pollsPerOffer-th poll makes another.
const pollsPerOffer = 8

// upgradeGate keeps a cluster available during a rolling upgrade. The first Publish of this release stops every replica
// of an earlier one (see ledger.View.IsFormatActive). So until then, a leader of this release passes the leadership to an
// earlier voter as long as there is one. Safety does not depend on the gate.
//
// That Publish also rules out a downgrade, so there is no timeout for an earlier voter that runs but cannot publish.
// The epochs wait until the operator stops it, and the nodes keep accepting updates (see Runner.IsUpgradePending).
type upgradeGate struct {
	isUpgradePending func() bool
	// listVoters returns the available voters and the number of all voters.
	listVoters      func() (available []uint64, voterCount int)
	isUpgraded      func(ctx context.Context, node uint64) bool
	offerLeadership func(ctx context.Context, node uint64)
	// nextOfferIndex outlasts a leadership, so that a voter that keeps returning the leadership does not get every offer.
	nextOfferIndex *int
}

// waitUntilOpen returns once the upgraded voters are an available majority and the others have stopped,
// another task has completed the upgrade, or ctx has ended.
func (g upgradeGate) waitUntilOpen(ctx context.Context) {
	var absenceDuration time.Duration
	for attempt, offerCount := 0, 0; ctx.Err() == nil && g.isUpgradePending(); attempt++ {
		available, voterCount := g.listVoters()
		outdated := slices.DeleteFunc(slices.Clone(available), func(node uint64) bool { return g.isUpgraded(ctx, node) })
		switch {
		case ctx.Err() != nil:
			return // The probes were cancelled.
		case len(outdated) > 0 || 2*len(available) <= voterCount:
			absenceDuration = 0
		case len(available) == voterCount || absenceDuration >= absenceTimeout:
			return
		default:
			absenceDuration += upgradePollInterval
		}
		if len(outdated) > 0 && attempt > 0 && (offerCount < len(outdated) || attempt%pollsPerOffer == 0) {
			g.offerLeadership(ctx, outdated[*g.nextOfferIndex%len(outdated)])
			*g.nextOfferIndex++
			offerCount++
		}
		syncutil.Sleep(ctx, upgradePollInterval)
	}
}

// IsUpgradePending reports whether no task has this release's ledger format, so that nodes of an earlier release can still run.
func (r *Runner) IsUpgradePending() bool {
	return !r.matchAnyTask(func(view *ledger.View) bool { return view.IsFormatActive(ledger.Format4) })
}

func (r *Runner) matchAnyTask(predicate func(*ledger.View) bool) bool {
	isMatch := func(taskNumber uint64) bool { return predicate(r.Ledger.SelectTask(taskNumber).GetView()) }
	list, _ := r.Ledger.GetTaskList()
	return isMatch(ledger.DefaultTaskNumber) ||
		slices.ContainsFunc(list.GetTasks(), func(task *ledgerpb.NamedTask) bool { return isMatch(task.Number) })
}

// waitForUpgrade returns true once this leader may publish, or false if ctx has ended.
// It precedes every attempt, because an earlier voter can have answered while the gate did not poll.
func (d *driver) waitForUpgrade(ctx context.Context) bool {
	if time.Since(d.gateOpenTime) < upgradePollInterval {
		return ctx.Err() == nil
	}
	upgradeGate{
		isUpgradePending: d.IsUpgradePending,
		listVoters:       func() ([]uint64, int) { return d.listAvailableVoters(), len(d.Ledger.GetView().Control.Voters) },
		isUpgraded:       func(ctx context.Context, node uint64) bool { return d.probeRelease(ctx, node) == nil },
		nextOfferIndex:   &d.nextOfferIndex,
		offerLeadership: func(ctx context.Context, node uint64) {
			d.Logger.Info("offering leadership to a node that is not upgraded; epochs wait until it leads or stops", "successor", node)
			if err := d.Ledger.Replica.OfferLeadership(ctx, node); err != nil && ctx.Err() == nil {
				d.Logger.Warn("cannot offer leadership", "successor", node, "error", err)
			}
		},
	}.waitUntilOpen(ctx)
	d.gateOpenTime = time.Now()
	return ctx.Err() == nil
}

// ListOutdatedVoters returns the available voters that reply that they do not know this release's methods.
func (r *Runner) ListOutdatedVoters(ctx context.Context) []uint64 {
	return slices.DeleteFunc(r.listAvailableVoters(), func(node uint64) bool {
		return !transport.IsUnknownMethod(r.probeRelease(ctx, node))
	})
}

// WaitForOutdatedVoters is ListOutdatedVoters for a request that would end the upgrade.
// If a task of an earlier release exists, a silent voter gets absenceTimeout to answer, as at the upgradeGate.
func (r *Runner) WaitForOutdatedVoters(ctx context.Context) ([]uint64, error) {
	for deadline := time.Now().Add(absenceTimeout); ctx.Err() == nil; syncutil.Sleep(ctx, upgradePollInterval) {
		outdated, view := r.ListOutdatedVoters(ctx), r.Ledger.GetView()
		hasEarlierTask := r.matchAnyTask((*ledger.View).HasTask) && r.IsUpgradePending()
		if len(outdated) > 0 || !hasEarlierTask || time.Now().After(deadline) ||
			!slices.ContainsFunc(view.Control.Voters, func(node uint64) bool { return r.probeRelease(ctx, node) != nil }) {
			return outdated, ctx.Err()
		}
	}
	return nil, ctx.Err()
}

// probeRelease succeeds if node runs this release.
func (r *Runner) probeRelease(ctx context.Context, node uint64) error {
	ctx, cancel := context.WithTimeout(ctx, initialStepTimeout)
	defer cancel()
	_, err := r.DefaultTransport.Call(ctx, node, methodProbe, nil)
	return err
}

func handleProbe(context.Context, uint64, []byte) ([]byte, error) { return nil, nil }
