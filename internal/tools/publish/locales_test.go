package publish

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestMergedGroupKeepsItsRankWhileItsModelIsPublished(t *testing.T) {
	live := []api.Group{{ID: 1, GroupFleet: api.GroupFleet{FleetShare: 1}, Locales: []api.LocaleShare{{Locale: "en", Share: 1}}}}
	manifest := &api.Manifest{Groups: []api.PublishedGroup{{ID: 1}, {ID: 2}}, Successors: map[uint64]uint64{2: 1}}
	for _, expected := range [][]uint64{{1, 2}, {2, 1}} {
		locales, _ := rankLocales(manifest, live, map[string][]uint64{"en": expected, "": expected})
		require.True(t, slices.Equal(locales["en"], expected) && slices.Equal(locales[""], expected),
			"the ranking is %v, expected %v", locales, expected)
	}
}
