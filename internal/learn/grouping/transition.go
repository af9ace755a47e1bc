package grouping

import (
	"math"

	"github.com/acfl/acfl/api"
)

// Signatures under a new reference model are in another space, so a group that a task inherits from its predecessor
// has no centroid. Its former clients supply one. A former client has migrated once it has an update in the new task.
//
//  1. The group starts anchored: it does not compete, and it wins all its former clients whatever their signature.
//  2. Once maxAnchorClients have migrated, or transition_share of them, the reviewer fits its boundaries. Only then does it
//     compete, since by distance alone a dialect wins more clients of a large neighbor than it has itself.
//     It does so earlier if it finds new clients of the community in another group, or if the migration stalls, since the
//     remaining former clients may have left. It waits while the migrated ones are a minority, and belong to another community.
//  3. Once it competes and transition_share of them have migrated, the reviewer may merge or retire it. With a majority, the transition
//     also ends once no other has followed for expiryMultiple times retire_after_s. The group keeps only that protection then.
//
// No stage ends by time alone, since the app's release can reach a community months after the others.
const (
	maxAnchorClients = 96
	expiryMultiple   = 4
)

// NewInheritedSeed returns the seed that continues group in a task with another signature space.
// formerClientCount is the number of the group's active clients.
func NewInheritedSeed(group *Seed, formerClientCount uint64, c Config, signatureSize int, now float64) *Seed {
	seed, former := newRandomSeed(group.ID, signatureSize, 0, now), group.Clone().state
	seed.Pinned = group.Pinned
	state := seed.state
	state.Support, state.Locales, state.OtherLocaleMass, state.Composite = former.Support, former.Locales, former.OtherLocaleMass, former.Composite
	state.ClientCount, state.InheritedClientCount = new(float64(formerClientCount)), float64(formerClientCount)
	state.UsualGap, state.LongestGap = former.UsualGap, former.LongestGap
	state.Transition = &Transition{FormerClientCount: formerClientCount, Anchored: true}
	state.ConfirmedClients = uint32(c.countAnchorClients(state.Transition))
	return seed
}

// countRequiredClients returns the number of migrated clients that ends transition, which may be nil.
func (c Config) countRequiredClients(transition *Transition) uint64 {
	return uint64(math.Ceil(c.TransitionShare * float64(transition.GetFormerClientCount())))
}

func (c Config) countAnchorClients(transition *Transition) uint64 {
	return min(c.countRequiredClients(transition), maxAnchorClients)
}

// IsAnchored reports whether the clients of seed, which may be nil, are those that it had in the predecessor task.
func (p *Pool) IsAnchored(seed *Seed) bool {
	return seed != nil && seed.state.Transition.GetAnchored() && p.config.TransitionShare > 0
}

// AwaitsFormerClients reports whether the reviewer must not merge or retire seed yet. That can outlast its transition.
func (p *Pool) AwaitsFormerClients(seed *Seed) bool {
	transition := seed.state.Transition
	return p.IsAnchored(seed) || transition.GetMigratedClientCount() < p.config.countRequiredClients(transition)
}

// IsInTransition reports whether seed is anchored, or awaits former clients that are still expected. The reviewer merges no group into it.
func (p *Pool) IsInTransition(seed *Seed) bool {
	return p.IsAnchored(seed) || !seed.state.Transition.GetExpired() && p.AwaitsFormerClients(seed)
}

// IsExempt reports whether the reviewer must not test seed. A pinned group needs one test to stop being anchored.
func (p *Pool) IsExempt(seed *Seed) bool {
	if transition := seed.state.Transition; p.IsAnchored(seed) {
		isTestable := transition.hasMigratedMajority() || transition.MigratedClientCount >= uint64(2*p.config.GetMinTestClients())
		return transition.MigratedClientCount < p.config.countAnchorClients(transition) && (!transition.Stalled || !isTestable)
	}
	return seed.Pinned
}

func (t *Transition) hasMigratedMajority() bool {
	return 2*t.MigratedClientCount > t.FormerClientCount
}

// CanHaveOnlyClientsOf reports whether group is anchored, and most of its migrated clients can belong to the community of source.
// A minority of a group's former clients were misassigned, or had another community's data. They come first if the app reaches that community first.
func (p *Pool) CanHaveOnlyClientsOf(group, source *Seed) bool {
	own, other := group.state.Transition, source.state.Transition
	if !p.IsAnchored(group) || source == group || own.hasMigratedMajority() || own.MigratedClientCount >= p.config.countRequiredClients(own) {
		return false
	}
	return other == nil || other.MigratedClientCount*own.FormerClientCount >= 2*own.MigratedClientCount*other.FormerClientCount
}

// FindAnchoredGroup returns the anchored group that will win the clients around point once it competes, or nil.
func (p *Pool) FindAnchoredGroup(point []float32) *Seed {
	nearest := p.FindNearestGroup(point, func(seed *Seed) bool { return seed.state.CentroidMass > 0 })
	if !p.IsAnchored(nearest) {
		return nil
	}
	return nearest
}

// AssignClient is Compete for a client whose group in the predecessor task was formerGroup, or 0 if it had none.
func (p *Pool) AssignClient(signature []float32, formerGroup uint64) Outcome {
	if p.IsAnchored(p.GetSeed(formerGroup)) {
		return p.assignToGroup(signature, formerGroup)
	}
	// Anchored groups rank last, so one is in the outcome only for lack of other seeds.
	outcome := p.Compete(signature)
	if p.IsAnchored(p.GetSeed(outcome.Rival)) {
		outcome.Rival = 0
	}
	if p.IsAnchored(p.GetSeed(outcome.Group)) {
		outcome = p.assignToGroup(signature, p.GetDefaultGroup())
		outcome.Winner = 0
	}
	return outcome
}

func (p *Pool) assignToGroup(signature []float32, id uint64) Outcome {
	index, _ := p.findIndex(id)
	return Outcome{Group: id, Winner: id, SquaredDistance: float32(p.measureSquaredDistance(signature, index))}
}

// recordMigration counts update if it is the first one of a former client.
func (p *Plan) recordMigration(update *Update) {
	if former := p.seeds[update.FormerGroup]; former != nil && former.next.state.Transition != nil {
		former.next.state.Transition.MigratedClientCount++
		former.next.state.Transition.MigratedAt = new(p.now)
	}
}

// advanceTransition measures the time since the last migration, without a recent outage. transition may be nil.
func (p *Plan) advanceTransition(transition *Transition, outageSeconds float64) {
	if transition == nil {
		return
	}
	if transition.MigratedAt == nil {
		transition.MigratedAt = new(p.now)
	}
	idleSeconds := p.now - *transition.MigratedAt - outageSeconds
	transition.Stalled = idleSeconds > p.config.RetireAfterSeconds
	if !transition.Anchored && transition.hasMigratedMajority() && idleSeconds > expiryMultiple*p.config.RetireAfterSeconds {
		transition.Expired = true
	}
}

// addTransition adds the counts of a group that is folded into this one. folded may be nil.
func (s *SeedState) addTransition(folded *Transition) {
	if s.Transition != nil {
		s.Transition.FormerClientCount += folded.GetFormerClientCount()
		s.Transition.MigratedClientCount += folded.GetMigratedClientCount()
	}
}

// DescribeTransition returns nil unless seed is in transition.
func (p *Pool) DescribeTransition(seed *Seed) *api.Transition {
	if !p.IsInTransition(seed) {
		return nil
	}
	transition := seed.state.Transition
	return &api.Transition{
		FormerClientCount: transition.FormerClientCount, MigratedClientCount: transition.MigratedClientCount,
		RequiredClientCount: p.config.countRequiredClients(transition),
	}
}
