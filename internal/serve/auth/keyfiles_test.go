package auth

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"log/slog"
	"math/big"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/acfl/acfl/internal/testutil/require"
)

var discardLogger = slog.New(slog.DiscardHandler)

func encodeJWKS(keys ...jose.JSONWebKey) string {
	entries := []string{`{"kty": "unknown"}`}
	for _, key := range keys {
		entries = append(entries, string(require.Value(key.MarshalJSON())))
	}
	return `{"keys": [` + strings.Join(entries, ",\n") + "]}\n"
}

func TestJWKSVerifiesEachKeyType(t *testing.T) {
	settings, pemSigner, _ := createSettings(t)
	for _, key := range []crypto.Signer{
		require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), require.Value(rsa.GenerateKey(rand.Reader, 2048)), pemSigner.key,
	} {
		writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "jwks.json"), encodeJWKS(
			jose.JSONWebKey{Key: key.Public(), KeyID: "a/b+c=", Use: "sig"},
			jose.JSONWebKey{Key: key.Public(), KeyID: "encryption", Use: "enc"},
			jose.JSONWebKey{Key: key.Public(), KeyID: "other algorithm", Algorithm: "PS256"},
			jose.JSONWebKey{Key: pemSigner.key.Public(), KeyID: pemSigner.KeyID},
		))
		verifier, signer := require.Value(NewVerifier(settings, discardLogger)), require.Value(newSigner(key))
		for keyID, expected := range map[string]Identity{"a/b+c=": aliceIdentity, "encryption": {}, "other algorithm": {}} {
			signer.KeyID = keyID
			requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), expected)
		}
	}
}

func TestInvalidJWKSNamesItsCause(t *testing.T) {
	settings, pemSigner, _ := createSettings(t)
	key := require.Value(GenerateSigner()).key
	for expected, content := range map[string]string{
		"not a JSON Web Key Set": "<html>",
		"expected a kid":         fmt.Sprintf(`{"keys": [null, %s]}`, require.Value(jose.JSONWebKey{Key: key.Public()}.MarshalJSON())),
		"private":                encodeJWKS(jose.JSONWebKey{Key: key, KeyID: "a"}),
		"symmetric":              encodeJWKS(jose.JSONWebKey{Key: []byte("secret"), KeyID: "a"}),
		"only public keys":       `{"keys": [{"kty": "AKP", "priv": "AAAA"}]}`,
		"a different key":        encodeJWKS(jose.JSONWebKey{Key: key.Public(), KeyID: pemSigner.KeyID}),
	} {
		writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "keys.jwks"), content)
		_, err := NewVerifier(settings, discardLogger)
		require.ErrorContains(t, err, expected)
	}
	// A well-formed file without a usable key is a revocation, which must not prevent a start.
	for expected, content := range map[string]string{
		"no usable key":  "{}",
		"expected a kid": encodeJWKS(jose.JSONWebKey{Key: key.Public()}),
	} {
		writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "keys.jwks"), content)
		var log bytes.Buffer
		verifier := require.Value(NewVerifier(settings, slog.New(slog.NewTextHandler(&log, nil))))
		pattern := regexp.MustCompile(`level=WARN .*keys\.jwks: .*` + expected)
		require.True(t, pattern.Match(log.Bytes()), "the log of the start is %q, expected a match of %q", &log, pattern)
		err := verifier.Reload()
		require.ErrorContains(t, err, "keys.jwks: ")
		require.ErrorContains(t, err, expected)
		requireIdentity(t, verifier, require.Value(require.Value(newSigner(key)).IssueToken("alice", time.Hour)), Identity{})
	}
}

func TestAppleDoubleFileIsIgnored(t *testing.T) {
	settings, signer, _ := createSettings(t)
	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "._"+signer.KeyID+".pem"), "\x00\x05\x16\x07")
	requireIdentity(t, require.Value(NewVerifier(settings, discardLogger)),
		require.Value(signer.IssueToken("alice", time.Hour)), aliceIdentity)
}

func TestSkippedKeyIsLoggedAtEachLoad(t *testing.T) {
	settings, signer, _ := createSettings(t)
	valid := require.Value(jose.JSONWebKey{Key: signer.key.Public(), KeyID: "valid"}.MarshalJSON())
	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "keys.jwks"),
		fmt.Sprintf(`{"keys": [%s, {"kty": "RSA", "kid": "truncated", "e": "AQAB"}]}`, valid))
	var log bytes.Buffer
	require.NoError(t, require.Value(NewVerifier(settings, slog.New(slog.NewTextHandler(&log, nil)))).Reload())
	if text := log.String(); strings.Count(text, "level=WARN") != 2 || strings.Count(text, "keys.jwks index=1 kid=truncated reason=") != 2 {
		t.Errorf("the log is %q, expected one warning about the truncated key for each of 2 loads", text)
	}
}

// createNegativeSerialCertificate returns a certificate whose signature is invalid, which no key file checks.
func createNegativeSerialCertificate(key crypto.Signer) []byte {
	template := &x509.Certificate{SerialNumber: big.NewInt(0x7abcdef1)}
	der := require.Value(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return bytes.Replace(der, []byte{0x7a, 0xbc, 0xde, 0xf1}, []byte{0xfa, 0xbc, 0xde, 0xf1}, 1)
}

func TestProviderKeyFormatsVerifyTokens(t *testing.T) {
	key := require.Value(rsa.GenerateKey(rand.Reader, 2048))
	signer, certificate := require.Value(newSigner(key)), createNegativeSerialCertificate(key)
	signer.KeyID = "provider"
	for name, file := range map[string]struct{ name, content string }{
		"certificate":  {"provider.pem", string(encodePEM(pemCertificate, certificate))},
		"PKCS #1":      {"provider.pem", string(encodePEM("RSA PUBLIC KEY", x509.MarshalPKCS1PublicKey(&key.PublicKey)))},
		"Firebase map": {"firebase.json", fmt.Sprintf(`{"damaged": "text", "provider": %q}`, encodePEM(pemCertificate, certificate))},
		"x5c and x5t": {"keys.jwks", fmt.Sprintf(`{"keys": [{"kty": "RSA", "kid": "provider", "e": "AQAB", "n": %q, "x5c": [%q], "x5t": "a=="}]}`,
			base64.RawURLEncoding.EncodeToString(key.N.Bytes()), base64.StdEncoding.EncodeToString(certificate))},
	} {
		t.Run(name, func(t *testing.T) {
			settings, _, _ := createSettings(t)
			writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, file.name), file.content)
			requireIdentity(t, require.Value(NewVerifier(settings, discardLogger)),
				require.Value(signer.IssueToken("alice", time.Hour)), aliceIdentity)
		})
	}
}

func TestPrivateKeyInPEMTextIsRefused(t *testing.T) {
	signer := require.Value(GenerateSigner())
	public, private := signer.EncodePublicKey(), require.Value(signer.EncodePrivateKey())
	for name, content := range map[string]string{
		"a.pem": string(private), "a.json": fmt.Sprintf(`{"a": %q, "private_key": %q}`, public, private),
	} {
		settings, _, _ := createSettings(t)
		writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, name), content)
		_, err := NewVerifier(settings, discardLogger)
		require.ErrorContains(t, err, "private or symmetric")
	}
}
