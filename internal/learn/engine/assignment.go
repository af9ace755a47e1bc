package engine

import "github.com/acfl/acfl/internal/learn/check"

// Assignment is what a check-in gives a client that offers to evaluate, apart from the served model.
type Assignment struct {
	Base Base
	// TrainingModel is nil if the client trains from the served model.
	TrainingModel Vector
	// Request is nil unless the client is asked to report its loss under the served model and under each of Models.
	Request *check.Request
	Models  []Vector
}

// AssignApplicant returns the assignment of a client of the live group id.
//
// Only a sampled client downloads more than the served model. It also trains from the candidate, so a group that
// samples all its clients never waits for a trial. A group that samples few is so busy that its trials are short.
func (s *State) AssignApplicant(id uint64, applicant check.Applicant) Assignment {
	group, assignment := s.Groups[id], Assignment{Base: s.GetBase(id)}
	if assignment.Base.IsEvaluator = true; !applicant.IsSampled(s.computeSampledShare(id)) {
		return assignment
	}
	if assignment.Base.IsLagging {
		assignment.TrainingModel, assignment.Base.IsLagging = group.Vectors[CandidateModel], false
		assignment.Base.Mass = s.Pool.GetSeed(id).GetReleasedMass()
	}
	assignment.Request = new(group.Check.BuildRequest(id, applicant.Client, s.TaskTime))
	if assignment.Request.Trial != 0 {
		assignment.Models = group.ListTrialPoints()
	}
	if neighbor := s.Groups[assignment.Request.Neighbor]; neighbor != nil {
		assignment.Models = append(assignment.Models, neighbor.Vectors[ServedModel])
	} else {
		assignment.Request.Neighbor = 0
	}
	return assignment
}

func (s *State) computeSampledShare(id uint64) float64 {
	// The added 1 gives equal shares to the groups of a new task.
	var totalSupport float64
	for _, seed := range s.Pool.ListSeeds() {
		if !seed.Spare {
			totalSupport += seed.GetState().Support + 1
		}
	}
	return check.ComputeSampledShare(s.ClientCount, len(s.Groups), (s.Pool.GetSeed(id).GetState().Support+1)/totalSupport)
}
