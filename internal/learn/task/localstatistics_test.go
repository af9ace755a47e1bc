package task

import (
	"encoding/json"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestTaskNeedsLocalStatisticsOnlyIfItFreezesThoseOfALayerThatTrains(t *testing.T) {
	const names = `["norm.running_mean","norm.running_var"]`
	for name, test := range map[string]struct {
		key, text                      string
		variance                       float32
		isIndexed, isPrivate, expected bool
	}{
		"tracked":                  {key: api.MetadataTrackedStatistics, text: names, variance: 2, expected: true},
		"layer in evaluation mode": {key: api.MetadataTrackedStatistics, text: "[]", variance: 1},
		"shared":                   {key: api.MetadataSharedStatistics, text: names, variance: 1},
		"shared and private":       {key: api.MetadataSharedStatistics, text: names, variance: 2, isPrivate: true, expected: true},
		"never estimated":          {key: "other", variance: 1, expected: true},
		"never estimated, indexed": {key: "other", variance: 1, isIndexed: true, expected: true},
		"pre-trained":              {key: "other", variance: 2},
		"malformed metadata":       {key: api.MetadataTrackedStatistics, text: "{", variance: 2},
	} {
		options := api.TaskOptions{Frozen: []string{"norm.running_mean", "norm.running_var"}}
		if test.isIndexed {
			options.Frozen = []string{"3", "4"}
		}
		if test.isPrivate {
			options.Privacy = &api.PrivacyOptions{ClipNorm: 1}
		}
		builder := tensor.Builder{Metadata: map[string]string{
			api.MetadataTaskOptions: string(require.Value(json.Marshal(options))), test.key: test.text,
		}}
		builder.AddFloats("weight", []int{2}, []float32{1, 1}, tensor.F32)
		builder.AddFloats(options.Frozen[0], []int{2}, []float32{0, 0}, tensor.F32)
		builder.AddFloats(options.Frozen[1], []int{2}, []float32{1, test.variance}, tensor.F32)
		_, definition, err := ParseNew(builder.Encode())
		require.NoError(t, err)
		actual := require.Value(Parse(definition)).NeedsLocalStatistics
		require.True(t, actual == test.expected, "%s: NeedsLocalStatistics is %t, expected %t", name, actual, test.expected)
	}
}
