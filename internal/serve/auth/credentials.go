package auth

import (
	"crypto/x509"
	"fmt"
	"time"

	"github.com/acfl/acfl/internal/base/textfile"
)

// toolTokenLifetime outlasts any run of a load or simulation tool.
const toolTokenLifetime = 7 * 24 * time.Hour

// CredentialFiles names the files of Credentials. An empty name omits that credential.
type CredentialFiles struct {
	CAFile         string `json:"ca_file,omitempty"`
	TokenFile      string `json:"token_file,omitempty"`
	SigningKeyFile string `json:"signing_key_file,omitempty"`
}

// Credentials let a tool call a cluster. The zero value suits a cluster without TLS and authentication.
type Credentials struct {
	// RootCAs is nil for the system's authorities.
	RootCAs    *x509.CertPool
	AdminToken string
	Signer     *Signer
}

// Load reads the named files.
func (f CredentialFiles) Load() (credentials Credentials, err error) {
	if f.CAFile != "" {
		if credentials.RootCAs, err = loadCertificatePool(f.CAFile); err != nil {
			return Credentials{}, err
		}
	}
	if f.SigningKeyFile != "" {
		if credentials.Signer, err = LoadSigner(f.SigningKeyFile); err != nil {
			return Credentials{}, err
		}
	}
	if f.TokenFile != "" {
		lines, err := textfile.ReadLines(f.TokenFile)
		if err != nil {
			return Credentials{}, err
		}
		if len(lines) != 1 {
			return Credentials{}, fmt.Errorf("%s must hold one token, found %d lines", f.TokenFile, len(lines))
		}
		credentials.AdminToken = lines[0]
	}
	return credentials, nil
}

// IssueClientToken returns a token for clientID, or "" if there is no Signer. Each call computes a signature.
func (c Credentials) IssueClientToken(clientID string) (string, error) {
	if c.Signer == nil {
		return "", nil
	}
	return c.Signer.IssueToken(clientID, toolTokenLifetime)
}

// IssueCohortToken is IssueClientToken for a client in the grouping cohort. It requires a Signer.
func (c Credentials) IssueCohortToken(clientID string) (string, error) {
	return c.Signer.IssueCohortToken(clientID, toolTokenLifetime)
}
