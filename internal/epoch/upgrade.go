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

// The earlier voters cannot lead, as with full disks, if they accept none of this many offers: 15 s for the last one,
// and 90 s for several, since the first publication stops them all.
const maxOfferCount, maxOfferCountForSeveral = 30, 180

// upgradeGate keeps a cluster available during a rolling upgrade. The first Publish of this release stops every replica
// of an earlier one (see ledger.View.IsFormatActive). So until then, a leader of this release passes the leadership to an
// earlier voter as long as there is one. Safety does not depend on the gate.
type upgradeGate struct {
	// listVoters returns the available voters and the number of all voters.
	listVoters      func() (available []uint64, voterCount int)
	isUpgraded      func(ctx context.Context, node uint64) bool
	offerLeadership func(ctx context.Context, node uint64)
}

// waitUntilOpen returns once the upgraded voters are an available majority and no other can lead, or ctx has ended.
func (g upgradeGate) waitUntilOpen(ctx context.Context) {
	var previous []uint64
	for attempt, offerCount := 0, 0; ctx.Err() == nil; attempt++ {
		available, voterCount := g.listVoters()
		outdated := slices.DeleteFunc(slices.Clone(available), func(node uint64) bool { return g.isUpgraded(ctx, node) })
		if !slices.Equal(outdated, previous) {
			previous, offerCount = outdated, 0
		}
		isRefused := offerCount >= maxOfferCountForSeveral || len(outdated) == 1 && offerCount >= maxOfferCount
		if (len(outdated) == 0 || isRefused) && 2*(len(available)-len(outdated)) > voterCount {
			return
		}
		if len(outdated) > 0 && attempt > 0 {
			g.offerLeadership(ctx, outdated[attempt%len(outdated)])
			offerCount++
		}
		syncutil.Sleep(ctx, upgradePollInterval)
	}
}

// waitForUpgrade returns once this leader may publish, or ctx has ended.
func (d *driver) waitForUpgrade(ctx context.Context) {
	if d.Ledger.GetView().IsFormatActive(ledger.Format4) {
		return
	}
	upgradeGate{
		listVoters: func() ([]uint64, int) { return d.listAvailableVoters(), len(d.Ledger.GetView().Control.Voters) },
		isUpgraded: func(ctx context.Context, node uint64) bool { return d.probeRelease(ctx, node) == nil },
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
