// Command admission measures what slow and flooding clients cost the others.
// It starts its own secure cluster on loopback, runs `acfl bench` against all three nodes,
// and points the misbehaving clients at node 1. journal/admission.md has the results.
//
//	go build -o bin/acfl ./cmd/acfl && go run ./benchmarks/admission -acfl bin/acfl -scenario flood
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/acfl/acfl/internal/tools/localcluster"
)

var (
	executable   = flag.String("acfl", "bin/acfl", "the acfl binary")
	scenarioName = flag.String("scenario", "none", "none, stalled-headers, stalled-bodies, slow or flood")
	checkInRate  = flag.Int("rate", 150, "check-ins a second of the ordinary clients")
	duration     = flag.Duration("duration", 15*time.Second, "measured time")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := runExperiment(ctx); err != nil {
		log.Fatal(err)
	}
}

func runExperiment(ctx context.Context) (err error) {
	selected, ok := scenarios[*scenarioName]
	if !ok {
		return fmt.Errorf("unknown scenario %q", *scenarioName)
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{NodeCount: 3, Secure: true, Executable: *executable})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	node := cluster.GetNodes()[0]
	load := &disturbance{
		scenario: selected, address: strings.TrimPrefix(node.URL, "https://"), credentials: cluster.Credentials, replyCounts: map[int]int{},
	}
	loadCtx, stopLoad := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for index := range selected.connectionCount {
		clients.Go(func() { load.runConnection(loadCtx, index) })
	}
	report, err := runBench(ctx, cluster)
	stopLoad()
	clients.Wait()
	if err != nil {
		return err
	}
	process, err := procfs.NewProc(node.PID)
	if err != nil {
		return err
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	fmt.Printf("%s: ordinary clients %+v; node 1 used %.1f s of CPU and at most %d MiB; replies to the others %v\n",
		*scenarioName, report, stat.CPUTime(), status.VmHWM>>20, load.replyCounts)
	return errors.Join(statErr, statusErr)
}

type benchReport struct {
	P50Milliseconds   float64 `json:"ack_p50_ms"`
	P99Milliseconds   float64 `json:"ack_p99_ms"`
	AcknowledgedCount int     `json:"acknowledged_count"`
	RefusedCount      int     `json:"refused_count"`
}

// runBench fails unless the benchmark's own verification passes. Its warm-up covers the ramp of the disturbance.
func runBench(ctx context.Context, cluster *localcluster.Cluster) (report benchReport, err error) {
	path := filepath.Join(cluster.Directory, "report.json")
	bench := exec.CommandContext(ctx, *executable, "bench", "--operator-dir", cluster.GetOperatorDirectory(), "--encoding", "f32",
		"--rate", fmt.Sprint(*checkInRate), "--warm-up", (rampDuration + 2*time.Second).String(),
		"--duration", duration.String(), "--report", path)
	if output, err := bench.CombinedOutput(); err != nil {
		return report, fmt.Errorf("acfl bench: %w\n%s", err, output)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return report, err
	}
	err = json.Unmarshal(content, &report)
	return report, err
}
