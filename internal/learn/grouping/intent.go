package grouping

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// The intent types that cause no event.
const (
	// IntentRenewSpares replaces the spare named by Intent.Group, if any, and restores the configured
	// number of spares.
	IntentRenewSpares api.EventType = "renew_spares"
	// IntentRefit replaces a group's boundaries, and its centroid if Intent.Estimate is set.
	IntentRefit api.EventType = "refit"
)

// minFoldWeight keeps the updates of a faded group in its successor's float32 parameters.
const minFoldWeight = 1e-4

// MaxBoundaries is the most boundaries that one group stores.
const MaxBoundaries = 3

// Intent is a change that the reviewer or the operator asks for.
type Intent struct {
	Type api.EventType
	// Group is the seed to change. Successor is required for a merge; a retirement defaults to the
	// nearest group.
	Group, Successor uint64
	Evidence         json.RawMessage
	// ByOperator is set for an operator's request. No test has then shown the groups of a merge to be alike.
	ByOperator bool
	// HasDepartedClients is set for the retirement of a group whose clients are mostly absent. They do not count for the successor.
	HasDepartedClients bool

	// FormerGroupCount is the number of groups before the intents of a review. A split may return to it even above max_groups.
	FormerGroupCount int

	// The reviewer sets the remaining fields, for a split or a refit.

	// Revision is the revision of Group that was reviewed. The intent is dropped if it has changed.
	Revision uint64
	// Fits become all the boundaries of the child of a split, or of Group in a refit.
	Fits []*Fit
	// Estimate replaces Group's centroid, if it is set. ChildEstimate is required for a split.
	Estimate, ChildEstimate *Estimate
	// ChildShare is the share of Group's support that moves to the child.
	ChildShare float64
	// Result, if set in a refit, is Group's. The group that it was measured against, ResultNeighbor, stores it.
	Result         *SplitResult
	ResultNeighbor uint64
}

// Fit is a boundary that passed the review, with the number of sampled clients on each side.
type Fit struct {
	Boundary                         *Boundary
	Discriminant                     []float32
	ClientCount, NeighborClientCount int
}

// Estimate is a centroid that was computed from a sample of distinct clients.
type Estimate struct {
	Centroid []float32
	// Mass is the number of clients, and Noise the centroid's expected squared error.
	Mass, Noise float64
	// SquaredRadius is the median squared distance from the centroid to those clients.
	SquaredRadius float64
	// Clients has the share of each client. It is nil for the copy of a centroid that was not personal.
	Clients []*ClientShare
}

// ReverseSplit returns the split with the sides of i exchanged. i must have an Estimate. The boundaries against third groups are left to a refit.
func (i Intent) ReverseSplit() Intent {
	i.Estimate, i.ChildEstimate, i.ChildShare = i.ChildEstimate, i.Estimate, 1-i.ChildShare
	var fits []*Fit
	for _, fit := range i.Fits {
		if fit.Boundary.Neighbor == i.Group {
			discriminant := slices.Clone(fit.Discriminant)
			tensor.Scale(-1, discriminant)
			boundary := &Boundary{Neighbor: i.Group, Offset: -fit.Boundary.Offset, LogPrior: -fit.Boundary.LogPrior}
			fits = append(fits, &Fit{boundary, discriminant, fit.NeighborClientCount, fit.ClientCount})
		}
	}
	i.Fits = fits
	return i
}

// Change describes what an applied intent does to the models. The engine carries it out.
type Change struct {
	// Type is empty if no group was added, removed, pinned or unpinned. There is then no event.
	Type                    api.EventType
	Group, Successor, Child uint64
	// FoldWeight w sets the working model of Successor to (1-w) times itself plus w times that of Group.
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
		next := group.Clone()
		next.Pinned = intent.Type == api.EventPin
		return p.replaceSeeds(0, next), change, nil
	case api.EventMerge, api.EventRetire:
		return p.foldGroup(group, intent, change)
	case api.EventSplit:
		change.Child = nextSeedID
		pool, err := p.splitGroup(group, intent, nextSeedID, now)
		return pool, change, err
	case IntentRefit:
		next := group.Clone()
		if err := errors.Join(checkRevision(group, intent), p.setEstimate(next, intent.Estimate), setFits(next, intent.Fits)); err != nil {
			return nil, Change{}, fmt.Errorf("refit group %d: %w", group.ID, err)
		}
		if intent.Result != nil {
			p = p.addSplitResult(intent.ResultNeighbor, intent.Result)
		}
		if next.state.Transition != nil {
			next.state.Transition.Anchored = false
		}
		return p.replaceSeeds(0, next).confirmNeighbors(intent.Fits), Change{}, nil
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
		spare := newRandomSeed(nextSeedID, len(seeds[0].GetCentroid()), 0, now)
		spare.Spare = true
		seeds = append(seeds, spare)
	}
	return NewPool(p.config, seeds)
}

// foldGroup removes group. Its model is folded into the successor's by size. A merge also
// combines the centroids; a retirement leaves the successor's where its own clients are.
func (p *Pool) foldGroup(group *Seed, intent Intent, change Change) (*Pool, Change, error) {
	successorID := intent.Successor
	if successorID == 0 && change.Type == api.EventRetire {
		nearest := p.FindNearestGroup(group.GetCentroid(), func(s *Seed) bool { return s != group })
		if nearest == nil {
			return nil, Change{}, fmt.Errorf("group %d is the last group", group.ID)
		}
		// An anchored centroid can still be random, and an anchored successor would keep the clients whatever their signatures.
		if p.IsAnchored(group) || p.IsAnchored(nearest) {
			return nil, Change{}, fmt.Errorf("group %d or its nearest group is anchored, so their distance is unknown; name the successor", group.ID)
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
	next := successor.Clone()
	from, to := group.state, next.state
	change.Successor = successorID
	change.FoldWeight = computeFoldWeight(from, to)
	if change.Type == api.EventMerge {
		to.Support += from.Support
	}
	// The next update of each of these clients names the successor as its previous group.
	if to.DepartedClientCount += from.DepartedClientCount; intent.HasDepartedClients {
		to.DepartedClientCount += max(from.getSize()-from.RestoredClientCount, 0)
	} else {
		to.addClients(from.getSize())
		to.InheritedClientCount += from.InheritedClientCount
		to.RestoredClientCount += from.RestoredClientCount
	}
	to.Revision++
	to.addTransition(from.Transition)
	to.addSplitResults(from.SplitResults...)
	to.addDiscardedRanges(from.DiscardedRanges...)
	to.OtherLocaleMass += from.OtherLocaleMass
	for _, count := range from.Locales {
		to.addLocale(count.Locale, count.Mass, count.ClientMask, count.ClientIds...).ReplacedMass += count.ReplacedMass
	}
	if change.Type == api.EventMerge && from.CentroidMass > 0 {
		share := from.CentroidMass / (from.CentroidMass + to.CentroidMass)
		isDistant := float64(tensor.SquaredDistance(group.GetCentroid(), successor.GetCentroid())) > to.SquaredRadius.GetValue()
		if to.Composite = to.Composite || from.Composite || intent.ByOperator && isDistant; to.Composite {
			// CentroidMass is capped, and measures precision, not size.
			share = float64(change.FoldWeight)
		}
		next.Centroid = slices.Clone(successor.Centroid)
		tensor.Scale(float32(1-share), next.GetCentroid())
		tensor.Axpy(float32(share), group.GetCentroid(), next.GetCentroid())
		to.CentroidClients = p.config.mixClients(to.CentroidClients, from.CentroidClients, share)
		to.CentroidNoise = share*share*from.CentroidNoise + (1-share)*(1-share)*to.CentroidNoise
		to.CentroidMass = min(to.CentroidMass+from.CentroidMass, p.config.CentroidMemory)
		to.ActiveAt = max(to.ActiveAt, from.ActiveAt)
	}
	pool := p.replaceSeeds(group.ID, next)
	if change.Type == api.EventMerge {
		pool = pool.redirectBoundaries(group.ID, successorID)
	}
	return pool, change, nil
}

func computeFoldWeight(folded, successor *SeedState) float32 {
	foldedSize, successorSize := folded.getSize(), successor.getSize()
	if foldedSize+successorSize == 0 { // Without cohort members, only the noisy mass measures a private group.
		foldedSize, successorSize = max(folded.Aggregator.GetMeanMass(), 0), max(successor.Aggregator.GetMeanMass(), 0)
	}
	return float32(min(max(foldedSize/max(foldedSize+successorSize, minDivisor), minFoldWeight), 1-minFoldWeight))
}

// redirectBoundaries keeps the boundaries against a merged group in force until they are refitted.
func (p *Pool) redirectBoundaries(mergedID, successorID uint64) *Pool {
	for _, seed := range p.seeds {
		index := slices.IndexFunc(seed.state.Boundaries, func(b *Boundary) bool { return b.Neighbor == mergedID })
		if index >= 0 && seed.ID != successorID {
			next := seed.Clone()
			next.state.Boundaries[index].Neighbor, next.state.Boundaries[index].MergedNeighbor = successorID, mergedID
			p = p.replaceSeeds(0, next)
		}
	}
	return p
}

func (p *Pool) splitGroup(group *Seed, intent Intent, childID uint64, now float64) (*Pool, error) {
	if len(p.ListGroups()) >= max(p.config.MaxGroups, intent.FormerGroupCount) {
		return nil, fmt.Errorf("the group count has reached max_groups (%d)", p.config.MaxGroups)
	}
	if p.IsAnchored(group) {
		return nil, fmt.Errorf("group %d is anchored, so a child would get none of its clients", group.ID)
	}
	if intent.ChildEstimate == nil || !(intent.ChildShare >= 0 && intent.ChildShare <= 1) {
		return nil, fmt.Errorf("a split of group %d needs a child estimate and a child share from 0 to 1", group.ID)
	}
	parent := group.Clone()
	child := &Seed{ID: childID, Centroid: group.GetCentroid(), state: &SeedState{
		CreatedAt: now, FadedAt: now, ActiveAt: now, Traffic: group.state.Traffic,
		Optimizer: group.state.Optimizer.NewChild(), Aggregator: group.state.Aggregator.NewChild(),
		LongestGap: group.state.LongestGap, UsualGap: group.state.UsualGap, Support: group.state.Support * intent.ChildShare,
	}}
	parent.state.Support -= child.state.Support
	child.state.inheritClients(parent.state, intent.ChildShare)
	parent.state.Revision++
	parent.state.Composite, parent.state.Locales, parent.state.OtherLocaleMass = false, nil, 0
	err := errors.Join(checkRevision(group, intent), p.setEstimate(parent, intent.Estimate),
		p.setEstimate(child, intent.ChildEstimate), setFits(child, intent.Fits))
	if err != nil {
		return nil, fmt.Errorf("split group %d: %w", group.ID, err)
	}
	return p.replaceSeeds(0, parent, child).confirmNeighbors(intent.Fits), nil
}

// confirmNeighbors records the clients of the largest groups too, which never own a boundary.
func (p *Pool) confirmNeighbors(fits []*Fit) *Pool {
	for _, fit := range fits {
		if neighbor := p.GetSeed(fit.Boundary.Neighbor); neighbor != nil && len(neighbor.state.Boundaries) == 0 {
			next := neighbor.Clone()
			next.state.ConfirmedClients = uint32(max(fit.NeighborClientCount, 1))
			p = p.replaceSeeds(0, next)
		}
	}
	return p
}

func checkRevision(group *Seed, intent Intent) error {
	if intent.Revision != group.state.Revision {
		return fmt.Errorf("the intent is for revision %d; the group is at revision %d", intent.Revision, group.state.Revision)
	}
	return nil
}

// setEstimate does nothing if estimate is nil.
func (p *Pool) setEstimate(seed *Seed, estimate *Estimate) error {
	if estimate == nil {
		return nil
	}
	if size := len(seed.GetCentroid()); len(estimate.Centroid) != size || !tensor.IsFinite(estimate.Centroid) {
		return fmt.Errorf("the centroid must have %d finite values", size)
	}
	mass := clampStatistic(estimate.Mass, 1)
	seed.setCentroid(estimate.Centroid)
	seed.state.CentroidMass, seed.state.CentroidClients = min(mass, p.config.CentroidMemory), nil
	// Only the erasure of a personal centroid needs its clients.
	if clients := p.config.mixClients(nil, estimate.Clients, 1); isPersonal(clients) {
		seed.state.CentroidClients = clients
	}
	seed.state.CentroidNoise = clampStatistic(estimate.Noise, 0)
	seed.state.SquaredRadius = &RunningMedian{
		Value: clampStatistic(estimate.SquaredRadius, minDivisor), Count: min(mass, runningMemory),
	}
	return nil
}

func setFits(seed *Seed, fits []*Fit) error {
	if len(fits) > MaxBoundaries {
		return fmt.Errorf("there are %d boundaries; expected at most %d", len(fits), MaxBoundaries)
	}
	vectors, size := slices.Clone(seed.GetCentroid()), len(seed.GetCentroid())
	var boundaries []*Boundary
	for _, fit := range fits {
		if len(fit.Discriminant) != size || !tensor.IsFinite(fit.Discriminant) {
			return fmt.Errorf("a discriminant must have %d finite values", size)
		}
		vectors = append(vectors, fit.Discriminant...)
		boundaries = append(boundaries, &Boundary{
			Neighbor: fit.Boundary.Neighbor,
			Offset:   clampStatistic(fit.Boundary.Offset, -maxStatistic),
			LogPrior: clampStatistic(fit.Boundary.LogPrior, -maxStatistic),
		})
	}
	seed.Centroid, seed.state.Boundaries = vectors, boundaries
	if len(fits) > 0 {
		seed.state.ConfirmedClients = uint32(max(fits[0].ClientCount, 1))
	}
	return nil
}
