// Command example trains a two-parameter model on simulated devices with the Go client.
//
// Start a new cluster, then pass it the URL of any node:
//
//	acfl cluster up
//	go run ./client/example http://127.0.0.1:7400
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
)

// A served model advances once grouping.min_release_clients (default 5) devices have contributed to it.
const deviceCount, roundCount = 20, 4

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: example NODE_URL")
	}
	if err := trainDevices(context.Background(), os.Args[1], os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// newTrainer returns the trainer of a device whose loss is half the squared distance from "mean" to data.
func newTrainer(data []float32) client.Trainer {
	return client.Trainer{
		ComputeGradient: func(reference client.Parameters) (client.Parameters, error) {
			mean := reference["mean"]
			return client.Parameters{"mean": {mean[0] - data[0], mean[1] - data[1]}}, nil
		},
		Train: func(parameters client.Parameters, _ json.RawMessage) (exampleCount int, err error) {
			for index, value := range data {
				parameters["mean"][index] -= 0.5 * (parameters["mean"][index] - value)
			}
			return 1, nil
		},
		ComputeLoss: func(parameters client.Parameters) (float32, error) {
			x, y := parameters["mean"][0]-data[0], parameters["mean"][1]-data[1]
			return (x*x + y*y) / 2, nil
		},
	}
}

func trainDevices(ctx context.Context, url string, output io.Writer) error {
	options := client.Options{Endpoints: []string{url}}

	// The operator creates the task once. A local cluster needs no token.
	admin, err := client.NewAdmin(options, "")
	if err != nil {
		return err
	}
	defer admin.Close()
	taskFile, err := client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"mean": {0, 0}}})
	if err != nil {
		return err
	}
	if _, err := admin.CreateTask(ctx, taskFile); err != nil {
		return err
	}

	cluster, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	// A real device passes ClientOptions.Store, to survive crashes.
	devices := make([]*client.Client, deviceCount)
	for index := range devices {
		if devices[index], err = cluster.NewClient(fmt.Sprint("device-", index), client.ClientOptions{}); err != nil {
			return err
		}
	}

	data := []float32{8, -4}
	for roundIndex := range roundCount {
		var deployed []float32
		for _, device := range devices {
			round, err := device.RunRound(ctx, newTrainer(data))
			if err != nil {
				return err
			}
			deployed = round.Best["mean"]
		}
		fmt.Fprintf(output, "round %d: deployed %.1f, data %.1f\n", roundIndex+1, deployed, data)
		// Without a flush, the cluster publishes new models every epoch_interval.
		if _, err := admin.Flush(ctx, api.FlushRequest{}); err != nil {
			return err
		}
	}
	return nil
}
