package inprocess

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
)

const (
	fleetParameterCount = 256
	// localOnlyError is the distance of a device's optimum from its community's, and so the error of training alone.
	localOnlyError = 0.3
)

// fleet has devices with quadratic losses. The initial model is 0, and a signature is the exact gradient there.
type fleet struct {
	t                        *testing.T
	backend                  *Backend
	random                   *rand.Rand
	deviceCount, uploadCount int
	// decides makes the devices that are added afterwards apply the device rule. The others deploy each offer.
	decides bool
}

type fleetCommunity struct {
	optimum []float32
	devices []*fleetDevice
}

type fleetDevice struct {
	simulate.CheckIn
	community *fleetCommunity
	// trainingOffset is the device's optimum minus its community's.
	trainingOffset []float32
	// incumbent is the deployed model of a device that decides, and excess the second result of api.SelectModel.
	incumbent []float32
	excess    float64
}

func newFleet(t *testing.T) *fleet {
	initialModel := make([]float32, fleetParameterCount)
	layout := engine.Layout{
		ParameterCount: fleetParameterCount, SignatureSize: fleetParameterCount, Geometry: &tensor.Geometry{Length: fleetParameterCount},
	}
	random := rand.New(rand.NewPCG(1, 2))
	layout.Geometry.AddTensor(0, []int{16, 16}, tensor.DrawNormal(random, fleetParameterCount, 1))
	return &fleet{t: t, random: random, backend: New(Options{
		Config: grouping.DefaultConfig(), InitialParameters: initialModel, Layout: layout, Seed: 1,
	})}
}

func newDecidingFleet(t *testing.T) *fleet {
	f := newFleet(t)
	f.decides = true
	return f
}

// newFleetWithoutSmallGroups returns a fleet with the min_group_clients of a task of release 0.3.0, in which 7 devices get no group.
func newFleetWithoutSmallGroups(t *testing.T) *fleet {
	f := newFleet(t)
	f.editConfig(func(config *grouping.Config) { config.MinGroupClients = 8 })
	return f
}

func (f *fleet) editConfig(edit func(*grouping.Config)) {
	config := f.backend.state.Pool.GetConfig()
	edit(&config)
	f.backend.state.Pool = grouping.NewPool(config, f.backend.state.Pool.ListSeeds())
}

// drawPoint returns a point at the root mean square distance from center, or from the initial model if center is nil.
func (f *fleet) drawPoint(center []float32, distance float64) []float32 {
	point := tensor.DrawNormal(f.random, fleetParameterCount, distance)
	if center != nil {
		tensor.Axpy(1, center, point)
	}
	return point
}

// addCommunity returns deviceCount devices around optimum. The first evaluatorCount report held-out losses.
func (f *fleet) addCommunity(optimum []float32, deviceCount, evaluatorCount int) *fleetCommunity {
	community := &fleetCommunity{optimum: optimum}
	for index := range deviceCount {
		f.deviceCount++
		device := &fleetDevice{community: community, trainingOffset: f.drawPoint(nil, localOnlyError), excess: 1}
		device.Decides = f.decides
		device.Client, device.Signature = f.deviceCount, device.computeGradient(make([]float32, fleetParameterCount), device.trainingOffset)
		if heldOutOffset := f.drawPoint(nil, localOnlyError); index < evaluatorCount {
			device.Evaluate = func(model []float32) float32 {
				gradient := device.computeGradient(model, heldOutOffset)
				return 1 + tensor.Dot(gradient, gradient)/fleetParameterCount
			}
		}
		community.devices = append(community.devices, device)
	}
	return community
}

func (d *fleetDevice) computeGradient(model, offset []float32) []float32 {
	gradient := slices.Clone(model)
	tensor.Axpy(-1, d.community.optimum, gradient)
	tensor.Axpy(-1, offset, gradient)
	return gradient
}

// deployModel returns the model that the device deploys after assignment.
func (d *fleetDevice) deployModel(assignment simulate.Assignment) []float32 {
	if !d.Decides {
		return assignment.Parameters
	}
	models := map[api.ModelSource][]float32{
		api.SourceOffer: assignment.Parameters, api.SourceHead: assignment.Head, api.SourceInitial: make([]float32, fleetParameterCount),
	}
	if !assignment.IsIncumbentWithdrawn {
		models[api.SourceIncumbent] = d.incumbent
	}
	losses := map[api.ModelSource]float64{}
	for source, model := range models {
		if model != nil {
			gradient := d.computeGradient(model, d.trainingOffset)
			losses[source] = float64(tensor.Dot(gradient, gradient))
		}
	}
	source, excess := api.SelectModel(losses, d.excess)
	entries := map[api.ModelSource]string{
		api.SourceOffer: assignment.Entry, api.SourceHead: assignment.HeadEntry, api.SourceIncumbent: d.Incumbent,
	}
	d.incumbent, d.excess, d.Incumbent, d.Received = models[source], excess, entries[source], cmp.Or(assignment.Received, d.Received)
	return d.incumbent
}

// prepareUpload checks device in, and trains it 30% of the way to its optimum.
func (f *fleet) prepareUpload(device *fleetDevice) simulate.Upload {
	f.uploadCount++
	assignment := require.Value(f.backend.CheckIn(f.t.Context(), device.CheckIn))
	device.deployModel(assignment)
	model := assignment.Parameters
	if assignment.TrainingParameters != nil {
		model = assignment.TrainingParameters
	}
	delta := device.computeGradient(model, device.trainingOffset)
	tensor.Scale(-0.3, delta)
	return simulate.Upload{CheckIn: device.CheckIn, Assignment: assignment, Order: f.uploadCount, Delta: delta, ExampleCount: 100}
}

// runRounds runs roundCount rounds of every device in random order. A round has two epochs.
func (f *fleet) runRounds(roundCount int, roundHours float64, communities ...*fleetCommunity) {
	var devices []*fleetDevice
	for _, community := range communities {
		devices = append(devices, community.devices...)
	}
	for range roundCount {
		order := f.random.Perm(len(devices))
		for _, indexes := range [][]int{order[:len(order)/2], order[len(order)/2:]} {
			for _, index := range indexes {
				require.NoError(f.t, f.backend.Upload(f.t.Context(), f.prepareUpload(devices[index])))
			}
			f.flushEpoch(roundHours / 2)
		}
	}
}

func (f *fleet) flushEpoch(advanceHours float64) {
	require.NoError(f.t, f.backend.Flush(f.t.Context(), advanceHours*secondsPerHour))
}

// trainUntilGrouped runs rounds until the groups are exactly one for each community.
func (f *fleet) trainUntilGrouped(communities ...*fleetCommunity) {
	f.t.Helper()
	for range 60 {
		f.runRounds(1, 6, communities...)
		groups := map[uint64]bool{}
		for _, community := range communities {
			groups[f.findGroup(community)] = true
		}
		if len(groups) == len(communities) && len(f.backend.state.Groups) == len(communities) {
			return
		}
	}
	f.t.Fatalf("there are %d groups, expected one for each of %d communities", len(f.backend.state.Groups), len(communities))
}

// getAssignment returns the result of a check-in that reports no losses.
func (f *fleet) getAssignment(device *fleetDevice) simulate.Assignment {
	checkIn := device.CheckIn
	checkIn.Evaluate = nil
	return require.Value(f.backend.CheckIn(f.t.Context(), checkIn))
}

func (f *fleet) findGroup(community *fleetCommunity) uint64 {
	return f.getAssignment(community.devices[0]).Group
}

func (c *fleetCommunity) measureDistance(model []float32) float64 {
	return math.Sqrt(float64(tensor.SquaredDistance(model, c.optimum)) / fleetParameterCount)
}

// measureError returns the median root mean square distance of the devices' deployed models from the community's optimum.
func (f *fleet) measureError(community *fleetCommunity) float64 {
	var distances []float64
	for _, device := range community.devices {
		distances = append(distances, community.measureDistance(device.deployModel(f.getAssignment(device))))
	}
	slices.Sort(distances)
	return distances[len(distances)/2]
}

func requireBetterThanLocalOnly(t require.TestingT, actualError float64) {
	t.Helper()
	require.True(t, actualError < localOnlyError,
		"the served model has the error %.2f, expected less than the %.2f of local-only training", actualError, localOnlyError)
}
