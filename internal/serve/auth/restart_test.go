package auth

import (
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
