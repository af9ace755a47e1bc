package engine

// SavedCoverage locates the clients for which a model of a checkpoint had passed. They can differ from those of its group,
// as in the child of a split, so a rollback cannot derive them from a centroid.
type SavedCoverage struct {
	// Vector is nil if the model had no coverage, or if release 0.3.0 stored the checkpoint.
	Vector Vector
	// These are the fields of check.State.
	SquaredCentroidNorm float64
	IsUnproven          bool
}

func (g *Group) saveCoverage() SavedCoverage {
	if g.Vectors[servedCoverage] == nil {
		return SavedCoverage{}
	}
	return SavedCoverage{Vector: g.Vectors[servedCoverage], SquaredCentroidNorm: g.Check.SquaredCentroidNorm, IsUnproven: g.Check.Unproven}
}

// saveFoldedCoverage completes the new checkpoint of the fold of the group id, if there is one.
func (g *Group) saveFoldedCoverage(id uint64, folded *Group) {
	for _, checkpoint := range g.Checkpoints {
		if checkpoint.Fold != nil && checkpoint.Fold.Seed.ID == id {
			checkpoint.Fold.Coverage = folded.saveCoverage()
		}
	}
}

func (g *Group) restoreCoverage(saved SavedCoverage) {
	if saved.Vector != nil {
		g.Vectors[servedCoverage], g.Check.SquaredCentroidNorm, g.Check.Unproven = saved.Vector, saved.SquaredCentroidNorm, saved.IsUnproven
	}
}
