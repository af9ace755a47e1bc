package faulttest

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
)

const stepLimitCheck = "step_limit"

// sealRecorder compares the groups that each epoch steps with the limit that the disk reserve assumes.
type sealRecorder struct {
	mutex sync.Mutex
	// seals is keyed by epoch.
	seals map[uint64]sealRecord
}

type sealRecord struct{ stepCount, limit int }

// countMaxSteps is the manual's limit. cluster.stepBytes gives a model the limit of one of 32 MiB.
func (c *cluster) countMaxSteps(voterCount, groupCount int) int {
	const nodeStepBytes = 32 << 20
	nodeStepCount := 1
	if modelBytes := 4 * c.parameterCount; c.stepBytes == 0 {
		nodeStepCount = (nodeStepBytes + modelBytes - 1) / modelBytes
	}
	return min(voterCount*nodeStepCount, max(voterCount, nodeStepCount, (groupCount+2)/3))
}

// recordSeals follows one replica until ctx ends. A node counts the voters when it loads a catalog,
// so this omits the seals after a change of the voters within their version.
func (c *cluster) recordSeals(ctx context.Context, replica *replicated.Ledger) {
	var generationBeforeVersion uint64
	for previous := replica.GetView(); ; {
		view, err := replica.WaitForView(ctx, func(next *ledger.View) bool { return next.Control != previous.Control })
		if err != nil {
			return
		}
		if view.Catalog != previous.Catalog {
			generationBeforeVersion = previous.Control.Generation
		}
		if view.Control.Sealed != nil && !view.IsPrivate() && view.Control.Generation == generationBeforeVersion {
			isStepped := map[uint64]bool{}
			for _, update := range view.SealedUpdates {
				isStepped[view.ResolveGroup(update.Group).Id] = true
			}
			groupCount := len(slices.DeleteFunc(slices.Clone(view.Catalog.Seeds), (*ledgerpb.Seed).GetSpare))
			limit := c.countMaxSteps(len(view.Control.Voters), groupCount)
			c.sealRecorder.addSeal(view.Control.Sealed.Epoch, sealRecord{len(isStepped), limit})
		}
		previous = view
	}
}

func (r *sealRecorder) addSeal(epoch uint64, seal sealRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.seals[epoch] = seal
}

// checkSeals fails the test for each epoch above its limit. It returns the number of epochs at their limit.
func (r *sealRecorder) checkSeals(t *testing.T) (fullCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for epoch, seal := range r.seals {
		if seal.stepCount > seal.limit {
			t.Errorf("violation of %s: epoch %d stepped %d groups, expected at most %d", stepLimitCheck, epoch, seal.stepCount, seal.limit)
		}
		if seal.stepCount == seal.limit {
			fullCount++
		}
	}
	t.Logf("%d of %d epochs stepped as many groups as they may", fullCount, len(r.seals))
	return fullCount
}
