package auth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/acfl/acfl/internal/testutil/require"
)

// signText returns a token whose header and claims are exactly those texts.
func signText(signer *Signer, header, claims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	message := encode([]byte(header)) + "." + encode([]byte(claims))
	return message + "." + encode(require.Value(signer.method.Sign(message, signer.key)))
}

func TestKeysOfDifferentTypesShareKeyID(t *testing.T) {
	rsaSigner := require.Value(newSigner(require.Value(rsa.GenerateKey(rand.Reader, 2048))))
	ecSigner, foreignSigner := generateP256Signer(), require.Value(GenerateSigner())
	rsaSigner.KeyID, ecSigner.KeyID, foreignSigner.KeyID = "shared", "shared", "shared"
	rsaKey := jose.JSONWebKey{Key: rsaSigner.key.Public(), KeyID: "shared"}
	ecKey := jose.JSONWebKey{Key: ecSigner.key.Public(), KeyID: "shared"}
	for name, files := range map[string]map[string]string{
		"one set":      {"keys.jwks": encodeJWKS(rsaKey, ecKey)},
		"two files":    {"keys.jwks": encodeJWKS(rsaKey), "shared.pem": string(ecSigner.EncodePublicKey())},
		"two blocks":   {"shared.pem": string(rsaSigner.EncodePublicKey()) + string(ecSigner.EncodePublicKey())},
		"key, not set": {"a.json": string(require.Value(rsaKey.MarshalJSON())), "b.jwks": encodeJWKS(ecKey)},
	} {
		t.Run(name, func(t *testing.T) {
			settings, _, _ := createSettings(t)
			for fileName, content := range files {
				writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, fileName), content)
			}
			verifier := require.Value(NewVerifier(settings, discardLogger))
			for _, signer := range []*Signer{rsaSigner, ecSigner} {
				requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), aliceIdentity)
			}
			_, err := verifier.Verify(require.Value(foreignSigner.IssueToken("alice", time.Hour)))
			require.ErrorContains(t, err, "requires alg ES256 or RS256")
		})
	}
}

func TestPrivateKeyAnywhereInFileIsRefused(t *testing.T) {
	signer := generateP256Signer()
	certificate := string(encodePEM(pemCertificate, createNegativeSerialCertificate(signer.key)))
	private := string(require.Value(signer.EncodePrivateKey()))
	publicKey := string(require.Value(jose.JSONWebKey{Key: signer.key.Public(), KeyID: "a"}.MarshalJSON()))
	for name, content := range map[string]string{
		"last.pem":      certificate + private,
		"encrypted.pem": certificate + strings.ReplaceAll(private, "PRIVATE", "ENCRYPTED PRIVATE"),
		"truncated.pem": certificate + private[:len(private)-40],
		"map.json":      fmt.Sprintf(`{"a": %q}`, certificate+private),
		"member.jwks":   fmt.Sprintf(`{"keys": [%s], "private": %q}`, publicKey, private),
		"key.json":      string(require.Value(jose.JSONWebKey{Key: signer.key, KeyID: "a"}.MarshalJSON())),
		"prime.jwks":    fmt.Sprintf(`{"keys": [%s, {"kty": "RSA", "p": "AQAB"}]}`, publicKey),
	} {
		settings, _, _ := createSettings(t)
		writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, name), content)
		_, err := NewVerifier(settings, discardLogger)
		require.ErrorContains(t, err, name)
		require.ErrorContains(t, err, "private or symmetric")
	}
}

func TestIssuerInCertificateChainVerifiesNoToken(t *testing.T) {
	settings, _, _ := createSettings(t)
	leaf, issuer := generateP256Signer(), require.Value(GenerateSigner())
	chain := ""
	for _, signer := range []*Signer{leaf, issuer} {
		signer.KeyID = "chain"
		chain += "subject=CN = provider\n" + string(encodePEM(pemCertificate, createNegativeSerialCertificate(signer.key)))
	}
	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "chain.pem"), chain)
	verifier := require.Value(NewVerifier(settings, discardLogger))
	requireIdentity(t, verifier, require.Value(leaf.IssueToken("alice", time.Hour)), aliceIdentity)
	requireIdentity(t, verifier, require.Value(issuer.IssueToken("alice", time.Hour)), Identity{})
}

func TestKeyMembersRestrictItsUse(t *testing.T) {
	signer := require.Value(GenerateSigner())
	key := string(require.Value(jose.JSONWebKey{Key: signer.key.Public(), KeyID: signer.KeyID}.MarshalJSON()))
	for member, expected := range map[string]Identity{
		`"key_ops": ["verify"]`: aliceIdentity, `"alg": "Ed25519"`: aliceIdentity, `"alg": "EdDSA"`: aliceIdentity,
		`"key_ops": ["encrypt", {}]`: {}, `"key_ops": []`: {}, `"key_ops": "encrypt"`: {}, `"alg": "Ed448"`: {},
	} {
		settings, _, _ := createSettings(t)
		content := fmt.Sprintf(`{"keys": [{%s, %s]}`, member, key[1:])
		writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "keys.jwks"), content)
		verifier := require.Value(NewVerifier(settings, discardLogger))
		for _, algorithm := range []string{"EdDSA", "Ed25519"} {
			header := fmt.Sprintf(`{"alg": %q, "kid": %q}`, algorithm, signer.KeyID)
			requireIdentity(t, verifier, signText(signer, header, `{"sub": "alice", "exp": 1e10}`), expected)
		}
	}
}

func TestClaimIsReadOrNamed(t *testing.T) {
	settings, signer, _ := createSettings(t)
	verifier := require.Value(NewVerifier(settings, discardLogger))
	signClaim := func(claim string) string {
		header := fmt.Sprintf(`{"alg": "EdDSA", "kid": %q}`, signer.KeyID)
		return signText(signer, header, fmt.Sprintf(`{"sub": "alice", "exp": 1e10, %s}`, claim))
	}
	for claim, isCohortMember := range map[string]bool{
		`"acfl_grouping": true`: true, `"acfl_grouping": "true"`: true, `"acfl_grouping": "false"`: false,
		`"acfl_grouping": null`: false, `"jti": 5`: false, `"iat": "yesterday"`: false, `"name": "\ud800"`: false,
	} {
		requireIdentity(t, verifier, signClaim(claim), Identity{RoleClient, "alice", isCohortMember})
		require.True(t, HasCohortClaim(signClaim(claim)) == isCohortMember, "HasCohortClaim misreads %s", claim)
	}
	for _, claim := range []string{
		`"acfl_grouping": 1`, `"acfl_grouping": "yes"`, `"acfl_grouping": ["true"]`, `"sub": 17`, `"sub": "a\ud800"`,
		`"aud": 1`, `"aud": ["a", 1]`, `"iss": {}`, `"exp": "tomorrow"`, `"nbf": true`,
	} {
		_, err := verifier.Verify(signClaim(claim))
		require.ErrorContains(t, err, "the "+strings.Split(claim, `"`)[1]+" claim must be")
	}
}

func TestSigningKeyFormatsOfOpenSSLAreRead(t *testing.T) {
	rsaKey, ecSigner := require.Value(rsa.GenerateKey(rand.Reader, 2048)), generateP256Signer()
	ecDER := require.Value(x509.MarshalECPrivateKey(ecSigner.key.(*ecdsa.PrivateKey)))
	for expected, content := range map[*Signer][]byte{
		require.Value(newSigner(rsaKey)): encodePEM("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(rsaKey)),
		ecSigner:                         append(encodePEM("EC PARAMETERS", []byte{6}), encodePEM("EC PRIVATE KEY", ecDER)...),
	} {
		actual := require.Value(LoadSigner(writeEditedFile(t, filepath.Join(t.TempDir(), "key"), string(content))))
		require.True(t, actual.KeyID == expected.KeyID, "loaded the key %s, expected %s", actual.KeyID, expected.KeyID)
	}
}

func TestIgnoredKeyFileIsLogged(t *testing.T) {
	settings, signer, _ := createSettings(t)
	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, "provider.crt"), string(signer.EncodePublicKey()))
	var log bytes.Buffer
	require.Value(NewVerifier(settings, slog.New(slog.NewTextHandler(&log, nil))))
	require.True(t, strings.Contains(log.String(), "provider.crt"), "the log is %q, expected a warning", &log)
}
