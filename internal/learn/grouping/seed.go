package grouping

//go:generate protoc --proto_path=../../.. --go_out=../../.. --go_opt=paths=source_relative internal/learn/grouping/state.proto

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/optimizer"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	seedStateVersion = 1
	// initialCentroidNorm is far below the norm of a signature, so that the direction alone decides
	// the first competition.
	initialCentroidNorm = 1e-6
)

// Seed is a centroid in signature space with its statistics. Unless it is a spare it is a group,
// and has a model, which the caller stores. A Seed is immutable once it is in a Pool.
type Seed struct {
	ID uint64
	// Spare marks a seed that competes but serves no client.
	Spare bool
	// Pinned exempts a group from the reviewer.
	Pinned bool
	// Centroid is the seed's vector state, which callers store whole: the centroid, followed by
	// the discriminant of each boundary.
	Centroid []float32

	state *SeedState
}

// NewInitialSeeds returns the groups and spares of a new task, with IDs from 1.
func NewInitialSeeds(c Config, signatureSize int, randomSeed uint64) []*Seed {
	seeds := make([]*Seed, c.InitialSeeds+c.SpareSeeds)
	for index := range seeds {
		seeds[index] = newRandomSeed(uint64(index+1), signatureSize, randomSeed, 0)
		seeds[index].Spare = index >= c.InitialSeeds
	}
	return seeds
}

func newRandomSeed(id uint64, signatureSize int, randomSeed uint64, now float64) *Seed {
	random := rand.New(rand.NewPCG(randomSeed, id))
	centroid := tensor.DrawNormal(random, signatureSize, initialCentroidNorm/math.Sqrt(float64(signatureSize)))
	return &Seed{ID: id, Centroid: centroid, state: &SeedState{
		CreatedAt: now, FadedAt: now, ActiveAt: now, Optimizer: optimizer.NewState(), Aggregator: aggregator.NewState(),
	}}
}

// MarshalState encodes all but ID and Centroid.
func (s *Seed) MarshalState() []byte {
	state := proto.CloneOf(s.state)
	state.Version, state.Spare, state.Pinned = seedStateVersion, s.Spare, s.Pinned
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(state)
	if err != nil {
		panic(fmt.Sprintf("marshal seed %d, whose state holds only numbers and ASCII: %v", s.ID, err))
	}
	return data
}

// UnmarshalSeed is the inverse of MarshalState. The seed keeps centroid.
func UnmarshalSeed(id uint64, data []byte, centroid []float32) (*Seed, error) {
	state := &SeedState{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, state); err != nil {
		return nil, fmt.Errorf("decode the state of seed %d: %w", id, err)
	}
	if state.Version != seedStateVersion {
		return nil, fmt.Errorf("the state of seed %d has version %d; expected %d", id, state.Version, seedStateVersion)
	}
	return &Seed{ID: id, Spare: state.Spare, Pinned: state.Pinned, Centroid: centroid, state: state}, nil
}

// Clone returns a mutable copy that shares Centroid.
func (s *Seed) Clone() *Seed {
	next := *s
	next.state = proto.CloneOf(s.state)
	return &next
}

// StripClients returns a copy without the state that refers to single clients, which a checkpoint must not keep beyond their erasure.
// Only the centroid's clients remain, for EraseCentroidClients.
func (s *Seed) StripClients() *Seed {
	stripped := s.Clone()
	stripped.state.stripLocaleClients()
	stripped.state.eraseLossRows(func(*ClientValue) bool { return true })
	stripped.state.Aggregator, stripped.state.StatisticsRound, stripped.state.Traffic = nil, nil, nil
	return stripped
}

// GetCentroid returns the centroid alone, which has the length of a signature.
func (s *Seed) GetCentroid() []float32 {
	return s.Centroid[:len(s.Centroid)/(1+len(s.state.Boundaries))]
}

func (s *Seed) getDiscriminant(boundaryIndex int) []float32 {
	size := len(s.GetCentroid())
	return s.Centroid[(1+boundaryIndex)*size:][:size]
}

// setCentroid replaces the centroid and keeps the discriminants.
func (s *Seed) setCentroid(centroid []float32) {
	s.Centroid = slices.Concat(centroid, s.Centroid[len(centroid):])
}

// HasPassedTest reports whether the seed has a fitted boundary. An inherited group has passed its test in the predecessor task.
func (s *Seed) HasPassedTest() bool {
	isFitted := func(boundary *Boundary) bool { return boundary.Offset != 0 || boundary.LogPrior != 0 }
	return slices.ContainsFunc(s.state.Boundaries, isFitted) || s.state.Transition != nil
}

// GetState returns the seed's statistics, which the caller must not modify.
func (s *Seed) GetState() *SeedState { return s.state }

// GetReleasedMass returns the absorbed mass that the served model holds. The staleness of an update
// that is trained from that model counts from it.
func (s *Seed) GetReleasedMass() float64 { return s.state.Optimizer.ReleasedMass }

// Summarize returns the statistics that operators see.
func (s *Seed) Summarize(now float64) api.GroupStatistics {
	return api.GroupStatistics{
		Support:               s.state.Support,
		MeanStalenessSeconds:  s.state.Staleness.GetValue(),
		IdleSeconds:           max(now-s.state.ActiveAt, 0),
		ServedLoss:            s.state.ServedLoss.getEstimate(),
		LocalLoss:             s.state.LocalLoss.getEstimate(),
		StepSize:              s.state.Optimizer.StepSize,
		ClippedShare:          s.state.Aggregator.ClippedShare,
		ExcludedShare:         s.state.Aggregator.ExcludedShare,
		UnreleasedUpdateCount: s.state.Aggregator.Buffer.UpdateCount,
		WorseThanLocalShare:   s.state.WorseThanLocal.getEstimate(),
	}
}
