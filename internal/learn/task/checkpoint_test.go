package task

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	firstShard  = "model-00001-of-00002.safetensors"
	secondShard = "model-00002-of-00002.safetensors"
	indexName   = "model.safetensors.index.json"
	validIndex  = `{"metadata": {"total_size": 8, "tied": "a"}, "weight_map": {"b": "` + firstShard + `", "a": "` + secondShard + `"}}`
)

func encodeShard(names ...string) string {
	builder := tensor.Builder{Metadata: map[string]string{"format": "flax"}}
	for _, name := range names {
		builder.AddFloats(name, []int{1}, []float32{1}, tensor.F32)
	}
	return string(builder.Encode())
}

// writeCheckpoint writes a sharded checkpoint with changed files, and returns its directory. An empty file is omitted.
func writeCheckpoint(t *testing.T, changedFiles map[string]string) string {
	directory := t.TempDir()
	files := map[string]string{firstShard: encodeShard("b"), secondShard: encodeShard("a"), indexName: validIndex, "config.json": "{}"}
	maps.Copy(files, changedFiles)
	for name, content := range files {
		if content != "" {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
	}
	return directory
}

func TestShardedCheckpointIsOneTask(t *testing.T) {
	variant := map[string]string{indexName: "", "model.safetensors.index.fp16.json": validIndex}
	withByteOrderMark := map[string]string{indexName: "\ufeff" + validIndex + "\r\n"}
	for _, path := range []string{
		writeCheckpoint(t, nil), filepath.Join(writeCheckpoint(t, nil), indexName), writeCheckpoint(t, variant), writeCheckpoint(t, withByteOrderMark),
	} {
		created, _, err := ParseNew(EncodeWithOptions(require.Value(ReadCheckpoint(path)), []byte("{}")))
		require.NoError(t, err)
		require.True(t, created.ParameterCount == 2 && len(created.Tensors[0].Aliases) == 1 && created.Format == "flax",
			"%s gives the tensors %+v and the format %q", path, created.Tensors, created.Format)
	}
}

func TestIncompleteCheckpointIsRefused(t *testing.T) {
	for _, test := range []struct {
		argument, expected string
		files              map[string]string
	}{
		{firstShard, "is one shard", nil},
		{"config.json", "weight_map", nil},
		{".", "expected one model", map[string]string{indexName: ""}},
		{".", "expected one model", map[string]string{"model.safetensors": encodeShard("a")}},
		{".", secondShard, map[string]string{secondShard: ""}},
		{".", "truncated", map[string]string{secondShard: encodeShard("a")[:20]}},
		{".", `lacks tensor "a"`, map[string]string{secondShard: encodeShard("c")}},
		{".", `"b" is in both`, map[string]string{secondShard: encodeShard("a", "b")}},
		{".", "outside its directory", map[string]string{indexName: `{"weight_map": {"a": "../a"}}`}},
		{"model.pt", "torch.save", map[string]string{"model.pt": zipPrefix + "archive"}},
	} {
		_, err := ReadCheckpoint(filepath.Join(writeCheckpoint(t, test.files), test.argument))
		require.True(t, err != nil && strings.Contains(err.Error(), test.expected), "the error is %v, expected %q", err, test.expected)
	}
}

func TestComplexTensorMustBeFrozen(t *testing.T) {
	file := require.Value(tensor.Parse([]byte(encodeShard("a"))))
	file.Tensors = append(file.Tensors, tensor.Tensor{Name: "spectrum", DType: "C64", Shape: []int{1}, Data: make([]byte, 8)})
	_, _, err := ParseNew(EncodeWithOptions(file, []byte("{}")))
	require.True(t, err != nil && strings.Contains(err.Error(), `"spectrum" is complex`), "the error is %v", err)
	_, _, err = ParseNew(EncodeWithOptions(file, []byte(`{"frozen": ["spectrum"]}`)))
	require.NoError(t, err)
}
