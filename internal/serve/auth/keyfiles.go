package auth

import (
	"bytes"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/acfl/acfl/internal/base/textfile"
)

// errSecretKey fails a whole file, where any other invalid entry is skipped: no node may hold a key that issues tokens.
var errSecretKey = errors.New("got a private or symmetric key, expected only public keys")

// clientKeyMap holds the keys that verify client tokens, by kid.
type clientKeyMap map[string]clientKey

// keyFileMap holds the last valid content of each key file, by its path.
type keyFileMap map[string]clientKeyMap

// keyEntry is one key of a file, or in err the reason why it cannot verify tokens. key.public is nil if it cannot be parsed.
type keyEntry struct {
	keyID string
	key   clientKey
	err   error
}

// isDamaged reports whether e is malformed, and not a key of an unknown algorithm. An unparsable entry is malformed
// unless it names another type. It also is if it has the kid and the value of a key in previous, whose type was then altered.
func (e keyEntry) isDamaged(previous clientKeyMap) bool {
	original, found := previous[e.keyID]
	isAlteredCopy := found && e.key.fields.value != "" && e.key.fields.value == original.fields.value
	return e.key.public == nil && (!e.key.fields.hasUnsupportedType || isAlteredCopy)
}

// errNoEntry marks a well-formed file from which every credential was removed.
var errNoEntry = errors.New("has no entry")

// isRemoval reports whether err shows that a file's credentials were removed, and not that they cannot be read.
func isRemoval(err error) bool { return errors.Is(err, errNoEntry) || errors.Is(err, os.ErrNotExist) }

// loadKeyFiles reads the KID.pem files and the JSON key files of directory. An invalid file keeps its content of previous.
// removalErr reports the files whose keys were all removed, and err every other problem, including a missing directory.
func loadKeyFiles(directory string, previous keyFileMap, logger *slog.Logger) (files keyFileMap, removalErr, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !isRemoval(err) {
		return previous, nil, err
	}
	files, errs := keyFileMap{}, []error{err}
	for _, file := range entries {
		// macOS writes the extended attributes of NAME to ._NAME in archives and on foreign file systems.
		if strings.HasPrefix(file.Name(), "._") || !slices.Contains([]string{".pem", ".json", ".jwks"}, filepath.Ext(file.Name())) {
			continue
		}
		path, keys := filepath.Join(directory, file.Name()), clientKeyMap{}
		if err := keys.loadFile(path, previous[path], logger); err == nil {
			files[path] = keys
		} else if err = fmt.Errorf("%s: %w", path, err); isRemoval(err) {
			removalErr = errors.Join(removalErr, err)
		} else {
			files[path], errs = previous[path], append(errs, err)
		}
	}
	return files, removalErr, errors.Join(errs...)
}

// mergeKeys returns the keys of all files. Of two different keys with one kid, that of previous stays in use, or else the first.
// Such a conflict invalidates neither file, so that one file cannot keep another's removed key in use.
func (f keyFileMap) mergeKeys(previous clientKeyMap) (keys clientKeyMap, err error) {
	keys, paths := clientKeyMap{}, map[string]string{}
	for _, path := range slices.Sorted(maps.Keys(f)) {
		for keyID, key := range f[path] {
			if other, found := keys[keyID]; found && !other.isEqual(key) {
				err = errors.Join(err, fmt.Errorf("%s: kid %q already names a different key in %s", path, keyID, paths[keyID]))
				if current, found := previous[keyID]; !found || !current.isEqual(key) {
					continue
				}
			}
			keys[keyID], paths[keyID] = key, path
		}
	}
	return keys, err
}

func (k clientKey) isEqual(other clientKey) bool {
	// Every key type that selectSigningMethod accepts has Equal.
	return k.public.(interface{ Equal(crypto.PublicKey) bool }).Equal(other.public)
}

// loadFile logs and skips the keys that it cannot use, as RFC 7517 recommends: an identity provider
// also publishes keys for encryption and for other algorithms. It fails if no key remains, with errNoEntry unless an entry is damaged.
func (m clientKeyMap) loadFile(path string, previous clientKeyMap, logger *slog.Logger) error {
	entries, err := readKeyFile(path)
	if err != nil {
		return err
	}
	if len(entries) == 0 {
		return fmt.Errorf("the file has no usable key: it %w", errNoEntry)
	}
	var skipReasons []string
	for index, entry := range entries {
		switch other, found := m[entry.keyID]; {
		case errors.Is(entry.err, errSecretKey):
			return fmt.Errorf("key %d: %w", index, entry.err)
		case entry.err != nil:
			logger.Warn("skipping a client key; tokens with its kid are refused", "file", path, "index", index, "kid", entry.keyID, "reason", entry.err)
			skipReasons = append(skipReasons, fmt.Sprintf("; kid %.64q: %v", entry.keyID, entry.err))
		case found && !other.isEqual(entry.key):
			return fmt.Errorf("kid %q already names a different key", entry.keyID)
		default:
			m[entry.keyID] = entry.key
		}
	}
	if len(skipReasons) == len(entries) {
		err := fmt.Errorf("the file has no usable key%s", strings.Join(skipReasons, ""))
		if !slices.ContainsFunc(entries, func(entry keyEntry) bool { return entry.isDamaged(previous) }) {
			return fmt.Errorf("%w; it %w that verifies tokens", err, errNoEntry)
		}
		return err
	}
	return nil
}

// readKeyFile reads a PEM file, a JSON Web Key Set, or a JSON object from kid to PEM text, as Firebase publishes.
func readKeyFile(path string) (entries []keyEntry, _ error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	if keyID, isPEM := strings.CutSuffix(filepath.Base(path), ".pem"); isPEM {
		// Deleting the key leaves a PEM file empty. An empty JSON file is malformed, as after a failed download.
		if len(bytes.TrimSpace(content)) == 0 {
			return nil, nil
		}
		return []keyEntry{parsePEMEntry(keyID, content)}, nil
	}
	var set struct{ Keys []json.RawMessage }
	var pemTexts map[string]string
	if err = json.Unmarshal(content, &set); err == nil && set.Keys == nil {
		err = json.Unmarshal(content, &pemTexts)
	}
	if err != nil {
		return nil, fmt.Errorf("the file is not a JSON Web Key Set or a map of key IDs to certificates: %w", err)
	}
	for _, encoded := range set.Keys {
		keyID, key, err := parseJWK(encoded)
		entries = append(entries, keyEntry{keyID, key, err})
	}
	for _, keyID := range slices.Sorted(maps.Keys(pemTexts)) {
		entries = append(entries, parsePEMEntry(keyID, []byte(pemTexts[keyID])))
	}
	return entries, nil
}

func parsePEMEntry(keyID string, text []byte) keyEntry {
	entry := keyEntry{keyID: keyID, key: clientKey{fields: parsePEMKeyFields(text)}}
	if entry.key.public, entry.err = parsePublicKeyPEM(text); entry.err == nil {
		entry.key.method, entry.err = selectSigningMethod(entry.key.public)
	} else {
		entry.key.public = nil // Package x509 can return a typed nil pointer with an error.
	}
	return entry
}

// parseJWKFields ignores the case and the hyphens of a type, so that a misspelled supported type is no unsupported one.
func parseJWKFields(members map[string]any) keyFields {
	getMember := func(name string) string {
		value, _ := members[name].(string)
		return value
	}
	keyType := strings.ToUpper(strings.ReplaceAll(getMember("kty")+"/"+getMember("crv"), "-", ""))
	isTypeMissing := getMember("kty") == "" || keyType == "EC/" || keyType == "OKP/"
	// RFC 8037 also names the signatures of Ed448 EdDSA.
	hasSupportedAlgorithm := slices.Contains([]string{"ES256", "RS256", "EdDSA"}, getMember("alg")) && keyType != "OKP/ED448"
	hasSupportedType := slices.Contains([]string{"EC/P256", "RSA/", "OKP/ED25519"}, keyType)
	return keyFields{hasUnsupportedType: !isTypeMissing && !hasSupportedAlgorithm && !hasSupportedType, value: getMember("n") + getMember("x")}
}

func parseJWK(encoded []byte) (keyID string, key clientKey, err error) {
	var members map[string]any
	if err := json.Unmarshal(encoded, &members); err != nil {
		return "", key, err
	}
	keyID, _ = members["kid"].(string)
	if members["d"] != nil || members["k"] != nil || members["priv"] != nil {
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
	if keyID == "" || !slices.Contains([]string{"", "sig"}, parsed.Use) || !slices.Contains([]string{"", method.Alg()}, parsed.Algorithm) {
		return keyID, key, fmt.Errorf(`got use %q and alg %q, expected a kid, use "sig" and alg %q`, parsed.Use, parsed.Algorithm, method.Alg())
	}
	key.method = method
	return keyID, key, nil
}
