// Command basemodel measures how many clients keep their group when the vocabulary and the shape of the base model change.
//
// It replays a workload directory on a cluster of three processes. It then replays the same clients with
// another vocabulary in a task that inherits the groups, and kills the leader halfway.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

const (
	secondsPerHour = 3600
	// maxSmallClientCount is the size up to which a community counts as small.
	maxSmallClientCount = 100
)

var (
	executable     = flag.String("acfl", "bin/acfl", "the acfl binary")
	directory      = flag.String("workload", "", "the workload directory")
	seed           = flag.Uint64("seed", 1, "random seed of the models and the new vocabulary")
	vocabularySize = flag.Int("vocabulary-size", 384, "token count of the new vocabulary")
	durationHours  = flag.Float64("hours", 48, "simulated duration of each replay")
	delayHours     = flag.Float64("delay-hours", 0, "simulated time before which no small community uses the new task")
	epochSeconds   = flag.Float64("epoch-seconds", 900, "simulated time between flushes")
	predecessor    = flag.String("from", api.DefaultTaskName, "the new task's predecessor; if empty, the groups form again")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	oldWorkload, oldErr := workload.Read(*directory, *seed)
	newWorkload, newErr := workload.ReadRetokenized(*directory, *seed+1, *vocabularySize)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	communities := map[string][]int{}
	getCommunity := func(index int) string { return oldWorkload.Clients[index].Phases[0].Community }
	for index, simulated := range oldWorkload.Clients {
		if simulated.Behavior == workload.Honest && len(simulated.Phases) == 1 {
			communities[getCommunity(index)] = append(communities[getCommunity(index)], index)
		}
	}
	newWorkload.Trace = slices.DeleteFunc(newWorkload.Trace, func(row workload.CheckIn) bool {
		return len(communities[getCommunity(row.Client)]) <= maxSmallClientCount && row.FetchSeconds < *delayHours*secondsPerHour
	})
	cluster, err := localcluster.Start(ctx, localcluster.Options{NodeCount: 3, Executable: *executable})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	before, err := replayTask(ctx, oldWorkload, simulate.ClusterOptions{Endpoints: cluster.GetEndpoints()}, nil)
	if err != nil {
		return err
	}
	isLeaderKilled := false
	options := simulate.ClusterOptions{Endpoints: api.FormatTaskURLs(cluster.GetEndpoints(), "successor"), Predecessor: *predecessor}
	after, err := replayTask(ctx, newWorkload, options, func(progress simulate.Progress) error {
		if isLeaderKilled || progress.AtSeconds < progress.DurationSeconds/2 {
			return nil
		}
		isLeaderKilled = true
		return restartLeader(ctx, cluster)
	})
	if err == nil {
		printResults(communities, before, after)
	}
	return err
}

func replayTask(
	ctx context.Context, w *workload.Workload, options simulate.ClusterOptions, onEpoch func(simulate.Progress) error,
) (*simulate.Run, error) {
	w.Trace = slices.DeleteFunc(w.Trace, func(row workload.CheckIn) bool {
		return max(row.FetchSeconds, row.UploadSeconds) > *durationHours*secondsPerHour
	})
	population, err := simulate.NewPopulation(ctx, w)
	if err != nil {
		return nil, err
	}
	backend, err := simulate.ConnectCluster(ctx, w, options)
	if err != nil {
		return nil, err
	}
	defer backend.Close()
	return simulate.Replay(ctx, population, backend, simulate.ReplayOptions{EpochSeconds: *epochSeconds, OnEpoch: onEpoch})
}

func restartLeader(ctx context.Context, cluster *localcluster.Cluster) error {
	admin, err := client.NewAdmin(client.Options{Endpoints: cluster.GetEndpoints()}, "")
	if err != nil {
		return err
	}
	defer admin.Close()
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	return errors.Join(cluster.Kill(status.LeaderID), cluster.Restart(status.LeaderID))
}

func printResults(communities map[string][]int, before, after *simulate.Run) {
	fmt.Println("community\tclients\tsame group ID\town group before\town group after\tfinal loss")
	hadOwnGroup, hasOwnGroup := findOwnGroupClients(communities, before), findOwnGroupClients(communities, after)
	printRow := func(name string, clients []int) {
		countClients := func(isCounted func(int) bool) int {
			return len(clients) - len(slices.DeleteFunc(slices.Clone(clients), isCounted))
		}
		var lossSum float64
		for _, index := range clients {
			lossSum += after.Scores[index].Loss
		}
		fmt.Printf("%s\t%d\t%d\t%d\t%d\t%.3f\n", name, len(clients),
			countClients(func(index int) bool { return before.FinalGroups[index] == after.FinalGroups[index] }),
			countClients(func(index int) bool { return hadOwnGroup[index] }),
			countClients(func(index int) bool { return hasOwnGroup[index] }), lossSum/float64(len(clients)))
	}
	var smallClients, allClients []int
	for _, name := range slices.Sorted(maps.Keys(communities)) {
		printRow(name, communities[name])
		if allClients = append(allClients, communities[name]...); len(communities[name]) <= maxSmallClientCount {
			smallClients = append(smallClients, communities[name]...)
		}
	}
	printRow("small", smallClients)
	printRow("all", allClients)
	fmt.Printf("groups: %d, then %d; updates: %d acknowledged, %d applied\n",
		before.LiveGroupCount, after.LiveGroupCount, after.AcknowledgedCount, after.AppliedCount)
	for _, event := range after.Events {
		fmt.Printf("hour %.1f: %s\n", event.TaskTimeSeconds/secondsPerHour, event.Description)
	}
}

// findOwnGroupClients returns the clients whose community is the majority of their final group.
func findOwnGroupClients(communities map[string][]int, run *simulate.Run) map[int]bool {
	groupSizes, hasOwnGroup := map[uint64]int{}, map[int]bool{}
	for _, index := range slices.Concat(slices.Collect(maps.Values(communities))...) {
		groupSizes[run.FinalGroups[index]]++
	}
	for _, clients := range communities {
		counts := map[uint64]int{}
		for _, index := range clients {
			counts[run.FinalGroups[index]]++
		}
		for _, index := range clients {
			hasOwnGroup[index] = 2*counts[run.FinalGroups[index]] > groupSizes[run.FinalGroups[index]]
		}
	}
	return hasOwnGroup
}
