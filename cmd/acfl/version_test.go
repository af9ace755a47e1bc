package main

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestVersionIsConsistent(t *testing.T) {
	for path, pattern := range map[string]string{
		"CHANGELOG.md":                  `(?m)^## (\d\S*)`,
		"clients/python/pyproject.toml": `(?m)^version = "(.*)"`,
		"deploy/Dockerfile":             `--tag acfl:(\S+)`,
		"deploy/README.md":              `(?s)--tag acfl:(\S+).*/etc/acfl" acfl:(\S+)`,
		"deploy/helm/acfl/Chart.yaml":   `(?m)^version: (\S+)`,
		"deploy/helm/acfl/values.yaml":  `image: acfl:(\S+)`,
	} {
		content := string(require.Value(os.ReadFile("../../" + path)))
		match := regexp.MustCompile(pattern).FindStringSubmatch(content)
		if match == nil || slices.ContainsFunc(match[1:], func(group string) bool { return group != version }) {
			t.Errorf("the first match of %s in %s is %q, expected version %s", pattern, path, match, version)
		}
	}
	if _, err := os.Stat("../../internal/serve/node/testdata/" + version); err != nil {
		t.Errorf("version %s has no format fixture (see docs/storage.md): %v", version, err)
	}
}

func TestVersionCommandMatchesTheFlag(t *testing.T) {
	if actual, expected := require.Value(executeCommand(t, "version")), require.Value(executeCommand(t, "--version")); actual != expected {
		t.Errorf("output = %q, expected %q", actual, expected)
	}
}
