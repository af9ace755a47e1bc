package ledger

import (
	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// groupAccount is what the ledger itself knows of the updates of a group and its predecessors, after a Publish.
//
// checkTallies ensures that every accepted update is applied, or discarded by an event. The account ensures that every
// applied update is then buffered, released, or removed by a rollback or discard event, and that the last two outcomes are final.
// The engine counts those where it changes a buffer, so it cannot drop, copy or release one twice and still publish.
type groupAccount struct {
	appliedCount uint64
	// minReleasedCount and minRemovedCount are those of the previous catalog.
	minReleasedCount, minRemovedCount uint64
	isRolledBack, isBufferDiscarded   bool
}

func (a groupAccount) addAccount(folded groupAccount) groupAccount {
	return groupAccount{
		appliedCount:      a.appliedCount + folded.appliedCount,
		minReleasedCount:  a.minReleasedCount + folded.minReleasedCount,
		minRemovedCount:   a.minRemovedCount + folded.minRemovedCount,
		isRolledBack:      a.isRolledBack || folded.isRolledBack,
		isBufferDiscarded: a.isBufferDiscarded || folded.isBufferDiscarded,
	}
}

func (a groupAccount) checkOutcomes(seed *ledgerpb.Seed) error {
	buffered, released, removed := seed.BufferedUpdateCount, seed.ReleasedUpdateCount, seed.RemovedUpdateCount
	switch {
	case buffered+released+removed != a.appliedCount || max(buffered, released, removed) > a.appliedCount:
		return newRejection("group %d has %d buffered, %d released and %d removed updates, but %d were applied",
			seed.Id, buffered, released, removed, a.appliedCount)
	case released < a.minReleasedCount || removed < a.minRemovedCount:
		return newRejection("group %d has %d released and %d removed updates, but had %d and %d",
			seed.Id, released, removed, a.minReleasedCount, a.minRemovedCount)
	case removed > a.minRemovedCount && !a.isRolledBack && !a.isBufferDiscarded:
		return newRejection("group %d removes %d updates without a rollback", seed.Id, removed-a.minRemovedCount)
	default:
		return nil
	}
}

// assignUpdateCounts verifies that the published groups are exactly those that follow from the events, and that each
// accounts for its updates. It then sets their applied counts. So no group vanishes without a successor.
func (l *Ledger) assignUpdateCounts(publish *ledgerpb.Publish) error {
	accounts, err := l.replayEvents(publish)
	if err != nil {
		return err
	}
	var previousID uint64
	for _, seed := range publish.Seeds {
		account, isGroup := accounts[seed.Id]
		isReused := seed.Spare && seed.Id < l.view.Catalog.NextSeedId && !l.view.FindSeed(seed.Id).GetSpare()
		if seed.Id <= previousID || seed.Id >= publish.NextSeedId || isGroup == seed.Spare || isReused {
			return newRejection("seed %d is out of order or does not follow from the events", seed.Id)
		}
		if err := account.checkOutcomes(seed); err != nil {
			return err
		}
		seed.AppliedUpdateCount, previousID = account.appliedCount, seed.Id
		delete(accounts, seed.Id)
	}
	if len(accounts) > 0 {
		return newRejection("%d groups are missing without an event", len(accounts))
	}
	return nil
}

// replayEvents applies the tallies and then the events of publish to the current groups, and returns the account of each resulting group.
func (l *Ledger) replayEvents(publish *ledgerpb.Publish) (map[uint64]groupAccount, error) {
	accounts := map[uint64]groupAccount{}
	for _, seed := range l.view.Catalog.Seeds {
		if !seed.Spare {
			accounts[seed.Id] = groupAccount{
				appliedCount: seed.AppliedUpdateCount, minReleasedCount: seed.ReleasedUpdateCount, minRemovedCount: seed.RemovedUpdateCount,
			}
		}
	}
	for _, tally := range publish.Tallies {
		accounts[tally.Group] = accounts[tally.Group].addAccount(groupAccount{appliedCount: tally.AppliedCount})
	}
	firstUnusedID := l.view.Catalog.NextSeedId
	for _, event := range publish.Events {
		account, isGroupLive := accounts[event.Group]
		if isGroupLive && event.Type == string(api.EventRollback) {
			accounts[event.Group] = account.addAccount(groupAccount{isRolledBack: true})
		}
		if isGroupLive && event.Type == string(api.EventDiscard) {
			accounts[event.Group] = account.addAccount(groupAccount{isBufferDiscarded: true})
		}
		if event.Child != 0 {
			if event.Child < firstUnusedID {
				return nil, newRejection("%s event reuses seed ID %d", event.Type, event.Child)
			}
			accounts[event.Child], firstUnusedID = groupAccount{}, event.Child+1
		}
		if event.Successor != 0 {
			successor, isSuccessorLive := accounts[event.Successor]
			if !isGroupLive || !isSuccessorLive || event.Group == event.Successor {
				return nil, newRejection("%s event needs two live groups, got %d and %d", event.Type, event.Group, event.Successor)
			}
			accounts[event.Successor] = successor.addAccount(account)
			delete(accounts, event.Group)
		}
	}
	if publish.NextSeedId < firstUnusedID {
		return nil, newRejection("next seed ID %d is below %d", publish.NextSeedId, firstUnusedID)
	}
	return accounts, nil
}
