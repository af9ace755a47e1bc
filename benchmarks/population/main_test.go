package main

import (
	"bytes"
	"io"
	"testing"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/bench"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

func TestRestoredClusterKnowsEveryBenchmarkClient(t *testing.T) {
	const clientCount = 10_000
	executable := clustertest.BuildExecutable(t)
	var file bytes.Buffer
	for _, isRestored := range []bool{false, true} {
		cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Secure: true, Executable: executable})
		admin, err := client.NewAdmin(client.Options{
			Endpoints: cluster.GetEndpoints(), RootCAs: cluster.Credentials.RootCAs,
		}, cluster.Credentials.AdminToken)
		require.NoError(t, err)
		defer admin.Close()
		if isRestored {
			var extended bytes.Buffer
			require.NoError(t, bench.AddKnownClients(&file, &extended, clientCount))
			if _, err := admin.Restore(t.Context(), &extended); err != nil {
				t.Fatal(err)
			}
		}
		report, err := bench.Run(t.Context(), bench.Options{
			Endpoints: cluster.GetEndpoints(), Credentials: cluster.Credentials, Progress: io.Discard,
			Config: bench.Config{
				Rate: 50, DurationSeconds: 2, DrainSeconds: 60, ClientCount: clientCount, GroupCount: 3, ParameterCount: 1000,
				SignatureSize: 64, Connections: bench.ConnectionsPooled, MaxInFlight: 64, ShardCount: 1,
			},
		})
		require.NoError(t, err)
		// An upload from an unknown client would raise the count above clientCount.
		if known := report.Measurements.KnownClientCount; !report.IsVerified || (known == clientCount) != isRestored {
			t.Fatalf("restored = %v: %d known clients, violations %q", isRestored, known, report.Violations)
		}
		require.NoError(t, admin.Backup(t.Context(), &file))
	}
}
