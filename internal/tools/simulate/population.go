package simulate

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/tools/simulate/model"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

const (
	// minValidationCount is the fewest held-out examples from which a client reports losses.
	minValidationCount = 5
	// localTuningClientCount is the sample size for tuning the schedule behind clients' reported local loss.
	localTuningClientCount = 128
	faultyScaleFactor      = 100
)

// Population is the client side of a workload. It caches what does not depend on the coordinator,
// so several replays, also concurrent ones, share that work.
type Population struct {
	Workload *workload.Workload
	Task     *task.Task
	// OmitsLocalLoss leaves out Upload.LocalLoss, which affects no model. Its training takes as long as the rest of a replay.
	OmitsLocalLoss bool
	// devices is indexed by client, then by phase.
	devices [][]*device
}

// device is a client during one phase. It has no access to the community or the test data.
type device struct {
	behavior workload.Behavior
	// data consists of training and validation. Updates are trained on training alone, so validation stays unseen by every model.
	data, training, validation model.Dataset
	getInitialLoss             func() float64
	getSignature               func() []float32
	getLocalLoss               func() float32
}

// NewPopulation returns the clients of w.
func NewPopulation(ctx context.Context, w *workload.Workload) (*Population, error) {
	parsed, err := parseTask(w)
	if err != nil {
		return nil, err
	}
	p := &Population{Workload: w, Task: parsed, devices: make([][]*device, len(w.Clients))}
	var localSchedule model.Schedule
	var tuningSplits []dataSplit
	for index, client := range w.Clients {
		for _, phase := range client.Phases {
			d := &device{behavior: client.Behavior, data: phase.Train}
			d.getInitialLoss = sync.OnceValue(func() float64 { return d.data.ComputeLoss(w.InitialParameters) })
			if d.training, d.validation = model.SplitValidation(phase.Train); d.validation.CountExamples() < minValidationCount {
				d.training, d.validation = phase.Train, nil
			} else {
				tuningSplits = append(tuningSplits, dataSplit{d.training, d.validation})
			}
			d.getSignature = sync.OnceValue(func() []float32 {
				if phase.Train.CountExamples() == 0 {
					return nil
				}
				signature := parsed.SketchGradient(model.ComputeGradient(w.InitialParameters, phase.Train))
				if client.Behavior == workload.Noise {
					replaceWithNoise(signature, uint64(index))
				}
				return signature
			})
			d.getLocalLoss = sync.OnceValue(func() float32 {
				return float32(d.validation.ComputeLoss(trainLocally(w, localSchedule, d.training)))
			})
			p.devices[index] = append(p.devices[index], d)
		}
	}
	localSchedule, err = tuneLocalSchedule(ctx, w, sampleEvenly(tuningSplits, localTuningClientCount))
	return p, err
}

func (p *Population) getDevice(client int, atSeconds float64) *device {
	return p.devices[client][p.Workload.Clients[client].FindPhase(atSeconds)]
}

// NewCheckIn returns a client's request at a simulated time.
func (p *Population) NewCheckIn(client int, atSeconds float64) CheckIn {
	return CheckIn{Client: client, AtSeconds: atSeconds, Signature: p.getDevice(client, atSeconds).getSignature()}
}

// newEvaluator returns the CheckIn.Evaluate of a client, or nil if it has no held-out data.
// A faulty client's losses are as false as its deltas.
func (p *Population) newEvaluator(client int, atSeconds float64) func([]float32) float32 {
	d := p.getDevice(client, atSeconds)
	if d.validation == nil {
		return nil
	}
	return func(parameters []float32) float32 {
		loss := []float32{float32(d.validation.ComputeLoss(parameters))}
		d.corruptValues(loss, uint64(math.Float32bits(loss[0])))
		return loss[0]
	}
}

// trainUpdate fills in the delta, whose memory upload provides, the example count and the losses.
func (p *Population) trainUpdate(upload *Upload) {
	d := p.getDevice(upload.Client, upload.AtSeconds)
	upload.ExampleCount = d.training.CountExamples()
	if d.validation != nil {
		upload.ServedLoss = new(float32(d.validation.ComputeLoss(upload.Parameters)))
		if !p.OmitsLocalLoss {
			upload.LocalLoss = new(d.getLocalLoss())
		}
	}
	base := upload.TrainingParameters
	if base == nil {
		base = upload.Parameters
	}
	copy(upload.Delta, base)
	p.Workload.Schedule.Train(upload.Delta, d.training)
	tensor.Axpy(-1, base, upload.Delta)
	d.corruptValues(upload.Delta, uint64(upload.Order))
}

// corruptValues does nothing unless the device is faulty.
func (d *device) corruptValues(values []float32, seed uint64) {
	switch d.behavior {
	case workload.SignFlip:
		tensor.Scale(-1, values)
	case workload.Scale:
		tensor.Scale(faultyScaleFactor, values)
	case workload.Noise:
		replaceWithNoise(values, seed)
	}
}

func replaceWithNoise(values []float32, seed uint64) {
	random := rand.New(rand.NewPCG(seed, uint64(len(values))))
	deviation := math.Sqrt(float64(tensor.Dot(values, values)) / float64(len(values)))
	copy(values, tensor.DrawNormal(random, len(values), deviation))
}

func trainLocally(w *workload.Workload, schedule model.Schedule, data model.Dataset) []float32 {
	parameters := slices.Clone(w.InitialParameters)
	schedule.Train(parameters, data)
	return parameters
}
