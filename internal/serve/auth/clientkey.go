package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const minRSAKeyBits = 2048

// ed25519Algorithm is the name that RFC 9864 gives to EdDSA with that curve.
const ed25519Algorithm = "Ed25519"

func init() {
	jwt.RegisterSigningMethod(ed25519Algorithm, func() jwt.SigningMethod { return jwt.SigningMethodEdDSA })
}

// clientKey verifies client tokens. Keys are asymmetric, so a compromised node cannot issue tokens.
type clientKey struct {
	public crypto.PublicKey
	method jwt.SigningMethod
	fields keyFields
}

// keyFields describes an entry whose key may be unparsable.
// It is zero if the entry is neither a JSON Web Key nor contains a SubjectPublicKeyInfo.
type keyFields struct {
	hasUnsupportedType bool
	// value is the public value as the file encodes it.
	value string
}

func selectSigningMethod(public crypto.PublicKey) (jwt.SigningMethod, error) {
	switch key := public.(type) {
	case ed25519.PublicKey:
		return jwt.SigningMethodEdDSA, nil
	case *ecdsa.PublicKey:
		if key.Curve == elliptic.P256() {
			return jwt.SigningMethodES256, nil
		}
	case *rsa.PublicKey:
		if key.N.BitLen() >= minRSAKeyBits {
			return jwt.SigningMethodRS256, nil
		}
	}
	return nil, fmt.Errorf("key must be Ed25519, ECDSA P-256, or RSA with at least %d bits", minRSAKeyBits)
}

// Signer issues client tokens, as the operator's backend does in production.
type Signer struct {
	// KeyID is the kid header. It defaults to a prefix of the SHA-256 of the public key.
	KeyID string
	// Audience and Issuer are the aud and iss claims, if not empty.
	Audience, Issuer string

	key       crypto.Signer
	method    jwt.SigningMethod
	publicDER []byte
}

// GenerateSigner returns a Signer with a new Ed25519 key.
func GenerateSigner() (*Signer, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return newSigner(key)
}

// LoadSigner reads a PEM private key.
func LoadSigner(path string) (*Signer, error) {
	key, err := loadPrivateKey(path)
	if err != nil {
		return nil, err
	}
	return newSigner(key)
}

func newSigner(key crypto.Signer) (*Signer, error) {
	method, err := selectSigningMethod(key.Public())
	if err != nil {
		return nil, err
	}
	publicDER, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(publicDER)
	return &Signer{KeyID: hex.EncodeToString(digest[:8]), key: key, method: method, publicDER: publicDER}, nil
}

// EncodePrivateKey returns the PEM file that LoadSigner reads.
func (s *Signer) EncodePrivateKey() ([]byte, error) { return encodePrivateKey(s.key) }

// EncodePublicKey returns the content of the nodes' KID.pem file.
func (s *Signer) EncodePublicKey() []byte { return encodePEM(pemPublicKey, s.publicDER) }

// IssueToken returns a JWT for clientID that expires after lifetime.
func (s *Signer) IssueToken(clientID string, lifetime time.Duration) (string, error) {
	return s.issueToken(clientID, lifetime, false)
}

// IssueCohortToken is IssueToken for a client in the grouping cohort.
func (s *Signer) IssueCohortToken(clientID string, lifetime time.Duration) (string, error) {
	return s.issueToken(clientID, lifetime, true)
}

func (s *Signer) issueToken(clientID string, lifetime time.Duration, isCohortMember bool) (string, error) {
	claims := jwt.RegisteredClaims{Issuer: s.Issuer, Subject: clientID, ExpiresAt: jwt.NewNumericDate(time.Now().Add(lifetime))}
	if s.Audience != "" {
		claims.Audience = jwt.ClaimStrings{s.Audience}
	}
	token := jwt.NewWithClaims(s.method, clientClaims{claims, isCohortMember})
	token.Header["kid"] = s.KeyID
	return token.SignedString(s.key)
}
