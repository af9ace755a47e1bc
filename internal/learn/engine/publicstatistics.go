package engine

import (
	"context"
	"math"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// A served model has the running statistics of one round, which can have as few as MinReleaseClients clients.
// So a group also averages its rounds until they have had MinPublicationClients distinct clients, and then starts a new mean.
//
// Invariant: a public model has the last complete mean. Two public models therefore have the same statistics,
// or those of disjoint rounds.
const (
	// openStatistics and publicStatistics name the open mean and the last complete one. No split or fold keeps them.
	openStatistics, publicStatistics = "open_statistics", "public_statistics"
	// maxStatisticsError limits the root mean square change of a layer's normalized outputs that a public mean may cause.
	maxStatisticsError = 0.25
	// varianceEpsilon is the default of PyTorch's normalization layers.
	varianceEpsilon = 1e-5
)

// addRoundToMean adds the statistics of model, which are the result of a round, with the weight of the round's new clients.
func (e *Epoch) addRoundToMean(ctx context.Context, group *Group, model, slots []float32, roundClients []uint64) error {
	if e.previous.HasEarlierReleaseMember {
		return nil
	}
	layout, contributors, reader := e.previous.Layout, group.Check.GetOrAddContributors(), vectorReader{ctx: ctx}
	mean := reader.readVector(group.Vectors[openStatistics])
	if mean == nil {
		mean, contributors.StatisticsClients = make([]float32, layout.countStatistics()), nil
	}
	newCount, slotLength := 0, len(mean)+1
	for position, client := range roundClients {
		if hasValue := slots[position*slotLength%len(slots)+len(mean)] > 0; hasValue && contributors.AddStatisticsClient(client) {
			newCount++
		}
	}
	if newCount == 0 {
		return reader.err
	}
	clientCount, remainder := len(contributors.StatisticsClients), mean
	weight := float32(newCount) / float32(clientCount)
	tensor.Scale(1-weight, mean)
	for _, statistic := range layout.Statistics {
		tensor.Axpy(weight, model[statistic.Begin:statistic.End], remainder[:statistic.End-statistic.Begin])
		remainder = remainder[statistic.End-statistic.Begin:]
	}
	if group.Vectors[openStatistics] = Values(mean); clientCount >= e.previous.Pool.GetConfig().MinPublicationClients {
		delete(group.Vectors, openStatistics)
		group.Vectors[publicStatistics] = Values(mean)
		contributors.StatisticsClients, contributors.PublicStatisticsClientCount = nil, uint32(clientCount)
	}
	return reader.err
}

// hasPublicStatistics is true in a task without running statistics.
func (s *State) hasPublicStatistics(group *Group) bool {
	return len(s.Layout.Statistics) == 0 || group.Vectors[publicStatistics] != nil &&
		int(group.Check.Contributors.GetPublicStatisticsClientCount()) >= s.Pool.GetConfig().MinPublicationClients
}

// ReadPublicModel returns the head of the live group id, with the running statistics that may be published.
// Until the group has those, they are the initial model's, and DescribeHead has no contribution version.
func (s *State) ReadPublicModel(ctx context.Context, id uint64) ([]float32, error) {
	group, reader := s.Groups[id], vectorReader{ctx: ctx}
	model, mean := reader.readVector(group.Head.Model), reader.readVector(group.Vectors[publicStatistics])
	if reader.err != nil {
		return nil, reader.err
	}
	for _, statistic := range s.Layout.Statistics {
		if destination := model[statistic.Begin:statistic.End]; s.hasPublicStatistics(group) {
			mean = mean[copy(destination, mean):]
		} else {
			copy(destination, ShareValues(s.InitialModel)[statistic.Begin:])
		}
	}
	return model, nil
}

// DescribePublicHead is DescribeHead for the result of ReadPublicModel. It has no contribution version while the last
// complete mean is far from the later statistics, since that mean then describes the outputs of earlier weights.
func (s *State) DescribePublicHead(ctx context.Context, id uint64) (api.Head, error) {
	head, group, reader := s.DescribeHead(id), s.Groups[id], vectorReader{ctx: ctx}
	// The open mean is preferred to the head's single round, whose sampling error could withhold every model of unlike clients.
	mean, recent := reader.readVector(group.Vectors[publicStatistics]), reader.readVector(group.Vectors[openStatistics])
	if recent == nil {
		model := reader.readVector(group.Head.Model)
		if reader.err != nil {
			return api.Head{}, reader.err
		}
		for _, statistic := range s.Layout.Statistics {
			recent = append(recent, model[statistic.Begin:statistic.End]...)
		}
	}
	if mean != nil && s.Layout.computeStatisticsError(mean, recent) > maxStatisticsError {
		head.ContributionVersion = 0
	}
	return head, reader.err
}

// computeStatisticsError returns the largest root mean square difference, in standard deviations, between a layer's outputs
// under first and second, which hold l.Statistics consecutively.
func (l Layout) computeStatisticsError(first, second []float32) (maxError float64) {
	offsets := make([]int, len(l.Statistics)+1)
	for index, statistic := range l.Statistics {
		offsets[index+1] = offsets[index] + statistic.End - statistic.Begin
	}
	for _, layer := range l.Normalizations {
		begin, end := offsets[layer.Variance], offsets[layer.Variance+1]
		var sum float64
		for index := begin; index < end; index++ {
			firstDeviation := math.Sqrt(float64(max(first[index], 0)) + varianceEpsilon)
			secondDeviation := math.Sqrt(float64(max(second[index], 0)) + varianceEpsilon)
			var shift float64
			if layer.Mean >= 0 {
				meanIndex := offsets[layer.Mean] + index - begin
				shift = float64(first[meanIndex] - second[meanIndex])
			}
			// The limit of 1 keeps a few constant channels from dominating their layer.
			channelError := min(math.Hypot(shift, firstDeviation-secondDeviation)/max(firstDeviation, secondDeviation), 1)
			sum += channelError * channelError
		}
		maxError = max(maxError, math.Sqrt(sum/float64(end-begin)))
	}
	return maxError
}
