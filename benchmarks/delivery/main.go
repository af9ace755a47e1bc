// Command delivery compares devices that only read a published directory with the devices that train.
//
// It replays a workload directory on one node, and publishes to a directory that the caller's static host serves.
// Each inference-only device has the data of one training client, and is scored on the same test data.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/publish"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

const (
	secondsPerHour = 3600
	// maxDeviceCount is the number of inference-only devices of a community.
	maxDeviceCount = 60
)

var (
	executable        = flag.String("acfl", "bin/acfl", "the acfl binary")
	workloadDirectory = flag.String("workload", "", "the workload directory, whose communities are language tags")
	siteDirectory     = flag.String("directory", "", "the empty directory to publish to")
	baseURL           = flag.String("url", "", "the URL at which a static host serves that directory")
	seed              = flag.Uint64("seed", 1, "random seed of the model")
	publishHours      = flag.Float64("publish-hours", 1, "simulated time between two publications")
	selectHours       = flag.Float64("select-hours", 12, "simulated time between a device's selections")
	omitsRegions      = flag.Bool("omit-regions", false, "every device's locale has only the language")
)

// device never trains. clientIndex is the client whose data it has.
type device struct {
	clientIndex int
	selection   *client.Selection
	// newModelCount counts the selections that replaced its model.
	newModelCount int
}

type benchmark struct {
	workload       *workload.Workload
	devices        map[string][]*device
	stateDirectory string
	httpClient     *http.Client
}

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	b := &benchmark{devices: map[string][]*device{}, httpClient: &http.Client{Transport: client.NewTransport(nil)}}
	if b.workload, err = workload.Read(*workloadDirectory, *seed); err != nil {
		return err
	}
	if b.stateDirectory, err = os.MkdirTemp("", "acfl-devices-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.stateDirectory)
	clientCounts := map[string]int{}
	for index, simulated := range b.workload.Clients {
		phase := simulated.Phases[0]
		clientCounts[phase.Community]++
		isScored := simulated.Behavior == workload.Honest && len(simulated.Phases) == 1 && phase.Test.CountExamples() > 0
		if isScored && len(b.devices[phase.Community]) < maxDeviceCount {
			b.devices[phase.Community] = append(b.devices[phase.Community], &device{clientIndex: index})
		}
	}
	run, err := b.replayWorkload(ctx)
	if err != nil {
		return err
	}
	// The cluster has stopped.
	if err := b.selectModels(ctx); err != nil {
		return err
	}
	b.printResults(run, clientCounts)
	return nil
}

func (b *benchmark) replayWorkload(ctx context.Context) (_ *simulate.Run, err error) {
	cluster, err := localcluster.Start(ctx, localcluster.Options{NodeCount: 1, Executable: *executable})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	population, err := simulate.NewPopulation(ctx, b.workload)
	if err != nil {
		return nil, err
	}
	population.OmitsLocalLoss = true
	backend, err := simulate.ConnectCluster(ctx, b.workload,
		simulate.ClusterOptions{Endpoints: cluster.GetEndpoints(), GetLocale: b.getLocale})
	if err != nil {
		return nil, err
	}
	defer backend.Close()
	admin, err := client.NewAdmin(client.Options{Endpoints: cluster.GetEndpoints()}, "")
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	publisher, err := publish.Open(admin, publish.Options{Directory: *siteDirectory, Encoding: api.EncodingI8, Retention: time.Minute})
	if err != nil {
		return nil, err
	}
	defer publisher.Close()
	var lastSeconds float64
	return simulate.Replay(ctx, population, backend, simulate.ReplayOptions{OnEpoch: func(progress simulate.Progress) error {
		isDue := func(hours float64) bool {
			return math.Floor(progress.AtSeconds/(hours*secondsPerHour)) > math.Floor(lastSeconds/(hours*secondsPerHour))
		}
		defer func() { lastSeconds = progress.AtSeconds }()
		if _, err := publisher.Publish(ctx, isDue(*publishHours)); err != nil || !isDue(*selectHours) {
			return err
		}
		return b.selectModels(ctx)
	}})
}

func (b *benchmark) getLocale(clientIndex int) string {
	locale := b.workload.Clients[clientIndex].Phases[0].Community
	if *omitsRegions {
		locale, _, _ = strings.Cut(locale, "-")
	}
	return locale
}

func (b *benchmark) flattenModel(model *client.Model) (values []float32) {
	for _, t := range b.workload.Tensors {
		values = append(values, model.Parameters[t.Name]...)
	}
	return values
}

func (b *benchmark) selectModels(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, d := range slices.Concat(slices.Collect(maps.Values(b.devices))...) {
		options := client.SelectOptions{
			BaseURL: *baseURL, StateDirectory: filepath.Join(b.stateDirectory, fmt.Sprint(d.clientIndex)),
			Locale: b.getLocale(d.clientIndex), HTTPClient: b.httpClient,
		}
		group.Go(func() (err error) {
			d.selection, err = client.SelectModel(ctx, options, func(model *client.Model) (float64, error) {
				return b.workload.Clients[d.clientIndex].Phases[0].Train.ComputeLoss(b.flattenModel(model)), nil
			})
			if err == nil && d.selection.Source == client.SourceServed {
				d.newModelCount++
			}
			return err
		})
	}
	return group.Wait()
}

func (b *benchmark) printResults(run *simulate.Run, clientCounts map[string]int) {
	fmt.Println("community\tclients\ttraining loss\tinference-only loss\tdifference\tinitial loss\tin the client's group\tnew models")
	names := slices.Sorted(maps.Keys(b.devices))
	slices.SortStableFunc(names, func(left, right string) int { return cmp.Compare(clientCounts[right], clientCounts[left]) })
	for _, name := range names {
		var trainingLoss, inferenceLoss, initialLoss, sameGroupShare, newModelCount float64
		weight := 1 / float64(len(b.devices[name]))
		for _, d := range b.devices[name] {
			test := b.workload.Clients[d.clientIndex].Phases[0].Test
			trainingLoss += weight * run.Scores[d.clientIndex].Loss
			inferenceLoss += weight * test.ComputeLoss(b.flattenModel(d.selection.Model))
			initialLoss += weight * test.ComputeLoss(b.workload.InitialParameters)
			if newModelCount += weight * float64(d.newModelCount); d.selection.Group == run.FinalGroups[d.clientIndex] {
				sameGroupShare += weight
			}
		}
		fmt.Printf("%s\t%d\t%.3f\t%.3f\t%+.3f\t%.3f\t%.0f%%\t%.1f\n",
			name, clientCounts[name], trainingLoss, inferenceLoss,
			inferenceLoss-trainingLoss, initialLoss, 100*sameGroupShare, newModelCount)
	}
}
