package engine

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// Running statistics, such as BatchNorm's, are averaged and not optimized.
//
// A client uploads its value minus the served one, so a delta reveals the value only together with its base.
// A group therefore keeps its served statistics constant for a round, and counts only the updates that were trained
// from it within that round. The round ends at the first release with MinReleaseClients such clients, and the
// group then serves the clipped mean of their values. A round lasts as long as its clients are stale, so no history is needed.
const (
	// statisticsSum names the slots of a round's deltas, in Sums and in a Group. A group without it starts a new round.
	statisticsSum = "statistics_slots"
)

// statisticsDelta is a Delta of a task with running statistics, which its AddTo leaves out.
type statisticsDelta interface {
	// AddStatisticsTo adds the deltas of Layout.Statistics to sum, consecutively.
	AddStatisticsTo(sum []float32)
}

// statisticsPlan is the part of an Epoch that concerns running statistics. It is empty in a task without any.
type statisticsPlan struct {
	// rounds holds each group's round, with the contributors of this epoch.
	rounds map[uint64]*grouping.StatisticsRound
	// isNewRound is keyed by group, and positions maps the index of a counted update to that of its contributor.
	isNewRound map[uint64]bool
	positions  map[int]int
}

func (s *State) planStatistics(updates []grouping.Update) statisticsPlan {
	if len(s.Layout.Statistics) == 0 {
		return statisticsPlan{}
	}
	plan := statisticsPlan{rounds: map[uint64]*grouping.StatisticsRound{}, isNewRound: map[uint64]bool{}, positions: map[int]int{}}
	for id, group := range s.Groups {
		round := proto.CloneOf(s.Pool.GetSeed(id).GetState().StatisticsRound)
		// A restore skips versions, in which the original cluster may have served other values.
		if group.Vectors[statisticsSum] == nil || round.GetLastVersion() != s.Version {
			round, plan.isNewRound[id] = &grouping.StatisticsRound{FirstVersion: s.Version}, true
		}
		round.LastVersion, plan.rounds[id] = s.Version+1, round
	}
	clientLimit := s.countRoundClients()
	for index, update := range updates {
		round, contributor := plan.rounds[update.Group], update.Client.GetContributorID()
		isBaseCurrent := update.BaseGroup == update.Group && !update.IsBaseLagging && update.BaseVersion >= round.FirstVersion
		if isBaseCurrent && len(round.Contributors) < clientLimit && !slices.Contains(round.Contributors, contributor) {
			round.Contributors, plan.positions[index] = append(round.Contributors, contributor), len(round.Contributors)
		}
	}
	return plan
}

// countRoundClients returns the most contributors of a round. It leaves room for clients that send no value.
func (s *State) countRoundClients() int {
	return max(s.Layout.countSlots(), 2*s.Pool.GetConfig().MinReleaseClients)
}

func (e *Epoch) addStatistics(sums Sums, updateIndex int, delta Delta) {
	if position, isCounted := e.statistics.positions[updateIndex]; isCounted {
		e.previous.Layout.addToSlot(sums.AllocateVector(statisticsSum, e.previous.countSlotValues()), position, delta.(statisticsDelta))
	}
}

// stepStatistics follows the step of the other parameters, and overwrites whatever that has done to the served statistics.
func (e *Epoch) stepStatistics(ctx context.Context, seed *grouping.Seed, group *Group, sums Sums, isAdopted bool) error {
	layout, round, isNewRound := e.previous.Layout, e.statistics.rounds[seed.ID], e.statistics.isNewRound[seed.ID]
	if round == nil {
		return nil
	}
	if seed.GetState().StatisticsRound = round; isNewRound {
		group.Vectors[statisticsSum] = make(Values, e.previous.countSlotValues())
	}
	// A mix of other groups' models needs the same mix of their statistics.
	if isAdopted || group.Check.CandidateVersion == e.version && e.batches[seed.ID].NeedsPrediction() {
		delete(group.Vectors, statisticsSum)
		return nil
	}
	minClientCount := e.previous.Pool.GetConfig().MinReleaseClients
	hasEnoughClients := len(round.Contributors) >= minClientCount
	// If clients change only the statistics, the optimizer has nothing to release.
	isReleased := group.Check.CandidateVersion == e.version || hasEnoughClients && seed.GetState().Aggregator.Buffer.Mass == 0
	if err := group.addSlots(ctx, sums[statisticsSum]); err != nil || !isReleased && !isNewRound {
		return err
	}
	model, err := e.previous.Groups[seed.ID].Vectors[CandidateModel].ReadValues(ctx)
	if err != nil {
		return err
	}
	isRoundOver := layout.ResetNegativeVariances(model)
	if !isRoundOver && isReleased && hasEnoughClients {
		slots, err := group.Vectors[statisticsSum].ReadValues(ctx)
		if err != nil {
			return err
		}
		if isRoundOver = layout.addRobustDelta(model, slots, minClientCount); isRoundOver {
			if err := e.addRoundToMean(ctx, group, model, slots, round.Contributors); err != nil {
				return err
			}
		}
		// A full round ends even if too few of its clients sent a value.
		isRoundOver = isRoundOver || len(round.Contributors) >= e.previous.countRoundClients()
	}
	if isRoundOver {
		seed.GetState().StatisticsRound = &grouping.StatisticsRound{FirstVersion: e.version, LastVersion: e.version}
		group.Vectors[statisticsSum] = make(Values, e.previous.countSlotValues())
	} else if !isReleased {
		return nil
	}
	return e.serveStatistics(ctx, group, model)
}

// areStatisticsSupported reports whether the statistics of model are, up to rounding, no further than the candidate's from the values of the group's round.
func (l Layout) areStatisticsSupported(reader *vectorReader, group *Group, model []float32) bool {
	if len(l.Statistics) == 0 {
		return true
	}
	candidate, slots := reader.readVector(group.Vectors[CandidateModel]), reader.readVector(group.Vectors[statisticsSum])
	if slots == nil {
		return false
	}
	reported := slices.Clone(candidate)
	l.addRobustDelta(reported, slots, 1)
	const tolerance = 1e-6
	var increase float64
	for _, statistic := range l.Statistics {
		for index := statistic.Begin; index < statistic.End; index++ {
			value := float64(reported[index])
			before, after := float64(candidate[index])-value, float64(model[index])-value
			increase += after*after - before*before - tolerance*value*value
		}
	}
	return increase <= 0
}

// eraseStatistics restarts each round that holds a value of client. The seeds and groups must be clones.
func (e *Editor) eraseStatistics(client grouping.ClientKey) {
	for id, group := range e.state.Groups {
		if state := e.state.Pool.GetSeed(id).GetState(); slices.Contains(state.StatisticsRound.GetContributors(), client.GetContributorID()) {
			state.StatisticsRound = nil
			delete(group.Vectors, statisticsSum)
		}
	}
}

// ResetNegativeVariances sets each negative variance of model to 1, and reports whether there was one.
func (l Layout) ResetNegativeVariances(model []float32) (isChanged bool) {
	for _, statistic := range l.Statistics {
		for index := statistic.Begin; statistic.IsVariance && index < statistic.End; index++ {
			if model[index] < 0 {
				model[index], isChanged = 1, true
			}
		}
	}
	return isChanged
}

// serveStatistics copies the statistics of model into the candidate.
func (e *Epoch) serveStatistics(ctx context.Context, g *Group, model []float32) error {
	served, err := g.Vectors[CandidateModel].ReadValues(ctx)
	if err != nil {
		return err
	}
	for _, statistic := range e.previous.Layout.Statistics {
		copy(served[statistic.Begin:statistic.End], model[statistic.Begin:])
	}
	g.Vectors[CandidateModel], g.Check.CandidateVersion = e.newModel(served), e.version
	return nil
}
