package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/tools/publish"
)

// publishPollInterval bounds the time for which a watched directory keeps a withdrawn model.
const publishPollInterval = 10 * time.Second

func newModelPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish DIRECTORY",
		Short: "Write the groups' models and a manifest for a static host",
		Long: `Write the groups' models and a manifest for any static host or CDN, from which devices that do not train select a model.
The files are public, so a model is written only after grouping.min_publication_clients further clients have trained it.
Keep one directory for each task, and copy that to other hosts, the manifest last.`,
	}
	flags := command.Flags()
	isWatching := flags.Bool("watch", false, "keep running; new groups and rollbacks are published within 10 s")
	interval := flags.Duration("interval", time.Hour, "with --watch, the time between two replacements of the published models")
	retention := flags.Duration("retention", 3*time.Hour, "time for which a replaced file stays, for cached manifests and slow downloads")
	encoding := flags.String("encoding", string(api.EncodingI8), "`type` of the tensors: f32, f16, bf16 or i8")
	return defineOperatorCommand(command, func(call operatorCall) (publish.Result, error) {
		if *interval <= 0 || *retention < 0 {
			return publish.Result{}, fmt.Errorf("--interval is %v and --retention %v, expected positive durations", *interval, *retention)
		}
		if isURL(call.arguments[0]) {
			return publish.Result{}, fmt.Errorf("DIRECTORY is %q, expected a local path; publish there and copy the files, the manifest last",
				call.arguments[0])
		}
		publisher, err := publish.Open(call.admin, publish.Options{
			Directory: call.arguments[0], Encoding: api.Encoding(*encoding), Retention: *retention,
		})
		if err != nil {
			return publish.Result{}, err
		}
		defer publisher.Close()
		if *isWatching {
			return call.watchModels(publisher, *interval)
		}
		return publisher.Publish(call.ctx, true)
	}, printPublication)
}

// watchModels logs to standard error, and outlasts an outage. It returns the last result once it is interrupted.
func (call operatorCall) watchModels(publisher *publish.Publisher, interval time.Duration) (last publish.Result, _ error) {
	var replacedAt time.Time
	for log := call.command.ErrOrStderr(); ; {
		startedAt := time.Now()
		isDue := startedAt.Sub(replacedAt) >= interval
		result, err := publisher.Publish(call.ctx, isDue)
		if errors.Is(err, publish.ErrOtherTask) || client.HasCode(err, api.CodeUnauthenticated) || client.HasCode(err, api.CodeForbidden) {
			return last, err
		}
		if err != nil && call.ctx.Err() == nil {
			fmt.Fprintf(log, "%s %v\n", startedAt.Format(time.RFC3339), err)
		}
		if result.IsChanged {
			fmt.Fprint(log, startedAt.Format(time.RFC3339), " ")
			printPublication(log, result)
		}
		if hasManifest := result.Sequence != 0; hasManifest {
			if last = result; isDue {
				replacedAt = startedAt
			}
		}
		if !syncutil.Sleep(call.ctx, min(interval, publishPollInterval)) {
			return last, nil
		}
	}
}

func printPublication(output io.Writer, result publish.Result) {
	fmt.Fprintf(output, "Manifest %d has the models of %d groups, of which %d are new",
		result.Sequence, result.GroupCount, len(result.UpdatedGroups))
	if count := len(result.WithheldGroups); count > 0 {
		fmt.Fprintf(output, "; %d groups await grouping.min_publication_clients further clients", count)
	}
	fmt.Fprintln(output)
}
