package main

import (
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/provision"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestInitNodeCopiesTokenClaims(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	executeJSON[initResult](t, "init", "--hosts", "10.0.0.1", "--output-dir", directory)
	path := filepath.Join(directory, "node-1", provision.ConfigFile)
	settings := require.Value(config.Load(path))
	settings.Auth.Audience, settings.Auth.Issuer = "keyboard", "backend"
	writeTestFile(t, path, require.Value(settings.Encode()))

	executeJSON[initResult](t, "init", "node", 2, "10.0.0.2", "--output-dir", directory)
	added := require.Value(config.Load(filepath.Join(directory, "node-2", provision.ConfigFile))).Auth
	require.True(t, added.Audience == "keyboard" && added.Issuer == "backend", "the new node has %+v, expected the claims of node 1", added)
	require.True(t, filepath.Base(filepath.Dir(filepath.Dir(added.OperatorTokensFile))) == "node-2",
		"the new node reads %s, expected its own file", added.OperatorTokensFile)
}
