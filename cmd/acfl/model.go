package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

type exportResult struct {
	File string `json:"file"`
	// Group is the successor if the requested group was merged or retired.
	Group   uint64 `json:"group"`
	Version uint64 `json:"version"`
}

func newModelCommand() *cobra.Command {
	export := &cobra.Command{
		Use:   "export GROUP FILE",
		Short: "Write the model of a group, or of its successor, as float32 safetensors",
		Long: `Write the model of a group, or of its successor, as float32 safetensors. The metadata holds the task's
frozen tensors, aliases, signature size, client_config and privacy options, so that "acfl task create FILE" keeps them.
Of an external tensor it holds only the digest. The task's graph is a separate file; see --graph.
If FILE is -, the model goes to standard output and the result to standard error.`,
	}
	working := export.Flags().Bool("working", false,
		"export the plain sum of all applied updates; the task must have been created with --audit")
	graphPath := export.Flags().String("graph", "", "also write the task's gradient graph to this `file`")
	defineOperatorCommand(export, func(call operatorCall) (exportResult, error) {
		group, err := call.resolveGroup("GROUP", call.arguments[0])
		if err != nil {
			return exportResult{}, err
		}
		download := call.admin.ExportModel
		if *working {
			download = call.admin.ExportWorkingModel
		}
		model, err := download(call.ctx, group)
		if err != nil {
			return exportResult{}, err
		}
		schema, err := call.admin.GetTask(call.ctx)
		if err != nil {
			return exportResult{}, err
		}
		if export.Flags().Changed("graph") {
			if err := call.exportGraph(*graphPath); err != nil {
				return exportResult{}, err
			}
		}
		file, err := tensor.Parse(model.Body)
		if err != nil {
			return exportResult{}, err
		}
		// Accelerate refuses metadata without a format, and takes a file without metadata for PyTorch's.
		file.Metadata = map[string]string{api.MetadataFormat: cmp.Or(schema.Format, "pt")}
		body, err := overrideTaskOptions(file, getTaskOptions(schema))
		if err != nil {
			return exportResult{}, err
		}
		return exportResult{
				File: call.arguments[1], Group: model.Group, Version: model.Version,
			}, call.writeFile(call.arguments[1], func(file io.Writer) error {
				_, err := file.Write(body)
				return err
			})
	}, func(output io.Writer, result exportResult) {
		fmt.Fprintf(output, "Wrote group %d at version %d to %s\n", result.Group, result.Version, result.File)
	})
	return newParentCommand("model", "Export a group's model, or publish all to a static host", export, newModelPublishCommand())
}

func (call operatorCall) exportGraph(path string) error {
	graph, err := call.admin.ExportGraph(call.ctx)
	if err != nil {
		return err
	}
	return call.writeFile(path, func(file io.Writer) error {
		_, err := file.Write(graph)
		return err
	})
}

// getTaskOptions returns the options that give a new task the same schema.
func getTaskOptions(schema api.Task) api.TaskOptions {
	options := api.TaskOptions{
		Aliases: map[string]string{}, SignatureSize: schema.SignatureSize, ClientConfig: schema.ClientConfig, Privacy: schema.Privacy,
	}
	options.Statistics = task.ListStatisticOverrides(schema.Tensors)
	options.External = map[string]api.ExternalTensor{}
	for _, t := range schema.Tensors {
		if t.IsExternal() {
			options.External[t.Name] = t.GetExternal()
		} else if !t.Trainable {
			options.Frozen = append(options.Frozen, t.Name)
		}
		for _, alias := range t.Aliases {
			options.Aliases[alias] = t.Name
		}
	}
	return options
}
