package grouping

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/tensor"
)

// IntentRenewSpares replaces the spare named by Intent.Group, if any, and restores the configured
// number of spares. It causes no event.
const IntentRenewSpares api.EventType = "renew_spares"

// Intent is a change that the reviewer or the operator asks for.
type Intent struct {
	Type api.EventType
	// Group is the seed to change. Successor is required for a merge; a retirement defaults to the
	// nearest group.
	Group, Successor uint64
	Evidence         json.RawMessage
	// Parent and Child are the two sides of a split.
	Parent, Child *Estimate
}

// Estimate is a centroid that was computed from a sample of distinct clients.
type Estimate struct {
	Centroid []float32
	// Mass is the number of clients, and Noise the centroid's expected squared error.
	Mass, Noise float64
	// SquaredRadius is the median squared distance from the centroid to those clients.
	SquaredRadius float64
}

// Change tells the caller what an applied intent does to the models.
type Change struct {
	// Type is empty if no group was added, removed, pinned or unpinned. There is then no event.
	Type api.EventType
	// A Child starts from copies of Group's models.
	Group, Successor, Child uint64
	// FoldWeight w sets model[Successor] = (1-w) model[Successor] + w model[Group], which is released.
	FoldWeight float32
	Evidence   json.RawMessage
}

// ApplyIntent returns the pool after intent, or the reason why it is dropped. New seeds take IDs
// from nextSeedID upward. Pinning binds only the reviewer, which submits no intent for a pinned group.
func (p *Pool) ApplyIntent(intent Intent, nextSeedID uint64, now float64) (*Pool, Change, error) {
	if intent.Type == IntentRenewSpares {
		return p.renewSpares(intent.Group, nextSeedID, now), Change{}, nil
	}
	group, err := p.getGroup(intent.Group)
	if err != nil {
		return nil, Change{}, err
	}
	change := Change{Type: intent.Type, Group: intent.Group, Evidence: intent.Evidence}
	switch intent.Type {
	case api.EventPin, api.EventUnpin:
		next := group.clone()
		next.Pinned = intent.Type == api.EventPin
		return p.replaceSeeds(0, next), change, nil
	case api.EventMerge, api.EventRetire:
		return p.foldGroup(group, intent.Successor, change)
	case api.EventSplit:
		change.Child = nextSeedID
		pool, err := p.splitGroup(group, intent, nextSeedID, now)
		return pool, change, err
	default:
		return nil, Change{}, fmt.Errorf("intent type %q is unknown", intent.Type)
	}
}

func (p *Pool) getGroup(id uint64) (*Seed, error) {
	seed := p.GetSeed(id)
	if seed == nil || seed.Spare {
		return nil, fmt.Errorf("group %d is not live", id)
	}
	return seed, nil
}

// replaceSeeds returns the pool without removedID, and with seeds added or replaced by ID.
func (p *Pool) replaceSeeds(removedID uint64, seeds ...*Seed) *Pool {
	kept := slices.DeleteFunc(slices.Clone(p.seeds), func(old *Seed) bool {
		return old.ID == removedID || slices.ContainsFunc(seeds, func(s *Seed) bool { return s.ID == old.ID })
	})
	return NewPool(p.config, append(kept, seeds...))
}

func (p *Pool) renewSpares(fadedID, nextSeedID uint64, now float64) *Pool {
	seeds := p.ListGroups()
	seedCount := len(seeds) + p.config.SpareSeeds
	for _, seed := range p.seeds {
		if seed.Spare && seed.ID != fadedID && len(seeds) < seedCount {
			seeds = append(seeds, seed)
		}
	}
	for ; len(seeds) < seedCount; nextSeedID++ {
		spare := newRandomSeed(nextSeedID, len(seeds[0].Centroid), 0, now)
		spare.Spare = true
		seeds = append(seeds, spare)
	}
	return NewPool(p.config, seeds)
}

// foldGroup removes group. Its model is folded into the successor's by support. A merge also
// combines the centroids; a retirement leaves the successor's where its own clients are.
func (p *Pool) foldGroup(group *Seed, successorID uint64, change Change) (*Pool, Change, error) {
	if successorID == 0 && change.Type == api.EventRetire {
		nearest := p.FindNearestGroup(group)
		if nearest == nil {
			return nil, Change{}, fmt.Errorf("group %d is the last group", group.ID)
		}
		successorID = nearest.ID
	}
	successor, err := p.getGroup(successorID)
	if err != nil {
		return nil, Change{}, fmt.Errorf("successor: %w", err)
	}
	if successor == group {
		return nil, Change{}, fmt.Errorf("group %d cannot be its own successor", group.ID)
	}
	next := successor.clone()
	from, to := group.state, next.state
	change.Successor = successorID
	change.FoldWeight = float32(from.Support / max(from.Support+to.Support, minDivisor))
	to.Support += from.Support
	to.Contributors = nil
	if change.Type == api.EventMerge && from.CentroidMass > 0 {
		share := from.CentroidMass / (from.CentroidMass + to.CentroidMass)
		next.Centroid = slices.Clone(successor.Centroid)
		tensor.Scale(float32(1-share), next.Centroid)
		tensor.Axpy(float32(share), group.Centroid, next.Centroid)
		to.CentroidNoise = share*share*from.CentroidNoise + (1-share)*(1-share)*to.CentroidNoise
		to.CentroidMass = min(to.CentroidMass+from.CentroidMass, p.config.CentroidMemory)
		to.ActiveAt = max(to.ActiveAt, from.ActiveAt)
	}
	return p.replaceSeeds(group.ID, next), change, nil
}

func (p *Pool) splitGroup(group *Seed, intent Intent, childID uint64, now float64) (*Pool, error) {
	if len(p.ListGroups()) >= p.config.MaxGroups {
		return nil, fmt.Errorf("the group count has reached max_groups (%d)", p.config.MaxGroups)
	}
	parent := group.clone()
	child := &Seed{ID: childID, state: &SeedState{CreatedAt: now, FadedAt: now, ActiveAt: now, DeltaNorm: parent.state.DeltaNorm}}
	if err := errors.Join(p.setEstimate(parent, intent.Parent, group), p.setEstimate(child, intent.Child, group)); err != nil {
		return nil, fmt.Errorf("split group %d: %w", group.ID, err)
	}
	child.state.Support = parent.state.Support * intent.Child.Mass / (intent.Child.Mass + intent.Parent.Mass)
	parent.state.Support -= child.state.Support
	return p.replaceSeeds(0, parent, child), nil
}

func (p *Pool) setEstimate(seed *Seed, estimate *Estimate, original *Seed) error {
	if estimate == nil || len(estimate.Centroid) != len(original.Centroid) || !tensor.IsFinite(estimate.Centroid) || !(estimate.Mass > 0 && estimate.Mass < maxStatistic) {
		return fmt.Errorf("seed %d needs a finite centroid of length %d with a positive mass", seed.ID, len(original.Centroid))
	}
	seed.Centroid = estimate.Centroid
	seed.state.CentroidMass = min(estimate.Mass, p.config.CentroidMemory)
	seed.state.CentroidNoise = clampStatistic(estimate.Noise, 0)
	seed.state.SquaredRadius = &RunningMedian{Value: clampStatistic(estimate.SquaredRadius, minDivisor), Count: min(estimate.Mass, runningMemory)}
	return nil
}
