// Command privacy measures the models of a private task after 30 days, against the same task without privacy and with one
// global model. Every client has its own generated text, and trains in every window through the Go client library.
// docs/privacy.md has the results.
//
//	go build -o bin/acfl ./cmd/acfl && go run ./benchmarks/privacy -acfl bin/acfl -results DIRECTORY -seed 1
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"

	"github.com/acfl/acfl/internal/tools/simulate"
)

const (
	windowSeconds, epochSeconds = 6 * 3600, 600
	reportSeconds               = 2 * 24 * 3600
	scoredClientCount           = 500
)

// methodGlobal is private with one group, and methodPlain has no privacy.
const methodPrivate, methodGlobal, methodPlain = "private", "global", "plain"

var allMethods = []string{methodPrivate, methodGlobal, methodPlain}

var (
	methods            = flag.String("methods", strings.Join(allMethods, ","), "comma-separated methods to run")
	resultDirectory    = flag.String("results", ".", "directory for the result of each method and seed")
	executable         = flag.String("acfl", "acfl", "the acfl binary")
	nodeCount          = flag.Int("nodes", 3, "count of node processes; 0 runs the engine in this process instead")
	epsilon            = flag.Float64("epsilon", 3.3, "the task's privacy.epsilon")
	largeCount         = flag.Int("clients", 20_000, "client count of a large community; a small one has a tenth")
	windowCount        = flag.Int("windows", 120, "window count")
	plainParticipation = flag.Float64("plain-participation", 0.04, "probability that a client uploads in a window without privacy")
	cohortStride       = flag.Int("cohort-stride", 50, "one client in this many is in the grouping cohort")
	seed               = flag.Uint64("seed", 1, "seed of the workload")
)

func main() {
	flag.Parse()
	for method := range strings.FieldsFuncSeq(*methods, func(r rune) bool { return r == ',' }) {
		if err := runMethod(context.Background(), method); err != nil {
			log.Fatalf("method %s: %v", method, err)
		}
	}
	if err := printComparison(); err != nil {
		log.Fatal(err)
	}
}

func runMethod(ctx context.Context, method string) error {
	if !slices.Contains(allMethods, method) {
		return fmt.Errorf("expected one of %q", allMethods)
	}
	participation := 1.0
	if method == methodPlain {
		participation = *plainParticipation
	}
	w, communities, err := generateWorkload(participation)
	if err != nil {
		return err
	}
	population, err := simulate.NewPopulation(ctx, w)
	if err != nil {
		return err
	}
	population.OmitsLocalLoss = true
	e := experiment{method: method, population: population, communities: communities}
	if *nodeCount == 0 {
		return e.runInProcess(ctx)
	}
	return e.runOnCluster(ctx)
}
