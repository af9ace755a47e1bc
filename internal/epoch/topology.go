package epoch

import (
	"cmp"
	"slices"
)

// A link is degraded if some node's links to a majority are over degradedLinkDivisor times as fast.
const degradedLinkDivisor = 5

// link joins two nodes in both directions.
type link struct{ lowerNode, higherNode uint64 }

func newLink(node, peer uint64) link { return link{min(node, peer), max(node, peer)} }

// linkSpeeds has the bytes that a probe moved over each link. The link of a node to itself has the highest value.
type linkSpeeds map[link]uint64

// topology judges links relative to each other, so that an overload or a slow network excludes no node.
type topology struct {
	speeds   linkSpeeds
	nodes    []uint64
	majority int
}

// getMajoritySpeed returns the speed at which node reaches a majority.
func (t topology) getMajoritySpeed(node uint64) uint64 {
	var speeds []uint64
	for _, peer := range t.nodes {
		speeds = append(speeds, t.speeds[newLink(node, peer)])
	}
	slices.Sort(speeds)
	return speeds[max(len(speeds)-t.majority, 0)]
}

// selectConnectedNodes returns a non-empty set of nodes without a degraded link between them, each of which also
// reaches a majority without one. It includes leader if that node does so.
func (t topology) selectConnectedNodes(leader uint64) []uint64 {
	var minSpeed uint64
	for _, node := range t.nodes {
		minSpeed = max(minSpeed, t.getMajoritySpeed(node)/degradedLinkDivisor)
	}
	connected := slices.DeleteFunc(slices.Clone(t.nodes), func(node uint64) bool { return t.getMajoritySpeed(node) < minSpeed })
	countDegradedLinks := func(node uint64) (count int) {
		for _, peer := range connected {
			if node != leader && t.speeds[newLink(node, peer)] < minSpeed {
				count++
			}
		}
		return count
	}
	for {
		worst := slices.MaxFunc(connected, func(left, right uint64) int {
			return cmp.Compare(countDegradedLinks(left), countDegradedLinks(right))
		})
		if countDegradedLinks(worst) == 0 {
			return connected
		}
		connected = subtractNodes(connected, []uint64{worst})
	}
}

// selectSuccessor returns the first node after leader in the cyclic order of connected, which is sorted. A leader with faulty links
// may get no probe results, and so takes other faulty nodes for connected. With the lowest ID, two such nodes would alternate.
func selectSuccessor(connected []uint64, leader uint64) uint64 {
	index, _ := slices.BinarySearch(connected, leader)
	return connected[index%len(connected)]
}

func subtractNodes(nodes, removed []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint64) bool { return slices.Contains(removed, node) })
}
