package auth

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestNodeStartsWithEmptiedOperatorTokens(t *testing.T) {
	settings, signer, adminToken := createSettings(t)
	writeEditedFile(t, settings.OperatorTokensFile, "# revoked\n")
	verifier, err := NewVerifier(settings, discardLogger)
	require.NoError(t, err)
	requireIdentity(t, verifier, adminToken, Identity{})
	requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), aliceIdentity)

	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "invalid.pem"), "text")
	_, err = NewVerifier(settings, discardLogger)
	require.True(t, err != nil, "an emptied file hides an invalid one")
}

func TestNodeStartsWithDeletedOperatorTokens(t *testing.T) {
	settings, signer, adminToken := createSettings(t)
	require.NoError(t, os.Remove(settings.OperatorTokensFile))
	verifier, err := NewVerifier(settings, discardLogger)
	require.NoError(t, err)
	requireIdentity(t, verifier, adminToken, Identity{})
	requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), aliceIdentity)

	require.NoError(t, os.RemoveAll(settings.ClientKeysDirectory))
	_, err = NewVerifier(settings, discardLogger)
	require.ErrorContains(t, err, "auth.client_keys_directory")
}

func TestNodeStartsWithEmptiedKeyFiles(t *testing.T) {
	settings, signer, _ := createSettings(t)
	for name, content := range map[string]string{"a.pem": "\n", "b.json": "{}", "c.jwks": `{"keys": []}`} {
		writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, name), content)
	}
	verifier, err := NewVerifier(settings, discardLogger)
	require.NoError(t, err)
	requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), aliceIdentity)
	require.ErrorContains(t, verifier.Reload(), "b.json: the file has no usable key")

	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "invalid.pem"), "text")
	_, err = NewVerifier(settings, discardLogger)
	require.ErrorContains(t, err, "invalid.pem")
}
