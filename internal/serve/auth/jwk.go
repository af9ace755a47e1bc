package auth

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"
)

// secretMemberNames are the members of a JSON Web Key that hold a private or a symmetric key, or a part of one.
var secretMemberNames = []string{"d", "p", "q", "dp", "dq", "qi", "oth", "k", "priv"}

// parseJWKFields ignores the case and the hyphens of a type, so that a misspelled supported type is no unsupported one.
func parseJWKFields(members map[string]any) keyFields {
	getMember := func(name string) string {
		value, _ := members[name].(string)
		return value
	}
	keyType := strings.ToUpper(strings.ReplaceAll(getMember("kty")+"/"+getMember("crv"), "-", ""))
	isTypeMissing := getMember("kty") == "" || keyType == "EC/" || keyType == "OKP/"
	// RFC 8037 also names the signatures of Ed448 EdDSA.
	hasSupportedAlgorithm := keyType != "OKP/ED448" &&
		slices.Contains([]string{"ES256", "RS256", "EdDSA", ed25519Algorithm}, getMember("alg"))
	hasSupportedType := slices.Contains([]string{"EC/P256", "RSA/", "OKP/ED25519"}, keyType)
	return keyFields{
		hasUnsupportedType: !isTypeMissing && !hasSupportedAlgorithm && !hasSupportedType, value: getMember("n") + getMember("x"),
	}
}

func parseJWK(encoded []byte) (keyID string, key clientKey, err error) {
	var members map[string]any
	if err := json.Unmarshal(encoded, &members); err != nil {
		return "", key, err
	}
	keyID, _ = members["kid"].(string)
	if slices.ContainsFunc(secretMemberNames, func(name string) bool { return members[name] != nil }) {
		return keyID, key, errSecretKey
	}
	key.fields = parseJWKFields(members)
	// The other members define the key, so a certificate or thumbprint that go-jose refuses must not disable it.
	maps.DeleteFunc(members, func(name string, _ any) bool { return strings.HasPrefix(name, "x5") })
	var parsed jose.JSONWebKey
	if encoded, err = json.Marshal(members); err == nil {
		err = json.Unmarshal(encoded, &parsed)
	}
	if err != nil {
		return keyID, key, err
	}
	key.public = parsed.Key
	method, err := selectSigningMethod(parsed.Key)
	if err != nil {
		return keyID, key, err
	}
	hasOtherAlgorithm := parsed.Algorithm != "" && jwt.GetSigningMethod(parsed.Algorithm) != method
	if keyID == "" || !slices.Contains([]string{"", "sig"}, parsed.Use) || hasOtherAlgorithm {
		return keyID, key, fmt.Errorf(`got use %q and alg %q, expected a kid, use "sig" and alg %q`,
			parsed.Use, parsed.Algorithm, method.Alg())
	}
	if operations, _ := members["key_ops"].([]any); members["key_ops"] != nil && !slices.Contains(operations, "verify") {
		return keyID, key, fmt.Errorf(`got key_ops %.100v, expected an array with "verify"`, members["key_ops"])
	}
	key.method = method
	return keyID, key, nil
}
