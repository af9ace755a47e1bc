package engine

import (
	"math"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// signatureNorms names the vector, in the Sums of an epoch, that has the norm of the first half of the signature of each update of the group.
// The whole norm is constant if a client normalizes its signature.
const signatureNorms = "signature_norms"

func (e *Epoch) addSignatureNorm(sums Sums, updateIndex int, signature []float32) {
	_, position := e.findUpdate(updateIndex)
	norms := sums.AllocateVector(signatureNorms, len(e.batchIndexes[e.updates[updateIndex].Group]))
	half := signature[:(len(signature)+1)/2]
	norms[position] = float32(math.Sqrt(float64(min(tensor.Dot(half, half), math.MaxFloat32))))
}

// recordSignatureNorms skips the updates that were discarded, or that a node of release 0.3.0 has summed.
func (e *Epoch) recordSignatureNorms(id uint64, group *Group, sums Sums) {
	for position, norm := range sums[signatureNorms] {
		if norm > 0 {
			group.Check.RecordSignatureNorm(e.updates[e.batchIndexes[id][position]].Client.GetContributorID(), norm, e.taskTime)
		}
	}
}
