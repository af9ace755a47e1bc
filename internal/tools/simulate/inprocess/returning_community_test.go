package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// The group of one silent community retires. That of the other outlasts its members' expiry, since a few of its clients keep reporting.
func TestCommunitiesHaveOwnGroupsAfterTwoSilentWeeks(t *testing.T) {
	p := newPopulation(t, grouping.DefaultConfig(), 256)
	active, silent, mostlySilent := p.addCommunity(nil, 1, 200), p.addCommunity(nil, 1, 200), p.addCommunity(nil, 1, 200)
	all := slices.Concat(active, silent, mostlySilent)
	p.uploadRounds(all, 3)
	p.requireOwnGroups(active, silent, mostlySilent)
	for range 14 {
		p.uploadUpdates(slices.Concat(active, mostlySilent[:20]), 55, 6*secondsPerHour)
	}
	p.requireOwnGroups(active, mostlySilent)
	p.uploadRounds(all, 1)
	p.requireOwnGroups(active, silent, mostlySilent)
}
