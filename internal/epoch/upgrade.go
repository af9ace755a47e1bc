package epoch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
)

// upgradePollInterval is also the time for a stopping node, which has just handed over its leadership, to exit.
const upgradePollInterval = 500 * time.Millisecond

// The earlier voters cannot lead, as with full or slow disks, if they publish nothing for this long after an epoch is due.
// Several get more time than the last one, since the first publication stops them all.
const offerTimeout, offerTimeoutForSeveral = 15 * time.Second, 90 * time.Second

// A leader drops proposals while its offer is pending. So once each earlier voter has had one, only every pollsPerOffer-th poll makes another.
const pollsPerOffer = 8

// offerPeriod is a time in which the published version and the earlier voters did not change.
// It outlasts a leadership, because a voter with a slow disk accepts an offer and then returns the leadership.
type offerPeriod struct {
	// dueTime is one epoch interval after the start, or when a sealed epoch was first seen, if that is earlier.
	dueTime  time.Time
	version  uint64
	outdated []uint64
	// nextIndex selects the voter of the next offer.
	nextIndex int
}

// hasExpired starts a new period unless version and outdated are those of the current one.
func (p *offerPeriod) hasExpired(version uint64, outdated []uint64, timeUntilDue time.Duration) bool {
	dueTime := time.Now().Add(timeUntilDue)
	if version != p.version || !slices.Equal(outdated, p.outdated) {
		*p = offerPeriod{dueTime: dueTime, version: version, outdated: outdated}
	} else if dueTime.Before(p.dueTime) {
		p.dueTime = dueTime
	}
	elapsed := time.Since(p.dueTime)
	return elapsed >= offerTimeoutForSeveral || len(outdated) == 1 && elapsed >= offerTimeout
}

// upgradeGate keeps a cluster available during a rolling upgrade. The first Publish of this release stops every replica
// of an earlier one (see ledger.View.IsFormatActive). So until then, a leader of this release passes the leadership to an
// earlier voter as long as there is one. Safety does not depend on the gate.
type upgradeGate struct {
	// listVoters returns the available voters and the number of all voters.
	listVoters      func() (available []uint64, voterCount int)
	isUpgraded      func(ctx context.Context, node uint64) bool
	offerLeadership func(ctx context.Context, node uint64)
	getVersion      func() uint64
	period          *offerPeriod
	// getTimeUntilDue returns the epoch interval, or 0 while an epoch is sealed.
	getTimeUntilDue func() time.Duration
}

// waitUntilOpen returns once the upgraded voters are an available majority and no other can lead, or ctx has ended.
func (g upgradeGate) waitUntilOpen(ctx context.Context) {
	for attempt, offerCount := 0, 0; ctx.Err() == nil; attempt++ {
		available, voterCount := g.listVoters()
		outdated := slices.DeleteFunc(slices.Clone(available), func(node uint64) bool { return g.isUpgraded(ctx, node) })
		if ctx.Err() != nil {
			return // The probes were cancelled.
		}
		if (g.period.hasExpired(g.getVersion(), outdated, g.getTimeUntilDue()) || len(outdated) == 0) && 2*(len(available)-len(outdated)) > voterCount {
			return
		}
		if len(outdated) > 0 && attempt > 0 && (offerCount < len(outdated) || attempt%pollsPerOffer == 0) {
			g.offerLeadership(ctx, outdated[g.period.nextIndex%len(outdated)])
			g.period.nextIndex++
			offerCount++
		}
		syncutil.Sleep(ctx, upgradePollInterval)
	}
}

func computeTimeUntilDue(view *ledger.View, epochInterval time.Duration) time.Duration {
	if view.Control.Sealed != nil {
		return 0
	}
	return epochInterval
}

// waitForUpgrade returns once this leader may publish, or ctx has ended.
func (d *driver) waitForUpgrade(ctx context.Context) {
	if d.Ledger.GetView().IsFormatActive(ledger.Format4) {
		return
	}
	upgradeGate{
		listVoters:      func() ([]uint64, int) { return d.listAvailableVoters(), len(d.Ledger.GetView().Control.Voters) },
		isUpgraded:      func(ctx context.Context, node uint64) bool { return d.probeRelease(ctx, node) == nil },
		getVersion:      func() uint64 { return d.Ledger.GetView().Catalog.Version },
		period:          &d.offerPeriod,
		getTimeUntilDue: func() time.Duration { return computeTimeUntilDue(d.Ledger.GetView(), d.Interval) },
		offerLeadership: func(ctx context.Context, node uint64) {
			d.Logger.Info("offering leadership to a node that is not upgraded; epochs wait until it leads or stops", "successor", node)
			if err := d.Ledger.Replica.OfferLeadership(ctx, node); err != nil && ctx.Err() == nil {
				d.Logger.Warn("cannot offer leadership", "successor", node, "error", err)
			}
		},
	}.waitUntilOpen(ctx)
}

// ListOutdatedVoters returns the available voters that reply that they do not know this release's methods.
func (r *Runner) ListOutdatedVoters(ctx context.Context) []uint64 {
	return slices.DeleteFunc(r.listAvailableVoters(), func(node uint64) bool {
		_, isRefused := errors.AsType[*transport.RemoteError](r.probeRelease(ctx, node))
		return !isRefused
	})
}

// probeRelease succeeds if node runs this release.
func (r *Runner) probeRelease(ctx context.Context, node uint64) error {
	ctx, cancel := context.WithTimeout(ctx, initialStepTimeout)
	defer cancel()
	_, err := r.DefaultTransport.Call(ctx, node, methodProbe, nil)
	return err
}

func handleProbe(context.Context, uint64, []byte) ([]byte, error) { return nil, nil }
