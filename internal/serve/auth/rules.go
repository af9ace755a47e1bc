package auth

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
)

// DescribeRules returns, by the name of the setting, everything that decides which tokens are accepted. v is nil without authentication.
func (v *Verifier) DescribeRules() map[string]string {
	if v == nil {
		return map[string]string{"auth.client_keys_directory": ""}
	}
	keys := v.keys.Load()
	var clientKeys, operatorTokens []string
	for name, key := range keys.clientKeys {
		encoded, _ := x509.MarshalPKIXPublicKey(key.public) // It supports every key type that selectSigningMethod accepts.
		clientKeys = append(clientKeys, fmt.Sprintf("%q %x", name.keyID, encoded))
	}
	for digest, role := range keys.operatorRoles {
		operatorTokens = append(operatorTokens, fmt.Sprintf("%s %x", role, digest))
	}
	return map[string]string{
		"auth.audience":              v.settings.Audience,
		"auth.issuer":                v.settings.Issuer,
		"auth.issuer_aliases":        strings.Join(slices.Sorted(slices.Values(v.settings.IssuerAliases)), " "),
		"auth.client_keys_directory": describeEntries(clientKeys),
		"auth.operator_tokens_file":  describeEntries(operatorTokens),
	}
}

func describeEntries(entries []string) string {
	slices.Sort(entries)
	return fmt.Sprintf("%d entries with digest %.6x", len(entries), sha256.Sum256([]byte(strings.Join(entries, "\n"))))
}
