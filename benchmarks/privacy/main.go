// Command privacy measures the models of a private task after 30 days, in process. Every client has its own generated
// text and trains in every window. Run it once for each -method and compare the losses; docs/privacy.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/inprocess"
)

const (
	windowSeconds, epochSeconds = 6 * 3600, 600
	reportSeconds               = 2 * 24 * 3600
	scoredClientCount           = 500
)

var (
	method        = flag.String("method", "private", "private; global, which is private with one group; or plain, which has no privacy")
	epsilon       = flag.Float64("epsilon", 3.3, "the task's privacy.epsilon")
	largeCount    = flag.Int("clients", 20_000, "client count of a large community; a small one has a tenth")
	windowCount   = flag.Int("windows", 120, "window count")
	participation = flag.Float64("participation", 1, "probability that a client uploads in a window")
	cohortStride  = flag.Int("cohort-stride", 50, "one client in this many is in the grouping cohort")
	seed          = flag.Uint64("seed", 1, "seed of the workload")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	if !slices.Contains([]string{"private", "global", "plain"}, *method) {
		return fmt.Errorf("-method is %q, expected private, global or plain", *method)
	}
	w, communities, err := generateWorkload(rand.New(rand.NewPCG(*seed, 0)))
	if err != nil {
		return err
	}
	population, err := simulate.NewPopulation(ctx, w)
	if err != nil {
		return err
	}
	options := inprocess.Options{Config: grouping.DefaultConfig(), InitialParameters: w.InitialParameters, Layout: engine.GetLayout(population.Task), Seed: *seed}
	if *method != "plain" {
		options.Privacy = privacy.NewMechanism(api.PrivacyOptions{Epsilon: *epsilon, WindowSeconds: windowSeconds, ClipNorm: selectClipNorm(w)})
		options.IsCohortMember = func(client int) bool { return client%*cohortStride == 0 }
	}
	if *method == "global" {
		options.Config.InitialSeeds, options.AssignGroup = 1, func(simulate.CheckIn) int { return 0 }
	}
	backend := inprocess.New(options)
	if err := printLosses(ctx, population, backend, communities, 0); err != nil {
		return err
	}
	run, err := simulate.Replay(ctx, population, backend, simulate.ReplayOptions{EpochSeconds: epochSeconds, UncheckedShare: 1, OnEpoch: func(progress simulate.Progress) error {
		if int(progress.AtSeconds)%reportSeconds != 0 {
			return nil
		}
		return printLosses(ctx, population, backend, communities, progress.AtSeconds)
	}})
	if err != nil {
		return err
	}
	fmt.Printf("%d updates acknowledged, %d applied, %d groups\n", run.AcknowledgedCount, run.AppliedCount, run.LiveGroupCount)
	return printLosses(ctx, population, backend, communities, w.ComputeDuration())
}

// printLosses prints each community's mean test loss under the models that its clients are served, and then under that of the large language.
func printLosses(ctx context.Context, population *simulate.Population, backend simulate.Backend, communities []community, atSeconds float64) error {
	fmt.Printf("day %4.1f", atSeconds/(24*3600))
	var languageModel []float32
	for _, c := range communities {
		var servedLoss, languageLoss float64
		clients := c.clients[:min(len(c.clients), scoredClientCount)]
		for _, client := range clients {
			assignment, err := backend.CheckIn(ctx, population.NewCheckIn(client, atSeconds))
			if err != nil {
				return err
			}
			if languageModel == nil {
				languageModel = assignment.Parameters
			}
			test := population.Workload.Clients[client].Phases[0].Test
			servedLoss, languageLoss = servedLoss+test.ComputeLoss(assignment.Parameters), languageLoss+test.ComputeLoss(languageModel)
		}
		fmt.Printf("  %s %.4f (%.4f)", c.name, servedLoss/float64(len(clients)), languageLoss/float64(len(clients)))
	}
	groups, err := backend.ListGroups(ctx)
	fmt.Printf("  %d groups\n", len(groups.Groups))
	return err
}
