package migration

import (
	"errors"
	"slices"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// oldBufferParts are the vectors of a buffer, in order of name. Format 4 stored each as a blob.
var oldBufferParts = []string{
	oldDeltaSum, "closed_window", "open_window", "parallel", oldSketches, oldSlotSums, oldSquareSums, "statistics_slots",
}

const oldSketches = "sketches"

// joinBuffers stores the parts of each group's buffer as ranges of one blob.
func joinBuffers(c *conversion) error {
	for _, seed := range c.seeds {
		parts, err := c.joinBuffer(seed)
		if err != nil {
			return err
		}
		isReplaced := func(vector *ledgerpb.NamedVector) bool { return slices.Contains(oldBufferParts, vector.Name) }
		seed.record.Vectors = append(parts, slices.DeleteFunc(seed.record.Vectors, isReplaced)...)
	}
	return nil
}

// joinBuffer returns the new records of the parts. If one is lost they all name its digest, so the whole buffer is lost.
func (c *conversion) joinBuffer(seed *seedConversion) (parts []*ledgerpb.NamedVector, err error) {
	var joined []float32
	var digest []byte
	for _, name := range oldBufferParts {
		values, err := c.readVector(findVector(seed.oldRecord, name))
		// A release needs no sketches. In a rolling upgrade, a node of release 0.3.0 kept those of a buffer that it had released.
		if name == oldSketches && (errors.Is(err, errLost) || seed.oldState.GetAggregator().GetBuffer().GetUpdateCount() == 0) {
			continue
		}
		if errors.Is(err, errLost) {
			values, digest = []float32{0}, findVector(seed.oldRecord, name)
		} else if err != nil {
			return nil, err
		}
		if len(values) > 0 {
			parts = append(parts, &ledgerpb.NamedVector{Name: name, Offset: uint64(len(joined)), Length: uint64(len(values))})
			joined = append(joined, values...)
		}
	}
	if len(parts) > 0 && digest == nil {
		digest, err = c.addVector(joined)
	}
	for _, part := range parts {
		part.Digest = digest
	}
	return parts, err
}
