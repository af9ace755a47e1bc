package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
)

// checkZones fails if the loss of one zone would leave no majority of voters.
// A voter without a zone counts as outside every zone, so a rolling restart can add the zones.
func checkZones(voters []api.Member) error {
	nodeIDsByZone := map[string][]uint64{}
	for _, voter := range voters {
		if voter.Zone != "" {
			nodeIDsByZone[voter.Zone] = append(nodeIDsByZone[voter.Zone], voter.NodeID)
		}
	}
	var err error
	majority := len(voters)/2 + 1
	for _, zone := range slices.Sorted(maps.Keys(nodeIDsByZone)) {
		if remainingCount := len(voters) - len(nodeIDsByZone[zone]); remainingCount < majority {
			err = errors.Join(err, fmt.Errorf("losing zone %q (nodes %v) would leave %d of %d nodes, and a quorum needs %d",
				zone, nodeIDsByZone[zone], remainingCount, len(voters), majority))
		}
	}
	return err
}

// getOwnZone returns the zone of the node that answered a status request with probes.
func getOwnZone(status api.Status) string {
	for _, member := range status.Members {
		if member.NodeID == status.NodeID {
			return member.Zone
		}
	}
	return ""
}
