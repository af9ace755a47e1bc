package engine

import (
	"github.com/acfl/acfl/internal/learn/grouping"
)

// A group's learner is the state that training derives again: the optimizer's scalars and vectors, the snapshots, and the trial.
// Its parts refer to each other, so they are only reset together.

// resetLearner is the constructor of the learner of the mutable group and state. It slows the group's
// training, so it is only for a rollback and for a loss.
func (g *Group) resetLearner(state *grouping.SeedState) {
	g.deleteVectors(UnitLearner)
	state.Optimizer = state.Optimizer.Restart()
	g.Check.Trial, g.Check.LaggingSnapshots = nil, nil
}

// restartCandidate makes the head the candidate from version on.
func (g *Group) restartCandidate(version uint64) {
	g.Vectors[CandidateModel], g.Check.CandidateVersion, g.Check.Lag = g.Head.Model, version, nil
	delete(g.Vectors, passedModel)
	delete(g.Vectors, statisticsSum)
}
