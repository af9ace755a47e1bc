package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestClusterStatusThroughOneEndpointFailsWithDeadMember(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	queryFirstNode := func() error {
		_, err := c.tryCommand("cluster", "status", "--endpoints", c.GetEndpoints()[0])
		return err
	}
	require.WaitUntil(t, testTimeout, "all members serve", func() bool { return queryFirstNode() == nil })
	require.NoError(t, c.Kill(3))
	require.WaitUntil(t, testTimeout, "the error names node 3", func() bool {
		err := queryFirstNode()
		if err == nil {
			t.Fatal("cluster status succeeded while node 3 is dead")
		}
		return strings.Contains(err.Error(), "node 3 as serving: peer is unreachable")
	})
}

func TestClusterStatusFailsForEndpointsWithDifferentLeaders(t *testing.T) {
	var endpoints []string
	for nodeID := uint64(1); nodeID <= 2; nodeID++ {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(api.Status{NodeID: nodeID, LeaderID: nodeID, State: "serving"})
		}))
		defer node.Close()
		endpoints = append(endpoints, node.URL)
	}
	_, err := executeCommand(t, "cluster", "status", "--endpoints", strings.Join(endpoints, ","))
	require.ErrorContains(t, err, "follows node 2")
}
