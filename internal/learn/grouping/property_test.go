package grouping

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const propertySignatureSize = 3

var (
	anyFloat  = rapid.OneOf(rapid.Float32Range(-4, 4), rapid.Float32(), rapid.SampledFrom([]float32{0, math.MaxFloat32, float32(math.Inf(1)), float32(math.NaN())}))
	anyVector = rapid.SliceOfN(rapid.OneOf(rapid.Float32Range(-4, 4), rapid.Float32()), propertySignatureSize, propertySignatureSize)
)

// poolMachine applies arbitrary epochs and intents to a pool.
type poolMachine struct {
	pool       *Pool
	nextSeedID uint64
	now        float64
}

func TestNoInputBreaksPool(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		config := DefaultConfig()
		config.InitialSeeds, config.SpareSeeds = rapid.IntRange(1, 4).Draw(t, "groups"), rapid.IntRange(0, 2).Draw(t, "spares")
		seeds := NewInitialSeeds(config, propertySignatureSize, 1)
		m := &poolMachine{pool: NewPool(config, seeds), nextSeedID: uint64(len(seeds) + 1)}
		t.Repeat(map[string]func(*rapid.T){"epoch": m.runEpoch, "intent": m.applyIntent, "": m.checkInvariants})
	})
}

func (m *poolMachine) drawID(t *rapid.T) uint64 { return rapid.Uint64Max(m.nextSeedID).Draw(t, "id") }

func (m *poolMachine) runEpoch(t *rapid.T) {
	signatures := rapid.SliceOfN(anyVector, 0, 8).Draw(t, "signatures")
	updates := make([]Update, len(signatures))
	for index, signature := range signatures {
		outcome := m.pool.Compete(signature)
		if group := m.pool.GetSeed(outcome.Group); group == nil || group.Spare || outcome.Rival == outcome.Winner {
			t.Fatalf("the outcome is %+v", outcome)
		}
		if rapid.Bool().Draw(t, "isFromOlderPool") {
			outcome.Winner, outcome.Rival, outcome.SquaredDistance = m.drawID(t), m.drawID(t), anyFloat.Draw(t, "distance")
		}
		updates[index] = Update{
			Client: ClientKey{rapid.Byte().Draw(t, "client")}, Outcome: outcome, Balance: rapid.Uint32().Draw(t, "balance"),
			BaseGroup: m.drawID(t), BaseMass: float64(anyFloat.Draw(t, "baseMass")),
			StalenessSeconds: anyFloat.Draw(t, "staleness"), DeltaNorm: anyFloat.Draw(t, "norm"),
			ExampleCount: rapid.Uint32().Draw(t, "exampleCount"), Alignment: rapid.Ptr(rapid.Int32(), true).Draw(t, "alignment"),
			ServedLoss: rapid.Ptr(anyFloat, true).Draw(t, "served"), LocalLoss: rapid.Ptr(anyFloat, true).Draw(t, "local"),
		}
	}
	m.now += rapid.Float64Range(0, 1e9).Draw(t, "advance")
	next, plan := advancePool(m.pool, updates, signatures, m.now)
	for _, step := range plan.Steps {
		isLive := func(id uint64) bool { return id == 0 || m.pool.GetSeed(id) != nil }
		if !(step.Pull >= 0 && step.Pull <= 1 && step.Push <= 0 && step.Push >= -1) ||
			!isLive(step.Winner) || !isLive(step.Rival) {
			t.Fatalf("the step is %+v", step)
		}
	}
	m.pool = next
}

func (m *poolMachine) applyIntent(t *rapid.T) {
	drawNumber := func() float64 { return float64(anyFloat.Draw(t, "number")) }
	estimate := &Estimate{Centroid: anyVector.Draw(t, "centroid"), Mass: drawNumber(), Noise: drawNumber(), SquaredRadius: drawNumber()}
	types := []api.EventType{api.EventMerge, api.EventSplit, api.EventRetire, api.EventPin, api.EventUnpin, IntentRefit, IntentRenewSpares}
	intent := Intent{
		Type: rapid.SampledFrom(types).Draw(t, "type"), Group: m.drawID(t), Successor: m.drawID(t),
		Estimate: estimate, ChildEstimate: estimate, ChildShare: rapid.Float64Range(0, 1).Draw(t, "share"),
	}
	for range rapid.IntRange(0, MaxBoundaries+1).Draw(t, "fitCount") {
		intent.Fits = append(intent.Fits, &Fit{
			Boundary: &Boundary{Neighbor: m.drawID(t), Offset: drawNumber(), LogPrior: drawNumber()}, Discriminant: anyVector.Draw(t, "discriminant"),
		})
	}
	if group := m.pool.GetSeed(intent.Group); group != nil {
		intent.Revision = group.state.Revision
	}
	next, change, err := m.pool.ApplyIntent(intent, m.nextSeedID, m.now)
	if err != nil {
		return
	}
	if change.Successor != 0 && (!(change.FoldWeight > 0 && change.FoldWeight < 1) || next.GetSeed(change.Group) != nil) {
		t.Fatalf("the change is %+v", change)
	}
	for _, seed := range next.ListSeeds() {
		if old := m.pool.GetSeed(seed.ID); old == nil && seed.ID < m.nextSeedID || old != nil && old.Spare != seed.Spare {
			t.Fatalf("seed ID %d was reused", seed.ID)
		}
	}
	m.pool, m.nextSeedID = next, max(m.nextSeedID, next.ListSeeds()[len(next.ListSeeds())-1].ID+1)
}

func (m *poolMachine) checkInvariants(t *rapid.T) {
	if m.pool.GetSeed(m.pool.GetDefaultGroup()).Spare {
		t.Fatal("the default group is a spare")
	}
	// JSON has no encoding for a number that is not finite.
	if _, err := json.Marshal(m.pool.ComputeMapPositions()); err != nil {
		t.Fatalf("map positions: %v", err)
	}
	for _, seed := range m.pool.ListSeeds() {
		if _, err := json.Marshal(seed.state); err != nil || !tensor.IsFinite(seed.Centroid) || len(seed.GetCentroid()) != propertySignatureSize {
			t.Fatalf("seed %d has the vector %v and the state %v", seed.ID, seed.Centroid, seed.state)
		}
		decoded, err := UnmarshalSeed(seed.ID, seed.MarshalState(), seed.Centroid)
		if err != nil || decoded.Spare != seed.Spare || decoded.Pinned != seed.Pinned ||
			!slices.Equal(decoded.GetCentroid(), seed.GetCentroid()) || decoded.state.Support != seed.state.Support {
			t.Fatalf("seed %+v was decoded as %+v with the error %v", seed, decoded, err)
		}
	}
}
