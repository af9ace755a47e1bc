package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestClusterStatusFailsWhileAnEpochIsStalled(t *testing.T) {
	queryNode := func(stalledEpoch uint64) error {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(api.Status{NodeID: 1, LeaderID: 1, State: "serving", StalledEpoch: stalledEpoch})
		}))
		defer node.Close()
		_, err := executeCommand(t, "cluster", "status", "--endpoints", node.URL)
		return err
	}
	require.NoError(t, queryNode(0))
	require.ErrorContains(t, queryNode(7), "epoch 7 is stalled")
}
