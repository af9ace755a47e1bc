package auth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestRemovingTheOnlyClientKeyRevokesItsTokens(t *testing.T) {
	settings, signer, _ := createSettings(t)
	verifier, token := require.Value(NewVerifier(settings, discardLogger)), require.Value(signer.IssueToken("alice", time.Hour))
	requireIdentity(t, verifier, token, aliceIdentity)
	require.NoError(t, os.Remove(filepath.Join(settings.ClientKeysDirectory, signer.KeyID+".pem")))
	require.NoError(t, verifier.Reload())
	requireIdentity(t, verifier, token, Identity{})
	requireIdentity(t, require.Value(NewVerifier(settings, discardLogger)), token, Identity{})
}

func TestInvalidFileKeepsOnlyItsOwnCredentials(t *testing.T) {
	settings, removedSigner, adminToken := createSettings(t)
	keptSigner, setPath := require.Value(GenerateSigner()), filepath.Join(settings.ClientKeysDirectory, "keys.jwks")
	keptKey := require.Value(jose.JSONWebKey{Key: keptSigner.key.Public(), KeyID: keptSigner.KeyID}.MarshalJSON())
	writeEditedFile(t, setPath, fmt.Sprintf(`{"keys": [%s]}`, keptKey))
	verifier, keptToken := require.Value(NewVerifier(settings, discardLogger)), require.Value(keptSigner.IssueToken("alice", time.Hour))

	viewerToken, viewerLine := GenerateOperatorToken(RoleViewer)
	writeEditedFile(t, settings.OperatorTokensFile, viewerLine)
	writeEditedFile(t, setPath, `{"keys": [`)
	require.NoError(t, os.Remove(filepath.Join(settings.ClientKeysDirectory, removedSigner.KeyID+".pem")))
	for range 2 {
		require.ErrorContains(t, verifier.Reload(), "keys.jwks")
		requireIdentity(t, verifier, adminToken, Identity{})
		requireIdentity(t, verifier, require.Value(removedSigner.IssueToken("alice", time.Hour)), Identity{})
		requireIdentity(t, verifier, keptToken, aliceIdentity)
		requireIdentity(t, verifier, viewerToken, Identity{Role: RoleViewer})
	}

	writeEditedFile(t, settings.OperatorTokensFile, "")
	writeEditedFile(t, setPath, `{"keys": []}`)
	require.ErrorContains(t, verifier.Reload(), "has no entry")
	requireIdentity(t, verifier, keptToken, Identity{})
	requireIdentity(t, verifier, viewerToken, Identity{})
}

func TestInvalidFileKeepsItsWholePreviousContent(t *testing.T) {
	settings, _, adminToken := createSettings(t)
	signer, setPath := require.Value(GenerateSigner()), filepath.Join(settings.ClientKeysDirectory, "keys.jwks")
	writeEditedFile(t, setPath, encodeJWKS(jose.JSONWebKey{Key: signer.key.Public(), KeyID: signer.KeyID}))
	verifier, token := require.Value(NewVerifier(settings, discardLogger)), require.Value(signer.IssueToken("alice", time.Hour))

	viewerToken, viewerLine := GenerateOperatorToken(RoleViewer)
	writeEditedFile(t, settings.OperatorTokensFile, viewerLine+"\nadmin 12ab")
	misspelledSet := strings.Replace(encodeJWKS(jose.JSONWebKey{Key: signer.key.Public(), KeyID: signer.KeyID}), "Ed25519", "ED25519", 1)
	for _, content := range []string{"", `{"keys": [{"kty": "EC", "crv": "P256"}]}`, misspelledSet, `{"keys": [null]}`, `{"keys": [{"kty": "RSA", "n": "!"}]}`, `{"error": "unavailable"}`, encodeJWKS(jose.JSONWebKey{Key: signer.key, KeyID: "private"})} {
		writeEditedFile(t, setPath, content)
		err := verifier.Reload()
		require.ErrorContains(t, err, "keys.jwks")
		require.ErrorContains(t, err, settings.OperatorTokensFile)
		requireIdentity(t, verifier, token, aliceIdentity)
		requireIdentity(t, verifier, adminToken, Identity{Role: RoleAdmin})
		requireIdentity(t, verifier, viewerToken, Identity{})
	}
}

func TestKeySetWithOnlyAnEncryptionKeyRevokesItsSigningKey(t *testing.T) {
	parsableKey := require.Value(
		jose.JSONWebKey{Key: require.Value(GenerateSigner()).key.Public(), KeyID: "encryption", Use: "enc"}.MarshalJSON())
	for _, encryptionKey := range []string{
		string(parsableKey), strings.Replace(string(parsableKey), "Ed25519", "X25519", 1), `{"kty": "AKP", "alg": "ML-DSA-44"}`,
	} {
		settings, _, _ := createSettings(t)
		signer, setPath := require.Value(GenerateSigner()), filepath.Join(settings.ClientKeysDirectory, "keys.jwks")
		writeEditedFile(t, setPath, encodeJWKS(jose.JSONWebKey{Key: signer.key.Public(), KeyID: signer.KeyID}))
		verifier, token := require.Value(NewVerifier(settings, discardLogger)), require.Value(signer.IssueToken("alice", time.Hour))
		requireIdentity(t, verifier, token, aliceIdentity)

		writeEditedFile(t, setPath, fmt.Sprintf(`{"keys": [%s]}`, encryptionKey))
		require.ErrorContains(t, verifier.Reload(), "keys.jwks")
		requireIdentity(t, verifier, token, Identity{})
	}
}

// requireReloadResult loads before, which verifies signer's tokens, from the file name, and reloads after, which has no usable key.
// Those tokens must then have the identity expected. A file that revokes them must also allow a start.
func requireReloadResult(t *testing.T, signer *Signer, name, before, after string, expected Identity) {
	t.Helper()
	settings, _, _ := createSettings(t)
	path := filepath.Join(settings.ClientKeysDirectory, name)
	writeEditedFile(t, path, before)
	verifier, token := require.Value(NewVerifier(settings, discardLogger)), require.Value(signer.IssueToken("alice", time.Hour))
	requireIdentity(t, verifier, token, aliceIdentity)
	writeEditedFile(t, path, after)
	for range 2 {
		require.ErrorContains(t, verifier.Reload(), name)
		requireIdentity(t, verifier, token, expected)
	}
	if expected == (Identity{}) {
		requireIdentity(t, require.Value(NewVerifier(settings, discardLogger)), token, expected)
	}
}

func generateP256Signer() *Signer {
	return require.Value(newSigner(require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
}

func TestKeySetOfUnknownCurveRevokesItsKey(t *testing.T) {
	signer := generateP256Signer()
	before := encodeJWKS(jose.JSONWebKey{Key: signer.key.Public(), KeyID: signer.KeyID})
	for _, keyID := range []string{"other", "", signer.KeyID} {
		after := encodeJWKS(jose.JSONWebKey{Key: generateP256Signer().key.Public(), KeyID: keyID})
		requireReloadResult(t, signer, "keys.jwks", before, strings.Replace(after, `"P-256"`, `"BP-256"`, 1), Identity{})
	}
}

func TestPEMFileOfUnknownAlgorithmRevokesItsKey(t *testing.T) {
	signer, other := generateP256Signer(), generateP256Signer()
	const p256Identifier, unknownIdentifier = "\x2a\x86\x48\xce\x3d\x03\x01\x07", "\x2a\x86\x48\xce\x3d\x03\x01\x06"
	for _, text := range [][]byte{
		[]byte("-----BEGIN PUBLIC KEY-----\nMEMwBQYDK2VxAzoA" + strings.Repeat("A", 76) + "\n-----END PUBLIC KEY-----\n"), // Ed448
		encodePEM(pemCertificate, bytes.Replace(createNegativeSerialCertificate(other.key), []byte(p256Identifier), []byte(unknownIdentifier), 1)),
	} {
		requireReloadResult(t, signer, signer.KeyID+".pem", string(signer.EncodePublicKey()), string(text), Identity{})
		requireReloadResult(t, signer, "keys.json", fmt.Sprintf("{%q: %q}", signer.KeyID, signer.EncodePublicKey()),
			fmt.Sprintf(`{"other": %q}`, text), Identity{})
	}
}

func TestDamagedCopyOfKeyKeepsIt(t *testing.T) {
	signer := generateP256Signer()
	set := encodeJWKS(jose.JSONWebKey{Key: signer.key.Public(), KeyID: signer.KeyID})
	for original, damaged := range map[string]string{`"P-256"`: `"P256"`, `"x":"`: `"x":"!`, `"y"`: `"Y"`, `"kty":"EC",`: ""} {
		requireReloadResult(t, signer, "keys.jwks", set, strings.Replace(set, original, damaged, 1), aliceIdentity)
	}
	for index := range signer.publicDER {
		damaged := bytes.Clone(signer.publicDER)
		damaged[index] ^= 0x10
		requireReloadResult(t, signer, signer.KeyID+".pem", string(signer.EncodePublicKey()),
			string(encodePEM(pemPublicKey, damaged)), aliceIdentity)
	}
}

func TestMalformedPKCS1FileKeepsItsKey(t *testing.T) {
	settings, signer, _ := createSettings(t)
	verifier := require.Value(NewVerifier(settings, discardLogger))
	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, signer.KeyID+".pem"),
		"-----BEGIN RSA PUBLIC KEY-----\nAAAA\n-----END RSA PUBLIC KEY-----\n")
	require.ErrorContains(t, verifier.Reload(), "no usable key")
	requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), aliceIdentity)
}

func TestConflictingFileKeepsNoRemovedKeyOfAnother(t *testing.T) {
	settings, _, _ := createSettings(t)
	kept, removed := require.Value(GenerateSigner()), require.Value(GenerateSigner())
	keptKey, setPath := jose.JSONWebKey{Key: kept.key.Public(), KeyID: kept.KeyID}, filepath.Join(settings.ClientKeysDirectory, "b.jwks")
	writeEditedFile(t, setPath, encodeJWKS(keptKey, jose.JSONWebKey{Key: removed.key.Public(), KeyID: removed.KeyID}))
	verifier := require.Value(NewVerifier(settings, discardLogger))

	writeEditedFile(t, setPath, encodeJWKS(keptKey))
	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "a.jwks"),
		encodeJWKS(jose.JSONWebKey{Key: require.Value(GenerateSigner()).key.Public(), KeyID: kept.KeyID}))
	require.ErrorContains(t, verifier.Reload(), "a.jwks")
	requireIdentity(t, verifier, require.Value(kept.IssueToken("alice", time.Hour)), aliceIdentity)
	requireIdentity(t, verifier, require.Value(removed.IssueToken("alice", time.Hour)), Identity{})
}

func TestEmptiedKeyFileRevokesItsKey(t *testing.T) {
	settings, signer, _ := createSettings(t)
	verifier := require.Value(NewVerifier(settings, discardLogger))
	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, signer.KeyID+".pem"), "")
	require.ErrorContains(t, verifier.Reload(), "has no entry")
	requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), Identity{})
}

func TestUnsupportedKeyInAnyEncodingRevokesRemovedKey(t *testing.T) {
	signer := generateP256Signer()
	before := encodeJWKS(jose.JSONWebKey{Key: signer.key.Public(), KeyID: signer.KeyID})
	for _, entry := range []string{
		`{"kty": "OKP", "crv": "X25519", "x": "AAA="}`,
		`{"kty": "EC", "crv": "secp256k1", "x": "AA", "y": "AAAA"}`,
		`{"kty": "OKP", "crv": "Ed448", "alg": "EdDSA", "x": "AAAA"}`,
		`{"kty": "unknown", "n": 5}`,
	} {
		requireReloadResult(t, signer, "keys.jwks", before, `{"keys": [`+entry+`]}`, Identity{})
	}
}

func TestDamagedKeyOfSupportedTypePreventsStart(t *testing.T) {
	damagedDER := generateP256Signer().publicDER
	damagedDER[len(damagedDER)-1] ^= 1
	for name, content := range map[string]string{
		"curve.jwks":     `{"keys": [{"kty": "EC", "crv": "P256"}]}`,
		"point.jwks":     `{"keys": [{"kty": "EC", "crv": "P-256", "x": "AAAA"}]}`,
		"algorithm.jwks": `{"keys": [{"kty": "RAS", "alg": "RS256"}]}`,
		"point.pem":      string(encodePEM(pemPublicKey, damagedDER)),
	} {
		settings, _, _ := createSettings(t)
		writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, name), content)
		_, err := NewVerifier(settings, discardLogger)
		require.ErrorContains(t, err, name)
	}
}
