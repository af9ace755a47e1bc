package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/acfl/acfl/internal/base/textfile"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/serve/config"
)

// Certificates holds a node's reloadable certificates. The authorities are read once, at start.
type Certificates struct {
	settings    config.TLS
	nodeID      uint64
	authorities *x509.CertPool
	peer, http  atomic.Pointer[tls.Certificate]
	expiry      atomic.Pointer[time.Time]
}

// LoadCertificates reads the files that settings names, and checks that the peers will accept them as nodeID.
func LoadCertificates(settings config.TLS, nodeID uint64) (*Certificates, error) {
	authorities, err := loadCertificatePool(settings.CAFile)
	if err != nil {
		return nil, fmt.Errorf("tls.ca_file: %w", err)
	}
	c := &Certificates{settings: settings, nodeID: nodeID, authorities: authorities}
	return c, c.Reload()
}

// Reload reads the certificates again, for new connections. After an error the previous ones stay in use.
func (c *Certificates) Reload() error {
	peer, err := loadKeyPair(c.settings.CertificateFile, c.settings.KeyFile)
	var expiry time.Time
	if err == nil {
		expiry, err = c.verifyPeerCertificate(peer)
	}
	if err != nil {
		return fmt.Errorf("tls.certificate_file: %w", err)
	}
	http := peer
	if c.settings.HTTPCertificateFile != "" {
		if http, err = loadKeyPair(c.settings.HTTPCertificateFile, c.settings.HTTPKeyFile); err != nil {
			return fmt.Errorf("tls.http_certificate_file: %w", err)
		}
	}
	c.peer.Store(peer)
	c.http.Store(http)
	c.expiry.Store(new(slices.MinFunc([]time.Time{expiry, http.Leaf.NotAfter}, time.Time.Compare)))
	return nil
}

func loadKeyPair(certificateFile, keyFile string) (*tls.Certificate, error) {
	certificatePEM, err := textfile.Read(certificateFile)
	if err != nil {
		return nil, err
	}
	keyPEM, err := textfile.Read(keyFile)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	return &certificate, err
}

// verifyPeerCertificate returns the time until which certificate has a valid chain to an authority.
func (c *Certificates) verifyPeerCertificate(certificate *tls.Certificate) (expiry time.Time, _ error) {
	intermediates := x509.NewCertPool()
	for _, der := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return time.Time{}, err
		}
		intermediates.AddCert(intermediate)
	}
	// A node both accepts and dials. Verify would accept any one usage of a list, so each is checked alone.
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		chains, err := certificate.Leaf.Verify(x509.VerifyOptions{
			DNSName: transport.FormatServerName(c.nodeID), Roots: c.authorities,
			Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage},
		})
		if err != nil {
			return time.Time{}, err
		}
		for _, chain := range chains {
			earliest := slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
			if earliest.NotAfter.After(expiry) {
				expiry = earliest.NotAfter
			}
		}
	}
	return expiry, nil
}

// GetExpiry returns the time at which the first of the certificates in use expires, the node's authority included.
func (c *Certificates) GetExpiry() time.Time { return *c.expiry.Load() }

// NewPeerConfig returns the mutual-TLS configuration for both directions of peer connections.
func (c *Certificates) NewPeerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		RootCAs:              c.authorities,
		ClientCAs:            c.authorities,
		ClientAuth:           tls.RequireAndVerifyClientCert,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.peer.Load(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.peer.Load(), nil },
	}
}

// NewHTTPConfig returns the configuration of the HTTP listener.
// Nodes that share a secret of clusterSecrets resume each other's sessions.
func (c *Certificates) NewHTTPConfig(clusterSecrets [][]byte) *tls.Config {
	keys := &sessionKeys{secrets: clusterSecrets}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		NextProtos: []string{"h2", "http/1.1"},
		// A model is useless until it is complete, so small first records would only add system calls.
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.http.Load(), nil },
		WrapSession:                 keys.wrapSession,
		UnwrapSession:               keys.unwrapSession,
	}
}
