package catalog

import (
	"cmp"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/engine"
)

const savedCoverageName = "coverage"

// encodeCoverage stores coverage as the only vector and the check of record, a seed of a checkpoint.
// It creates the record if that is nil, as in a periodic checkpoint.
func (e *recordEncoder) encodeCoverage(record *ledgerpb.Seed, coverage engine.SavedCoverage) *ledgerpb.Seed {
	if coverage.Vector == nil {
		return record
	}
	record = cmp.Or(record, &ledgerpb.Seed{})
	record.Vectors = []*ledgerpb.NamedVector{{Name: savedCoverageName, Digest: e.addCommonVector(savedCoverageName, coverage.Vector)}}
	record.Check = check.MarshalState(&check.State{SquaredCentroidNorm: coverage.SquaredCentroidNorm, Unproven: coverage.IsUnproven})
	return record
}

// decodeCoverage is the inverse of encodeCoverage. An undecodable coverage counts as absent.
func (s *Store) decodeCoverage(record *ledgerpb.Seed) engine.SavedCoverage {
	state, err := check.UnmarshalState(record.GetCheck(), 0)
	if err != nil || len(record.GetVectors()) == 0 {
		return engine.SavedCoverage{}
	}
	return engine.SavedCoverage{Vector: blobVector{store: s, digest: record.Vectors[0].Digest}, SquaredCentroidNorm: state.SquaredCentroidNorm, IsUnproven: state.Unproven}
}
