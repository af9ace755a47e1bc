// Package auth issues and verifies the credentials of clients (JWTs), operators (bearer tokens) and nodes (certificates).
package auth

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
)

const (
	// maxCachedTokenCount bounds the cache of verified client tokens to about 15 MB.
	maxCachedTokenCount = 1 << 16
	// clockLeeway is the tolerated clock difference between a token's issuer and this node.
	clockLeeway = time.Minute
)

// Role is the class of endpoints that a token may call.
type Role string

// The roles. A viewer reads status, groups, events, settings and metrics, but no model. RoleBackup lists the tasks and backs them up.
const (
	RoleClient Role = "client"
	RoleViewer Role = "viewer"
	RoleBackup Role = "backup"
	RoleAdmin  Role = "admin"
)

// IsOperator reports whether r is the role of an operator token.
func (r Role) IsOperator() bool { return r == RoleAdmin || r == RoleViewer || r == RoleBackup }

// ValidateClientID returns an *api.Problem unless clientID is a valid client ID.
func ValidateClientID(clientID string) error {
	if clientID == "" || len(clientID) > api.MaxClientIDLength ||
		!utf8.ValidString(clientID) || strings.ContainsFunc(clientID, unicode.IsControl) {
		return api.NewProblem(api.CodeInvalidRequest,
			"client_id must be 1 to %d bytes of UTF-8 without control characters", api.MaxClientIDLength)
	}
	if clientID == "." || clientID == ".." {
		return api.NewProblem(api.CodeInvalidRequest, "client_id must not be %q, a path segment that URL resolution removes", clientID)
	}
	return nil
}

// Identity is the holder of a verified token. ClientID is set only for RoleClient.
type Identity struct {
	Role     Role
	ClientID string
	// IsCohortMember is the claim acfl_grouping: the client has consented to shape the groups of private tasks.
	IsCohortMember bool
}

type tokenDigest = [sha256.Size]byte

type cachedToken struct {
	identity Identity
	expiry   time.Time
}

// keySet is the result of one load. The cache belongs to it, so that removing a key revokes cached tokens too.
type keySet struct {
	keyFiles      keyFileMap
	clientKeys    clientKeyMap
	operatorRoles map[tokenDigest]Role
	cache         *lru.Cache[tokenDigest, cachedToken]
}

// Verifier authenticates bearer tokens. It is safe for concurrent use.
type Verifier struct {
	settings config.Auth
	logger   *slog.Logger
	parser   *jwt.Parser
	keys     atomic.Pointer[keySet]
}

// NewVerifier loads the files that settings names. logger receives a warning for each key that a load skips.
// A file that is missing or has no entry is only a warning here, so that a revocation does not prevent the next start.
func NewVerifier(settings config.Auth, logger *slog.Logger) (*Verifier, error) {
	v := &Verifier{settings: settings, logger: logger, parser: jwt.NewParser(jwt.WithExpirationRequired(), jwt.WithLeeway(clockLeeway))}
	removalErr, err := v.loadFiles()
	if removalErr != nil {
		logger.Warn("a credential file is missing or has no entry, so its tokens are refused", "reason", removalErr)
	}
	return v, err
}

// Reload reads the files again. An invalid file keeps its previous credentials, and has no effect on those of the others.
func (v *Verifier) Reload() error { return errors.Join(v.loadFiles()) }

// loadFiles reports the files whose credentials were all removed in removalErr, and every other problem in err.
func (v *Verifier) loadFiles() (removalErr, err error) {
	cache, err := lru.New[tokenDigest, cachedToken](maxCachedTokenCount)
	if err != nil {
		return nil, err
	}
	previous := cmp.Or(v.keys.Load(), &keySet{})
	keyFiles, removalErr, filesErr := loadKeyFiles(v.settings.ClientKeysDirectory, previous.keyFiles, v.logger)
	clientKeys, conflictErr := keyFiles.mergeKeys(previous.clientKeys)
	if len(clientKeys) == 0 {
		v.logger.Warn("no KID.pem, *.jwks or *.json file has a client key; every client token is refused",
			"directory", v.settings.ClientKeysDirectory)
	}
	keysErr := errors.Join(filesErr, conflictErr)
	if keysErr != nil {
		keysErr = fmt.Errorf("auth.client_keys_directory: %w", keysErr)
	}
	operatorRoles, rolesErr := loadOperatorRoles(v.settings.OperatorTokensFile)
	if rolesErr != nil {
		if rolesErr = fmt.Errorf("auth.operator_tokens_file: %w", rolesErr); isRemoval(rolesErr) {
			removalErr, rolesErr = errors.Join(removalErr, rolesErr), nil
		} else {
			operatorRoles = previous.operatorRoles
		}
	}
	v.keys.Store(&keySet{keyFiles: keyFiles, clientKeys: clientKeys, operatorRoles: operatorRoles, cache: cache})
	return removalErr, errors.Join(keysErr, rolesErr)
}

// Verify returns the holder of token. Its errors never contain the token.
func (v *Verifier) Verify(token string) (Identity, error) {
	keys := v.keys.Load()
	// Look-ups compare digests, so their timing reveals nothing about a valid token.
	digest := sha256.Sum256([]byte(token))
	if role, ok := keys.operatorRoles[digest]; ok {
		return Identity{Role: role}, nil
	}
	if cached, ok := keys.cache.Get(digest); ok && time.Now().Before(cached.expiry) {
		return cached.identity, nil
	}
	var claims clientClaims
	if _, err := v.parser.ParseWithClaims(token, &claims, keys.findClientKey); err != nil {
		if errors.Is(err, jwt.ErrTokenMalformed) {
			return Identity{}, fmt.Errorf("token is neither a known operator token nor a well-formed JWT: %w", err)
		}
		return Identity{}, err
	}
	if err := v.validateClaims(claims); err != nil {
		return Identity{}, err
	}
	identity := Identity{Role: RoleClient, ClientID: claims.Subject, IsCohortMember: claims.IsCohortMember}
	keys.cache.Add(digest, cachedToken{identity: identity, expiry: claims.ExpiresAt.Add(clockLeeway)})
	return identity, nil
}

// validateClaims also refuses an aud or iss claim that has no setting, because such a token may be intended for another service.
func (v *Verifier) validateClaims(claims clientClaims) error {
	audience := v.settings.Audience
	switch {
	case ValidateClientID(claims.Subject) != nil:
		return errors.New("the token's sub claim is not a valid client_id")
	case audience == "" && len(claims.Audience) > 0, audience != "" && !slices.Contains(claims.Audience, audience):
		return fmt.Errorf("the token's aud claim, %.100q, does not match the setting auth.audience", strings.Join(claims.Audience, ","))
	case claims.Issuer != v.settings.Issuer && (claims.Issuer == "" || !slices.Contains(v.settings.IssuerAliases, claims.Issuer)):
		return fmt.Errorf("the token's iss claim, %.100q, does not match the setting auth.issuer or auth.issuer_aliases", claims.Issuer)
	}
	return nil
}

// findClientKey selects the key by kid and alg. A key has the one algorithm of its type, whatever a token names.
func (k *keySet) findClientKey(token *jwt.Token) (any, error) {
	if _, found := token.Header["crit"]; found {
		return nil, errors.New("the crit header requires an extension, and none is supported")
	}
	keyID, isString := token.Header["kid"].(string)
	if !isString {
		return nil, errors.New("the kid header must be a string that names a key")
	}
	if key, found := k.clientKeys[keyName{keyID, token.Method.Alg()}]; found {
		return key.public, nil
	}
	var algorithms []string
	for _, key := range k.clientKeys.listKeys(keyID) {
		algorithms = append(algorithms, key.method.Alg())
	}
	if algorithms == nil {
		return nil, fmt.Errorf("unknown kid %.64q", keyID)
	}
	slices.Sort(algorithms)
	return nil, fmt.Errorf("kid %q requires alg %s", keyID, strings.Join(algorithms, " or "))
}
