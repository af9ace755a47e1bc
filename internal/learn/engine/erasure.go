package engine

import (
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// EraseClient removes the keys of clients from every seed, group and checkpoint, with each centroid and mean loss that is one's own.
func (e *Editor) EraseClient(clients ...grouping.ClientKey) {
	if len(clients) == 0 {
		return
	}
	previous := e.state.Pool
	e.replacePool(previous.EraseClient(clients...))
	for id, group := range e.state.Groups {
		group = group.clone()
		e.state.Groups[id] = group
		for _, client := range clients {
			group.Check.EraseClient(client.GetContributorID())
			if previous.GetSeed(id).GetState().Aggregator.Buffer.HasSlot(client.GetContributorID()) {
				delete(group.Vectors, aggregator.SlotSketches)
			}
		}
		group.eraseFromCheckpoints(clients, e.state.Layout.SignatureSize)
	}
	for _, client := range clients {
		e.eraseStatistics(client)
	}
}

func (g *Group) eraseFromCheckpoints(clients []grouping.ClientKey, signatureSize int) {
	eraseFromSeed := func(saved SavedSeed) SavedSeed {
		seed, err := grouping.UnmarshalSeed(saved.ID, saved.State, nil)
		if err != nil {
			return saved // A rollback reports the error.
		}
		isChanged, isCentroidErased := seed.EraseMainClients(clients)
		if isChanged {
			saved.State = seed.MarshalState()
		}
		if isCentroidErased {
			saved.Centroid = Values(grouping.NewRandomCentroid(saved.ID, signatureSize))
		}
		return saved
	}
	for index, checkpoint := range g.Checkpoints {
		if checkpoint.Fold == nil {
			continue
		}
		next, fold := *checkpoint, *checkpoint.Fold
		if fold.Seed = eraseFromSeed(fold.Seed); fold.Successor != nil {
			fold.Successor = new(eraseFromSeed(*fold.Successor))
		}
		next.Fold, g.Checkpoints[index] = &fold, &next
	}
}
