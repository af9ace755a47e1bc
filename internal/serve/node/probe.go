package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	// memberProbeTimeout is shorter than the time for which `acfl cluster status` waits.
	memberProbeTimeout = 9 * time.Second
	// On a saturated cluster a margin fragment takes seconds. marginTimeout is below the timeout of its delivery, after
	// which its receiver is not waited for. A repair can take minutes, so it only gets the time to end if it is about to.
	marginTimeout, repairTimeout = 7 * time.Second, 1500 * time.Millisecond
)

// The reply of methodCheckServing is the node ID of the leader, as a uvarint, followed by the zone.
var methodCheckServing = transport.Method{Name: "node.v1.CheckServing"}

// ProbeMembers implements server.TaskSet.
func (n *Node) ProbeMembers(ctx context.Context, members []api.Member) {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for index := range members {
		probes.Go(func() {
			if err := n.probeMember(ctx, &members[index]); err != nil {
				members[index].UnavailableReason = err.Error()
			}
		})
	}
	probes.Wait()
}

// probeMember sets the Zone of member if it votes, and serves under this node's leader. Otherwise it fails.
func (n *Node) probeMember(ctx context.Context, member *api.Member) error {
	reply, err := n.transport.Call(ctx, member.NodeID, methodCheckServing, nil)
	status := n.ledger.Replica.GetStatus()
	leaderID, zoneOffset := binary.Uvarint(reply)
	switch remote, isRemote := errors.AsType[*transport.RemoteError](err); {
	case isRemote:
		return errors.New(remote.Message)
	case errors.Is(err, transport.ErrUnreachable):
		return transport.ErrUnreachable
	case errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil:
		// A call to this node returns the handler's own error, which can wrap the handler's shorter deadline.
		return fmt.Errorf("no linearizable read within %v", memberProbeTimeout)
	case err != nil:
		return err
	case leaderID != status.LeaderID:
		return fmt.Errorf("its leader is node %d, expected node %d", leaderID, status.LeaderID)
	}
	isVoting := func(m consensus.Member) bool { return m.NodeID == member.NodeID && m.Voter && !m.Recovering }
	if !slices.ContainsFunc(status.Members, isVoting) {
		return errors.New("it does not vote yet")
	}
	// The reply is more recent than the caller's value of Reachable.
	member.Reachable, member.Zone = true, string(reply[max(zoneOffset, 0):])
	return nil
}

func (n *Node) handleCheckServing(ctx context.Context, _ uint64, _ []byte) ([]byte, error) {
	if err := n.CheckReady(); err != nil {
		// The alarms name the cause, such as the peers for which a restarted node waits.
		if alarms := n.ledger.Replica.GetStatus().Alarms; len(alarms) > 0 {
			return nil, fmt.Errorf("%w: %s", err, strings.Join(alarms, "; "))
		}
		return nil, err
	}
	if err := n.ledger.Replica.WaitForRead(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, marginTimeout)
	defer cancel()
	repairContext, cancelRepair := context.WithTimeout(ctx, repairTimeout)
	defer cancelRepair()
	reply := append(binary.AppendUvarint(nil, n.ledger.Replica.GetHealth().LeaderID), n.options.Zone...)
	if err := cmp.Or(n.checkPayloadStores(ctx), n.checkRepaired(repairContext), n.checkPendingRepairs(repairContext)); err != nil {
		return nil, err
	}
	return reply, n.checkMargins(ctx)
}

// checkPayloadStores fails while this node refuses a task's fragments, because stopping another node can then stop that task's uploads.
func (n *Node) checkPayloadStores(ctx context.Context) error {
	return runOnTasks(ctx, n.listOpenTasks(), func(t *runningTask, _ context.Context) error {
		if err := t.payloads.CheckWritable(); err != nil && t.ledger.GetView().HasTask() {
			return fmt.Errorf("it stores no payloads: %w", err)
		}
		return nil
	})
}
