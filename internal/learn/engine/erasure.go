package engine

import (
	"context"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// EraseClient removes the keys of clients from every seed, group and checkpoint, with each centroid and mean loss that is one's own.
func (e *Editor) EraseClient(clients ...grouping.ClientKey) {
	if len(clients) == 0 {
		return
	}
	e.eraseSketches(clients)
	e.replacePool(e.state.Pool.EraseClient(clients...))
	for id, group := range e.state.Groups {
		group = group.clone()
		e.state.Groups[id] = group
		for _, client := range clients {
			group.Check.EraseClient(client.GetContributorID())
		}
		group.eraseFromCheckpoints(clients, e.state.Layout.SignatureSize)
	}
	for _, client := range clients {
		e.eraseStatistics(client)
	}
}

// eraseSketches sets the sketch of each of clients to zero. It finds them by their keys, so it precedes the removal of those.
func (e *Editor) eraseSketches(clients []grouping.ClientKey) {
	for id, former := range e.state.Groups {
		if former.Vectors[aggregator.SlotSketches] == nil {
			continue
		}
		group := former.clone()
		e.state.Groups[id] = group
		e.editSeed(id, func(state *grouping.SeedState) {
			for _, client := range clients {
				if begin, end := state.Aggregator.Buffer.EraseSketch(client.GetContributorID(), e.state.Layout.Geometry.Length); begin < end {
					group.Vectors[aggregator.SlotSketches] = clearedVector{group.Vectors[aggregator.SlotSketches], begin, end}
				}
			}
		})
	}
}

// clearedVector is source with zeros from begin to end. A driver reads it when it stores the buffer, so an erasure itself cannot fail.
type clearedVector struct {
	source     Vector
	begin, end int
}

func (v clearedVector) ReadValues(ctx context.Context) ([]float32, error) {
	values, err := v.source.ReadValues(ctx)
	clear(values[min(v.begin, len(values)):min(v.end, len(values))])
	return values, err
}

func (g *Group) eraseFromCheckpoints(clients []grouping.ClientKey, signatureSize int) {
	eraseFromSeed := func(saved SavedSeed) SavedSeed {
		seed, err := grouping.UnmarshalSeed(saved.ID, saved.State, nil)
		if err != nil {
			return saved // A rollback reports the error.
		}
		isChanged, isCentroidErased := seed.EraseCentroidClients(clients)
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
