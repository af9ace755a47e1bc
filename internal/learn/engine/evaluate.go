package engine

import "github.com/acfl/acfl/internal/learn/grouping"

// initialModelMass is the Base.Mass of the initial model. The child of a split has the mass 0, although its model is trained.
const initialModelMass = -1

// substituteMass is the Base.Mass of a substitute. An update from it is maximally stale in every group.
const substituteMass = -2

// IsInitialMass reports whether a Base with that Mass is the initial model.
func IsInitialMass(mass float64) bool { return mass == initialModelMass }

// Base identifies the model that a client trains from. It travels in the client's ticket.
type Base struct {
	Group, Version uint64
	// Mass is the absorbed mass that the model holds, from which staleness is counted.
	Mass float64
	// IsLagging is set for a served or a pinned model that differs from the candidate of Group. Any other base is the candidate.
	IsLagging bool
	// IsEvaluator is set if the client offered to evaluate.
	IsEvaluator bool
}

// GetBase returns the Base of the model that the live group serves.
func (s *State) GetBase(group uint64) Base {
	if lag := s.Groups[group].Check.Lag; lag != nil {
		return Base{Group: group, Version: s.Version, Mass: selectBaseMass(lag.ServedMass, s.Groups[group].ReleasedVersion), IsLagging: true}
	}
	return Base{Group: group, Version: s.Version, Mass: s.getCandidateMass(group)}
}

// GetFirstVersion returns a version since which the model of base, which s assigns to a client of group, has not changed.
func (s *State) GetFirstVersion(group uint64, base Base) uint64 {
	switch source := s.Groups[base.Group]; {
	case source == nil:
		return base.Version
	// A substitute is a served model, even if it lags.
	case base.IsLagging || base.Group != group:
		return source.ReleasedVersion
	default:
		return source.Check.CandidateVersion
	}
}

func (s *State) getCandidateMass(group uint64) float64 {
	return selectBaseMass(s.Pool.GetSeed(group).GetReleasedMass(), s.Groups[group].Check.CandidateVersion)
}

// selectBaseMass returns the Base.Mass of a model that holds mass, and last changed at changedVersion.
func selectBaseMass(mass float64, changedVersion uint64) float64 {
	if mass == 0 && changedVersion == 0 {
		return initialModelMass
	}
	return mass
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
