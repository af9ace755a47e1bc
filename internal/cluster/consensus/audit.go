package consensus

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

const (
	auditInterval = time.Second
	// hashHistoryLength covers several audit intervals at the highest entry rate.
	hashHistoryLength = 1 << 14

	scrubInterval       = 6 * time.Hour
	scrubPagesPerSecond = 1
)

// hashHistory holds the state hashes after the latest entries.
type hashHistory struct {
	mutex sync.Mutex
	slots [hashHistoryLength]struct{ index, stateHash uint64 }
}

func (h *hashHistory) recordHash(index, stateHash uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slot := &h.slots[index%hashHistoryLength]
	slot.index, slot.stateHash = index, stateHash
}

// findHash returns nil if the hash at index is not held.
func (h *hashHistory) findHash(index uint64) *uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if slot := h.slots[index%hashHistoryLength]; slot.index == index && index != 0 {
		return new(slot.stateHash)
	}
	return nil
}

// auditor looks for a state that has diverged or is damaged.
type auditor struct {
	*core
	hashes hashHistory
}

func (a *auditor) handleProbe(_ context.Context, _ uint64, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	return &wire.ProbeReply{RaftId: a.raftID, StateHash: a.hashes.findHash(request.Index)}, nil
}

// runAudits compares the state hash with the voters' at the same index. The
// hash is a chain, so a divergence shows at every later index too.
func (a *auditor) runAudits() {
	var confirmedIndex uint64
	for {
		// The delay gives the peers time to apply the sampled index.
		sample := a.Replica.applied.Load()
		if !syncutil.Sleep(a.ctx, auditInterval) {
			return
		}
		if index := sample.Position.GetIndex(); index != confirmedIndex && a.auditHash(index, sample.StateHash) {
			confirmedIndex = index
		}
	}
}

// auditHash reports whether a majority has ownHash at index. It ends the
// session if a majority has another hash: only then is it known who diverged.
func (a *auditor) auditHash(index, ownHash uint64) bool {
	membership := a.view.Load().membership
	replies := callPeers[wire.ProbeReply](a.core, membership.ListVoterNodes(), probeMethod, &wire.ProbeRequest{Index: index})
	maps.DeleteFunc(replies, func(_ uint64, reply *wire.ProbeReply) bool { return reply.StateHash == nil })
	isMajorityHash := func(stateHash uint64) bool {
		return membership.HasMajority(func(member *wire.Member) bool {
			reply := replies[member.NodeId]
			return reply != nil && reply.GetStateHash() == stateHash
		})
	}
	if isMajorityHash(ownHash) {
		a.alarms.reportAlarm(stateHashAlarm, "")
		return true
	}
	var differing []uint64
	for _, nodeID := range slices.Sorted(maps.Keys(replies)) {
		if stateHash := replies[nodeID].GetStateHash(); isMajorityHash(stateHash) {
			a.stop(fmt.Errorf("%w: its hash at index %d is %016x, a majority has %016x", errDiverged, index, ownHash, stateHash))
			return false
		} else if stateHash != ownHash {
			differing = append(differing, nodeID)
		}
	}
	if len(differing) > 0 {
		a.alarms.reportAlarm(stateHashAlarm,
			fmt.Sprintf("the state hash differs from that of nodes %v, and none has a majority", differing))
	}
	return false
}

// runScrubs slowly reads the whole state, so that damage to rarely read keys
// is repaired before it accumulates on a majority. Damage ends the session
// through store.Failed. It begins at once: until the damage is found, the node
// counts as an intact voter, and the loss of another disk can cost the quorum.
func (a *auditor) runScrubs() {
	limiter := rate.NewLimiter(scrubPagesPerSecond, 1)
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(a.ctx, scrubInterval) {
		if snapshot, err := a.store.NewSnapshot(); err == nil {
			_ = snapshot.ScanPages(func([]byte) error { return limiter.Wait(a.ctx) })
			_ = snapshot.Close()
		}
	}
}
