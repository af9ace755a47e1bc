package engine

import (
	"context"
	"fmt"
	"strings"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// CheckLengths returns an error unless the vectors of a state from outside the engine have the lengths that its layout requires.
// countValues is called for every vector, also for one whose length only the group's other state determines.
func (s *State) CheckLengths(ctx context.Context, countValues func(Vector) (int, error)) error {
	c := lengthChecker{ctx: ctx, layout: s.Layout, countValues: countValues}
	for _, seed := range s.Pool.ListSeeds() {
		if c.checkSeed(seed); s.Groups[seed.ID] != nil {
			c.checkGroup(s.Groups[seed.ID])
		}
		if c.err != nil {
			return fmt.Errorf("seed %d: %w", seed.ID, c.err)
		}
	}
	return nil
}

// lengthChecker keeps its first error in err.
type lengthChecker struct {
	ctx         context.Context
	layout      Layout
	countValues func(Vector) (int, error)
	err         error
}

// checkVector accepts any length for an expectedCount of 0.
func (c *lengthChecker) checkVector(name string, vector Vector, expectedCount int) {
	if c.err != nil {
		return
	}
	if count, err := c.countValues(vector); err != nil {
		c.err = fmt.Errorf("vector %q: %w", name, err)
	} else if expectedCount != 0 && count != expectedCount {
		c.err = fmt.Errorf("vector %q has %d values, expected %d", name, count, expectedCount)
	}
}

func (c *lengthChecker) checkSeed(seed *grouping.Seed) {
	c.checkVector("centroid", Values(seed.Centroid), (1+len(seed.GetState().Boundaries))*c.layout.SignatureSize)
}

func (c *lengthChecker) checkSavedSeed(saved *SavedSeed) {
	if saved == nil || c.err != nil {
		return
	}
	var seed *grouping.Seed
	if seed, c.err = saved.LoadSeed(c.ctx); c.err == nil {
		c.checkSeed(seed)
	}
}

func (c *lengthChecker) checkEntry(entry *registry.Entry) {
	c.checkVector("model of entry "+entry.ID.String(), entry.Model, c.layout.ParameterCount)
	if region := entry.Coverage.Region; region != nil {
		c.checkVector("region of entry "+entry.ID.String(), region, 2*c.layout.SignatureSize)
	}
}

func (c *lengthChecker) checkGroup(group *Group) {
	for name, vector := range group.Vectors {
		c.checkVector(name, vector, c.layout.getVectorLength(name))
	}
	for _, entry := range group.ListEntries() {
		c.checkEntry(entry)
	}
	for _, checkpoint := range group.Checkpoints {
		if c.checkEntry(checkpoint.Entry); checkpoint.Fold != nil {
			c.checkEntry(checkpoint.Fold.Entry)
			c.checkSavedSeed(&checkpoint.Fold.Seed)
			c.checkSavedSeed(checkpoint.Fold.Successor)
			if lasting := checkpoint.Fold.Checkpoint; lasting != nil {
				c.checkEntry(lasting.Entry)
			}
		}
	}
}

// getVectorLength returns 0 for a vector whose length depends on the group's state, or on the release that wrote it.
func (l Layout) getVectorLength(name string) int {
	switch strings.TrimRight(name, "0123456789") {
	case ReleasedSum, BufferedSum, CandidateModel, frozenModel, passedModel, trailingModel, priorModel, trunkModel,
		snapshotPrefix, laggingSnapshotPrefix, velocityVector, servedVelocity, formerParentModel:
		return l.ParameterCount
	case secondMoments, rowEnergies:
		return l.Geometry.CountRows()
	case openStatistics, publicStatistics:
		return l.countStatistics()
	default:
		return 0
	}
}
