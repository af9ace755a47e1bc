package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/provision"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestCheckZonesRequiresMajorityOutsideEachZone(t *testing.T) {
	// Each character is the zone of one voter, and "-" is a voter without a zone.
	for layout, isValid := range map[string]bool{
		"-": true, "----": true, "a---": true, "abc": true, "abcd": true, "abcab": true, "abcabc": true,
		"a": false, "ab": false, "aa--": false, "abca": false, "ababab": false, "aaabc": false,
	} {
		var voters []api.Member
		for index, zone := range layout {
			voters = append(voters, api.Member{NodeID: uint64(index + 1), Zone: strings.Trim(string(zone), "-")})
		}
		err := checkZones(voters)
		require.True(t, (err == nil) == isValid, "layout %s has the error %v, expected validity %t", layout, err, isValid)
	}
}

func TestInitAssignsZonesInTurn(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	_, err := executeCommand(t, "init", "--output-dir", directory, "--hosts", "a,b,c,d", "--zones", "x,y,z")
	require.ErrorContains(t, err, `losing zone "x" (nodes [1 4]) would leave 2 of 4 nodes`)
	executeJSON[initResult](t, "init", "--output-dir", directory, "--hosts", "a,b,c,d,e,f", "--zones", "x, y, z")
	_, err = executeCommand(t, "init", "node", 7, "g", "--output-dir", directory)
	require.ErrorContains(t, err, "needs --zone")
	executeJSON[initResult](t, "init", "node", 7, "g", "--output-dir", directory, "--zone", "w")
	for index, expected := range "xyzxyzw" {
		path := filepath.Join(provision.GetNodeDirectory(directory, uint64(index+1)), provision.ConfigFile)
		zone := require.Value(config.Load(path)).Zone
		require.True(t, zone == string(expected), "node %d has the zone %q, expected %q", index+1, zone, expected)
	}
}

func TestClusterStatusFailsIfOneZoneHoldsTheQuorum(t *testing.T) {
	c := startTestCluster(t, 3, func(c *config.Config) { c.Zone = []string{"east", "west", "east"}[c.NodeID-1] })
	require.WaitUntil(t, testTimeout, "one endpoint reports the zones of all members", func() bool {
		output, err := c.tryCommand("cluster", "status", "--endpoints", c.GetEndpoints()[1])
		require.True(t, err != nil, "cluster status succeeded with two of three nodes in one zone")
		return strings.Contains(err.Error(), `losing zone "east" (nodes [1 3])`) && strings.Contains(output, "west")
	})
}
