package bench

import (
	"io"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

// With so few clients, a random draw would repeat one within the window.
func TestPrivateRunUsesEachClientOnceInAWindow(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1, Secure: true})
	config := Config{
		Rate: 100, DurationSeconds: 1, DrainSeconds: 120, ClientCount: 1000, GroupCount: 2, ParameterCount: 100, SignatureSize: 64,
		Connections: ConnectionsPooled, MaxInFlight: 200, ShardCount: 1, PrivacyWindowSeconds: 5,
	}
	report := runBenchmark(t, Options{
		Config: config, Endpoints: cluster.GetEndpoints(), Credentials: cluster.Credentials, Progress: io.Discard,
	})
	if assertVerified(t, report); report.Measurements.ReceiptChecksum != report.AcknowledgedCount*mixBits(0) {
		t.Error("the receipts have indexes, so the task is not private")
	}
	config.ClientCount--
	require.ErrorContains(t, config.Validate(), "privacy windows")
}
