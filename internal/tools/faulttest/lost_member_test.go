package faulttest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/tools/verify"
)

const statusRetryDelay = 10 * time.Millisecond

// About half of the faults remove members as lost while updates are held.
func TestScheduleWithLostMembers(t *testing.T) {
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		options := verify.Options{Seed: seed, Rate: 11, Duration: *loadDuration, OperationInterval: 10 * time.Second}
		c := startCluster(t, nodeCount, options, func(c *cluster) { c.stepBytes = 16 << 20 })
		kinds := c.listFaults()
		c.injector.Random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		lost := verify.FaultKind{Name: "remove-lost", SelectNodes: (*verify.Injector).SelectMinority, Inject: c.removeLostMembers}
		c.refuseUploads()
		c.injector.InjectFaults(append(kinds[:min(2, len(kinds))], lost, lost))
		c.checkSchedule(t, longRunChecks...)
	})
}

// waitForClusterStatus returns as soon as memberCount members pass the check of `acfl cluster status`.
func (c *cluster) waitForClusterStatus(memberCount int) error {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	return syncutil.RepeatUntilSuccess(ctx, statusRetryDelay, func() error {
		status, err := c.admin.GetClusterStatus(ctx)
		isUnavailable := func(member api.Member) bool { return member.UnavailableReason != "" }
		if err == nil && (len(status.Members) != memberCount || slices.ContainsFunc(status.Members, isUnavailable)) {
			return fmt.Errorf("the members are %+v, expected %d that serve", status.Members, memberCount)
		}
		return err
	})
}

// removeLostMembers adds members, and leaves recent data on them by pausing a minority of the founders. It then destroys and
// removes them, and empties the disks of nodeIDs as soon as the status check passes.
func (c *cluster) removeLostMembers(ctx context.Context, injector *verify.Injector, nodeIDs []uint64) error {
	operatorContext, cancel := context.WithTimeout(context.Background(), 4*recoveryTimeout)
	defer cancel()
	var added []uint64
	for range 1 + injector.Random.IntN(len(c.founders)-1) {
		member, err := c.StartNewNode()
		added = append(added, member.NodeID)
		err = errors.Join(err, syncutil.RepeatUntilSuccess(operatorContext, statusRetryDelay, func() error {
			return c.admin.AddMember(operatorContext, member)
		}))
		if err = errors.Join(err, c.waitForClusterStatus(len(c.founders)+len(added))); err != nil {
			return fmt.Errorf("add node %d: %w", member.NodeID, err)
		}
	}
	paused := injector.SelectAll()[:(len(c.founders)+len(added)-1)/2]
	pauseErr := verify.ApplyToNodes(paused, c.Pause)
	injector.HoldFault(ctx)
	injector.HoldFault(ctx)
	err := errors.Join(pauseErr, verify.ApplyToNodes(paused, c.Resume), c.waitForClusterStatus(len(c.founders)+len(added)),
		verify.ApplyToNodes(added, c.Kill), verify.ApplyToNodes(added, func(nodeID uint64) error {
			return syncutil.RepeatUntilSuccess(operatorContext, statusRetryDelay, func() error {
				return c.admin.RemoveLostMember(operatorContext, nodeID)
			})
		}), c.waitForClusterStatus(len(c.founders)))
	if err != nil {
		return err
	}
	kinds := verify.ListProcessFaults()
	wipe := kinds[slices.IndexFunc(kinds, func(kind verify.FaultKind) bool { return kind.Name == "wipe" })]
	return wipe.Inject(ctx, injector, nodeIDs)
}
