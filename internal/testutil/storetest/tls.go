package storetest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
)

// GenerateTLSConfigs returns peer configurations for the nodes 1 to nodeCount.
// The certificates are self-signed, and all of them are trusted as roots.
func GenerateTLSConfigs(t testing.TB, nodeCount uint64) map[uint64]*tls.Config {
	t.Helper()
	roots := x509.NewCertPool()
	configs := map[uint64]*tls.Config{}
	for id := uint64(1); id <= nodeCount; id++ {
		configs[id] = GenerateTLSConfig(t, roots, id)
	}
	return configs
}

// GenerateTLSConfig returns a peer configuration with a new key and certificate for id, and adds that certificate to roots.
func GenerateTLSConfig(t testing.TB, roots *x509.CertPool, id uint64) *tls.Config {
	t.Helper()
	key := ed25519.NewKeyFromSeed([]byte(rand.Text() + rand.Text())[:ed25519.SeedSize])
	template := &x509.Certificate{DNSNames: []string{transport.FormatServerName(id)}, NotAfter: time.Now().Add(time.Hour)}
	template.Subject.CommonName = rand.Text() // Certificates of separate calls must not chain to each other.
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		t.Fatal(err)
	}
	roots.AddCert(certificate)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}}
}
