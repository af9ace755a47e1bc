// Command isolation measures how much one faulty group raises the test loss of the others.
//
// It replays a generated workload in process with the true groups. From half of the trace on, every client of the largest
// community, which is also the parent of a small dialect, alters its deltas. Clients report no losses.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/inprocess"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

const (
	faultyCommunity   = "community-00"
	scoredClientCount = 30
	secondsPerHour    = 3600
)

var faults = map[string]func(delta []float32){
	"none":     func([]float32) {},
	"huge":     func(delta []float32) { tensor.Scale(1e5/max(tensor.Measure(delta).MaxMagnitude, 1), delta) },
	"tenfold":  func(delta []float32) { tensor.Scale(10, delta) },
	"negated":  func(delta []float32) { tensor.Scale(-1, delta) },
	"reversed": slices.Reverse[[]float32],
}

type faultyBackend struct {
	*inprocess.Backend
	alterUpload func(*simulate.Upload)
}

func (b faultyBackend) Upload(ctx context.Context, upload simulate.Upload) error {
	b.alterUpload(&upload)
	if !(tensor.Measure(upload.Delta).MaxMagnitude <= 1e6) {
		return nil // A node refuses such a delta.
	}
	return b.Backend.Upload(ctx, upload)
}

func main() {
	seed := flag.Uint64("seed", 1, "random seed of the workload")
	dialectSize := flag.Int("dialect-size", 30, "clients in a dialect")
	flag.Parse()
	mixture := workload.ResizeMixture(8)
	mixture.ClientCount, mixture.CheckInCount, mixture.DurationHours, mixture.MinCommunitySize = 900, 9000, 72, *dialectSize
	w, err := workload.Generate(mixture, *seed)
	if err != nil {
		log.Fatal(err)
	}
	population, err := simulate.NewPopulation(context.Background(), w)
	if err != nil {
		log.Fatal(err)
	}
	for _, fault := range flag.Args() {
		if faults[fault] == nil {
			log.Fatalf("fault %q is unknown; expected none, huge, tenfold, negated or reversed", fault)
		}
		if err := measureFault(population, fault, *seed); err != nil {
			log.Fatal(err)
		}
	}
}

// measureFault prints each community's initial loss, its loss when the fault starts, its largest rise in any later
// hour, and its final loss.
func measureFault(population *simulate.Population, fault string, seed uint64) error {
	w, config := population.Workload, grouping.DefaultConfig()
	var names []string
	clients := map[string][]*workload.Phase{}
	for _, client := range w.Clients {
		phase := client.GetPhase(0)
		if clients[phase.Community] = append(clients[phase.Community], phase); !slices.Contains(names, phase.Community) {
			names = append(names, phase.Community)
		}
	}
	slices.Sort(names)
	getCommunity := func(client int) string { return w.Clients[client].GetPhase(0).Community }
	config.InitialSeeds = len(names)
	backend := inprocess.New(inprocess.Options{
		Config: config, InitialParameters: w.InitialParameters, Layout: engine.GetLayout(population.Task), Seed: seed,
		AssignGroup: func(checkIn simulate.CheckIn) int { return slices.Index(names, getCommunity(checkIn.Client)) },
	})
	startSeconds, nextScoreSeconds, losses := w.ComputeDuration()/2, w.ComputeDuration()/2, map[string][]float64{}
	alterUpload := func(upload *simulate.Upload) {
		if upload.ServedLoss, upload.LocalLoss = nil, nil; upload.AtSeconds > startSeconds &&
			getCommunity(upload.Client) == faultyCommunity {
			faults[fault](upload.Delta)
		}
	}
	scoreModels := func(progress simulate.Progress) error {
		for ; nextScoreSeconds <= progress.AtSeconds; nextScoreSeconds += secondsPerHour {
			for index, name := range names {
				losses[name] = append(losses[name], computeLoss(clients[name], backend.GetServedModel(index)))
			}
		}
		return nil
	}
	options := simulate.ReplayOptions{EpochSeconds: simulate.DefaultEpochSeconds, OnEpoch: scoreModels, UncheckedShare: 1}
	if _, err := simulate.Replay(context.Background(), population, faultyBackend{backend, alterUpload}, options); err != nil {
		return err
	}
	for _, name := range names {
		series := losses[name]
		fmt.Printf("%-8s  %-16s  %3d clients  initial %.3f  start %.3f  rise %.3f  end %.3f\n",
			fault, name, len(clients[name]), computeLoss(clients[name], w.InitialParameters),
			series[0], slices.Max(series)-series[0], series[len(series)-1])
	}
	return nil
}

func computeLoss(clients []*workload.Phase, model []float32) (loss float64) {
	clients = clients[:min(len(clients), scoredClientCount)]
	for _, client := range clients {
		loss += client.Test.ComputeLoss(model) / float64(len(clients))
	}
	return loss
}
