package task

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestNumericMetadataIsNoAlias(t *testing.T) {
	encodeModel := func(metadata map[string]string) []byte {
		builder := tensor.Builder{Metadata: metadata}
		builder.AddFloats("1", []int{2}, []float32{1, 2}, tensor.F32)
		return builder.Encode()
	}
	// Tensor 2 is a tied entry of a ParameterList.
	created, _, err := ParseNew(encodeModel(map[string]string{"version": "1", "2": "1"}))
	require.NoError(t, err)
	require.True(t, slices.Equal(created.Tensors[0].Aliases, []string{"2"}), "aliases = %q, expected only 2", created.Tensors[0].Aliases)

	// Release 0.3.0 stored this definition for the same body.
	stored := require.Value(Parse(encodeModel(map[string]string{"version": "1", "2": "1", api.MetadataTaskOptions: `{"aliases":{"2":"1","version":"1"}}`})))
	require.True(t, len(stored.Tensors[0].Aliases) == 2, "the stored task has aliases %q, expected 2 and version", stored.Tensors[0].Aliases)
	require.True(t, created.MatchesID(stored.ID), "the body no longer matches the task that it created")
}

func TestNestedClientConfigAllocatesLinearly(t *testing.T) {
	const depth = 2000
	config := []byte(strings.Repeat(`{"section":`, depth) + "1e999" + strings.Repeat("}", depth))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, ValidateClientConfig(config, config))
	runtime.ReadMemStats(&after)
	allocatedBytes := after.TotalAlloc - before.TotalAlloc
	require.True(t, allocatedBytes < 4096*depth, "%d levels allocated %d bytes", depth, allocatedBytes)
	err := ValidateClientConfig([]byte(strings.Replace(string(config), "1e999", "true", 1)), config)
	require.True(t, err != nil, "a changed type at depth %d was accepted", depth)
}
