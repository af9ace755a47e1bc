package faulttest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/tools/verify"
)

const (
	slowLinkBytesPerSecond = 1000
	// A link fault lasts for progressWindowCount windows, in each of which the cluster must publish.
	progressWindow      = 25 * time.Second
	progressWindowCount = 2
)

// linkFault leaves at least one node with working links to a majority.
type linkFault struct {
	name      string
	nodeCount int
	// degradeLinks gets the host of the leader, and then those of the followers. The last one must keep its links to a majority.
	degradeLinks func(network *memnet.Network, hosts []string)
}

func listLinkFaults() []linkFault {
	return []linkFault{
		{"cut-between-followers", 3, func(network *memnet.Network, hosts []string) { network.Partition(hosts[1:2], hosts[2:]) }},
		{"one-way-cut-between-followers", 3,
			func(network *memnet.Network, hosts []string) { network.PartitionOneWay(hosts[1:2], hosts[2:]) }},
		{"follower-reaches-only-leader", 5, func(network *memnet.Network, hosts []string) { network.Partition(hosts[1:2], hosts[2:]) }},
		{"only-leader-reaches-both-sides", 5, func(network *memnet.Network, hosts []string) { network.Partition(hosts[1:3], hosts[3:]) }},
		{"slow-link-between-followers", 3, func(network *memnet.Network, hosts []string) {
			network.LimitBandwidth(hosts[1:], hosts[1:], slowLinkBytesPerSecond)
		}},
		{"slow-follower-uplink", 5, func(network *memnet.Network, hosts []string) {
			network.LimitBandwidth(hosts[1:2], hosts, slowLinkBytesPerSecond)
		}},
		{"slow-follower-downlink", 3, func(network *memnet.Network, hosts []string) {
			network.LimitBandwidth(hosts, hosts[1:2], slowLinkBytesPerSecond)
		}},
		{"slow-leader-uplink", 3, func(network *memnet.Network, hosts []string) {
			network.LimitBandwidth(hosts[:1], hosts, slowLinkBytesPerSecond)
		}},
		{"slow-leader-downlink", 3, func(network *memnet.Network, hosts []string) {
			network.LimitBandwidth(hosts, hosts[:1], slowLinkBytesPerSecond)
		}},
	}
}

// The faults of TestSchedule end within seconds, and its checks follow their end.
func TestPublicationContinuesDuringLinkFault(t *testing.T) {
	const warmUpDuration = 5 * time.Second
	for _, fault := range listLinkFaults() {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, fault.nodeCount, verify.Options{
					Seed: *firstSeed, Rate: 6, Duration: warmUpDuration + progressWindowCount*progressWindow,
				})
				time.Sleep(warmUpDuration)
				inject := func(_ context.Context, injector *verify.Injector, leader []uint64) error {
					followers := slices.DeleteFunc(injector.SelectAll(), func(nodeID uint64) bool { return nodeID == leader[0] })
					var hosts []string
					for _, nodeID := range slices.Concat(leader, followers) {
						hosts = append(hosts, formatHost(nodeID))
					}
					fault.degradeLinks(c.network, hosts)
					defer c.network.Heal()
					return c.checkProgress(followers[len(followers)-1])
				}
				c.injector.InjectFault(t.Context(), verify.FaultKind{
					Name: fault.name, SelectNodes: (*verify.Injector).SelectLeader, Inject: inject,
				})
				for _, result := range c.run.Finish().Checks {
					// The load is too short to guarantee that a trial ends.
					if result.ViolationCount > 0 && (result.Name != verify.CheckReleases || result.ObservationCount > 0) {
						t.Errorf("violation of %s: %v", result.Name, result.Violations)
					}
				}
			})
		})
	}
}

// checkProgress returns an error unless, in each window, the node sees the publication of an update that was accepted in that window.
func (c *cluster) checkProgress(nodeID uint64) error {
	getStatus := func() api.Status { return c.machines[nodeID].process.Load().node.Coordinator.GetStatus() }
	for windowIndex := range progressWindowCount {
		before := getStatus()
		time.Sleep(progressWindow)
		if after := getStatus(); after.AppliedUpdateCount <= before.AcceptedUpdateCount {
			return fmt.Errorf("node %d has applied %d updates after window %d, expected more than the %d that were accepted before it",
				nodeID, after.AppliedUpdateCount, windowIndex, before.AcceptedUpdateCount)
		}
	}
	return nil
}
