package check

import (
	"cmp"
	"slices"
)

// A published model is public, and its difference from an earlier one must not be that of a few clients. So each model of
// a group has a contribution version: it holds updates of at least minCount distinct clients that the group applied at that
// version or later. It is 0 if no such version is known. journal/static-delivery.md has the alternatives.
//
// The value follows a model from the candidate, through its trial and a pause, to the head.

// abbreviateClient keeps the state small. Two clients with one result count as one.
func abbreviateClient(client uint64) uint32 { return uint32(client ^ client>>32) }

// GetOrAddContributors returns s.Contributors, which is then not nil.
func (s *State) GetOrAddContributors() *Contributors {
	if s.Contributors == nil {
		s.Contributors = &Contributors{}
	}
	return s.Contributors
}

// isValidFor reports whether the contribution versions were computed for at least minCount clients. c may be nil.
func (c *Contributors) isValidFor(minCount int) bool {
	return cmp.Or(int(c.GetMinCount()), len(c.GetClients())) >= minCount
}

// FindHeadVersion returns the head's contribution version for minCount, which may have changed since its release. c may be nil.
func (c *Contributors) FindHeadVersion(minCount int) uint64 {
	if !c.isValidFor(minCount) {
		return 0
	}
	return c.GetHeadVersion()
}

// AddClients records the clients whose updates entered the buffer at version, and keeps the latest minCount.
func (c *Contributors) AddClients(clients []uint64, version uint64, minCount int) {
	if !c.isValidFor(minCount) {
		c.CandidateVersion, c.FrozenVersion, c.PassedVersion, c.HeadVersion = 0, 0, 0, 0
	}
	c.MinCount = uint32(minCount)
	for _, client := range clients {
		c.removeClient(client)
		c.Clients, c.Versions = append(c.Clients, abbreviateClient(client)), append(c.Versions, version)
		excessCount := max(len(c.Clients)-minCount, 0)
		c.Clients, c.Versions = c.Clients[excessCount:], c.Versions[excessCount:]
	}
}

// RecordRelease states that the candidate holds the updates of all recorded clients.
func (c *Contributors) RecordRelease(minCount int) {
	if c.CandidateVersion = 0; len(c.Versions) >= minCount {
		c.CandidateVersion = c.Versions[len(c.Versions)-minCount]
	}
}

// AddStatisticsClient records a client of the open mean of the running statistics, and reports whether it is new.
func (c *Contributors) AddStatisticsClient(client uint64) (isNew bool) {
	if isNew = !slices.Contains(c.StatisticsClients, abbreviateClient(client)); isNew {
		c.StatisticsClients = append(c.StatisticsClients, abbreviateClient(client))
	}
	return isNew
}

// EraseClient keeps the contribution versions, since the models keep the client's updates. c may be nil.
func (c *Contributors) EraseClient(client uint64) {
	if c.removeClient(client); c != nil {
		c.StatisticsClients = slices.DeleteFunc(c.StatisticsClients, func(other uint32) bool { return other == abbreviateClient(client) })
	}
}

func (c *Contributors) removeClient(client uint64) {
	if index := slices.Index(c.GetClients(), abbreviateClient(client)); index >= 0 {
		c.Clients, c.Versions = slices.Delete(c.Clients, index, index+1), slices.Delete(c.Versions, index, index+1)
	}
}

// DropUpdates states that the buffer or the candidate has lost updates. c may be nil.
func (c *Contributors) DropUpdates() {
	if c != nil {
		c.Clients, c.Versions, c.CandidateVersion = nil, nil, 0
	}
}

// RestartCount states that no present model or update counts towards a publication. A restore needs it, because the task of
// its backup can publish a model of the same clients. c may be nil.
func (c *Contributors) RestartCount() {
	if c.DropUpdates(); c != nil {
		c.FrozenVersion, c.PassedVersion, c.HeadVersion = 0, 0, 0
		// The next round then has the whole weight of the open mean of the running statistics.
		c.StatisticsClients = nil
	}
}
