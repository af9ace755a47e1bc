package review

import (
	"slices"

	"gonum.org/v1/gonum/mat"
)

// Clients with the same data have the same signature. If a client were predicted from its copy, any labeling that keeps
// copies together would be predicted almost exactly. So copies are held out together.

// maxCopySquaredDistance is relative to a client's squared radius. It is twice the rounding error of two signatures.
const maxCopySquaredDistance = 4 * maxRoundingShare

// fold is the set of clients that are held out for one client's prediction.
type fold struct {
	// indexes starts with that client's. The others are its copies.
	indexes []int
	// errorFactors is the client's radius times the first row of the inverse of precision's submatrix at indexes.
	errorFactors []float64
}

// listCopies returns the indexes of the other clients with the signature of the one at index. It returns none if
// those clients are enough for a side, since they may then be a community without noise.
func (c *cohort) listCopies(index int) (copies []int) {
	for other, product := range c.gram[index] {
		ratio := c.radii[other] / c.radii[index]
		squaredDistance := float64(c.gram[index][index]) + ratio*(ratio*float64(c.gram[other][other])-2*float64(product))
		if other != index && squaredDistance <= maxCopySquaredDistance*float64(c.gram[index][index]) {
			if copies = append(copies, other); len(copies)+1 >= minSideClients {
				return nil
			}
		}
	}
	return copies
}

func (c *cohort) newFold(index int) fold {
	indexes := slices.Insert(c.listCopies(index), 0, index)
	if size := len(indexes); size > 1 {
		block, target := mat.NewDense(size, size, nil), mat.NewVecDense(size, nil)
		block.Apply(func(row, column int, _ float64) float64 { return float64(c.precision[indexes[row]][indexes[column]]) }, block)
		target.SetVec(0, c.radii[index])
		var factors mat.VecDense
		if factors.SolveVec(block, target) == nil {
			return fold{indexes, factors.RawVector().Data}
		}
	}
	return fold{indexes[:1], []float64{c.radii[index] / float64(c.precision[index][index])}}
}

// computeError returns the client's label minus its prediction from the clients outside the fold.
func (f fold) computeError(coefficients []float32) (sum float64) {
	for position, index := range f.indexes {
		sum += f.errorFactors[position] * float64(coefficients[index])
	}
	return sum
}
