package epoch

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/grouping"
)

func TestDiskLimitBelowTheGroupCountStillPermitsReplacements(t *testing.T) {
	config := grouping.DefaultConfig()
	config.InitialSeeds = 6
	pool := grouping.NewPool(config, grouping.NewInitialSeeds(config, 4, 1))
	for diskLimit, expected := range map[int]int{5: 6, 6: 6, 7: 7, 10_000: config.MaxGroups} {
		if actual := limitGroupCount(pool, diskLimit).GetConfig().MaxGroups; actual != expected {
			t.Errorf("6 groups and the disk limit %d give max_groups %d; expected %d", diskLimit, actual, expected)
		}
	}
}
