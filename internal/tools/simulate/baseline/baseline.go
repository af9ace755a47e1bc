// Package baseline replays a trace under the reference and competing methods, in process.
package baseline

import (
	"context"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/inprocess"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// Experiment holds what all methods have in common.
type Experiment struct {
	Population *simulate.Population
	// Config supplies the step rule of every method except FedBuff.
	Config       grouping.Config
	EpochSeconds float64
	Seed         uint64
	// DeploysOffers is that of simulate.ReplayOptions. The competing methods always deploy their offers.
	DeploysOffers bool
	// OnStart is called with the name of each method before it runs.
	OnStart func(name string)
}

// NewBackend returns the product's own method, in process.
func (e Experiment) NewBackend() *inprocess.Backend {
	return e.newAssignedBackend(e.Config.InitialSeeds, nil)
}

// newAssignedBackend trains groupCount models with the product's step rule, for the clients that assign selects.
func (e Experiment) newAssignedBackend(groupCount int, assign func(simulate.CheckIn) int) *inprocess.Backend {
	e.Config.InitialSeeds = groupCount
	return inprocess.New(inprocess.Options{
		Config: e.Config, InitialParameters: e.Population.Workload.InitialParameters,
		Layout: engine.GetLayout(e.Population.Task), SketchDelta: e.Population.Task.SketchDelta, Seed: e.Seed, AssignGroup: assign,
	})
}

func (e Experiment) replayTrace(ctx context.Context, name string, backend simulate.Backend, excludeFaulty bool) (*simulate.Run, error) {
	e.OnStart(name)
	run, err := simulate.Replay(ctx, e.Population, backend, simulate.ReplayOptions{
		EpochSeconds: e.EpochSeconds, ExcludeFaulty: excludeFaulty, DeploysOffers: e.DeploysOffers,
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return run, nil
}

// RunBaselines scores local training, one global model, and the oracle that knows the communities.
func (e Experiment) RunBaselines(ctx context.Context) (*simulate.Baselines, error) {
	w := e.Population.Workload
	e.OnStart("local baseline")
	local, err := simulate.EvaluateLocal(ctx, w)
	if err != nil {
		return nil, err
	}
	global, err := e.replayTrace(ctx, "global baseline", e.newAssignedBackend(1, func(simulate.CheckIn) int { return 0 }), false)
	if err != nil {
		return nil, err
	}
	oracle, err := e.runOracle(ctx)
	if err != nil {
		return nil, err
	}
	return &simulate.Baselines{Local: local, Global: global.Scores, Oracle: oracle.Scores}, nil
}

func (e Experiment) runOracle(ctx context.Context) (*simulate.Run, error) {
	w := e.Population.Workload
	names := listCommunityNames(w)
	return e.replayTrace(ctx, "oracle baseline", e.newAssignedBackend(len(names), func(checkIn simulate.CheckIn) int {
		index, _ := slices.BinarySearch(names, w.Clients[checkIn.Client].GetPhase(checkIn.AtSeconds).Community)
		return index
	}), true)
}

// listCommunityNames returns the distinct names in sorted order.
func listCommunityNames(w *workload.Workload) []string {
	var names []string
	for _, client := range w.Clients {
		for _, phase := range client.Phases {
			names = append(names, phase.Community)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
