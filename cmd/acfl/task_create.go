package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

func newTaskCreateCommand() *cobra.Command {
	create := &cobra.Command{
		Use:   "create MODEL_FILE",
		Short: "Create a task from an initial model in safetensors format",
		Long: `Create a task from an initial model in safetensors format: the default task, or the one that --task names.
MODEL_FILE can also be the index of a sharded checkpoint, or a directory with one checkpoint.
If the task exists, the same model again succeeds, and a different one is refused.
The flags override the options in the file's metadata.
With --from, the model is a new base model for the groups of another task, which keeps serving its own clients.
acfl.torch.encode_task (Python), client.EncodeTask (Go) and "acfl model export" write such a file.`,
	}
	var options api.TaskOptions
	flags := create.Flags()
	flags.StringSliceVar(&options.Frozen, "frozen", nil, "`names` of tensors that are served but not trained")
	basePath := flags.String("external", "",
		"safetensors `checkpoint` with the frozen tensors that the app ships; the task records only their digests")
	graphPath := flags.String("graph", "", "ONNX `file` from acfl.torch.export_graph, with which clients train without Python")
	flags.StringToStringVar(&options.Aliases, "alias", nil, "tied weights, as `ALIAS=TENSOR`")
	statistics := flags.StringToString("statistic", nil,
		"running statistics beyond those of PyTorch, Keras and Flax, as `TENSOR=KIND`; KIND is mean, variance or none")
	flags.IntVar(&options.SignatureSize, "signature-size", 0,
		fmt.Sprintf("element `count` of a signature (default %d)", task.DefaultSignatureSize))
	clientConfig := flags.String("client-config", "", "`JSON` that clients receive with the task, or @FILE")
	var privacy api.PrivacyOptions
	flags.Float64Var(&privacy.ClipNorm, "privacy-clip-norm", 0, "make the task differentially private, and clip each delta to this `norm`")
	flags.Float64Var(&privacy.Epsilon, "privacy-epsilon", 0, "a private task's `epsilon` for any 30 days (default 3.3)")
	flags.Uint64Var(&privacy.WindowSeconds, "privacy-window-s", 0, "`seconds` between a private task's releases (default 21600)")
	predecessor := flags.String("from", "", "inherit the groups, events and settings of the task with this `name`")
	hasAudit := flags.Bool("audit", false, "keep a working model for each group, from which an admin can compute single updates")
	return defineOperatorCommand(create, func(call operatorCall) (created api.Task, err error) {
		options.Statistics = map[string]api.Statistic{}
		for name, kind := range *statistics {
			options.Statistics[name] = api.Statistic(kind)
		}
		if flags.Changed("privacy-clip-norm") || flags.Changed("privacy-epsilon") || flags.Changed("privacy-window-s") {
			options.Privacy = &privacy
		}
		if flags.Changed("privacy-epsilon") && privacy.Epsilon == 0 {
			return created, errors.New("--privacy-epsilon is 0; expected a positive value")
		}
		if *clientConfig != "" {
			if options.ClientConfig, err = readJSONArgument(*clientConfig); err != nil {
				return created, fmt.Errorf("--client-config: %w", err)
			}
		}
		file, err := task.ReadCheckpoint(call.arguments[0])
		if err != nil {
			return created, err
		}
		if flags.Changed("external") {
			if options.External, err = extractExternalTensors(file, *basePath, flags.Changed("graph")); err != nil {
				return created, fmt.Errorf("--external: %w", err)
			}
		}
		if flags.Changed("graph") {
			if err := replaceGraph(file, *graphPath); err != nil {
				return created, fmt.Errorf("--graph: %w", err)
			}
		}
		body, err := overrideTaskOptions(file, options)
		if err != nil {
			return created, fmt.Errorf("%s: %w", call.arguments[0], err)
		}
		var createOptions []api.CreateOption
		if *hasAudit {
			createOptions = append(createOptions, api.WithAudit)
		}
		if flags.Changed("from") {
			return call.admin.CreateSuccessor(call.ctx, body, *predecessor, createOptions...)
		}
		return call.admin.CreateTask(call.ctx, body, createOptions...)
	}, printTask)
}

// extractExternalTensors describes the tensors of the checkpoint at basePath, and removes their copies from model.
func extractExternalTensors(model *tensor.File, basePath string, addsGraph bool) (map[string]api.ExternalTensor, error) {
	base, err := task.ReadCheckpoint(basePath)
	if err != nil {
		return nil, err
	}
	// With an unrelated checkpoint, the real base would stay trainable. A node compares a graph's inputs with the tensors.
	if _, hasGraph := model.FindTensor(api.GraphTensor); !hasGraph && !addsGraph && !hasTensorOfBase(model, base) {
		return nil, fmt.Errorf("the model has no tensor with a name of %s; "+
			"pass its own base, or add --graph if the model's file holds only adapters", basePath)
	}
	descriptions := map[string]api.ExternalTensor{}
	for _, source := range base.Tensors {
		descriptions[source.Name] = task.DescribeExternal(source)
		if stored, isStored := model.FindTensor(source.Name); isStored {
			if err := task.VerifyExternal(stored, descriptions[source.Name]); err != nil {
				return nil, fmt.Errorf("the model differs from %s: %w", basePath, err)
			}
		}
	}
	model.Tensors = slices.DeleteFunc(model.Tensors, func(t tensor.Tensor) bool { return descriptions[t.Name].SHA256 != "" })
	// The base's metadata names its tied weights.
	metadata := maps.Clone(base.Metadata)
	maps.DeleteFunc(metadata, func(_, target string) bool { return descriptions[target].SHA256 == "" })
	if len(metadata) > 0 {
		maps.Copy(metadata, model.Metadata)
		model.Metadata = metadata
	}
	return descriptions, nil
}

// hasTensorOfBase reports whether model stores or describes a tensor with a name of base.
func hasTensorOfBase(model, base *tensor.File) bool {
	var options api.TaskOptions
	_ = json.Unmarshal([]byte(model.Metadata[api.MetadataTaskOptions]), &options) // overrideTaskOptions reports its errors.
	return slices.ContainsFunc(base.Tensors, func(t tensor.Tensor) bool {
		_, isStored := model.FindTensor(t.Name)
		return isStored || options.External[t.Name].SHA256 != ""
	})
}

func replaceGraph(model *tensor.File, graphPath string) error {
	graph, err := os.ReadFile(graphPath)
	if err != nil {
		return err
	}
	model.Tensors = slices.DeleteFunc(model.Tensors, func(t tensor.Tensor) bool { return t.Name == api.GraphTensor })
	model.Tensors = append(model.Tensors, task.NewGraphTensor(graph))
	return nil
}

// overrideTaskOptions encodes file with the non-zero fields of overrides in its metadata.
func overrideTaskOptions(file *tensor.File, overrides api.TaskOptions) ([]byte, error) {
	// A flag for one privacy option must not reset the file's epsilon to the default.
	var stored api.TaskOptions
	if privacy := overrides.Privacy; privacy != nil &&
		json.Unmarshal([]byte(file.Metadata[api.MetadataTaskOptions]), &stored) == nil && stored.Privacy != nil {
		overrides.Privacy = &api.PrivacyOptions{
			Epsilon:       cmp.Or(privacy.Epsilon, stored.Privacy.Epsilon),
			WindowSeconds: cmp.Or(privacy.WindowSeconds, stored.Privacy.WindowSeconds),
			ClipNorm:      cmp.Or(privacy.ClipNorm, stored.Privacy.ClipNorm),
		}
	}
	// An explicit list of frozen tensors has no exceptions.
	if len(overrides.Frozen) > 0 {
		delete(file.Metadata, api.MetadataSharedStatistics)
	}
	encodedOverrides, err := json.Marshal(overrides)
	if err != nil {
		return nil, err
	}
	options := map[string]json.RawMessage{}
	for _, layer := range []string{cmp.Or(file.Metadata[api.MetadataTaskOptions], "{}"), string(encodedOverrides)} {
		if err := json.Unmarshal([]byte(layer), &options); err != nil {
			return nil, fmt.Errorf("metadata %q: %w", api.MetadataTaskOptions, err)
		}
	}
	encoded, err := json.Marshal(options)
	if err != nil {
		return nil, err
	}
	return task.EncodeWithOptions(file, encoded), nil
}
