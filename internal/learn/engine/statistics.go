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
// group then serves the plain mean of their values. A round lasts as long as its clients are stale, so no history
// is needed. See journal/running-statistics.md.
const (
	// statisticsSum names the sum of a round's deltas, in Sums and in a Group. A group without it starts a new round.
	statisticsSum = "statistics_sum"
	// maxStatisticsClients bounds the stored contributors of a round, unless MinReleaseClients is larger.
	maxStatisticsClients = 64
	// minVarianceRatio bounds the fall of a variance in one round. Without it, the rounding of a quantized delta could give a value below 0.
	minVarianceRatio = 1.0 / 128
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
	// isNewRound is keyed by group, and isCounted by update index.
	isNewRound map[uint64]bool
	isCounted  map[int]bool
}

func (s *State) planStatistics(updates []grouping.Update) statisticsPlan {
	if len(s.Layout.Statistics) == 0 {
		return statisticsPlan{}
	}
	plan := statisticsPlan{rounds: map[uint64]*grouping.StatisticsRound{}, isNewRound: map[uint64]bool{}, isCounted: map[int]bool{}}
	for id, group := range s.Groups {
		round := proto.CloneOf(s.Pool.GetSeed(id).GetState().StatisticsRound)
		// A restore skips versions, in which the original cluster may have served other values.
		if group.Vectors[statisticsSum] == nil || round.GetLastVersion() != s.Version {
			round, plan.isNewRound[id] = &grouping.StatisticsRound{FirstVersion: s.Version}, true
		}
		round.LastVersion, plan.rounds[id] = s.Version+1, round
	}
	clientLimit := max(maxStatisticsClients, s.Pool.GetConfig().MinReleaseClients)
	for index, update := range updates {
		round, contributor := plan.rounds[update.Group], update.Client.GetContributorID()
		isBaseCurrent := update.BaseGroup == update.Group && !update.IsBaseLagging && update.BaseVersion >= round.FirstVersion
		if isBaseCurrent && len(round.Contributors) < clientLimit && !slices.Contains(round.Contributors, contributor) {
			round.Contributors, plan.isCounted[index] = append(round.Contributors, contributor), true
		}
	}
	return plan
}

func (l Layout) countStatistics() (count int) {
	for _, statistic := range l.Statistics {
		count += statistic.End - statistic.Begin
	}
	return count
}

func (e *Epoch) addStatistics(sums Sums, updateIndex int, delta Delta) {
	if e.statistics.isCounted[updateIndex] {
		delta.(statisticsDelta).AddStatisticsTo(sums.AllocateVector(statisticsSum, e.previous.Layout.countStatistics()))
	}
}

// stepStatistics follows the step of the other parameters, and overwrites whatever that has done to the served statistics.
func (e *Epoch) stepStatistics(ctx context.Context, seed *grouping.Seed, group *Group, sums Sums) error {
	layout, round, isNewRound := e.previous.Layout, e.statistics.rounds[seed.ID], e.statistics.isNewRound[seed.ID]
	if round == nil {
		return nil
	}
	if seed.GetState().StatisticsRound = round; isNewRound {
		group.Vectors[statisticsSum] = make(Values, layout.countStatistics())
	}
	hasEnoughClients := len(round.Contributors) >= e.previous.Pool.GetConfig().MinReleaseClients
	// If clients change only the statistics, the optimizer has nothing to release.
	isReleased := group.Check.CandidateVersion == e.version || hasEnoughClients && seed.GetState().Aggregator.Buffer.Mass == 0
	if err := group.addToVector(ctx, statisticsSum, 1, sums[statisticsSum]); err != nil || !isReleased && !isNewRound {
		return err
	}
	model, err := e.previous.Groups[seed.ID].Vectors[CandidateModel].ReadValues(ctx)
	if err != nil {
		return err
	}
	isRoundOver := layout.resetNegativeVariances(model)
	if !isRoundOver && isReleased && hasEnoughClients {
		sum, err := group.Vectors[statisticsSum].ReadValues(ctx)
		if err != nil {
			return err
		}
		layout.addMeanDelta(model, sum, len(round.Contributors))
		isRoundOver = true
	}
	if isRoundOver {
		seed.GetState().StatisticsRound = &grouping.StatisticsRound{FirstVersion: e.version, LastVersion: e.version}
		group.Vectors[statisticsSum] = make(Values, layout.countStatistics())
	} else if !isReleased {
		return nil
	}
	return group.serveStatistics(ctx, layout, model, e.version)
}

// addMeanDelta adds sum / clientCount to the statistics of model.
func (l Layout) addMeanDelta(model, sum []float32, clientCount int) {
	for _, statistic := range l.Statistics {
		values := model[statistic.Begin:statistic.End]
		for index, base := range values {
			if values[index] += sum[index] / float32(clientCount); statistic.IsVariance {
				values[index] = max(values[index], minVarianceRatio*base)
			}
		}
		sum = sum[len(values):]
	}
}

// resetNegativeVariances sets each negative variance of model to 1, and reports whether there was one. Release 0.1.x stored such models.
func (l Layout) resetNegativeVariances(model []float32) (isChanged bool) {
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
func (g *Group) serveStatistics(ctx context.Context, layout Layout, model []float32, version uint64) error {
	served, err := g.Vectors[CandidateModel].ReadValues(ctx)
	if err != nil {
		return err
	}
	for _, statistic := range layout.Statistics {
		copy(served[statistic.Begin:statistic.End], model[statistic.Begin:])
	}
	g.Vectors[CandidateModel], g.Check.CandidateVersion = Values(served), version
	return nil
}

// repairVariances applies resetNegativeVariances to the served model of a group that a rollback has just written.
func (e *Editor) repairVariances(ctx context.Context, group *Group) error {
	model, err := group.Vectors[ServedModel].ReadValues(ctx)
	if err == nil && e.state.Layout.resetNegativeVariances(model) {
		group.Vectors[ServedModel], group.Vectors[CandidateModel] = Values(model), Values(model)
	}
	return err
}
