package simulate

import (
	"cmp"
	"context"
	"slices"

	"github.com/acfl/acfl/api"
)

// deployment is a device's deployed model. The zero value has none.
type deployment struct {
	parameters []float32
	entry      string
	// excess is the second result of api.SelectModel.
	excess float64
	// loss is that of parameters on the data of device, which changes when a client drifts.
	loss   float64
	device *device
	// received is CheckIn.Received. It outlasts the model.
	received string
}

// deployer runs check-ins, and applies the device rule to their replies.
type deployer struct {
	population *Population
	backend    Backend
	// deploysOffers is ReplayOptions.DeploysOffers.
	deploysOffers bool
}

// checkInAndDeploy sends checkIn, and returns the reply with Assignment.Deployed set. state is the device's, and is updated.
func (d deployer) checkInAndDeploy(ctx context.Context, checkIn CheckIn, state *deployment) (Assignment, error) {
	device := d.population.getDevice(checkIn.Client, checkIn.AtSeconds)
	if !d.deploysOffers {
		checkIn.Decides, checkIn.Incumbent, checkIn.Received = true, state.entry, state.received
		if device.data.CountExamples() > 0 {
			checkIn.ComputeLoss = func(parameters []float32) float32 { return float32(device.data.ComputeLoss(parameters)) }
		}
	}
	assignment, err := d.backend.CheckIn(ctx, checkIn)
	if err != nil || assignment.Deployed != nil {
		return assignment, err
	}
	if assignment.Deployed = assignment.Parameters; checkIn.ComputeLoss != nil {
		*state = device.selectDeployment(assignment, *state, d.population.Workload.InitialParameters)
		assignment.Deployed = state.parameters
	}
	state.received = cmp.Or(assignment.Received, checkIn.Received)
	return assignment, nil
}

// selectDeployment applies the device rule on all of the device's data.
func (d *device) selectDeployment(assignment Assignment, incumbent deployment, initialParameters []float32) deployment {
	evaluated := []deployment{{parameters: initialParameters, loss: d.getInitialLoss()}}
	if incumbent.device == d {
		evaluated = append(evaluated, incumbent)
	}
	candidates, losses := map[api.ModelSource]deployment{}, map[api.ModelSource]float64{}
	addCandidate := func(source api.ModelSource, parameters []float32, entry string) {
		if parameters == nil {
			return
		}
		// A backend never modifies a model, so one address has one loss.
		index := slices.IndexFunc(evaluated, func(other deployment) bool { return &other.parameters[0] == &parameters[0] })
		if index < 0 {
			index, evaluated = len(evaluated), append(evaluated, deployment{parameters: parameters, loss: d.data.ComputeLoss(parameters)})
		}
		losses[source] = evaluated[index].loss
		candidates[source] = deployment{parameters: parameters, entry: entry, loss: losses[source], device: d}
	}
	addCandidate(api.SourceOffer, assignment.Parameters, assignment.Entry)
	addCandidate(api.SourceHead, assignment.Head, assignment.HeadEntry)
	addCandidate(api.SourceInitial, initialParameters, api.InitialEntry)
	if !assignment.IsIncumbentWithdrawn {
		addCandidate(api.SourceIncumbent, incumbent.parameters, incumbent.entry)
	}
	source, excess := api.SelectModel(losses, cmp.Or(incumbent.excess, 1))
	selected := candidates[source]
	selected.excess = excess
	return selected
}
