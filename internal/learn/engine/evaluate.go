package engine

import "github.com/acfl/acfl/internal/learn/grouping"

// Base identifies the model that a client trains from. It travels in the client's ticket.
type Base struct {
	Group, Version uint64
	// Mass is the absorbed mass that the model holds, from which staleness is counted.
	Mass float64
	// IsLagging is set for a head that differs from the candidate of Group. Any other base is the candidate.
	IsLagging bool
	// IsInitial is set for the task's initial model. The child of a split also has the Mass 0, although its model is trained.
	IsInitial bool
	// IsEvaluator is set if the client offered to evaluate.
	IsEvaluator bool
}

// GetBase returns the Base of the head of the live group id.
func (s *State) GetBase(id uint64) Base {
	group := s.Groups[id]
	if lag := group.Check.Lag; lag != nil {
		return Base{Group: id, Version: s.Version, Mass: lag.ServedMass, IsLagging: true, IsInitial: group.ReleasedVersion == 0}
	}
	return s.getCandidateBase(id)
}

func (s *State) getCandidateBase(id uint64) Base {
	return Base{Group: id, Version: s.Version, Mass: s.Pool.GetSeed(id).GetReleasedMass(), IsInitial: s.Groups[id].Check.CandidateVersion == 0}
}

// GetFirstVersion returns a version since which the model of base, which s has assigned, has not changed.
func (s *State) GetFirstVersion(base Base) uint64 {
	switch source := s.Groups[base.Group]; {
	case source == nil:
		return base.Version
	case base.IsLagging:
		return source.ReleasedVersion
	default:
		return source.Check.CandidateVersion
	}
}

// Upload is a validated update, without its delta.
type Upload struct {
	Base             Base
	StalenessSeconds float64
	Signature        []float32
	// DeltaSketch is the delta in signature space. If it is nil, no alignment is measured.
	DeltaSketch  []float32
	DeltaNorm    float32
	ExampleCount uint32
	// ServedLoss and LocalLoss are nil unless the client reported them.
	ServedLoss, LocalLoss *float32
}

// EvaluateUpdate returns the plan's input for an upload whose signature had that outcome in s.Pool.
// The driver sets Client and Balance when it accepts the update.
func (s *State) EvaluateUpdate(upload Upload, outcome grouping.Outcome) grouping.Update {
	update := grouping.Update{
		Outcome:          outcome,
		BaseGroup:        upload.Base.Group,
		BaseVersion:      upload.Base.Version,
		BaseMass:         upload.Base.Mass,
		IsBaseLagging:    upload.Base.IsLagging,
		IsBaseInitial:    upload.Base.IsInitial,
		IsEvaluator:      upload.Base.IsEvaluator,
		StalenessSeconds: float32(max(upload.StalenessSeconds, 0)),
		DeltaNorm:        upload.DeltaNorm,
		ExampleCount:     upload.ExampleCount,
		ServedLoss:       upload.ServedLoss,
		LocalLoss:        upload.LocalLoss,
	}
	if upload.DeltaSketch != nil {
		update.Alignment = new(s.Pool.MeasureAlignment(outcome.Group, upload.Signature, upload.DeltaSketch))
	}
	return update
}
