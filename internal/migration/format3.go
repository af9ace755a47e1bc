package migration

import (
	"errors"
	"slices"
	"strings"

	"github.com/acfl/acfl/internal/migration/format4pb"
)

const maxStepSize = 1e6

// raiseSeed decodes seed.oldRecord, and converts it from any earlier format to format 4.
// A catalog of format 4 can hold the values of format 3, so the content selects each conversion.
func (c *conversion) raiseSeed(seed *seedConversion) error {
	record := seed.oldRecord
	state, stateErr := format4pb.Decode[format4pb.SeedState](record.State)
	checkState, checkErr := format4pb.Decode[format4pb.CheckState](record.Check)
	if err := errors.Join(stateErr, checkErr); err != nil {
		return err
	}
	seed.oldState, seed.oldCheck = state, checkState
	if len(record.Check) == 0 {
		checkState.CandidateVersion = record.ReleasedVersion
	}
	if state.Aggregator == nil {
		if err := c.raiseFormat2Seed(record, state); err != nil {
			return err
		}
	}
	if err := c.completeRowSums(record, state); err != nil {
		return err
	}
	// Release 0.3.0 could store a step size that had overflowed. The next release estimates a new one.
	if !(state.Optimizer.GetStepSize() <= maxStepSize) {
		state.Optimizer.StepSize, state.Optimizer.StepSizeEvidence = 0, 0
	}
	// No outlier can be removed from the sum of an unfinished round of format 2, so that round starts again.
	removeVector(record, "statistics_sum")
	dropClientLosses(state)
	return errors.Join(c.raiseCentroids(seed), editSavedSeeds(record, func(_ *format4pb.Seed, saved *format4pb.SeedState) error {
		// Format 2 stored client keys in it.
		saved.StatisticsRound = nil
		dropClientLosses(saved)
		return nil
	}))
}

// editSavedSeeds calls edit for each seed that a merge saved in a checkpoint of record, and stores the modified state.
func editSavedSeeds(record *format4pb.Seed, edit func(saved *format4pb.Seed, state *format4pb.SeedState) error) error {
	for _, checkpoint := range record.Checkpoints {
		for _, saved := range []*format4pb.Seed{checkpoint.Merged, checkpoint.Successor} {
			if len(saved.GetState()) == 0 {
				continue
			}
			state, err := format4pb.Decode[format4pb.SeedState](saved.State)
			if err == nil {
				err = edit(saved, state)
			}
			if err != nil {
				return err
			}
			saved.State = format4pb.Encode(state)
		}
	}
	return nil
}

// findVector returns the digest of the vector with that name, or nil.
func findVector(record *format4pb.Seed, name string) []byte {
	for _, vector := range record.Vectors {
		if vector.Name == name {
			return vector.Digest
		}
	}
	return nil
}

func removeVector(record *format4pb.Seed, name string) {
	record.Vectors = slices.DeleteFunc(record.Vectors, func(vector *format4pb.NamedVector) bool { return vector.Name == name })
}

// replaceVector stores values as the vector of record with that name.
func (c *conversion) replaceVector(record *format4pb.Seed, name string, values []float32) error {
	digest, err := c.addVector(values)
	setVector(record, name, digest)
	return err
}

func setVector(record *format4pb.Seed, name string, digest []byte) {
	removeVector(record, name)
	record.Vectors = append(record.Vectors, &format4pb.NamedVector{Name: name, Digest: digest})
	slices.SortFunc(record.Vectors, func(left, right *format4pb.NamedVector) int { return strings.Compare(left.Name, right.Name) })
}
