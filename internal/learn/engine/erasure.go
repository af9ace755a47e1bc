package engine

import (
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// EraseClient removes the keys of clients from every seed, group and checkpoint, with each centroid and mean loss that is one's own.
func (e *Editor) EraseClient(clients ...grouping.ClientKey) {
	if len(clients) == 0 {
		return
	}
	previous := e.state.Pool
	e.replacePool(previous.EraseClient(clients...))
	minReleaseClients := previous.GetConfig().MinReleaseClients
	if e.state.HasChangedMinReleaseClients {
		minReleaseClients = 1
	}
	for id, group := range e.state.Groups {
		group = group.clone()
		e.state.Groups[id] = group
		for _, client := range clients {
			group.Check.EraseClient(client.GetContributorID())
			if previous.GetSeed(id).GetState().Aggregator.Buffer.HasSlot(client.GetContributorID()) {
				delete(group.Vectors, aggregator.SlotSketches)
			}
		}
		// Release 0.3.0 also copied the centroid of one client into a coverage.
		if e.state.Pool.GetSeed(id).GetState().CentroidMass == 0 {
			delete(group.Vectors, servedCoverage)
			group.Check.SquaredCentroidNorm = 0
			for index, checkpoint := range group.Checkpoints {
				group.Checkpoints[index] = new(*checkpoint)
				group.Checkpoints[index].Coverage = SavedCoverage{}
			}
		}
		group.eraseFromCheckpoints(clients, e.state.Layout.SignatureSize, minReleaseClients)
	}
	for _, client := range clients {
		e.eraseStatistics(client)
	}
}

func (g *Group) eraseFromCheckpoints(clients []grouping.ClientKey, signatureSize, minReleaseClients int) {
	eraseFromSeed := func(saved SavedSeed, savedCoverage *SavedCoverage) SavedSeed {
		seed, err := grouping.UnmarshalSeed(saved.ID, saved.State, nil)
		if err != nil {
			return saved // A rollback reports the error.
		}
		seed.InferCheckpointClient(minReleaseClients)
		isChanged, isCentroidErased := seed.EraseMainClients(clients)
		if isChanged {
			saved.State = seed.MarshalState()
		}
		if isCentroidErased {
			saved.Centroid, *savedCoverage = Values(grouping.NewRandomCentroid(saved.ID, signatureSize)), SavedCoverage{}
			g.dropRetainedModels(func(retained *check.RetainedModel) bool { return retained.Group == saved.ID })
		}
		return saved
	}
	for index, checkpoint := range g.Checkpoints {
		if checkpoint.Fold == nil {
			continue
		}
		next, fold := *checkpoint, *checkpoint.Fold
		if fold.Seed = eraseFromSeed(fold.Seed, &fold.Coverage); fold.Successor != nil {
			fold.Successor = new(eraseFromSeed(*fold.Successor, &next.Coverage))
		}
		next.Fold, g.Checkpoints[index] = &fold, &next
	}
}
