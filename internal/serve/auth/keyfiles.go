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

	"github.com/acfl/acfl/internal/base/textfile"
)

// errSecretKey fails a whole file, where any other invalid entry is skipped: no node may hold a key that issues tokens.
var errSecretKey = errors.New("got a private or symmetric key, expected only public keys")

// keyName identifies a key. Keys of different types may share a kid (RFC 7517, section 4.5).
type keyName struct{ keyID, algorithm string }

// clientKeyMap holds the keys that verify client tokens.
type clientKeyMap map[keyName]clientKey

// listKeys returns the keys with keyID.
func (m clientKeyMap) listKeys(keyID string) (keys []clientKey) {
	for name, key := range m {
		if name.keyID == keyID {
			keys = append(keys, key)
		}
	}
	return keys
}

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
	isAlteredCopy := e.key.fields.value != "" && slices.ContainsFunc(previous.listKeys(e.keyID),
		func(original clientKey) bool { return e.key.fields.value == original.fields.value })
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
		// macOS writes the extended attributes of NAME to ._NAME, and Kubernetes keeps a volume's versions in ..NAME.
		if strings.HasPrefix(file.Name(), "._") || strings.HasPrefix(file.Name(), "..") {
			continue
		}
		path, keys := filepath.Join(directory, file.Name()), clientKeyMap{}
		if !slices.Contains([]string{".pem", ".json", ".jwks"}, filepath.Ext(path)) {
			logger.Warn("ignoring a file whose name does not end in .pem, .json or .jwks", "file", path)
			continue
		}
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

// mergeKeys returns the keys of all files. Of two different keys with one keyName, that of previous stays in use, or else the first.
// Such a conflict invalidates neither file, so that one file cannot keep another's removed key in use.
func (f keyFileMap) mergeKeys(previous clientKeyMap) (keys clientKeyMap, err error) {
	keys, paths := clientKeyMap{}, map[keyName]string{}
	for _, path := range slices.Sorted(maps.Keys(f)) {
		for name, key := range f[path] {
			if other, found := keys[name]; found && !other.isEqual(key) {
				err = errors.Join(err, fmt.Errorf("%s: %w in %s", path, name.newConflictError(), paths[name]))
				if current, found := previous[name]; !found || !current.isEqual(key) {
					continue
				}
			}
			keys[name], paths[name] = key, path
		}
	}
	return keys, err
}

func (n keyName) newConflictError() error {
	return fmt.Errorf("kid %q already names a different key for alg %s", n.keyID, n.algorithm)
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
		if errors.Is(entry.err, errSecretKey) {
			return fmt.Errorf("key %d: %w", index, entry.err)
		}
		if entry.err != nil {
			logger.Warn("skipping a client key; its tokens are refused",
				"file", path, "index", index, "kid", entry.keyID, "reason", entry.err)
			skipReasons = append(skipReasons, fmt.Sprintf("; kid %.64q: %v", entry.keyID, entry.err))
			continue
		}
		name := keyName{entry.keyID, entry.key.method.Alg()}
		if other, found := m[name]; found && !other.isEqual(entry.key) {
			return name.newConflictError()
		}
		m[name] = entry.key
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

// readKeyFile reads a PEM file, a JSON Web Key or a set of them, or a JSON object from kid to PEM text, as Firebase's.
func readKeyFile(path string) (entries []keyEntry, _ error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	// This covers every block of every format, also one that is encrypted or damaged.
	if privateKeyPattern.Match(content) {
		return nil, errSecretKey
	}
	if keyID, isPEM := strings.CutSuffix(filepath.Base(path), ".pem"); isPEM {
		// Deleting the key leaves a PEM file empty. An empty JSON file is malformed, as after a failed download.
		if len(bytes.TrimSpace(content)) == 0 {
			return nil, nil
		}
		return parsePEMEntries(keyID, content), nil
	}
	var set struct {
		Keys []json.RawMessage
		Kty  string
	}
	var pemTexts map[string]string
	if err = json.Unmarshal(content, &set); err == nil && set.Keys == nil {
		if set.Kty != "" {
			set.Keys = []json.RawMessage{content}
		} else {
			err = json.Unmarshal(content, &pemTexts)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the file is not a JSON Web Key Set or a map of key IDs to certificates: %w", err)
	}
	for _, encoded := range set.Keys {
		keyID, key, err := parseJWK(encoded)
		entries = append(entries, keyEntry{keyID, key, err})
	}
	for _, keyID := range slices.Sorted(maps.Keys(pemTexts)) {
		entries = append(entries, parsePEMEntries(keyID, []byte(pemTexts[keyID]))...)
	}
	return entries, nil
}

// parsePEMEntries returns an entry for each block of text. The certificates after the first are its issuers, not keys.
func parsePEMEntries(keyID string, text []byte) (entries []keyEntry) {
	hasCertificate := false
	for _, block := range decodePEMBlocks(text) {
		if block.Type == pemCertificate && hasCertificate {
			continue
		}
		hasCertificate = hasCertificate || block.Type == pemCertificate
		entry := keyEntry{keyID: keyID, key: clientKey{fields: parsePEMKeyFields(block)}}
		if entry.key.public, entry.err = parsePublicKeyBlock(block); entry.err == nil {
			entry.key.method, entry.err = selectSigningMethod(entry.key.public)
		} else {
			entry.key.public = nil // Package x509 can return a typed nil pointer with an error.
		}
		entries = append(entries, entry)
	}
	if entries == nil {
		return []keyEntry{{keyID: keyID, err: errors.New("got no PEM block")}}
	}
	return entries
}
