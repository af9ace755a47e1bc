package review

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// ridge regularizes the regression, in units of a client's squared residual.
	ridge = 0.5
	// interceptVariance is the prior variance of the regression's intercept, in the same units.
	interceptVariance = 100
	// minRelativeSquaredRadius caps a client's weight relative to the median client's.
	minRelativeSquaredRadius = 1.0 / 16
	// minVariance is the floor of every variance that is used as a divisor.
	minVariance = 1e-24
	// maxIndependentAffinity is the median affinity up to which clients count as independent.
	maxIndependentAffinity = 1.3
	// designEffectExponent is fitted: it gives about 20 in text whose clients share their topic with dozens of others.
	designEffectExponent = 5
	// maxDesignEffect is the largest value of that fit. In a mixture of hundreds of communities it would otherwise be 2,000.
	maxDesignEffect = 30
)

// cohort is a set of distinct clients, prepared so that any partition of it can be cross-validated
// in time proportional to the cohort's size times the smaller side's.
//
// Client i has signature x_i = center + radius_i * u_i, with u_i of unit length. Dividing by the
// radius equalizes the noise of clients with much and with little data. Ridge regression of a
// partition's indicator on the u_i is regularized linear discriminant analysis: it whitens by the
// cohort's covariance, and so discounts the directions in which clients differ anyway. With
// precision = (gram + ridge I)^-1 and targets t, the prediction for client i from all the other
// clients is t_i - (precision t)_i / precision_ii.
type cohort struct {
	members []*member
	center  []float32
	// dimension is the number of nonzero elements of center.
	dimension int
	units     matrix
	// radii are relative to medianRadius, and weights are their inverse squares.
	radii, weights []float64
	medianRadius   float64
	gram           matrix
	precision      matrix
	// couplings[i] is the sum of client i's squared partial correlations.
	couplings []float64
	// folds[i] is client i with its copies.
	folds []fold
	// interceptBasis is the unit vector proportional to 1 / radii.
	interceptBasis []float64
	// designEffect is the number of clients that are as much evidence as one independent client. It is 1 unless the
	// typical client has a close neighbor, as when several clients share each topic.
	designEffect float64
	// smallPartitions are those that searchCandidates has fitted in a complete sample, with or without a gain.
	smallPartitions []candidate
	// work counts the multiply-adds that the cohort and its partitions have taken.
	work float64
}

func newCohort(members []*member) *cohort {
	size, signatures := len(members), decodeSignatures(members)
	estimate, squaredRadii := estimateCentroid(signatures)
	c := &cohort{
		members: members, center: estimate.Centroid, units: signatures, medianRadius: math.Sqrt(estimate.SquaredRadius),
		radii: make([]float64, size), weights: make([]float64, size), interceptBasis: make([]float64, size),
	}
	c.dimension = len(slices.DeleteFunc(slices.Clone(c.center), func(value float32) bool { return value == 0 }))
	totalWeight := 0.0
	for index, signature := range signatures {
		radius := math.Sqrt(squaredRadii[index])
		tensor.Axpy(-1, c.center, signature)
		tensor.Scale(float32(1/radius), signature)
		c.radii[index] = radius / c.medianRadius
		c.weights[index] = 1 / (c.radii[index] * c.radii[index])
		totalWeight += c.weights[index]
	}
	for index := range size {
		c.interceptBasis[index] = math.Sqrt(c.weights[index] / totalWeight)
	}
	c.gram = c.units.computeGram()
	c.precision = newMatrix(size, size)
	for row, values := range c.precision {
		for column := range values {
			values[column] = c.gram[row][column] + float32(interceptVariance*c.interceptBasis[row]*c.interceptBasis[column])
		}
		values[row] += ridge
	}
	c.precision.invertInPlace(ridge)
	c.folds = make([]fold, size)
	for index := range c.folds {
		c.folds[index] = c.newFold(index)
	}
	c.designEffect = c.measureDesignEffect()
	// Decoding and centering cost about as much as the clients of a quick test would add.
	c.work = float64(size) * float64(size+2*quickTestClients) * float64(size+len(c.center)) / 2
	return c
}

// estimateCentroid returns the mean of signatures weighted by inverse squared distance, and each
// signature's squared distance from it, with a floor. The caller sets the keys of the estimate's Clients.
func estimateCentroid(signatures matrix) (*grouping.Estimate, []float64) {
	estimate := &grouping.Estimate{Centroid: make([]float32, len(signatures[0])), Mass: float64(len(signatures))}
	for range signatures {
		estimate.Clients = append(estimate.Clients, &grouping.ClientShare{})
	}
	squaredRadii := computeInitialSquaredRadii(signatures)
	for range 3 {
		totalWeight := 0.0
		for _, squaredRadius := range squaredRadii {
			totalWeight += 1 / squaredRadius
		}
		clear(estimate.Centroid)
		for index, signature := range signatures {
			estimate.Clients[index].Share = 1 / squaredRadii[index] / totalWeight
			tensor.Axpy(float32(estimate.Clients[index].Share), signature, estimate.Centroid)
		}
		for index, signature := range signatures {
			squaredRadii[index] = min(float64(tensor.SquaredDistance(signature, estimate.Centroid)), math.MaxFloat32)
		}
		estimate.SquaredRadius = applyRadiusFloor(squaredRadii)
		estimate.Noise = 1 / totalWeight
	}
	return estimate, squaredRadii
}

// computeInitialSquaredRadii returns the inverse weights of estimateCentroid's first pass, which are 1 except for outliers.
// It measures from the signature of median norm, since one signature can move the plain mean by any distance.
func computeInitialSquaredRadii(signatures matrix) []float64 {
	squaredNorms, squaredRadii := make([]float64, len(signatures)), make([]float64, len(signatures))
	for index, signature := range signatures {
		squaredNorms[index] = float64(tensor.Dot(signature, signature))
	}
	center := signatures[sortIndexes(squaredNorms)[(len(signatures)-1)/2]]
	for index, signature := range signatures {
		squaredRadii[index] = min(float64(tensor.SquaredDistance(signature, center)), math.MaxFloat32)
	}
	limit := grouping.OutlierSquaredRatio * applyRadiusFloor(squaredRadii)
	if len(signatures) == 2 {
		// The median radius is the center's own, so the estimate would be one client's signature.
		limit = max(limit, grouping.OutlierSquaredRatio*float64(tensor.Dot(center, center)))
	}
	for index, squaredRadius := range squaredRadii {
		squaredRadii[index] = max(squaredRadius/limit, 1)
	}
	return squaredRadii
}

// estimateMembers returns the centroid of members, which is not empty.
func estimateMembers(members []*member) *grouping.Estimate {
	estimate, _ := estimateCentroid(decodeSignatures(members))
	for index, member := range members {
		estimate.Clients[index].Client = member.client.GetContributorID()
	}
	return estimate
}

// applyRadiusFloor raises the smallest squaredRadii in place and returns their median.
func applyRadiusFloor(squaredRadii []float64) float64 {
	median := max(grouping.ComputeMedian(squaredRadii), minVariance)
	for index, squaredRadius := range squaredRadii {
		squaredRadii[index] = max(squaredRadius, minRelativeSquaredRadius*median)
	}
	return median
}

// measureDesignEffect also sets couplings. A client's affinity is its largest partial correlation with
// another that is not its copy, relative to the largest that independent clients would have.
func (c *cohort) measureDesignEffect() float64 {
	size := float64(len(c.members))
	medianOfMaximum := distuv.UnitNormal.Quantile(math.Pow(0.5, 1/size))
	affinities := make([]float64, len(c.members))
	scales := make([]float32, len(c.members))
	for index := range scales {
		scales[index] = float32(1 / math.Sqrt(float64(c.precision[index][index])))
	}
	distinctCount := 0.0
	for index, row := range c.precision {
		var sum, squareSum, largest float32
		heldOut := c.folds[index].indexes
		distinctCount += 1 / float64(len(heldOut))
		for other, value := range row {
			if correlation := -value * scales[index] * scales[other]; !slices.Contains(heldOut, other) {
				sum, squareSum, largest = sum+correlation, squareSum+correlation*correlation, max(largest, correlation)
			}
		}
		c.couplings = append(c.couplings, float64(squareSum))
		mean := float64(sum) / size
		variance := c.couplings[index]/size - mean*mean
		affinities[index] = (float64(largest) - mean) / math.Sqrt(max(variance, minVariance)) / medianOfMaximum
	}
	excess := max(grouping.ComputeMedian(affinities)/maxIndependentAffinity, 1)
	return min(size/distinctCount*math.Pow(excess, designEffectExponent), maxDesignEffect)
}
