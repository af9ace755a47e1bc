package task

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func encodeModelWithMetadata(metadata map[string]string) []byte {
	builder := tensor.Builder{Metadata: metadata}
	builder.AddFloats("embedding.weight", []int{2}, []float32{1, 2}, tensor.F32)
	return builder.Encode()
}

func TestNewTaskKeepsTiedWeightsOfSaveModel(t *testing.T) {
	body := encodeModelWithMetadata(map[string]string{
		"format": "pt", "output.weight": "embedding.weight", api.MetadataTaskOptions: `{"aliases":{"other":"embedding.weight"}}`,
	})
	created, definition, err := ParseNew(body)
	require.NoError(t, err)
	if aliases := created.Tensors[0].Aliases; !slices.Equal(aliases, []string{"other", "output.weight"}) {
		t.Errorf("aliases = %q, expected other and output.weight", aliases)
	}
	if id := require.Value(Parse(definition)).ID; id != created.ID {
		t.Errorf("the stored definition has ID %s, expected %s", id, created.ID)
	}
	if aliases := require.Value(Parse(body)).Tensors[0].Aliases; len(aliases) != 1 {
		t.Errorf("Parse returned aliases %q, which changes the ID of a task that was stored with this body", aliases)
	}
}

func TestInvalidClientConfigIsRefusedOnlyInNewTask(t *testing.T) {
	body := encodeModelWithMetadata(map[string]string{api.MetadataTaskOptions: `{"client_config":{"learning_rate":"0.5"}}`})
	if _, _, err := ParseNew(body); err == nil || !strings.Contains(err.Error(), "invalid_metadata: client_config.learning_rate") {
		t.Errorf("error = %v, expected invalid_metadata for learning_rate", err)
	}
	require.Value(Parse(body))
}

func TestClientConfigValidation(t *testing.T) {
	const previous = `{"lr": 0.1, "optimizer": {"nesterov": true}, "limit": null, "epoch_count": "2"}`
	for config, expected := range map[string]string{
		`{"learning_rate": 1e-3, "epoch_count": 2}`:            "",
		`{"lr": 1, "optimizer": null, "limit": 3, "new": "a"}`: "",
		`[1]`:                                  "",
		`{"learning_rate": null}`:              "learning_rate is null",
		`{"learning_rate": -1}`:                "learning_rate is -1",
		`{"learning_rate": 1e999}`:             "learning_rate is 1e999",
		`{"epoch_count": 2.0}`:                 "epoch_count is 2.0",
		`{"epoch_count": 0}`:                   "epoch_count is 0",
		`{"lr": "0.5"}`:                        `"client_config.lr" has type string`,
		`{"optimizer": {"nesterov": "false"}}`: `"client_config.optimizer.nesterov" has type string`,
	} {
		err := ValidateClientConfig([]byte(config), []byte(previous))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", config, err, expected)
		}
	}
}

func TestOnlyALargeNewTaskRoundsItsScales(t *testing.T) {
	for length, isRounded := range map[int]bool{minRoundedParameterCount: true, 1000: false} {
		var builder tensor.Builder
		scales := tensor.DrawNormal(rand.New(rand.NewPCG(1, 1)), length, 1)
		builder.AddFloats("w", []int{length}, scales, tensor.F32)
		builder.AddFloats(api.SignatureScalePrefix+"w", []int{length}, scales, tensor.F32)
		body := builder.Encode()
		created, definition, err := ParseNew(body)
		require.NoError(t, err)
		// Release 0.2.0 stored body itself.
		stored := require.Value(Parse(body))
		if !slices.Equal(stored.signatureScales, scales) || !slices.Equal(created.InitialParameters, scales) {
			t.Errorf("%d parameters: a stored task's scales or a new task's parameters changed", length)
		}
		if share := tensor.SquaredDistance(created.signatureScales, scales) / tensor.Dot(scales, scales); (share > 0) != isRounded || share > 1e-5 {
			t.Errorf("%d parameters: the scales have a relative squared error of %v", length, share)
		}
		repeated, _, err := ParseNew(definition)
		require.NoError(t, err)
		if repeated.ID != created.ID || !created.MatchesID(stored.ID) || !created.MatchesID(require.Value(Parse(definition)).ID) || created.MatchesID("other") {
			t.Errorf("%d parameters: the task must match exactly its rounded and unrounded definitions", length)
		}
	}
}

func TestSharedStatisticsAreAveragedWhenPossible(t *testing.T) {
	const frozen = `"frozen":["norm.running_var"]`
	for name, test := range map[string]struct {
		options        string
		variance       float32
		statisticCount int
	}{
		"ordinary task":  {frozen, 1, 1},
		"private task":   {frozen + `,"privacy":{"clip_norm":1}`, 1, 0},
		"large variance": {frozen, 2 * MaxStatisticValue, 0},
	} {
		builder := tensor.Builder{Metadata: map[string]string{
			api.MetadataTaskOptions: "{" + test.options + "}", api.MetadataSharedStatistics: `["norm.running_var"]`,
		}}
		builder.AddFloats("norm.running_var", []int{1}, []float32{test.variance}, tensor.F32)
		builder.AddFloats("norm.weight", []int{1}, []float32{1}, tensor.F32)
		body := builder.Encode()
		created, definition, err := ParseNew(body)
		require.NoError(t, err)
		if len(created.Statistics) != test.statisticCount {
			t.Errorf("%s: statistics = %v, expected %d", name, created.Statistics, test.statisticCount)
		}
		if id := require.Value(Parse(definition)).ID; id != created.ID {
			t.Errorf("%s: the stored definition has ID %s, expected %s", name, id, created.ID)
		}
		if stored := require.Value(Parse(body)); len(stored.Statistics) > 0 || !created.MatchesID(stored.ID) {
			t.Errorf("%s: the body does not match the stored task with frozen statistics", name)
		}
	}
}
