package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/textfile"
)

func newSettingsCommand() *cobra.Command {
	get := defineOperatorCommand(&cobra.Command{Use: "get", Short: "Show the settings"},
		func(call operatorCall) (settingsResult, error) {
			settings, err := call.admin.GetSettings(call.ctx)
			if err != nil {
				return settingsResult{}, err
			}
			result := settingsResult{Settings: settings}
			return result, json.Unmarshal(settings.Grouping, &result.grouping)
		}, printSettings)
	set := defineOperation(&cobra.Command{
		Use:   "set KEY=VALUE...",
		Short: "Change settings, as one ordered event",
		Long:  "Change settings, as one ordered event. VALUE is JSON, or @FILE for a file of JSON.\nclient_config is replaced as a whole.",
		Example: `  acfl settings set grouping.min_release_clients=10
  acfl settings set client_config='{"learning_rate": 0.05}'
  acfl settings set client_config=@client.json`,
	}, func(call operatorCall) (api.Operation, error) { return buildSettingsOperation(call.arguments) })
	newSwitch := func(use, short, assignment string) *cobra.Command {
		return defineOperation(&cobra.Command{Use: use, Short: short}, func(operatorCall) (api.Operation, error) {
			return buildSettingsOperation([]string{assignment})
		})
	}
	return newParentCommand("settings", "Show or change the settings of the running task", get, set,
		newSwitch("pause", "Pause the reviewer's merges, splits and retirements; training continues", "reviewer_paused=true"),
		newSwitch("resume", "Resume the reviewer", "reviewer_paused=false"))
}

type settingsResult struct {
	api.Settings
	grouping map[string]json.RawMessage
}

// printSettings uses the keys that "settings set" takes.
func printSettings(output io.Writer, result settingsResult) {
	fmt.Fprintf(output, "client_config\t%s\nreviewer_paused\t%t\nended\t%t\n", result.ClientConfig, result.ReviewerPaused, result.Ended)
	fmt.Fprintf(output, "audit\t%t\n", result.Audit)
	fmt.Fprintf(output, "quota.max_check_ins_per_second\t%g\n", result.Quota.MaxCheckInsPerSecond)
	fmt.Fprintf(output, "quota.max_updates_per_second\t%g\n", result.Quota.MaxUpdatesPerSecond)
	fmt.Fprintf(output, "pacing.min_upload_interval_s\t%g\n", result.Pacing.MinUploadIntervalSeconds)
	fmt.Fprintf(output, "pacing.max_group_updates_per_hour\t%g\n", result.Pacing.MaxGroupUpdatesPerHour)
	fmt.Fprintf(output, "traffic_share\t%g\ntraffic_offset\t%g\n", result.TrafficShare, result.TrafficOffset)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	// Decoded JSON encodes again.
	fmt.Fprint(output, "eligibility\t")
	_ = encoder.Encode(result.Eligibility)
	fmt.Fprint(output, "metrics\t")
	_ = encoder.Encode(result.Metrics)
	for _, key := range slices.Sorted(maps.Keys(result.grouping)) {
		fmt.Fprintf(output, "grouping.%s\t%s\n", key, result.grouping[key])
	}
}

// buildSettingsOperation turns KEY=VALUE assignments into a partial settings object. The cluster validates the keys.
func buildSettingsOperation(assignments []string) (api.Operation, error) {
	patch, sections := map[string]any{}, map[string]map[string]any{}
	for _, assignment := range assignments {
		key, text, found := strings.Cut(assignment, "=")
		if !found {
			return api.Operation{}, fmt.Errorf("expected KEY=VALUE, got %q", assignment)
		}
		value, err := readJSONArgument(text)
		if err != nil {
			return api.Operation{}, fmt.Errorf("%s: %w", key, err)
		}
		if section, name, isNested := strings.Cut(key, "."); isNested {
			if sections[section] == nil {
				sections[section] = map[string]any{}
			}
			sections[section][name], patch[section] = value, sections[section]
		} else {
			patch[key] = value
		}
	}
	settings, err := json.Marshal(patch)
	return api.Operation{Type: api.EventSettings, Settings: settings}, err
}

// readJSONArgument returns the JSON value of text, or of the file that "@FILE" names.
func readJSONArgument(text string) (value json.RawMessage, err error) {
	content := []byte(text)
	if path, isFile := strings.CutPrefix(text, "@"); isFile {
		if content, err = textfile.Read(path); err != nil {
			return nil, err
		}
	}
	if err := json.Unmarshal(content, &value); err != nil {
		return nil, fmt.Errorf("the value is not JSON: %w", err)
	}
	return value, nil
}
