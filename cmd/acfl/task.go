package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

func newTaskCommand() *cobra.Command {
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
	basePath := flags.String("external", "", "safetensors `checkpoint` with the frozen tensors that the app ships; the task records only their digests")
	graphPath := flags.String("graph", "", "ONNX `file` from acfl.torch.export_graph, with which clients train without Python")
	flags.StringToStringVar(&options.Aliases, "alias", nil, "tied weights, as `ALIAS=TENSOR`")
	statistics := flags.StringToString("statistic", nil, "running statistics beyond those of PyTorch, Keras and Flax, as `TENSOR=KIND`; KIND is mean, variance or none")
	flags.IntVar(&options.SignatureSize, "signature-size", 0, fmt.Sprintf("element `count` of a signature (default %d)", task.DefaultSignatureSize))
	clientConfig := flags.String("client-config", "", "`JSON` that clients receive with the task, or @FILE")
	var privacy api.PrivacyOptions
	flags.Float64Var(&privacy.ClipNorm, "privacy-clip-norm", 0, "make the task differentially private, and clip each delta to this `norm`")
	flags.Float64Var(&privacy.Epsilon, "privacy-epsilon", 0, "a private task's `epsilon` for any 30 days (default 3.3)")
	flags.Uint64Var(&privacy.WindowSeconds, "privacy-window-s", 0, "`seconds` between a private task's releases (default 21600)")
	predecessor := flags.String("from", "", "inherit the groups, events and settings of the task with this `name`")
	hasAudit := flags.Bool("audit", false, "keep a working model for each group, from which an admin can compute single updates")
	defineOperatorCommand(create, func(call operatorCall) (created api.Task, err error) {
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
	show := defineOperatorCommand(&cobra.Command{Use: "show", Short: "Show the task and its tensors"},
		func(call operatorCall) (api.Task, error) { return call.admin.GetTask(call.ctx) }, printTask)
	list := defineOperatorCommand(&cobra.Command{Use: "list", Short: "List the cluster's tasks"},
		func(call operatorCall) (api.TaskList, error) { return call.admin.ListTasks(call.ctx) }, printTaskList)
	return newParentCommand("task", "Create, show, list, compare, end or delete tasks",
		create, show, list, newTaskCompareCommand(), newTaskEndCommand(), newTaskDeleteCommand())
}

func newTaskEndCommand() *cobra.Command {
	command := defineOperation(&cobra.Command{
		Use:   "end NAME",
		Short: "Refuse a task's check-ins and new updates, and keep its data",
		Long: `Refuse a task's check-ins and new updates with task_ended. Acknowledged updates are still applied, and its data stays.
"acfl settings set ended=false --task NAME" reverses it.`,
	}, func(operatorCall) (api.Operation, error) { return buildSettingsOperation([]string{"ended=true"}) })
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if err := api.ValidateTaskName(arguments[0]); err != nil {
			return err
		}
		return command.Flags().Set("task", arguments[0])
	}
	return command
}

func newTaskDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a named task with its models, updates, clients and events",
		Long:  `Delete a named task with its models, updates, clients and events. Only a backup can restore it.`,
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion")
	return defineOperatorCommand(command, func(call operatorCall) (map[string]string, error) {
		name := call.arguments[0]
		if !*isConfirmed {
			return nil, fmt.Errorf("deleting task %q destroys its models and cannot be undone; pass --yes to confirm", name)
		}
		return map[string]string{"deleted": name}, call.admin.DeleteTask(call.ctx, name)
	}, func(output io.Writer, result map[string]string) {
		fmt.Fprintf(output, "Task %q is deleted\n", result["deleted"])
	})
}

// listTasks returns nothing for a node of release 0.2.0, which has only the default task.
func (call operatorCall) listTasks() ([]api.TaskSummary, error) {
	list, err := call.admin.ListTasks(call.ctx)
	if client.HasCode(err, api.CodeNotFound) {
		return nil, nil
	}
	return list.Tasks, err
}

func printTaskList(output io.Writer, list api.TaskList) {
	fmt.Fprintln(output, "NAME\tSTATE\tID\tVERSION\tUPDATES\tCLIENTS\tGROUPS")
	for _, t := range list.Tasks {
		state := "training"
		if t.TaskID == "" {
			state = "no model"
		} else if t.StalledEpoch != 0 {
			state = "stalled"
		} else if t.Ended {
			state = "ended"
		} else if t.TransitionGroupCount > 0 {
			state = "in transition"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%d\t%d\t%d\n", t.Name, state, cmp.Or(t.TaskID, "-"), t.Version, t.AcceptedUpdateCount, t.ClientCount, t.GroupCount)
	}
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
	if privacy := overrides.Privacy; privacy != nil && json.Unmarshal([]byte(file.Metadata[api.MetadataTaskOptions]), &stored) == nil && stored.Privacy != nil {
		overrides.Privacy = &api.PrivacyOptions{
			Epsilon: cmp.Or(privacy.Epsilon, stored.Privacy.Epsilon), WindowSeconds: cmp.Or(privacy.WindowSeconds, stored.Privacy.WindowSeconds),
			ClipNorm: cmp.Or(privacy.ClipNorm, stored.Privacy.ClipNorm),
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

func printTask(output io.Writer, schema api.Task) {
	fmt.Fprintf(output, "Task %s: %d trainable parameters, signature size %d\n", schema.TaskID, schema.ParameterCount, schema.SignatureSize)
	if schema.Privacy != nil {
		fmt.Fprintf(output, "Privacy: %s\n", describePrivacy(*schema.Privacy))
	}
	if schema.Graph != nil {
		fmt.Fprintf(output, "Graph: %d bytes, SHA-256 %s\n", schema.Graph.ByteCount, schema.Graph.SHA256)
	}
	fmt.Fprintln(output, "TENSOR\tDTYPE\tSHAPE\tTRAINABLE\tALIASES\tSTATISTIC\tEXTERNAL")
	for _, t := range schema.Tensors {
		fmt.Fprintf(output, "%q\t%s\t%v\t%t\t%q\t%s\t%.16s\n",
			t.Name, t.DType, t.Shape, t.Trainable, t.Aliases, cmp.Or(t.Statistic, api.StatisticNone), cmp.Or(t.SHA256, "-"))
	}
}
