package engine

import (
	"context"
	"slices"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// EraseClient removes the keys of clients from every seed, group and checkpoint, with each centroid and mean loss that is one's own.
func (e *Editor) EraseClient(clients ...grouping.ClientKey) {
	if len(clients) == 0 {
		return
	}
	e.eraseFromBuffers(clients)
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

// eraseFromBuffers leaves the buffers that can hold one of clients nothing but their sum, norms, and values that follow from those.
// It finds the clients by their keys, so it precedes the removal of those.
func (e *Editor) eraseFromBuffers(clients []grouping.ClientKey) {
	geometry := e.state.Layout.Geometry
	for id, former := range e.state.Groups {
		buffer := e.state.Pool.GetSeed(id).GetState().Aggregator.Buffer
		hasSlot := slices.ContainsFunc(clients, func(client grouping.ClientKey) bool { return buffer.HasSlot(client.GetContributorID()) })
		if !hasSlot && !buffer.HasAnonymousSlot() {
			continue
		}
		group := former.clone()
		e.state.Groups[id] = group
		e.editSeed(id, func(state *grouping.SeedState) {
			state.Aggregator.Buffer.HasEstimatedSlots = true
			// Each loss of the sketches can delay the release, so an anonymous slot causes only one.
			if (hasSlot || !buffer.HasEstimatedSlots) && group.Vectors[aggregator.SlotSketches] != nil {
				group.Vectors[aggregator.SlotSketches] = Values(state.Aggregator.Buffer.EraseSketches(geometry.Length))
			}
		})
		for _, name := range aggregator.RowSumNames {
			if rowSums := group.Vectors[name]; rowSums != nil {
				group.Vectors[name] = spreadVector{geometry, rowSums, group.Vectors[aggregator.DeltaSum]}
			}
		}
	}
}

// spreadVector is the result of aggregator.SpreadRowSums. A driver reads it when it stores the buffer, so an erasure itself cannot fail.
type spreadVector struct {
	geometry          *tensor.Geometry
	rowSums, deltaSum Vector
}

func (v spreadVector) ReadValues(ctx context.Context) ([]float32, error) {
	reader := vectorReader{ctx: ctx}
	rowSums, deltaSum := reader.readVector(v.rowSums), reader.readVector(v.deltaSum)
	if reader.err != nil {
		return nil, reader.err
	}
	aggregator.SpreadRowSums(v.geometry, rowSums, deltaSum)
	return rowSums, nil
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
