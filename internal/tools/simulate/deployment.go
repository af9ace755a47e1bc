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

// checkInAndDeploy sends checkIn, and replaces deployed by the model that the device then deploys.
func (d deployer) checkInAndDeploy(ctx context.Context, checkIn CheckIn, deployed *deployment) (Assignment, error) {
	if !d.deploysOffers {
		checkIn.Decides, checkIn.Incumbent, checkIn.Received = true, deployed.entry, deployed.received
	}
	assignment, err := d.backend.CheckIn(ctx, checkIn)
	if err != nil {
		return Assignment{}, err
	}
	if device := d.population.getDevice(checkIn.Client, checkIn.AtSeconds); d.deploysOffers || device.data.CountExamples() == 0 {
		*deployed = deployment{parameters: assignment.Parameters}
	} else {
		*deployed = device.selectDeployment(assignment, *deployed, d.population.Workload.InitialParameters)
	}
	deployed.received = cmp.Or(assignment.Received, checkIn.Received)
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
