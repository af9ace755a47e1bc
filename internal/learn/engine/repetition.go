package engine

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// signatureNorms names the vector, in the Sums of an epoch, that has the norm of selectTrackedPart of the signature of each update of the group.
// The whole norm is constant if a client normalizes its signature.
const signatureNorms = "signature_norms"

func (e *Epoch) addSignatureNorm(sums Sums, updateIndex int, signature []float32) {
	_, position := e.findUpdate(updateIndex)
	norms := sums.AllocateVector(signatureNorms, len(e.batchIndexes[e.updates[updateIndex].Group]))
	part := selectTrackedPart(signature)
	norms[position] = float32(math.Sqrt(float64(min(tensor.Dot(part, part), math.MaxFloat32))))
}

// selectTrackedPart returns the first half of signature. If either half is all zero, the norm of the
// first is 0 or that of signature, so it selects within the other half.
func selectTrackedPart(signature []float32) []float32 {
	isNonzero := func(value float32) bool { return value != 0 }
	first, second := signature[:(len(signature)+1)/2], signature[(len(signature)+1)/2:]
	switch {
	case len(second) == 0:
		return first
	case !slices.ContainsFunc(second, isNonzero):
		return selectTrackedPart(first)
	case !slices.ContainsFunc(first, isNonzero):
		return selectTrackedPart(second)
	}
	return first
}

// recordSignatureNorms skips the updates that were discarded.
func (e *Epoch) recordSignatureNorms(id uint64, group *Group, sums Sums) {
	for position, norm := range sums[signatureNorms] {
		if norm > 0 {
			group.Check.RecordSignatureNorm(e.updates[e.batchIndexes[id][position]].Client.GetContributorID(), norm, e.taskTime)
		}
	}
}
