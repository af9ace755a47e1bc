// Command deferral measures the CPU time that a cluster spends on a deferred check-in, beyond that of an idle cluster.
// Each request has a token that no node has seen, and uses an open connection. journal/overload.md has the results.
//
//	go build -o bin/acfl ./cmd/acfl && go run ./benchmarks/deferral -acfl bin/acfl
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/tools/localcluster"
)

var (
	executable = flag.String("acfl", "bin/acfl", "the acfl binary")
	nodeCount  = flag.Int("nodes", 12, "node count")
	rate       = flag.Float64("rate", 1333, "check-ins a second")
	duration   = flag.Duration("duration", 10*time.Second, "measured time, with and without load")
)

func main() {
	flag.Parse()
	if err := runExperiment(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runExperiment(ctx context.Context) (err error) {
	cluster, err := localcluster.Start(ctx, localcluster.Options{NodeCount: *nodeCount, Secure: true, Executable: *executable})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	taskID, err := createDeferringTask(ctx, cluster)
	if err != nil {
		return err
	}
	idleSeconds, err := measureCPUSeconds(cluster, func() error { time.Sleep(*duration); return nil })
	if err != nil {
		return err
	}
	count := int(*rate * duration.Seconds())
	loadedSeconds, err := measureCPUSeconds(cluster, func() error { return sendCheckIns(cluster, taskID, count) })
	fmt.Printf("idle: %.2f cores; a deferred check-in: %.3f ms\n",
		idleSeconds/duration.Seconds(), 1000*(loadedSeconds-idleSeconds)/float64(count))
	return err
}

func createDeferringTask(ctx context.Context, cluster *localcluster.Cluster) (taskID string, _ error) {
	options := client.Options{Endpoints: cluster.GetEndpoints(), RootCAs: cluster.Credentials.RootCAs}
	admin, err := client.NewAdmin(options, cluster.Credentials.AdminToken)
	if err != nil {
		return "", err
	}
	defer admin.Close()
	body, err := client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"weight": make([]float32, 1000)}})
	if err != nil {
		return "", err
	}
	task, err := admin.CreateTask(ctx, body)
	if err == nil {
		_, err = admin.Operate(ctx, api.Operation{Type: api.EventSettings, Settings: []byte(`{"traffic_share":0}`)})
	}
	return task.TaskID, err
}

func measureCPUSeconds(cluster *localcluster.Cluster, run func() error) (seconds float64, err error) {
	addCPUSeconds := func(sign float64) error {
		for _, node := range cluster.GetNodes() {
			process, err := procfs.NewProc(node.PID)
			if err != nil {
				return err
			}
			stat, err := process.Stat()
			if err != nil {
				return err
			}
			seconds += sign * stat.CPUTime()
		}
		return nil
	}
	err = errors.Join(addCPUSeconds(-1), run(), addCPUSeconds(1))
	return seconds, err
}

// sendCheckIns has Poisson arrivals, each at a random node.
func sendCheckIns(cluster *localcluster.Cluster, taskID string, count int) error {
	transport, endpoints := client.NewTransport(cluster.Credentials.RootCAs), cluster.GetEndpoints()
	var sending errgroup.Group
	sendTime := time.Now()
	for index := range count {
		sendTime = sendTime.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		time.Sleep(time.Until(sendTime))
		sending.Go(func() error {
			clientID := fmt.Sprint("client-", index)
			token, tokenErr := cluster.Credentials.IssueClientToken(clientID)
			request, err := http.NewRequest(http.MethodPost, endpoints[rand.N(len(endpoints))]+"/v1/clients/"+clientID+"/checkins", nil)
			if err = errors.Join(err, tokenErr); err != nil {
				return err
			}
			request.Header = http.Header{"Authorization": {"Bearer " + token}, api.HeaderTask: {taskID}, api.HeaderAsk: {api.HeaderTrue}}
			reply, err := transport.RoundTrip(request)
			if err != nil {
				return err
			}
			if reply.Header.Get(api.HeaderDeferral) == "" {
				err = fmt.Errorf("got status %d without a deferral", reply.StatusCode)
			}
			return errors.Join(err, reply.Body.Close())
		})
	}
	return sending.Wait()
}
