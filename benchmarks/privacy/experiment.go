package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/inprocess"
)

// experiment is the run of one method.
type experiment struct {
	method      string
	population  *simulate.Population
	communities []community
}

func (e experiment) selectPrivacy() *api.PrivacyOptions {
	if e.method == methodPlain {
		return nil
	}
	return &api.PrivacyOptions{Epsilon: *epsilon, WindowSeconds: windowSeconds, ClipNorm: selectClipNorm(e.population.Workload)}
}

func (e experiment) isCohortMember(client int) bool {
	return e.method == methodPrivate && (client%*cohortStride == 0 || slices.Contains(e.communities[len(e.communities)-1].clients, client))
}

func (e experiment) configureGrouping(settings *grouping.Config) {
	if e.method == methodGlobal {
		settings.InitialSeeds = 1
	}
}

func (e experiment) runInProcess(ctx context.Context) error {
	options := inprocess.Options{
		Config: grouping.DefaultConfig(), InitialParameters: e.population.Workload.InitialParameters,
		Layout: engine.GetLayout(e.population.Task),
		Seed:   *seed, IsCohortMember: e.isCohortMember,
	}
	e.configureGrouping(&options.Config)
	if selected := e.selectPrivacy(); selected != nil {
		options.Privacy = privacy.NewMechanism(*selected)
	}
	return e.replayTrace(ctx, inprocess.New(options))
}

func (e experiment) runOnCluster(ctx context.Context) error {
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		NodeCount: *nodeCount, Secure: true, Executable: *executable, Configure: func(node *config.Config) {
			e.configureGrouping(&node.Grouping)
		},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	backend, err := simulate.ConnectCluster(ctx, e.population.Workload, simulate.ClusterOptions{
		Endpoints: cluster.GetEndpoints(), Credentials: cluster.Credentials,
		RetryLog: os.Stderr, Privacy: e.selectPrivacy(), IsCohortMember: e.isCohortMember,
	})
	if err != nil {
		return err
	}
	defer backend.Close()
	// The task time leads the trace by this margin, so that an election, during which it stops, moves no window's end into the next epoch.
	const margin = epochSeconds / 2 * time.Second
	if err := e.replayTrace(ctx, &alignedBackend{backend, time.Now().Add(margin)}); err != nil {
		return err
	}
	status, err := backend.GetStatus(ctx)
	if status.Privacy != nil {
		fmt.Printf("spent epsilon %.3f, with the open window %d\n", status.Privacy.SpentEpsilon, status.Privacy.Window)
	}
	return err
}

// alignedBackend deducts the wall time, which a cluster's task time also counts, so that its windows stay those of the trace.
type alignedBackend struct {
	simulate.Backend
	lastFlushTime time.Time
}

func (b *alignedBackend) Flush(ctx context.Context, advanceSeconds float64) error {
	deductedSeconds := min(time.Since(b.lastFlushTime).Truncate(time.Second).Seconds(), advanceSeconds)
	b.lastFlushTime = b.lastFlushTime.Add(time.Duration(deductedSeconds) * time.Second)
	return b.Backend.Flush(ctx, advanceSeconds-deductedSeconds)
}

func (e experiment) replayTrace(ctx context.Context, backend simulate.Backend) error {
	initial, err := e.measureLosses(ctx, backend, 0)
	if err != nil {
		return err
	}
	reportLosses := func(progress simulate.Progress) (err error) {
		if int(progress.AtSeconds)%reportSeconds == 0 {
			_, err = e.measureLosses(ctx, backend, progress.AtSeconds)
		}
		return err
	}
	run, err := simulate.Replay(ctx, e.population, backend, simulate.ReplayOptions{
		EpochSeconds: epochSeconds, UncheckedShare: 1, OnEpoch: reportLosses,
	})
	if err != nil {
		return err
	}
	if run.AcknowledgedCount != run.AppliedCount {
		return fmt.Errorf("%d updates were acknowledged, but %d applied", run.AcknowledgedCount, run.AppliedCount)
	}
	fmt.Printf("%d updates were acknowledged and applied in %v\n", run.AppliedCount, run.ReplayTime.Round(time.Second))
	// These epochs close the last window, and release each parent before its children.
	for range len(e.communities) {
		if err := backend.Flush(ctx, epochSeconds); err != nil {
			return err
		}
	}
	final, err := e.measureLosses(ctx, backend, e.population.Workload.ComputeDuration())
	if err != nil {
		return err
	}
	return writeResult(e.method, result{Initial: initial, Final: final})
}

// measureLosses also prints them. A dialect's second loss is that under its language's model.
func (e experiment) measureLosses(ctx context.Context, backend simulate.Backend, atSeconds float64) (losses []communityLoss, _ error) {
	fmt.Printf("%s day %4.1f", e.method, atSeconds/(24*3600))
	models := map[string][]float32{}
	for _, c := range e.communities {
		clients, loss := c.clients[:min(len(c.clients), scoredClientCount)], communityLoss{Name: c.name}
		for _, client := range clients {
			assignment, err := backend.CheckIn(ctx, e.population.NewCheckIn(client, atSeconds))
			if err != nil {
				return nil, err
			}
			test := e.population.Workload.Clients[client].Phases[0].Test
			models[c.name] = assignment.Parameters
			loss.Served += test.ComputeLoss(assignment.Parameters) / float64(len(clients))
			if c.parentName != "" {
				loss.Parent += test.ComputeLoss(models[c.parentName]) / float64(len(clients))
			}
		}
		losses = append(losses, loss)
		if fmt.Printf("  %s %.4f", c.name, loss.Served); c.parentName != "" {
			fmt.Printf(" (%.4f)", loss.Parent)
		}
	}
	groups, err := backend.ListGroups(ctx)
	fmt.Printf("  %d groups\n", len(groups.Groups))
	return losses, err
}
