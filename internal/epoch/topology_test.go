package epoch

import (
	"slices"
	"testing"
)

func TestSelectConnectedNodes(t *testing.T) {
	const leader, fullSpeed = 1, 1000
	nodes := []uint64{1, 2, 3, 4, 5}
	for name, test := range map[string]struct {
		isDegraded    func(link) bool
		degradedSpeed uint64
		expected      []uint64
	}{
		"all links are slow":       {func(link) bool { return true }, 10, nodes},
		"all links are cut":        {func(link) bool { return true }, 0, nodes},
		"one link has half speed":  {func(l link) bool { return l == link{2, 3} }, fullSpeed / 2, nodes},
		"one follower link is cut": {func(l link) bool { return l == link{2, 3} }, 0, []uint64{1, 3, 4, 5}},
		"one leader link is slow":  {func(l link) bool { return l == link{1, 3} }, 10, []uint64{1, 2, 4, 5}},
		"one follower is slow":     {func(l link) bool { return l.higherNode == 5 }, 10, nodes[:4]},
		"the leader is slow":       {func(l link) bool { return l.lowerNode == leader }, 10, nodes[1:]},
		"only leader links work":   {func(l link) bool { return l.lowerNode != leader }, 0, nodes[:1]},
	} {
		network := topology{speeds: linkSpeeds{}, nodes: nodes, majority: 3}
		for _, node := range nodes {
			for _, peer := range nodes {
				if network.speeds[newLink(node, peer)] = fullSpeed; node != peer && test.isDegraded(newLink(node, peer)) {
					network.speeds[newLink(node, peer)] = test.degradedSpeed
				}
			}
		}
		if actual := network.selectConnectedNodes(leader); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the connected nodes are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestSuccessiveResignationsReachEveryNode(t *testing.T) {
	nodes, leaders := []uint64{1, 2, 4, 7, 9}, []uint64{4}
	for range nodes {
		leader := leaders[len(leaders)-1]
		leaders = append(leaders, selectSuccessor(subtractNodes(nodes, []uint64{leader}), leader))
	}
	if expected := []uint64{4, 7, 9, 1, 2, 4}; !slices.Equal(leaders, expected) {
		t.Errorf("the leaders are %v, expected %v", leaders, expected)
	}
}
