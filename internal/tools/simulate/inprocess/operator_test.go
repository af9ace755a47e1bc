package inprocess

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

// listServedCommunities returns, for each group, the indexes of the communities of which it serves at least 5%.
func (p *population) listServedCommunities(communities [][]int) map[uint64][]int {
	served := map[uint64][]int{}
	for index, community := range communities {
		counts := map[uint64]int{}
		for _, client := range community[:40] {
			group := p.backend.computeOutcome(p.newCheckIn(client)).Group
			if counts[group]++; counts[group] == 2 {
				served[group] = append(served[group], index)
			}
		}
	}
	return served
}

func (p *population) applyRandomOperation() {
	groups := p.backend.state.Pool.ListGroups()
	order := p.random.Perm(len(groups))
	operation := api.Operation{
		Type: []api.EventType{api.EventMerge, api.EventSplit, api.EventRetire}[p.random.IntN(3)], Group: groups[order[0]].ID,
	}
	if operation.Type == api.EventMerge {
		operation.Successor = groups[order[1]].ID
	}
	if _, err := p.backend.Operate(p.t.Context(), operation); operation.Type != api.EventSplit {
		require.NoError(p.t, err)
	}
}

// An operator changes a random group in every third epoch, and few clients report in between.
func TestReviewerJoinsNoCommunitiesBetweenOperatorEvents(t *testing.T) {
	t.Parallel()
	p := newPopulation(t, grouping.DefaultConfig(), 256)
	p.random = rand.New(rand.NewPCG(8, 0))
	var communities [][]int
	for index := range 8 {
		communities = append(communities, p.addCommunity(nil, 2, 600/(index+1)))
	}
	clients := slices.Concat(communities...)
	p.uploadRounds(clients, 2)
	p.requireOwnGroups(communities...)
	for epoch := range 120 {
		served, eventCount := p.listServedCommunities(communities), len(p.backend.events)
		if epoch%3 == 0 {
			p.applyRandomOperation()
		} else {
			start := p.random.IntN(len(clients) - 30)
			p.random.Shuffle(len(clients), func(i, j int) { clients[i], clients[j] = clients[j], clients[i] })
			p.uploadUpdates(clients[start:start+30], 30, 2)
		}
		for _, event := range p.backend.events[eventCount:] {
			removed, kept := served[event.Group], served[event.Successor]
			if event.Successor == 0 {
				continue
			}
			served[event.Successor] = slices.Concat(kept, removed)
			isRelated := slices.ContainsFunc(removed, func(index int) bool { return slices.Contains(kept, index) })
			if event.Source != "operator" && min(len(removed), len(kept)) > 0 && !isRelated {
				t.Errorf("a %s joined the communities %v and %v with the evidence %s", event.Type, removed, kept, event.Evidence)
			}
		}
	}
	p.uploadRounds(clients, 1)
	eventCount := len(p.backend.events)
	p.uploadRounds(clients, 1)
	p.requireOwnGroups(communities...)
	if events := p.backend.events[eventCount:]; len(events) > 0 {
		t.Errorf("%d events followed more than a round after the last operation; expected none", len(events))
	}
}
