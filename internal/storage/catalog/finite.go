package catalog

import (
	"errors"
	"fmt"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// ErrNonFinite is wrapped by the error for a vector that the catalog refuses to store.
var ErrNonFinite = errors.New("vector has a non-finite value")

// CheckFinite returns an error if Batch.AddSeed would refuse a vector that the engine has computed. group is nil for a spare.
func CheckFinite(seed *grouping.Seed, group *engine.Group) error {
	if !tensor.IsFinite(seed.Centroid) {
		return fmt.Errorf("centroid of seed %d: %w", seed.ID, ErrNonFinite)
	}
	if group == nil {
		return nil
	}
	for name, vector := range group.ListStoredVectors() {
		if values, isComputed := vector.(engine.Values); isComputed && !tensor.IsFinite(values) {
			return fmt.Errorf("%s of group %d: %w", name, seed.ID, ErrNonFinite)
		}
	}
	return nil
}
