// Command driver runs the Go client for package conformance, which describes its protocol.
package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

type driver struct {
	cluster    *client.Cluster
	device     *client.Client
	signature  []float32
	assignment *client.Assignment
	// clockOffset is added to the system's time.
	clockOffset time.Duration
}

var attributes = map[string]string{"app_version": "5.2.1", "device_class": "a+b%é"}

func main() {
	var d driver
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		reply, err := d.runCommand(context.Background(), lines.Text())
		if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.NextUploadSeconds > 0 {
			reply = fmt.Sprint("deferred ", problem.NextUploadSeconds)
		} else if err != nil {
			reply = fmt.Sprintf("error %q", err)
		}
		fmt.Println(reply)
	}
}

func getStore() client.FileStore { return client.FileStore{Path: filepath.Join(os.Args[3], "state")} }

func getOptions() client.Options {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(require.Value(os.ReadFile(os.Args[4])))
	return client.Options{
		Endpoints:       strings.Split(os.Args[1], ","),
		Task:            os.Args[10],
		RootCAs:         roots,
		Token:           func(context.Context) (string, error) { return string(require.Value(os.ReadFile(os.Args[5]))), nil },
		Encoding:        api.Encoding(os.Args[6]),
		AttemptTimeout:  require.Value(time.ParseDuration(os.Args[7] + "ms")),
		RetryTimeout:    require.Value(time.ParseDuration(os.Args[8] + "ms")),
		CacheDirectory:  os.Args[3],
		UseModelURLs:    os.Args[9] == "true",
		ExternalTensors: readExternalTensors(),
	}
}

func (d *driver) createClient(ctx context.Context) error {
	cluster, err := client.Connect(ctx, getOptions())
	if err != nil {
		return err
	}
	d.cluster, d.signature = cluster, require.Value(cluster.ComputeSignature(cluster.GetReference().Parameters))
	d.device, err = cluster.NewClient(os.Args[2], client.ClientOptions{
		Locale: "de-CH", Store: getStore(), Attributes: attributes, Now: func() time.Time { return time.Now().Add(d.clockOffset) },
	})
	return err
}

func (d *driver) runCommand(ctx context.Context, command string) (_ string, err error) {
	if command == "deployed" {
		state, err := getStore().LoadState()
		if state.Deployed == nil {
			return "deployed none", err
		}
		return fmt.Sprint("deployed ", state.Deployed.Parameters["w"][0]), nil
	}
	if strings.HasPrefix(command, "select") {
		return selectModel(ctx, command)
	}
	if tokenCount, found := strings.CutPrefix(command, "measure "); found {
		return measureRound(ctx, require.Value(strconv.Atoi(tokenCount)))
	}
	if d.device == nil {
		if err := d.createClient(ctx); err != nil {
			return "", err
		}
	}
	switch name, argument, _ := strings.Cut(command, " "); name {
	case "evaluate":
		callsBeforeNaN := require.Value(strconv.Atoi(argument))
		d.assignment, err = d.device.CheckInAndEvaluate(ctx, d.signature, func(parameters client.Parameters) (float32, error) {
			defer clear(parameters["w"])
			if callsBeforeNaN--; callsBeforeNaN == -1 {
				return float32(math.NaN()), nil
			}
			return parameters["w"][0], nil
		})
		if err != nil {
			return "", err
		}
		return fmt.Sprint("training ", d.assignment.TrainingParameters["w"][0]), nil
	case "check_in":
		if d.assignment, err = d.device.CheckIn(ctx, d.signature); err != nil {
			return "", err
		}
		fallthrough
	case "served":
		sum := 0.0
		for _, value := range d.assignment.Parameters["w"] {
			sum += math.Abs(float64(value))
		}
		return fmt.Sprint("model ", d.assignment.Version, sum), nil
	case "round":
		var step float32
		var size int
		_, _ = fmt.Sscan(argument, &step, &size) // Both are optional.
		round, err := d.device.RunRound(ctx, client.Trainer{
			ComputeGradient: func(reference client.Parameters) (client.Parameters, error) {
				if size > 0 && (len(reference["w"]) != size || strings.Contains(string(d.cluster.GetTask().ClientConfig), "unsupported")) {
					return nil, errors.New("unsupported task")
				}
				return reference, nil
			},
			Train: func(parameters client.Parameters, _ json.RawMessage) (int, error) {
				parameters["w"][0] += step
				return 1, nil
			},
			Evaluate: func(client.Parameters) (float32, error) { return float32(math.NaN()), nil },
		})
		if err != nil {
			return "", err
		}
		return fmt.Sprint("round ", round.Receipt.Sequence, round.Assignment.NextUploadDelay.Seconds()), nil
	case "frozen":
		return fmt.Sprint("frozen ", sumFrozenBytes(d.cluster.GetReference())), nil
	case "graph":
		graph, err := d.cluster.GetGraph(ctx)
		return fmt.Sprint("graph ", sumBytes(graph)), err
	case "paced":
		return d.runPacedRound(ctx, argument)
	case "clock":
		d.clockOffset, err = time.ParseDuration(argument + "s")
		return "ok", err
	case "tasks":
		tasks, err := client.ListClientTasks(ctx, getOptions(), os.Args[2], attributes)
		for _, task := range tasks {
			name += " " + task.Name
		}
		return name, err
	case "decide":
		return d.decideModel(ctx, argument)
	case "resume":
		receipt, err := d.device.Resume(ctx)
		if receipt == nil {
			return "empty", err
		}
		return fmt.Sprint("receipt ", receipt.Sequence), nil
	}
	var step, loss float32
	require.Value(fmt.Sscanf(command, "upload %g %g", &step, &loss))
	trained := d.assignment.TrainingParameters
	for index := range trained["w"] {
		trained["w"][index] += step
	}
	receipt, err := d.device.Upload(ctx, d.assignment, client.Update{
		Trained: trained, Signature: d.signature, ExampleCount: 1, ServedLoss: &loss,
	})
	// An assignment permits one update, and the scenarios must not depend on a check-in before each.
	if err == nil || !strings.Contains(err.Error(), "outbox") {
		d.assignment.Sequence++
	}
	return fmt.Sprint("receipt ", receipt.Sequence), err
}

// decideModel runs a round whose losses are 1 plus the distance from the first value of "w" to a target.
func (d *driver) decideModel(ctx context.Context, argument string) (string, error) {
	var target, step float64
	heldOutTarget := math.NaN()
	_, _ = fmt.Sscan(argument, &target, &step, &heldOutTarget) // The last is optional.
	newLossFunction := func(target float64) client.EvaluateFunc {
		return func(parameters client.Parameters) (float32, error) {
			return float32(1 + math.Abs(float64(parameters["w"][0])-target)), nil
		}
	}
	round, err := d.device.RunRound(ctx, client.Trainer{
		ComputeGradient: func(reference client.Parameters) (client.Parameters, error) { return reference, nil },
		Train: func(parameters client.Parameters, _ json.RawMessage) (int, error) {
			parameters["w"][0] += float32(step)
			return 1, nil
		},
		ComputeLoss: newLossFunction(target),
		Evaluate:    newLossFunction(heldOutTarget),
	})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("deployed %s %v", round.BestSource, round.Best["w"][0]), nil
}

func (d *driver) runPacedRound(ctx context.Context, argument string) (string, error) {
	var failure, metric string
	var sum float64
	require.Value(fmt.Sscan(argument, &failure, &metric, &sum))
	callCounts := map[string]int{}
	recordCall := func(callback string) error {
		if callCounts[callback]++; callback == failure {
			return errors.New("injected")
		}
		return nil
	}
	train := func(parameters client.Parameters, _ json.RawMessage) (int, error) {
		parameters["w"][0]++
		return 1, recordCall("training")
	}
	round, err := d.device.RunRound(ctx, client.Trainer{
		ComputeGradient: func(reference client.Parameters) (client.Parameters, error) {
			if failure == "no_data" {
				reference = nil
			}
			return reference, recordCall("signature")
		},
		Train: train, TrainLocal: train,
		Evaluate: func(parameters client.Parameters) (float32, error) {
			return 1 + max(parameters["w"][0], -parameters["w"][0]), recordCall("evaluation")
		},
		ComputeMetrics: func(client.Parameters) (map[string]api.MetricValue, error) {
			return map[string]api.MetricValue{metric: {Sum: sum, Count: 4}}, recordCall("metrics")
		},
	})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("paced %d %.0f %s %s %d %d %d; %v",
		round.Receipt.Sequence, round.Assignment.NextUploadDelay.Seconds(), cmp.Or(round.Assignment.Deferral, "none"), round.BestSource,
		callCounts["signature"], callCounts["training"], callCounts["metrics"], cmp.Or(round.MetricsError, errors.New(""))), nil
}
