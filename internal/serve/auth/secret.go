package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/acfl/acfl/internal/base/textfile"
)

const ticketKeyBytes = 32

// GenerateOperatorToken returns a new token, and the line of auth.operator_tokens_file that grants it role.
// The line holds only a digest, so a node's files do not reveal the token.
func GenerateOperatorToken(role Role) (token, line string) {
	token = "acfl_" + rand.Text()
	return token, fmt.Sprintf("%s %x", role, sha256.Sum256([]byte(token)))
}

// loadOperatorRoles reads lines of "ROLE SHA256". Errors omit the line, which could be a misplaced token.
func loadOperatorRoles(path string) (map[tokenDigest]Role, error) {
	lines, err := textfile.ReadLines(path)
	if err != nil {
		return nil, err
	}
	roles := map[tokenDigest]Role{}
	for index, line := range lines {
		name := strings.Fields(line)[0]
		role := Role(name)
		digest, err := hex.DecodeString(strings.TrimSpace(line[len(name):]))
		if err != nil || len(digest) != sha256.Size || !role.IsOperator() {
			return nil, fmt.Errorf(`%s: entry %d is not "admin SHA256", "viewer SHA256" or "backup SHA256"`, path, index+1)
		}
		roles[tokenDigest(digest)] = role
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s %w", path, errNoEntry)
	}
	return roles, nil
}

// GenerateTicketKey returns a new line of tickets.keys_file.
func GenerateTicketKey() string {
	key := make([]byte, ticketKeyBytes)
	rand.Read(key)
	return hex.EncodeToString(key)
}

// LoadTicketKeys reads tickets.keys_file, which must hold at least one key.
func LoadTicketKeys(path string) ([][]byte, error) {
	lines, err := textfile.ReadLines(path)
	if err != nil {
		return nil, fmt.Errorf("tickets.keys_file: %w", err)
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("tickets.keys_file: %s has no key", path)
	}
	keys := make([][]byte, len(lines))
	for index, line := range lines {
		if keys[index], err = hex.DecodeString(line); err != nil || len(keys[index]) != ticketKeyBytes {
			return nil, fmt.Errorf("tickets.keys_file: %s: key %d is not %d hexadecimal digits", path, index+1, 2*ticketKeyBytes)
		}
	}
	return keys, nil
}
