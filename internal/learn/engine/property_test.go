package engine

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	historyEpochCount = 150
	// Each update marks one parameter of its own, after the trained ones.
	maxMarkCount = 4096
	// maxBufferedCount bounds the updates that a group buffers while enough clients report to it.
	maxBufferedCount = 150
)

var historyCount = flag.Uint64("histories", 12, "number of random histories")

// history is a random sequence of epochs and operations. All honest groups have one optimum, so their merges raise no loss.
type history struct {
	*testTask
	random  *rand.Rand
	optimum []float32
	members map[uint64]*membership
	// marks[i] describes the update that marks the parameter trainingParameterCount+i.
	marks      []*mark
	delayed    []testUpdate
	successors map[uint64]uint64
	// appliedCount and removedCount are what the groups' counts must sum to.
	appliedCount, removedCount uint64
	nextClient                 int
}

type membership struct {
	clients []int
	// alterUpdate is nil unless the group is faulty.
	alterUpdate func(*testUpdate)
	lowestLoss  float64
	// startCount is the number of buffered updates when the clients last changed by an operation.
	startCount uint64
}

type mark struct {
	client   int
	isServed bool
}

func TestRandomHistoriesKeepEveryGuarantee(t *testing.T) {
	// These once broke the dominance limit by orthogonal deltas, by momentum and by rounding, and the isolation by an inflated step size.
	randomSeeds := []uint64{63, 90, 113, 68, 416}
	// These once broke the isolation by a buffer from before a fold, and by a prediction that an inflated step size accepted.
	randomSeeds = append(randomSeeds, 212, 682, 163, 596)
	// In this one, a folded buffer once blocked the releases of a damped successor.
	randomSeeds = append(randomSeeds, 184)
	// In these, only a faulty group's entry covers the child of an honest group.
	randomSeeds = append(randomSeeds, 20, 129)
	for randomSeed := range *historyCount {
		randomSeeds = append(randomSeeds, randomSeed)
	}
	for _, randomSeed := range randomSeeds {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, randomSeed)
			for epoch := 0; epoch < historyEpochCount && !t.Failed(); epoch++ {
				h.runCheckedEpoch(h.drawUpdates())
				if h.random.IntN(6) == 0 {
					h.applyRandomOperation()
				}
			}
			if servedCount := len(slices.DeleteFunc(h.marks, func(m *mark) bool { return !m.isServed })); servedCount < 300 {
				t.Errorf("%d updates were served, expected at least 300", servedCount)
			}
		})
	}
}

func newHistory(t *testing.T, randomSeed uint64) *history {
	random := rand.New(rand.NewPCG(randomSeed, 0))
	initialModel := append(tensor.DrawNormal(random, trainingParameterCount, 0.7), make([]float32, maxMarkCount)...)
	h := &history{
		testTask: newTestTask(t, initialModel, []float32{10, 0}, []float32{10, 1}, []float32{-10, 0}, []float32{10, -1}), random: random,
		optimum: tensor.DrawNormal(random, trainingParameterCount, 0.7), members: map[uint64]*membership{}, successors: map[uint64]uint64{},
	}
	h.ClientCount = 100
	for index, size := range []int{40, 12, 20, 1 + random.IntN(4)} {
		h.members[uint64(index+1)] = &membership{clients: h.addClients(size), lowestLoss: math.Inf(1)}
	}
	faultNames := slices.Sorted(maps.Keys(groupFaults))
	h.members[1].alterUpdate = groupFaults[faultNames[int(randomSeed)%len(faultNames)]]
	return h
}

func (h *history) addClients(count int) (clients []int) {
	for range count {
		h.nextClient++
		clients = append(clients, h.nextClient)
	}
	return clients
}

func (h *history) listGroups() []uint64 { return slices.Sorted(maps.Keys(h.Groups)) }

// drawUpdates returns the updates that arrive in the next epoch. A fifth of those that are trained arrive later.
func (h *history) drawUpdates() (updates []testUpdate) {
	for range h.random.IntN(maxMarkCount / historyEpochCount) {
		if update := h.trainClient(drawChoice(h.random, h.listGroups()...)); h.random.IntN(5) == 0 {
			h.delayed = append(h.delayed, update)
		} else {
			updates = append(updates, update)
		}
	}
	lateCount := max(len(h.delayed)-20, 0)
	updates, h.delayed = append(updates, h.delayed[:lateCount]...), h.delayed[lateCount:]
	for index := range updates {
		for h.successors[updates[index].Group] != 0 {
			updates[index].Group = h.successors[updates[index].Group]
		}
	}
	return updates
}

func (h *history) trainClient(group uint64) testUpdate {
	members := h.members[group]
	position, isFirst := h.random.IntN(len(members.clients)), len(members.clients) > 4 && h.random.IntN(20) == 0
	if isFirst {
		members.clients[position] = h.addClients(1)[0]
	}
	client := members.clients[position]
	delta := append(tensor.DrawNormal(h.random, trainingParameterCount, 0.1), make([]float32, maxMarkCount)...)
	tensor.Axpy(1, h.optimum, delta[:trainingParameterCount])
	tensor.Axpy(-1, h.readVector(group, ServedModel)[:trainingParameterCount], delta[:trainingParameterCount])
	// A large mark is in a rarely used row, which the preconditioner amplifies.
	delta[trainingParameterCount+len(h.marks)] = drawChoice[float32](h.random, 0.01, 0.01, 0.01, 1) * float32(math.Sqrt(float64(tensor.Dot(delta, delta))))
	h.marks = append(h.marks, &mark{client: client})

	update := h.newUpdates(1, group, h.GetBase(group), Values(delta))[0]
	// Most of the known clients have departed.
	update.Client, update.Balance = grouping.ClientKey{byte(client), byte(client >> 8)}, grouping.ComputeBalance(uint64(h.random.IntN(200)), 2000, isFirst)
	if update.scaleDelta(0.3); members.alterUpdate != nil {
		members.alterUpdate(&update)
	} else if client%12 == 0 {
		update.scaleDelta(drawChoice[float32](h.random, 0, 1e-22, 1e-6, 1e4))
	}
	if h.random.IntN(50) == 0 {
		update.delta = nil
	}
	return update
}

func (h *history) runCheckedEpoch(updates []testUpdate) {
	before, isMarked := *h.testTask, make([]bool, h.Layout.ParameterCount)
	for _, update := range updates {
		if update.delta != nil {
			h.appliedCount++
			for index, value := range update.delta.(Values) {
				isMarked[index] = isMarked[index] || value != 0
			}
		}
	}
	h.TaskTime += 300
	h.runEpoch(updates)
	var totalCount, removedCount uint64
	for _, group := range h.listGroups() {
		h.checkFinalCoefficients(group, before.readWorkingModel(group), isMarked)
		h.checkDominance(group, before.readVector(group, ServedModel))
		h.checkIsolation(group)
		counts, members := h.Pool.GetSeed(group).GetState().Aggregator.CountUpdates(), h.members[group]
		totalCount, removedCount = totalCount+counts.Buffered+counts.Released+counts.Removed, removedCount+counts.Removed
		if len(members.clients) >= 10 && counts.Buffered > members.startCount+maxBufferedCount {
			h.t.Errorf("group %d of %d clients has buffered %d updates at version %d", group, len(members.clients), counts.Buffered, h.Version)
		}
	}
	if totalCount != h.appliedCount || removedCount != h.removedCount {
		h.t.Errorf("the groups count %d updates and %d removed ones at version %d, expected %d and %d", totalCount, removedCount, h.Version, h.appliedCount, h.removedCount)
	}
}

func (h *history) checkFinalCoefficients(group uint64, previous []float32, isMarked []bool) {
	for index, value := range h.readWorkingModel(group) {
		if !isMarked[index] && value != previous[index] {
			h.t.Fatalf("parameter %d of group %d's working model changed from %v to %v at version %d", index, group, previous[index], value, h.Version)
		}
	}
}

// checkDominance examines the marks that the group is the first to serve.
func (h *history) checkDominance(group uint64, previous []float32) {
	model, squaredNorms := h.readVector(group, ServedModel), map[int]float64{}
	for index, m := range h.marks {
		if value := float64(model[trainingParameterCount+index]); value != 0 && !m.isServed {
			m.isServed = true
			squaredNorms[m.client] += value * value
		}
	}
	if len(squaredNorms) == 0 {
		return
	}
	// The limit is 0.4. It divides a row that several clients use by upper bounds of their norms, so it is not exact there.
	const maxShare = 0.41
	share := slices.Max(slices.Collect(maps.Values(squaredNorms))) / float64(tensor.SquaredDistance(model, previous))
	if len(squaredNorms) < h.Pool.GetConfig().MinReleaseClients || share > maxShare {
		h.t.Errorf("group %d released %d clients at version %d, one with %.2f of the change's squared norm", group, len(squaredNorms), h.Version, share)
	}
}

func (h *history) checkIsolation(group uint64) {
	members := h.members[group]
	loss := float64(tensor.SquaredDistance(h.readVector(group, ServedModel)[:trainingParameterCount], h.optimum)) / trainingParameterCount / 2
	if members.alterUpdate == nil && !(loss < members.lowestLoss+0.02) {
		h.t.Errorf("the loss of the honest group %d rose from %.4f to %.4f at version %d", group, members.lowestLoss, loss, h.Version)
	}
	members.lowestLoss = min(members.lowestLoss, loss)
}

func (h *history) applyRandomOperation() {
	// This releases what is due, so that the operation's own epoch releases nothing unchecked.
	h.runCheckedEpoch(nil)
	group, other := drawChoice(h.random, h.listGroups()...), drawChoice(h.random, h.listGroups()...)
	members, checkpoints := h.members[group], h.Groups[group].Checkpoints
	operation := api.Operation{Type: drawChoice(h.random, api.EventSplit, api.EventMerge, api.EventRetire, api.EventRollback, api.EventPin, api.EventUnpin), Group: group}
	switch operation.Type {
	case api.EventMerge, api.EventRetire:
		if operation.Successor = other; group == other || (members.alterUpdate == nil) != (h.members[other].alterUpdate == nil) {
			return
		}
	case api.EventRollback:
		if len(checkpoints) == 0 {
			return
		}
		operation.Version = drawChoice(h.random, checkpoints...).Version
	}
	before, centroid := h.Pool, h.Pool.GetSeed(group).GetCentroid()
	for _, event := range h.applyOperation(operation, centroid, []float32{centroid[0], centroid[1] + 100*float32(h.NextSeedID)}) {
		switch members := h.members[event.Group]; {
		case event.Child != 0:
			h.members[event.Child] = &membership{clients: h.addClients(drawChoice(h.random, 3, 12)), alterUpdate: members.alterUpdate, lowestLoss: math.Inf(1)}
		case event.Successor != 0:
			successor := h.members[event.Successor]
			successor.clients, successor.lowestLoss = append(successor.clients, members.clients...), math.Inf(1)
			successor.startCount = h.Pool.GetSeed(event.Successor).GetState().Aggregator.CountUpdates().Buffered
			h.successors[event.Group] = event.Successor
		case event.Type == api.EventRollback:
			members.lowestLoss = math.Inf(1)
			h.removedCount += before.GetSeed(event.Group).GetState().Aggregator.CountUpdates().Buffered
		}
	}
}
