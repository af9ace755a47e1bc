package storetest

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/internal/auth"
	"github.com/acfl/acfl/internal/provision"
)

// GenerateTLSConfigs returns peer configurations for the nodes 1 to nodeCount, under a new authority.
func GenerateTLSConfigs(t testing.TB, nodeCount uint64) map[uint64]*tls.Config {
	t.Helper()
	checkError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	root, err := auth.GenerateAuthority("test")
	checkError(err)
	checkError(provision.WriteFiles(directory, map[string][]byte{"certificate": root.Certificate, "key": root.Key}))
	authority, err := auth.LoadAuthority(filepath.Join(directory, "certificate"), filepath.Join(directory, "key"))
	checkError(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(root.Certificate)
	configs := map[uint64]*tls.Config{}
	for id := uint64(1); id <= nodeCount; id++ {
		pair, err := authority.IssueNodeCertificate(id, nil)
		checkError(err)
		certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
		checkError(err)
		configs[id] = &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}}
	}
	return configs
}
