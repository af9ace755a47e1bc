// Package fences model-checks fences.pml with spin.
package fences

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	exactlyOnce       = "EXACTLY_ONCE"
	payloadDurability = "PAYLOADS"
	blobDurability    = "BLOBS"
)

var stateCountPattern = regexp.MustCompile(`\S+ states, stored`)

// searchModel runs an exhaustive search of the model with the given macros defined, and returns spin's report.
func searchModel(t *testing.T, macros string) string {
	t.Helper()
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not installed", tool)
		}
	}
	model, err := filepath.Abs("fences.pml")
	require.NoError(t, err)
	generate := []string{"spin"}
	for macro := range strings.FieldsSeq(macros) {
		generate = append(generate, "-D"+macro)
	}
	directory := t.TempDir()
	var output []byte
	// -E permits processes to block forever, as they do once the last epoch is published.
	for _, arguments := range [][]string{append(generate, "-a", model), {"gcc", "-w", "-DSAFETY", "-o", "pan", "pan.c"}, {"./pan", "-E"}} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		if output, err = command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	return string(output)
}

func TestInvariantsHold(t *testing.T) {
	// The generation in Publish is a second safeguard: the flush before a change already outdates every earlier Publish.
	searches := []string{"RECONFIGURE REMOVED=PUBLISH_GENERATION CHECKED=" + blobDurability}
	for _, scenario := range []string{"TWO_DRIVERS", "RECONFIGURE", "WIPE", "WIPE FOUR_VOTERS"} {
		for _, invariant := range []string{exactlyOnce, payloadDurability, blobDurability} {
			searches = append(searches, scenario+" CHECKED="+invariant)
		}
	}
	for _, macros := range searches {
		t.Run(macros, func(t *testing.T) {
			t.Parallel()
			report := searchModel(t, macros)
			if !strings.Contains(report, "errors: 0") ||
				strings.Contains(report, "not completed") || strings.Contains(report, "too small") {
				t.Fatalf("expected a complete search without errors, got:\n%s", report)
			}
			t.Log(stateCountPattern.FindString(report))
		})
	}
}

func TestEveryFenceIsNeeded(t *testing.T) {
	for macros, invariant := range map[string]string{
		"REMOVED=DEDUPLICATION":                 exactlyOnce,
		"REMOVED=PUBLISH_EPOCH":                 exactlyOnce,
		"REMOVED=PUBLISH_TALLY":                 exactlyOnce,
		"REMOVED=ACCEPT_STAMP":                  payloadDurability,
		"REMOVED=PAYLOAD_WINDOW":                payloadDurability,
		"REMOVED=BLOB_STAMP":                    blobDurability,
		"REMOVED=STAMP_RAISE":                   blobDurability,
		"RECONFIGURE REMOVED=ACCEPT_GENERATION": payloadDurability,
		"RECONFIGURE REMOVED=RECONFIGURE_FLUSH": payloadDurability,
		"RECONFIGURE REMOVED=RECONFIGURE_BLOBS": blobDurability,
		"RECONFIGURE REMOVED=REMOVAL_FLUSH":     payloadDurability,
		"RECONFIGURE REMOVED=REMOVAL_BLOBS":     blobDurability,
		"WIPE REMOVED=REJOIN_FLUSH":             payloadDurability,
		"WIPE REMOVED=REJOIN_WINDOW":            payloadDurability,
		"WIPE REMOVED=REJOIN_BLOBS":             blobDurability,
	} {
		t.Run(macros, func(t *testing.T) {
			t.Parallel()
			if report := searchModel(t, macros+" CHECKED="+invariant); !strings.Contains(report, "pan:1: assertion violated 0 ") {
				t.Fatalf("expected a violation of %s, got:\n%s", invariant, report)
			}
		})
	}
}
