package grouping

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

// The subspace iteration has projectionRank vectors. Its error falls with the ratio of the next eigenvalue to the second, in each iteration.
const projectionRank, projectionIterationCount = 8, 8

// gridStepCount bounds the values of a position on each side of the origin. Exact positions before and after an upload
// would give one linear function of its signature for each group.
const gridStepCount = 64

// ComputeMapPositions projects the groups' centroids on their two leading principal components, and rounds the result.
// It omits the groups with a personal centroid.
// Its cost is linear in the group count, and only the first call pays it. The caller must not modify the result.
func (p *Pool) ComputeMapPositions() map[uint64][2]float64 { return p.getMapPositions() }

func (p *Pool) projectCentroids() map[uint64][2]float64 {
	groups := slices.DeleteFunc(p.ListGroups(), (*Seed).HasPersonalCentroid)
	if len(groups) == 0 {
		return nil
	}
	rank, positions := min(projectionRank, len(groups)), make(map[uint64][2]float64, len(groups))
	basis, mean := mat.NewDense(len(groups), rank, nil), make([]float64, len(groups[0].GetCentroid()))
	for row, group := range groups {
		// A group starts from the same values in every version, so the map moves only with the centroids.
		random := rand.New(rand.NewPCG(group.ID, 0))
		for column := range rank {
			basis.Set(row, column, random.NormFloat64())
		}
		for index, value := range group.GetCentroid() {
			mean[index] += float64(value) / float64(len(groups))
		}
	}
	var factors mat.SVD
	for range projectionIterationCount {
		if !factors.Factorize(multiplyByGramMatrix(groups, mean, basis), mat.SVDThinU) {
			return positions
		}
		factors.UTo(basis)
	}
	eigenvalues := factors.Values(nil)
	extent := math.Sqrt(eigenvalues[0]) * mat.Norm(basis.ColView(0), math.Inf(1))
	step := math.Exp2(math.Ceil(math.Log2(max(extent, minDivisor)))) / gridStepCount
	for axis := range min(2, rank) {
		// An eigenvector's sign is arbitrary; fixing the oldest group's keeps the map from flipping.
		scale := math.Copysign(math.Sqrt(eigenvalues[axis]), basis.At(0, axis))
		for row, group := range groups {
			position := positions[group.ID]
			position[axis] = step * math.Round(scale*basis.At(row, axis)/step)
			positions[group.ID] = position
		}
	}
	return positions
}

// multiplyByGramMatrix returns C * C^T * basis, where the rows of C are the centroids of groups minus mean.
func multiplyByGramMatrix(groups []*Seed, mean []float64, basis *mat.Dense) *mat.Dense {
	_, rank := basis.Dims()
	directions, product, centered := mat.NewDense(rank, len(mean), nil), mat.NewDense(len(groups), rank, nil), make([]float64, len(mean))
	visitElements := func(visit func(row, column int)) {
		for row, group := range groups {
			for index, value := range group.GetCentroid() {
				centered[index] = float64(value) - mean[index]
			}
			for column := range rank {
				visit(row, column)
			}
		}
	}
	visitElements(func(row, column int) {
		floats.AddScaled(directions.RawRowView(column), basis.At(row, column), centered)
	})
	visitElements(func(row, column int) { product.Set(row, column, floats.Dot(directions.RawRowView(column), centered)) })
	return product
}
