package grouping

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// minCentroidWeight is the total weight below which a centroid sum can be mostly float32 rounding error.
const minCentroidWeight = 1e-5

// Step holds the coefficients of one update. The caller runs
//
//	AddToCentroidSum(centroidSum[Winner], Pull, signature)
//	AddToCentroidSum(centroidSum[Rival], Push, signature)
//
// Winner and Rival are live or 0.
type Step struct {
	Group, Winner, Rival uint64
	Pull, Push           float32
}

// AddToCentroidSum adds coefficient times signature to centroidSum, whose one further element is the sum of the coefficients.
func AddToCentroidSum(centroidSum []float32, coefficient float32, signature []float32) {
	tensor.Axpy(coefficient, signature, centroidSum[:len(signature)])
	centroidSum[len(signature)] += coefficient
}

// Plan is one epoch's step. It depends on no payload, so every node derives it from the ledger.
type Plan struct {
	// Steps[i] belongs to the i-th update.
	Steps []Step

	config                Config
	updates               []Update
	now                   float64
	seeds                 map[uint64]*seedPlan
	isAlignmentConclusive bool
	// traffic is shared by the next states of all groups.
	traffic *Traffic
}

// seedPlan is the part of a Plan that concerns one seed.
type seedPlan struct {
	next *Seed
	// served, won and rivalled are the indexes of the updates with this seed as Group, Winner and Rival.
	served, won, rivalled []int
	// retention multiplies the old centroid, before centroidSum is added.
	retention float64
}

// PlanEpoch computes the step of every update against the frozen pool. Each update's Group must be
// a live group; its Winner, Rival and BaseGroup may no longer exist. It sets IsBaseDiscarded in updates.
func (p *Pool) PlanEpoch(updates []Update, now float64) *Plan {
	p.markDiscardedBases(updates)
	plan := &Plan{
		Steps: make([]Step, len(updates)), config: p.config, updates: updates, now: now,
		seeds:                 make(map[uint64]*seedPlan, len(p.seeds)),
		isAlignmentConclusive: p.isAlignmentConclusive(),
		traffic:               p.advanceTraffic(updates, now),
	}
	for _, seed := range p.seeds {
		next := seed.Clone()
		if !next.Spare {
			next.state.Traffic = plan.traffic
		}
		plan.seeds[seed.ID] = &seedPlan{next: next, retention: 1}
	}
	for index := range updates {
		update, step := &updates[index], &plan.Steps[index]
		if step.Group = update.Group; update.IsProtected {
			continue
		}
		if group := plan.seeds[update.Group]; group != nil {
			group.served = append(group.served, index)
			if !group.next.state.claimRestoredClient(update) {
				plan.recordMigration(update)
				plan.countClient(update, group.next.state)
			}
		}
		if winner := plan.seeds[update.Winner]; winner != nil {
			step.Winner, winner.won = update.Winner, append(winner.won, index)
		}
		if rival := plan.seeds[update.Rival]; rival != nil && update.Rival != update.Group {
			rival.rivalled = append(rival.rivalled, index)
		}
	}
	outageSeconds := p.MeasureOutage(now)
	for _, seed := range plan.seeds {
		seed.next.state.repairNoise()
		plan.advanceTransition(seed.next.state.Transition, outageSeconds)
		plan.planPull(seed)
		plan.planPush(seed)
		plan.recordActivity(seed)
		plan.recordReports(seed)
	}
	return plan
}

// AdvanceSeed returns the seed after the epoch.
// centroidSum is nil if no step named the seed as Winner or Rival; Centroid is then unchanged.
// The caller may modify the state of the result, which is nil for a seed that was not in the pool.
func (p *Plan) AdvanceSeed(id uint64, centroidSum []float32) *Seed {
	seed := p.seeds[id]
	if seed == nil {
		return nil
	}
	next := seed.next.Clone()
	if centroidSum != nil {
		size := len(next.GetCentroid())
		centroid := slices.Clone(centroidSum[:size])
		tensor.Axpy(float32(seed.retention), next.GetCentroid(), centroid)
		// totalWeight is 1 unless an operator has discarded payloads that the plan counted.
		totalWeight := seed.retention + float64(centroidSum[size])
		tensor.Scale(float32(1/totalWeight), centroid)
		if totalWeight > minCentroidWeight && tensor.IsFinite(centroid) {
			next.setCentroid(centroid)
		}
	}
	return next
}

// ListServedUpdates returns the indexes of the unprotected updates whose Group is id, in increasing order.
func (p *Plan) ListServedUpdates(id uint64) []int { return p.seeds[id].served }

// computePullWeight is the balance weight times the signature's precision relative to the seed's
// median, so that noisy and outlying signatures count for less.
func computePullWeight(update *Update, medianSquaredRadius float64) float64 {
	squaredDistance := clampStatistic(update.SquaredDistance, minDivisor)
	return update.GetWeight() * min(max(medianSquaredRadius, minDivisor)/squaredDistance, 2)
}

// planPull makes the centroid a running weighted mean of the signatures that it wins.
func (p *Plan) planPull(seed *seedPlan) {
	if len(seed.won) == 0 {
		return
	}
	state := seed.next.state
	state.SquaredRadius = state.SquaredRadius.addBatch(measureMedianDistance(p.updates, seed.won))
	computeWeight := func(update *Update) float64 { return computePullWeight(update, state.SquaredRadius.Value) }
	if state.Composite {
		// A small cluster can be at any multiple of the median radius, so only the norm of the signatures sets the limit.
		limit := state.getOutlierLimit(computeSquaredNorm(seed.next.GetCentroid()))
		computeWeight = func(update *Update) float64 { return min(computePullWeight(update, limit), update.GetWeight()) }
	}
	mass := state.CentroidMass
	for _, index := range seed.won {
		weight := computeWeight(&p.updates[index])
		mass += weight
		client := &ClientShare{Client: p.updates[index].Client.GetContributorID(), Share: 1}
		state.CentroidClients = p.config.mixClients(state.CentroidClients, []*ClientShare{client}, weight/mass)
	}
	seed.retention = state.CentroidMass / mass
	noise := seed.retention * seed.retention * state.CentroidNoise
	for _, index := range seed.won {
		share := computeWeight(&p.updates[index]) / mass
		p.Steps[index].Pull = float32(share)
		noise += share * share * max(clampStatistic(p.updates[index].SquaredDistance, minDivisor)-state.CentroidNoise, 0)
	}
	state.CentroidMass, state.CentroidNoise = min(mass, p.config.CentroidMemory), noise
}

// planPush moves the centroid away from the signatures for which it was the runner-up, which drives out a redundant seed.
// It omits a group that the reviewer has confirmed: a dialect is the runner-up for all its parent's clients, whose push would outweigh its pull.
func (p *Plan) planPush(seed *seedPlan) {
	state := seed.next.state
	if p.config.RivalPush == 0 || state.CentroidMass == 0 || state.ConfirmedClients > 0 {
		return
	}
	mass := state.CentroidMass
	for _, index := range seed.rivalled {
		mass += computePullWeight(&p.updates[index], state.SquaredRadius.GetValue())
	}
	for _, index := range seed.rivalled {
		share := p.config.RivalPush * computePullWeight(&p.updates[index], state.SquaredRadius.GetValue()) / mass
		p.Steps[index].Rival, p.Steps[index].Push = seed.next.ID, float32(-share)
		seed.retention += share
	}
}

// recordActivity fades the support and adds the epoch's mass to it.
func (p *Plan) recordActivity(seed *seedPlan) {
	state := seed.next.state
	decay := math.Exp2(-clampStatistic(p.now-state.FadedAt, 0) / p.config.SupportHalfLifeSeconds)
	state.Support *= decay
	countDecay := math.Exp2(-clampStatistic(p.now-state.FadedAt, 0) / p.config.RetireAfterSeconds)
	state.scaleClientCount(countDecay)
	state.DepartedClientCount *= countDecay
	state.FadedAt = p.now
	p.recordLocales(seed, decay)
	indexes := seed.served
	if seed.next.Spare {
		indexes = seed.won
	}
	for _, index := range indexes {
		state.Support += p.updates[index].GetWeight()
	}
	if len(indexes) > 0 {
		gap := clampStatistic(p.now-state.ActiveAt, 0)
		state.LongestGap = p.config.advanceLongestGap(state.LongestGap, gap)
		state.UsualGap = state.UsualGap.addValue(gap, 1)
		state.ActiveAt = p.now
	}
}

// recordReports updates the operator's statistics and those of the alignment check.
func (p *Plan) recordReports(seed *seedPlan) {
	state := seed.next.state
	for _, index := range seed.served {
		update := &p.updates[index]
		state.recordAlignment(update)
		state.Staleness = state.Staleness.addValue(clampStatistic(update.StalenessSeconds, 0), update.GetWeight())
	}
	p.recordLosses(seed)
}
