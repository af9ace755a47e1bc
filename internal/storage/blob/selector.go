package blob

import (
	"sync"

	"github.com/acfl/acfl/internal/storage/placement"
)

// storageSelector also counts as unreachable each voter that has forced a second encoding, until it next syncs in time.
//
// A write needs every healthy voter, and the fragments of an abandoned encoding stay until a repair completes it.
// So a full or slow disk would otherwise cost the other disks space whenever its short penalty has expired.
type storageSelector struct {
	*placement.Selector

	mutex     sync.Mutex
	isLagging map[uint64]bool
}

func (s *storageSelector) RankNodes(nodes []uint64) placement.Ranking {
	ranking := s.Selector.RankNodes(nodes)
	healthyCount := ranking.HealthyCount
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position, node := range ranking.Nodes[:ranking.ReachableCount] {
		if s.isLagging[node] {
			if ranking.ReachableCount--; position < healthyCount {
				ranking.HealthyCount--
			}
		}
	}
	return ranking
}

func (s *storageSelector) setLagging(node uint64, isLagging bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isLagging[node] = isLagging
}
