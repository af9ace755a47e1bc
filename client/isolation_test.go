package client

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
)

func clearParameters(parameters Parameters) {
	for _, values := range parameters {
		clear(values)
	}
}

func TestRoundSharesNoMemoryWithApplication(t *testing.T) {
	const config, scalar = `{"steps":3}`, "température"
	runWithHarness(t, Options{Encoding: api.EncodingF32}, func(h *harness) {
		h.fake.AccessState(func(state *fakecluster.State) { state.ClientConfig, state.SettingsVersion = []byte(config), 1 })
		initial, local := h.cluster.GetReference().Parameters, h.cluster.GetReference().Parameters
		var lastTrained Parameters
		round := require.Value(h.newClient(nil).RunRound(h.Context(), Trainer{
			ComputeGradient: func(Parameters) (Parameters, error) { return h.newUpdate().Delta, nil },
			Train: func(parameters Parameters, clientConfig json.RawMessage) (int, error) {
				clear(clientConfig)
				parameters[scalar][0]++
				lastTrained = parameters
				return 1, nil
			},
			Evaluate: func(parameters Parameters) (float32, error) {
				clearParameters(parameters)
				clearParameters(lastTrained)
				return 1, nil
			},
			LocalModel: local,
		}))
		require.True(h, reflect.DeepEqual(round.Best, initial) && reflect.DeepEqual(local, initial),
			"Evaluate changed Round.Best or LocalModel")
		clearParameters(round.Best)
		require.True(h, reflect.DeepEqual(round.Assignment.Parameters, initial), "Round.Best shares the memory of Assignment.Parameters")
		require.True(h, string(round.Assignment.ClientConfig) == config, "Train changed Assignment.ClientConfig")

		clear(round.Assignment.ClientConfig)
		schema := h.cluster.GetTask()
		clear(schema.ClientConfig)
		clear(schema.Tensors)
		next := h.checkIn(h.newClient(nil))
		require.True(h, string(next.ClientConfig) == config, "ClientConfig = %q, expected %s", next.ClientConfig, config)
		assertNear(h.T, next.Parameters[scalar], []float32{initial[scalar][0] + 1}, 1e-5)
	})
}
