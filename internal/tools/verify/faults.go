package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	maxFaultDuration = 5 * time.Second
	maxFaultInterval = 3 * time.Second
	stateServing     = "serving"
)

// Cluster controls the nodes under test. Node n serves Options.Endpoints[n-1].
type Cluster interface {
	// Kill stops a node at once, and Terminate lets it drain first.
	Kill(nodeID uint64) error
	Terminate(nodeID uint64) error
	Pause(nodeID uint64) error
	Resume(nodeID uint64) error
	// Restart starts a stopped node, and does not wait until it is ready.
	Restart(nodeID uint64) error
	IsRunning(nodeID uint64) bool
	GetDataDirectory(nodeID uint64) (vfs.FS, string)
	// StartNewNode starts a node with an unused ID and an empty disk. ReplaceNode destroys a node, and starts
	// one with its ID and endpoint, an empty disk and another peer address.
	StartNewNode() (api.Member, error)
	ReplaceNode(nodeID uint64) (api.Member, error)
	// StartCopy starts a second process for a running node, at other addresses and on a copy of its disk.
	StartCopy(nodeID uint64) (stop func() error, _ error)
}

// Fault records an injected fault.
type Fault struct {
	Name         string   `json:"name"`
	NodeIDs      []uint64 `json:"node_ids"`
	StartSeconds float64  `json:"start_s"`
}

// FaultKind injects one fault and ends it. It shortens its waits once ctx ends.
type FaultKind struct {
	Name string
	// SelectNodes returns the nodes that Inject acts on.
	SelectNodes func(*Injector) []uint64
	Inject      func(ctx context.Context, injector *Injector, nodeIDs []uint64) error
}

// ListProcessFaults returns the faults that need only a Cluster.
func ListProcessFaults() []FaultKind {
	return []FaultKind{
		{"kill-leader", (*Injector).SelectLeader, killNodes},
		{"kill-leader-in-merge", (*Injector).SelectLeader, killNodesInOperation},
		{"kill-minority", (*Injector).SelectMinority, killNodes},
		{"kill-all", (*Injector).SelectAll, killNodes},
		{"pause-leader", (*Injector).SelectLeader, pauseNodes},
		{"pause-some", (*Injector).SelectSome, pauseNodes},
		{"rolling-restart", (*Injector).SelectSome, restartNodesInTurn},
		{"wipe", (*Injector).SelectMinority, wipeNodes},
		{"rollback", (*Injector).SelectOne, rollBackNodes},
		{"bit-flip", (*Injector).SelectOne, corruptNodes},
		{"rollback-with-silent-peers", (*Injector).SelectOne, rollBackNodeWithSilentPeers},
		{"copy", (*Injector).SelectSome, runCopies},
		{"add-and-remove", (*Injector).SelectOne, addAndRemoveMembers},
		{"replace", (*Injector).SelectOne, replaceMember},
	}
}

// Injector injects a seeded sequence of faults during a run.
type Injector struct {
	Random *rand.Rand
	run    *Run
	// allRuns has run, and the runs of the cluster's other tasks.
	allRuns []*Run
	cluster Cluster
	// mayExit holds the nodes whose disk was damaged. They may stop by themselves, and are then restarted.
	mayExit map[uint64]bool
	// needsRepair holds the nodes that have lost data in the current fault. They count as lost until they are serving.
	needsRepair map[uint64]bool
}

// NewInjector returns an injector whose choices follow from the run's seed. otherRuns load other tasks of the cluster.
func NewInjector(run *Run, cluster Cluster, otherRuns ...*Run) *Injector {
	return &Injector{
		rand.New(rand.NewPCG(run.options.Seed, 1<<62)), run, append(otherRuns, run), cluster, map[uint64]bool{}, map[uint64]bool{},
	}
}

// InjectFaults injects kinds in shuffled rounds until the load's duration has passed or a fault fails.
// All nodes are voters again, and those that lost data repaired, before each next fault, which keeps disk loss within
// the tolerated minority.
// A failure is a violation of the recovery check.
func (i *Injector) InjectFaults(kinds []FaultKind) {
	ctx, cancel := context.WithDeadline(i.run.runContext, i.run.startTime.Add(i.run.options.Duration))
	defer cancel()
	isFirst := true
	for len(kinds) > 0 {
		for _, index := range i.Random.Perm(len(kinds)) {
			// A slow start can use up a short duration, and the run would then pass without any fault.
			isDue := i.SleepUpTo(ctx, maxFaultInterval) || isFirst && i.run.runContext.Err() == nil
			if !isDue || !i.InjectFault(ctx, kinds[index]) {
				return
			}
			isFirst = false
		}
	}
	<-ctx.Done()
}

// InjectFault injects one fault, and reports whether the cluster recovered from it.
func (i *Injector) InjectFault(ctx context.Context, kind FaultKind) bool {
	fault := Fault{kind.Name, kind.SelectNodes(i), time.Since(i.run.startTime).Seconds()}
	err := kind.Inject(ctx, i, fault.NodeIDs)
	if err == nil {
		err = i.WaitForVoters(i.SelectAll())
	}
	clear(i.needsRepair)
	for _, run := range i.allRuns {
		run.recordHistory(func(history *History) {
			history.Faults = append(history.Faults, fault)
			if err != nil {
				history.RecoveryFailures = append(history.RecoveryFailures, fmt.Sprintf("fault %+v: %v", fault, err))
			}
		})
	}
	return err == nil
}

// AllowExit permits the nodes to stop by themselves from now on.
func (i *Injector) AllowExit(nodeIDs []uint64) {
	for _, nodeID := range nodeIDs {
		i.mayExit[nodeID] = true
	}
}

func (i *Injector) expectRepair(nodeIDs []uint64) {
	for _, nodeID := range nodeIDs {
		i.needsRepair[nodeID] = true
	}
}

// WaitForVoters returns once each node serves a linearizable read and knows itself to be a voter.
func (i *Injector) WaitForVoters(nodeIDs []uint64) error {
	ctx, cancel := context.WithTimeout(i.run.runContext, i.run.options.RecoveryTimeout)
	defer cancel()
	return syncutil.RepeatUntilSuccess(ctx, stepRetryDelay, func() error {
		return errors.Join(ApplyToNodes(nodeIDs, i.restartExitedNode),
			ApplyToNodes(nodeIDs, func(nodeID uint64) error { return i.checkVoter(ctx, nodeID) }))
	})
}

func (i *Injector) restartExitedNode(nodeID uint64) error {
	switch {
	case i.cluster.IsRunning(nodeID):
		return nil
	case i.mayExit[nodeID]:
		return i.cluster.Restart(nodeID)
	default:
		return errors.New("exited although its disk was not damaged")
	}
}

func (i *Injector) checkVoter(ctx context.Context, nodeID uint64) error {
	eventsErr := i.run.readEvents(ctx, int(nodeID-1))
	status, err := i.run.readStatus(ctx, int(nodeID-1))
	isVoter := slices.ContainsFunc(status.Members, func(member api.Member) bool { return member.NodeID == nodeID && member.Voter })
	if err == nil && (eventsErr != nil || !isVoter || i.needsRepair[nodeID] && status.State != stateServing) {
		return errors.Join(fmt.Errorf("is in state %q with members %+v and alarms %q",
			status.State, status.Members, status.Alarms), eventsErr)
	}
	return err
}

// ApplyToNodes calls action for each node, and joins the errors.
func ApplyToNodes(nodeIDs []uint64, action func(nodeID uint64) error) error {
	var failures []error
	for _, nodeID := range nodeIDs {
		if err := action(nodeID); err != nil {
			failures = append(failures, fmt.Errorf("node %d: %w", nodeID, err))
		}
	}
	return errors.Join(failures...)
}

// SleepUpTo waits for a random duration below limit, and reports whether ctx is still active.
func (i *Injector) SleepUpTo(ctx context.Context, limit time.Duration) bool {
	return syncutil.Sleep(ctx, time.Duration(i.Random.Int64N(int64(limit))))
}

// HoldFault waits for the random duration of a fault.
func (i *Injector) HoldFault(ctx context.Context) {
	i.SleepUpTo(ctx, maxFaultDuration)
}

// SelectAll returns every node, in random order.
func (i *Injector) SelectAll() []uint64 {
	var nodeIDs []uint64
	for _, index := range i.Random.Perm(len(i.run.options.Endpoints)) {
		nodeIDs = append(nodeIDs, uint64(index+1))
	}
	return nodeIDs
}

// SelectSome returns from one node to all of them.
func (i *Injector) SelectSome() []uint64 {
	nodeIDs := i.SelectAll()
	return nodeIDs[i.Random.IntN(len(nodeIDs)):]
}

// SelectMinority returns the most nodes whose loss leaves a majority.
func (i *Injector) SelectMinority() []uint64 {
	nodeIDs := i.SelectAll()
	return nodeIDs[:(len(nodeIDs)-1)/2]
}

// SelectOne returns a random node.
func (i *Injector) SelectOne() []uint64 {
	return i.SelectAll()[:1]
}

// SelectLeader returns the leader, or a random node if that node knows of none.
func (i *Injector) SelectLeader() []uint64 {
	nodeIDs := i.SelectOne()
	if status, err := i.run.readStatus(i.run.runContext, int(nodeIDs[0]-1)); err == nil && status.LeaderID != 0 {
		return []uint64{status.LeaderID}
	}
	return nodeIDs
}

// modifyStoppedNodes kills the nodes, calls modify and restarts them.
func (i *Injector) modifyStoppedNodes(nodeIDs []uint64, modify func() error) error {
	if err := ApplyToNodes(nodeIDs, i.cluster.Kill); err != nil {
		return err
	}
	return errors.Join(modify(), ApplyToNodes(nodeIDs, i.cluster.Restart))
}

func killNodes(ctx context.Context, i *Injector, nodeIDs []uint64) error {
	return i.modifyStoppedNodes(nodeIDs, func() error {
		i.HoldFault(ctx)
		return nil
	})
}

// killNodesInOperation kills the nodes while the epoch that carries a merge or a split is being published.
func killNodesInOperation(ctx context.Context, i *Injector, nodeIDs []uint64) error {
	const typicalEpochDuration = 60 * time.Millisecond
	var operation sync.WaitGroup
	defer operation.Wait()
	// Every outcome of the interrupted operation is valid; the checkers judge the history.
	operation.Go(func() { _ = i.run.Operate(ctx, i.run.ChooseOperation()) })
	i.SleepUpTo(ctx, typicalEpochDuration)
	return killNodes(ctx, i, nodeIDs)
}

func pauseNodes(ctx context.Context, i *Injector, nodeIDs []uint64) error {
	pauseErr := ApplyToNodes(nodeIDs, i.cluster.Pause)
	i.HoldFault(ctx)
	return errors.Join(pauseErr, ApplyToNodes(nodeIDs, i.cluster.Resume))
}

func restartNodesInTurn(ctx context.Context, i *Injector, nodeIDs []uint64) error {
	return ApplyToNodes(nodeIDs, func(nodeID uint64) error {
		if ctx.Err() != nil {
			return nil
		}
		return errors.Join(i.cluster.Terminate(nodeID), i.cluster.Restart(nodeID), i.WaitForVoters([]uint64{nodeID}))
	})
}
