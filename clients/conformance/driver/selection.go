package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

func readExternalTensors() map[string]client.Tensor {
	if path := os.Getenv("EXTERNAL_TENSORS"); path != "" {
		return require.Value(client.DecodeTensors(require.Value(os.ReadFile(path))))
	}
	return nil
}

func sumBytes(data []byte) (sum int) {
	for _, value := range data {
		sum += int(value)
	}
	return sum
}

func sumFrozenBytes(model *client.Model) (sum int) {
	for _, t := range model.Frozen {
		sum += sumBytes(t.Data)
	}
	return sum
}

// selectModel runs the commands select and selected.
func selectModel(ctx context.Context, command string) (_ string, err error) {
	common := getOptions()
	options := client.SelectOptions{
		StateDirectory: filepath.Join(os.Args[3], "published"), Locale: "de-CH",
		ExternalTensors: common.ExternalTensors, RootCAs: common.RootCAs,
	}
	var selection *client.Selection
	var target float64
	callCount := 0
	if command == "selected" {
		selection, err = client.LoadSelectedModel(options)
	} else {
		initialFactor := 1.0
		_, _ = fmt.Sscanf(command, "select %s %g %g", &options.BaseURL, &target, &initialFactor) // The last is optional.
		selection, err = client.SelectModel(ctx, options, func(model *client.Model) (float64, error) {
			callCount++
			value := float64(model.Parameters["w"][0])
			if value == 0 {
				return initialFactor * (1 + math.Abs(target)), nil
			}
			return 1 + math.Abs(value-target), nil
		})
	}
	if selection == nil {
		return "selected none", err
	}
	return fmt.Sprintf("selected %s %d %.2f %d %d",
		selection.Source, selection.Group, selection.Parameters["w"][0], callCount, sumFrozenBytes(selection.Model)), err
}
