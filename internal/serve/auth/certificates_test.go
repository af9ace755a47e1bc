package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

// createAuthorityFiles returns a new authority, and a function that writes a node's key pair, always to the same files.
func createAuthorityFiles(t *testing.T) (*Authority, func(KeyPair) config.TLS) {
	directory, root := t.TempDir(), require.Value(GenerateAuthority("test"))
	write := func(name string, content []byte) string {
		return writeEditedFile(t, filepath.Join(directory, name), string(content))
	}
	caFile := write("ca", root.Certificate)
	authority := require.Value(LoadAuthority(caFile, write("ca-key", root.Key)))
	return authority, func(pair KeyPair) config.TLS {
		return config.TLS{CAFile: caFile, CertificateFile: write("node", pair.Certificate), KeyFile: write("node-key", pair.Key)}
	}
}

// createAuthority returns a function that writes a new certificate of that authority for a node, always to the same files.
func createAuthority(t *testing.T) func(nodeID uint64) config.TLS {
	authority, writePair := createAuthorityFiles(t)
	return func(nodeID uint64) config.TLS {
		return writePair(require.Value(authority.IssueNodeCertificate(nodeID, []string{"127.0.0.1", "localhost"})))
	}
}

// runHandshake returns the client's state once it has read the server's session ticket.
func runHandshake(clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	listener := require.Value(tls.Listen("tcp", "127.0.0.1:0", serverConfig))
	defer listener.Close()
	served := make(chan error)
	go func() {
		connection := require.Value(listener.Accept())
		_, err := connection.Write([]byte{0})
		connection.Close()
		served <- err
	}()
	client := tls.Client(require.Value(net.Dial("tcp", listener.Addr().String())), clientConfig)
	defer client.Close()
	_, err := io.ReadFull(client, make([]byte, 1))
	return client.ConnectionState(), errors.Join(err, <-served)
}

func TestPeersNeedACertificateOfTheCluster(t *testing.T) {
	issue := createAuthority(t)
	server := require.Value(LoadCertificates(issue(1), 1))
	member := require.Value(LoadCertificates(issue(2), 2)).NewPeerConfig()
	foreign := require.Value(LoadCertificates(createAuthority(t)(2), 2)).NewPeerConfig()
	for client, isAccepted := range map[*tls.Config]bool{member: true, foreign: false, {}: false} {
		client.ServerName, client.RootCAs = "node-1.acfl", server.authorities
		if _, err := runHandshake(client, server.NewPeerConfig()); (err == nil) != isAccepted {
			t.Errorf("got error %v, expected accepted = %t", err, isAccepted)
		}
	}
}

func TestReloadServesOnlyAValidCertificate(t *testing.T) {
	issue := createAuthority(t)
	certificates := require.Value(LoadCertificates(issue(1), 1))
	server := certificates.NewHTTPConfig([][]byte{{1}})
	getSerial := func() string {
		return require.Value(runHandshake(&tls.Config{ServerName: "localhost", RootCAs: certificates.authorities}, server)).PeerCertificates[0].SerialNumber.String()
	}
	first := getSerial()
	issue(2)
	if err := certificates.Reload(); err == nil || !strings.Contains(err.Error(), "node-1.acfl") || getSerial() != first {
		t.Fatalf("another node's certificate gave the error %v", err)
	}
	issue(1)
	if err := certificates.Reload(); err != nil || getSerial() == first {
		t.Fatalf("the renewed certificate is not served; error %v", err)
	}
}

// A certificate of another authority often permits only server authentication, and peers would refuse its connections.
func TestPeerCertificateNeedsBothKeyUsages(t *testing.T) {
	authority, writePair := createAuthorityFiles(t)
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		pair := require.Value(generateKeyPair(&x509.Certificate{
			DNSNames: []string{"node-1.acfl"}, ExtKeyUsage: []x509.ExtKeyUsage{usage},
		}, time.Hour, authority))
		if _, err := LoadCertificates(writePair(pair), 1); err == nil || !strings.Contains(err.Error(), "key usage") {
			t.Errorf("a certificate with only the usage %v gave the error %v", usage, err)
		}
	}
}

func TestSessionsResumeOnNodesThatShareASecret(t *testing.T) {
	issue := createAuthority(t)
	first, second := require.Value(LoadCertificates(issue(1), 1)), require.Value(LoadCertificates(issue(2), 2))
	for _, test := range []struct {
		name     string
		version  uint16
		secrets  [][]byte
		expected bool
	}{
		{"same secret", tls.VersionTLS13, [][]byte{{1}}, true},
		{"secret in rotation", tls.VersionTLS13, [][]byte{{2}, {1}}, true},
		{"another secret", tls.VersionTLS13, [][]byte{{2}}, false},
		{"TLS 1.2", tls.VersionTLS12, [][]byte{{1}}, false},
	} {
		client := &tls.Config{
			ServerName: "127.0.0.1", RootCAs: first.authorities, MaxVersion: test.version,
			ClientSessionCache: tls.NewLRUClientSessionCache(1),
		}
		require.Value(runHandshake(client, first.NewHTTPConfig([][]byte{{1}})))
		if state := require.Value(runHandshake(client, second.NewHTTPConfig(test.secrets))); state.DidResume != test.expected {
			t.Errorf("%s: resumed = %t", test.name, state.DidResume)
		}
	}
}
