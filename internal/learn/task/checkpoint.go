package task

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/acfl/acfl/internal/base/textfile"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// The file names of Hugging Face's libraries. A variant has the index model.safetensors.index.fp16.json.
var (
	indexNamePattern = regexp.MustCompile(`\.index(\.[^.]+)?\.json$`)
	shardNamePattern = regexp.MustCompile(`-\d{5}-of-(\d{5})\.`)
)

// The first bytes of the two formats of torch.save.
const (
	zipPrefix    = "PK\x03\x04"
	picklePrefix = "\x80\x02\x8a\x0a"
)

// ReadCheckpoint returns the whole model at path, which is a safetensors file, the index of a sharded checkpoint,
// or a directory with one of them. It refuses a single shard.
func ReadCheckpoint(path string) (*tensor.File, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		if path, err = findCheckpoint(path); err != nil {
			return nil, err
		}
	}
	if strings.HasSuffix(path, ".json") {
		return readShards(path)
	}
	if match := shardNamePattern.FindStringSubmatch(filepath.Base(path)); match != nil && match[1] != "00001" {
		return nil, fmt.Errorf("%s is one shard of a model; pass its index, such as model.safetensors.index.json, or its directory", path)
	}
	return readSafetensors(path)
}

// findCheckpoint returns the only index or unsharded safetensors file of directory.
func findCheckpoint(directory string) (string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return "", err
	}
	var names []string
	for _, entry := range entries {
		name := entry.Name()
		isIndex := indexNamePattern.MatchString(name) && strings.Contains(name, ".safetensors.")
		if isIndex || strings.HasSuffix(name, ".safetensors") && !shardNamePattern.MatchString(name) {
			names = append(names, name)
		}
	}
	if len(names) != 1 {
		return "", fmt.Errorf("%s has the safetensors checkpoints %q, expected one model or one index", directory, names)
	}
	return filepath.Join(directory, names[0]), nil
}

// readShards combines the tensors and the metadata of the files that the index names.
func readShards(indexPath string) (*tensor.File, error) {
	body, err := textfile.Read(indexPath)
	if err != nil {
		return nil, err
	}
	var index struct {
		Metadata  map[string]any    `json:"metadata"`
		WeightMap map[string]string `json:"weight_map"`
	}
	if err := json.Unmarshal(body, &index); err != nil || len(index.WeightMap) == 0 {
		return nil, fmt.Errorf("%s is no checkpoint index, since it lacks a valid weight_map", indexPath)
	}
	model := &tensor.File{Metadata: map[string]string{}}
	// huggingface_hub records tied weights here.
	for key, value := range index.Metadata {
		if text, isText := value.(string); isText {
			model.Metadata[key] = text
		}
	}
	shardsByTensor, totalBytes := map[string]string{}, 0
	for _, shardName := range slices.Compact(slices.Sorted(maps.Values(index.WeightMap))) {
		if !filepath.IsLocal(shardName) {
			return nil, fmt.Errorf("%s names the shard %q, which is outside its directory", indexPath, shardName)
		}
		shard, err := readSafetensors(filepath.Join(filepath.Dir(indexPath), shardName))
		if err != nil {
			return nil, err
		}
		for _, t := range shard.Tensors {
			if other, found := shardsByTensor[t.Name]; found {
				return nil, fmt.Errorf("%s: tensor %q is in both %s and %s", indexPath, t.Name, other, shardName)
			}
			shardsByTensor[t.Name], totalBytes = shardName, totalBytes+len(t.Data)
		}
		if totalBytes > MaxTaskBytes {
			return nil, fmt.Errorf("%s: the model exceeds the limit of %d bytes", indexPath, MaxTaskBytes)
		}
		model.Tensors = append(model.Tensors, shard.Tensors...)
		maps.Copy(model.Metadata, shard.Metadata)
	}
	for _, name := range slices.Sorted(maps.Keys(index.WeightMap)) {
		if _, found := shardsByTensor[name]; !found {
			return nil, fmt.Errorf("%s: shard %s lacks tensor %q", indexPath, index.WeightMap[name], name)
		}
	}
	slices.SortFunc(model.Tensors, func(a, b tensor.Tensor) int { return strings.Compare(a.Name, b.Name) })
	return model, nil
}

func readSafetensors(path string) (*tensor.File, error) {
	body, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(body, []byte(zipPrefix)) || bytes.HasPrefix(body, []byte(picklePrefix)) {
		return nil, fmt.Errorf("%s is a ZIP or pickle file, as from torch.save; write the model with safetensors.torch.save_model", path)
	}
	file, err := tensor.Parse(body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}
