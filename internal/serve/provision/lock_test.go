package provision

import (
	"testing"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestConcurrentChangeOfDirectoryIsRefused(t *testing.T) {
	directory, node := t.TempDir(), Node{ID: 1, Host: "127.0.0.1", HTTPPort: 1, PeerPort: 2}
	createCluster := func(formatData func(config.Config) error) error {
		return CreateCluster(directory, &Inventory{Secure: true, Nodes: []Node{node}}, nil, formatData)
	}
	require.NoError(t, createCluster(func(config.Config) error {
		_, additionErr := AddNode(directory, node, nil)
		_, renewalErr := RenewCertificates(directory)
		for _, err := range []error{
			createCluster(func(config.Config) error { return nil }), FinishCreation(directory), additionErr, renewalErr,
		} {
			require.ErrorContains(t, err, "another process is changing")
		}
		return nil
	}))
	require.Value(RenewCertificates(directory))
}
