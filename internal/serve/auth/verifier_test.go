package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

// writeEditedFile writes content as a Windows editor saves it.
func writeEditedFile(t *testing.T, path, content string) string {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(content, "\n", "\r\n")), 0o600))
	return path
}

func installKey(t *testing.T, settings config.Auth, signer *Signer) {
	writeEditedFile(t, filepath.Join(settings.ClientKeysDirectory, signer.KeyID+".pem"), string(signer.EncodePublicKey()))
}

func createSettings(t *testing.T) (settings config.Auth, signer *Signer, adminToken string) {
	directory := t.TempDir()
	adminToken, line := GenerateOperatorToken(RoleAdmin)
	settings = config.Auth{
		ClientKeysDirectory: directory, OperatorTokensFile: writeEditedFile(t,
			filepath.Join(t.TempDir(), "tokens"), "# comment\n\n"+line+"\n"),
	}
	signer = require.Value(GenerateSigner())
	installKey(t, settings, signer)
	return settings, signer, adminToken
}

func requireIdentity(t *testing.T, verifier *Verifier, token string, expected Identity) {
	t.Helper()
	// The second call uses the cache.
	for range 2 {
		if actual, err := verifier.Verify(token); actual != expected || (err == nil) != (expected != Identity{}) {
			t.Fatalf("got %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

var aliceIdentity = Identity{Role: RoleClient, ClientID: "alice"}

func TestEachKeyTypeVerifies(t *testing.T) {
	settings, _, adminToken := createSettings(t)
	for _, key := range []crypto.Signer{require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), require.Value(rsa.GenerateKey(rand.Reader, 2048)), require.Value(GenerateSigner()).key} {
		signer := require.Value(LoadSigner(writeEditedFile(t,
			filepath.Join(t.TempDir(), "key"), string(require.Value(encodePrivateKey(key))))))
		installKey(t, settings, signer)
		verifier := require.Value(NewVerifier(settings, discardLogger))
		requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), aliceIdentity)
		requireIdentity(t, verifier, adminToken, Identity{Role: RoleAdmin})
	}
	if _, err := newSigner(require.Value(rsa.GenerateKey(rand.Reader, 1024))); err == nil {
		t.Error("a 1024-bit RSA key was accepted")
	}
}

func TestInvalidTokensAreRefused(t *testing.T) {
	settings, signer, _ := createSettings(t)
	settings.Audience = "acfl"
	verifier := require.Value(NewVerifier(settings, discardLogger))
	signToken := func(method jwt.SigningMethod, key any, change func(header map[string]any, claims jwt.MapClaims)) string {
		claims := jwt.MapClaims{"sub": "alice", "aud": "acfl", "exp": time.Now().Add(time.Hour).Unix()}
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = signer.KeyID
		if change != nil {
			change(token.Header, claims)
		}
		return require.Value(token.SignedString(key))
	}
	requireIdentity(t, verifier, signToken(signer.method, signer.key, nil), aliceIdentity)
	tokens := map[string]string{
		"empty":              "",
		"another key":        signToken(signer.method, require.Value(GenerateSigner()).key, nil),
		"alg none":           signToken(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil),
		"public key as HMAC": signToken(jwt.SigningMethodHS256, signer.EncodePublicKey(), nil),
	}
	for name, change := range map[string]func(map[string]any, jwt.MapClaims){
		"no kid":     func(header map[string]any, _ jwt.MapClaims) { delete(header, "kid") },
		"crit":       func(header map[string]any, _ jwt.MapClaims) { header["crit"] = []string{"extension"} },
		"no expiry":  func(_ map[string]any, claims jwt.MapClaims) { delete(claims, "exp") },
		"no subject": func(_ map[string]any, claims jwt.MapClaims) { delete(claims, "sub") },
		"claim Sub": func(_ map[string]any, claims jwt.MapClaims) {
			claims["Sub"] = claims["sub"]
			delete(claims, "sub")
		},
		"expired":       func(_ map[string]any, claims jwt.MapClaims) { claims["exp"] = time.Now().Add(-time.Hour).Unix() },
		"not yet valid": func(_ map[string]any, claims jwt.MapClaims) { claims["nbf"] = time.Now().Add(time.Hour).Unix() },
		"audience":      func(_ map[string]any, claims jwt.MapClaims) { claims["aud"] = "another" },
	} {
		tokens[name] = signToken(signer.method, signer.key, change)
	}
	for name, token := range tokens {
		t.Run(name, func(t *testing.T) { requireIdentity(t, verifier, token, Identity{}) })
	}
}

func TestAudienceAndIssuerMustMatchTheirSettings(t *testing.T) {
	settings, signer, _ := createSettings(t)
	pairs := [][2]string{{"", ""}, {"a", ""}, {"b", ""}, {"", "a"}, {"", "b"}, {"a", "b"}}
	for _, configured := range pairs {
		settings.Audience, settings.Issuer = configured[0], configured[1]
		verifier := require.Value(NewVerifier(settings, discardLogger))
		for _, claimed := range pairs {
			signer.Audience, signer.Issuer = claimed[0], claimed[1]
			if _, err := verifier.Verify(require.Value(signer.IssueToken("alice", time.Hour))); (err == nil) != (claimed == configured) {
				t.Errorf("settings %q, claims %q: error = %v", configured, claimed, err)
			}
		}
	}
}

func TestIssuerAliasIsAccepted(t *testing.T) {
	settings, signer, _ := createSettings(t)
	settings.Issuer, settings.IssuerAliases = "https://accounts.google.com", []string{"accounts.google.com", ""}
	verifier := require.Value(NewVerifier(settings, discardLogger))
	for issuer, expected := range map[string]Identity{
		settings.Issuer: aliceIdentity, "accounts.google.com": aliceIdentity, "google.com": {}, "": {},
	} {
		signer.Issuer = issuer
		requireIdentity(t, verifier, require.Value(signer.IssueToken("alice", time.Hour)), expected)
	}
}

func TestCachedTokenExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings, signer, _ := createSettings(t)
		verifier, token := require.Value(NewVerifier(settings, discardLogger)), require.Value(signer.IssueToken("alice", time.Hour))
		requireIdentity(t, verifier, token, aliceIdentity)
		time.Sleep(time.Hour + clockLeeway + time.Second)
		requireIdentity(t, verifier, token, Identity{})
	})
}

func TestReloadRotatesKeysAndSurvivesInvalidFiles(t *testing.T) {
	settings, oldSigner, adminToken := createSettings(t)
	verifier, newSigner := require.Value(NewVerifier(settings, discardLogger)), require.Value(GenerateSigner())
	oldToken, newToken := require.Value(oldSigner.IssueToken("alice", time.Hour)), require.Value(newSigner.IssueToken("alice", time.Hour))
	requireIdentity(t, verifier, oldToken, aliceIdentity)
	requireIdentity(t, verifier, newToken, Identity{})

	installKey(t, settings, newSigner)
	require.NoError(t, os.Remove(filepath.Join(settings.ClientKeysDirectory, oldSigner.KeyID+".pem")))
	require.NoError(t, verifier.Reload())
	requireIdentity(t, verifier, oldToken, Identity{})
	requireIdentity(t, verifier, newToken, aliceIdentity)

	writeEditedFile(t, settings.OperatorTokensFile, "admin "+adminToken)
	if err := verifier.Reload(); err == nil || strings.Contains(err.Error(), adminToken) {
		t.Fatalf("a token in place of its digest gave the error %v", err)
	}
	requireIdentity(t, verifier, adminToken, Identity{Role: RoleAdmin})
}

func TestLoadTicketKeys(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "keys"), GenerateTicketKey()
	if keys, err := LoadTicketKeys(writeEditedFile(t, path, key+"\n\n"+GenerateTicketKey())); err != nil || len(keys) != 2 {
		t.Fatalf("got %d keys and error %v", len(keys), err)
	}
	for _, content := range []string{"", key[2:], key + "zz"} {
		if _, err := LoadTicketKeys(writeEditedFile(t, path, content)); err == nil || strings.Contains(err.Error(), key[2:]) {
			t.Errorf("content %q gave the error %v", content, err)
		}
	}
}
