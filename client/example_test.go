package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http/httptest"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/bench/fakecluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// The model is one number, and a client's loss is half its squared distance to the client's data.
func Example() {
	ctx := context.Background()
	server := httptest.NewServer(fakecluster.New()) // In place of the URLs that "acfl cluster up" prints.
	defer server.Close()
	options := client.Options{Endpoints: []string{server.URL}}

	admin := must(client.NewAdmin(options, ""))
	defer admin.Close()
	must(admin.CreateTask(ctx, must(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"mean": {0}}}))))

	cluster := must(client.Connect(ctx, options))
	defer cluster.Close()
	device := must(cluster.NewClient("user-17", client.ClientOptions{}))
	const data = 8
	for range 3 {
		round := must(device.RunRound(ctx, client.Trainer{
			ComputeGradient: func(reference client.Parameters) (client.Parameters, error) {
				return client.Parameters{"mean": {reference["mean"][0] - data}}, nil
			},
			Train: func(parameters client.Parameters, _ json.RawMessage) (exampleCount int, err error) {
				parameters["mean"][0] -= 0.5 * (parameters["mean"][0] - data)
				return 1, nil
			},
		}))
		fmt.Printf("update %d started from %.1f\n", round.Receipt.Sequence, round.Assignment.Parameters["mean"][0])
	}
	// Output:
	// update 1 started from 0.0
	// update 2 started from 4.0
	// update 3 started from 6.0
}
