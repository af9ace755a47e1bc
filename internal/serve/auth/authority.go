package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	authorityLifetime   = 10 * 365 * 24 * time.Hour
	certificateLifetime = 2 * 365 * 24 * time.Hour
	// certificateBackdate keeps a new certificate valid on a machine whose clock is behind.
	certificateBackdate = 48 * time.Hour
)

// KeyPair is a PEM certificate with its PEM private key.
type KeyPair struct{ Certificate, Key []byte }

// Authority is the cluster's private certificate authority.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

// GenerateAuthority returns the files of a new self-signed authority.
func GenerateAuthority(clusterID string) (KeyPair, error) {
	return generateKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "acfl cluster " + clusterID},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityLifetime, nil)
}

// LoadAuthority reads the files that GenerateAuthority returned. In a bundle, the first certificate is the issuer.
func LoadAuthority(certificateFile, keyFile string) (*Authority, error) {
	parsers := map[string]func([]byte) (*x509.Certificate, error){pemCertificate: x509.ParseCertificate}
	certificate, err := parsePEMFile(certificateFile, parsers)
	if err != nil {
		return nil, err
	}
	key, err := loadPrivateKey(keyFile)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// IssueNodeCertificate returns a certificate that identifies nodeID to its peers, and hosts to HTTP clients.
func (a *Authority) IssueNodeCertificate(nodeID uint64, hosts []string) (KeyPair, error) {
	name := transport.FormatServerName(nodeID)
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		DNSNames:    []string{name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return generateKeyPair(template, certificateLifetime, a)
}

// generateKeyPair signs template for a new key. A nil issuer makes it self-signed.
func generateKeyPair(template *x509.Certificate, lifetime time.Duration, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-certificateBackdate), time.Now().Add(lifetime)
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return KeyPair{}, err
	}
	keyPEM, err := encodePrivateKey(key)
	return KeyPair{Certificate: encodePEM(pemCertificate, der), Key: keyPEM}, err
}
