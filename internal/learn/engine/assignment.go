package engine

import (
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// Assignment is what a check-in gives a client, apart from the offer.
type Assignment struct {
	Base Base
	// TrainingModel is nil if the client trains from the offer.
	TrainingModel Vector
	// isCandidate is set if that is a candidate which differs from the head.
	isCandidate bool
	// Request is nil unless the client is asked to report its loss under the offer and under each of Models.
	Request *check.Request
	Models  []Vector
}

// AssignApplicant returns the assignment of a client that decides or offers to evaluate. It always trains from a model of its own group.
//
// A sampled client trains from the candidate, so a group that samples all its clients never waits for a trial.
// A group that samples few is so busy that its trials are short. Only a sampled client evaluates.
func (r *Router) AssignApplicant(deployment Deployment, applicant check.Applicant) Assignment {
	s, id := r.state, deployment.Group
	group, assignment := s.Groups[id], Assignment{Base: s.GetBase(id)}
	if !deployment.OffersHead() {
		assignment.TrainingModel = group.Head.Model
	}
	isSampled := applicant.IsSampled(group.Check.ComputeSampledShare(r.traffic))
	if isSampled && assignment.Base.IsLagging {
		assignment.TrainingModel, assignment.Base = group.Vectors[CandidateModel], s.getCandidateBase(id)
		assignment.isCandidate = true
	}
	if assignment.Base.IsEvaluator = !applicant.OnlyTrains; applicant.OnlyTrains || !isSampled {
		return assignment
	}
	return r.addRequest(assignment, deployment, applicant.Client)
}

// AssignReporter returns the assignment of a client without a signature that offers to evaluate. It does not train,
// and reports only if the trial of its last group needs that.
func (r *Router) AssignReporter(deployment Deployment, applicant check.Applicant) Assignment {
	state := r.state.Groups[deployment.Group].Check
	if !applicant.IsSampled(state.ComputeSampledShare(r.traffic)) || !state.NeedsReport(applicant.Client, r.state.TaskTime) {
		return Assignment{}
	}
	return r.addRequest(Assignment{}, deployment, applicant.Client)
}

// addRequest returns assignment with the evaluations that lack a report of client.
func (r *Router) addRequest(assignment Assignment, deployment Deployment, client uint64) Assignment {
	s, group := r.state, r.state.Groups[deployment.Group]
	request := group.Check.BuildRequest(deployment.Group, client, s.TaskTime)
	request.IsForeign = deployment.isForeign
	if assignment.Request = &request; request.Trial != 0 {
		assignment.Models = s.listTrialPoints(group)
	}
	if runnerUp := s.Groups[request.RunnerUp]; runnerUp != nil {
		assignment.Models = append(assignment.Models, runnerUp.Head.Model)
	} else {
		request.RunnerUp = 0 // An edit can have ended that group since the step.
	}
	if request.IncludesHead = !deployment.OffersHead(); request.IncludesHead {
		assignment.Models = append(assignment.Models, group.Head.Model)
	}
	return assignment
}

// NeedsEvaluation reports whether the client of update must check in and evaluate again after its upload.
// Nobody else would report on the steps that stale updates cause after a community's last check-in of the night.
func (s *State) NeedsEvaluation(update *grouping.Update) bool {
	const minIdleSeconds = 600
	state := s.Groups[update.Group].Check
	return update.IsEvaluator && update.StalenessSeconds > minIdleSeconds && state.Lag != nil && s.TaskTime-state.GetReportedAt() >= minIdleSeconds
}

// ListDownloadableModels returns every model of the group id that a check-in can name, apart from the checkpoints.
func (s *State) ListDownloadableModels(id uint64) []Vector {
	group := s.Groups[id]
	models := s.listTrialPoints(group)
	for _, entry := range group.ListEntries() {
		models = append(models, entry.Model)
	}
	for name, vector := range group.Vectors {
		if IsDownloadable(name) {
			models = append(models, vector)
		}
	}
	// A slow client is still downloading the served model when the candidate that it must train from is replaced.
	history := group.getCandidateHistory(s.Pool.GetSeed(id).GetState().Optimizer)
	if count := len(history.snapshots); count > 0 {
		models = append(models, group.Vectors[history.formatSnapshotName(history.snapshots[count-1].FirstVersion)])
	}
	return models
}

func (s *State) measureTraffic() check.Traffic {
	traffic := check.Traffic{ClientCount: s.ClientCount, GroupCount: len(s.Groups)}
	for _, seed := range s.Pool.ListSeeds() {
		if !seed.Spare {
			traffic.UpdatesPerSecond += s.Groups[seed.ID].Check.UpdatesPerSecond
		}
	}
	return traffic
}
