package review

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// relatedGroupCount bounds the nearest groups, and again the largest, whose clients a test examines. So its work does not grow with the group count.
const relatedGroupCount = 32

// measureDistances returns the squared distances between the centroids of groups.
func measureDistances(groups []*grouping.Seed) matrix {
	// A large common mean would cancel the precision of the products. So would a center that one huge centroid can move.
	squaredNorms := make([]float64, len(groups))
	for index, group := range groups {
		squaredNorms[index] = float64(tensor.Dot(group.GetCentroid(), group.GetCentroid()))
	}
	center := groups[sortIndexes(squaredNorms)[(len(groups)-1)/2]].GetCentroid()
	offsets := newMatrix(len(groups), len(center))
	for index, group := range groups {
		copy(offsets[index], group.GetCentroid())
		tensor.Axpy(-1, center, offsets[index])
	}
	distances := offsets.computeGram()
	for row, values := range distances {
		for column, product := range values {
			if column != row {
				values[column] = distances[row][row] + distances[column][column] - 2*product
			}
		}
	}
	for index := range distances {
		distances[index][index] = 0
	}
	return distances
}

// rankGroups returns the groups in ascending order of their distance from point.
func (r *round) rankGroups(point []float32) []*grouping.Seed {
	r.work += float64(len(r.liveGroups) * len(point))
	return r.sortGroups(point, func(index int) float32 { return tensor.SquaredDistance(point, r.liveGroups[index].GetCentroid()) })
}

// rankNeighbors is rankGroups for the centroid of group.
func (r *round) rankNeighbors(group *grouping.Seed) []*grouping.Seed {
	if r.rankings[group] == nil {
		distances := r.getDistances()[slices.Index(r.liveGroups, group)]
		r.rankings[group] = r.sortGroups(group.GetCentroid(), func(index int) float32 { return distances[index] })
	}
	return r.rankings[group]
}

func (r *round) sortGroups(point []float32, getSquaredDistance func(index int) float32) []*grouping.Seed {
	scores, squaredNorm := make([]float64, len(r.liveGroups)), float64(tensor.Dot(point, point))
	for index, group := range r.liveGroups {
		scores[index] = group.CorrectDistance(getSquaredDistance(index), squaredNorm)
	}
	ranking := make([]*grouping.Seed, len(scores))
	for position, index := range sortIndexes(scores) {
		ranking[position] = r.liveGroups[index]
	}
	return ranking
}

// listRelatedGroups returns the first groups of ranking and the largest ones, in ID order.
func (r *round) listRelatedGroups(ranking []*grouping.Seed) []*grouping.Seed {
	count := min(len(ranking), relatedGroupCount)
	return sortSeeds(slices.Concat(ranking[:count], r.groupsBySize[:count]))
}

// sortSeeds returns seeds in ID order, without repetitions.
func sortSeeds(seeds []*grouping.Seed) []*grouping.Seed {
	slices.SortFunc(seeds, func(a, b *grouping.Seed) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(seeds)
}

// listNeighbors returns the eligible groups whose clients a group with ranking would most often get: the
// two nearest and the largest. All but the first are well sampled, since two small samples show little.
func (r *round) listNeighbors(ranking []*grouping.Seed, isEligible func(*grouping.Seed) bool) (neighbors []*grouping.Seed) {
	isCandidate := func(other *grouping.Seed) bool {
		isSampled := len(neighbors) == 0 || len(r.getSample(other.ID).members) >= quickTestClients
		return isSampled && !r.isRemoved[other.ID] && !slices.Contains(neighbors, other) && isEligible(other)
	}
	for range grouping.MaxBoundaries {
		if len(neighbors) == 1 && isCandidate(r.largestGroup) {
			neighbors = append(neighbors, r.largestGroup)
		} else if index := slices.IndexFunc(ranking, isCandidate); index >= 0 {
			neighbors = append(neighbors, ranking[index])
		}
	}
	return neighbors
}

// listLargerNeighbors orders groups by sample size, so that a test never fails for lack of the larger
// side's clients. Large samples are capped, and size orders those.
func (r *round) listLargerNeighbors(group *grouping.Seed) []*grouping.Seed {
	getSize := func(seed *grouping.Seed) int { return min(len(r.getSample(seed.ID).members), quickTestClients) }
	return r.listNeighbors(r.rankNeighbors(group), func(other *grouping.Seed) bool {
		order := cmp.Or(getSize(other)-getSize(group), cmp.Compare(other.GetSize(), group.GetSize()), cmp.Compare(group.ID, other.ID))
		return order > 0 && getSize(other) > 0 && !isPinnedApart(other, group)
	})
}

// isPinnedApart reports whether an operator keeps pinned apart from group, as after a split or a rollback of their merge.
// Any other group can be a duplicate of pinned, and may be merged into it.
func isPinnedApart(pinned, group *grouping.Seed) bool {
	return pinned.Pinned && slices.ContainsFunc(pinned.GetState().Boundaries, func(b *grouping.Boundary) bool { return b.Neighbor == group.ID })
}
