package grouping

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// addHints adds updateCount hints of distinct clients. A share of them is "ca-ES", and the others are spread evenly over otherCount locales.
func addHints(state *SeedState, random *rand.Rand, updateCount int, share float64, otherCount int) {
	for range updateCount {
		hint, client := fmt.Sprintf("es-%03d", random.IntN(otherCount)), ComputeClientKey(fmt.Sprint(random.Uint64()))
		if random.Float64() < share {
			hint = "ca-ES"
		}
		state.addLocale(hint, 1, client.getLocaleMask(), client.GetContributorID())
	}
}

func TestLateLocaleIsCountedAmongAnyNumberOfOthers(t *testing.T) {
	for _, otherCount := range []int{12, 20, 63, 64, 100, 1000} {
		t.Run(fmt.Sprint(otherCount), func(t *testing.T) {
			seed, random := &Seed{ID: 1, state: &SeedState{}}, rand.New(rand.NewPCG(1, 2))
			addHints(seed.state, random, 5000, 0, otherCount)
			addHints(seed.state, random, 5000, 0.2, otherCount)
			require.True(t, len(seed.state.Locales) <= maxLocaleCount, "there are %d counts", len(seed.state.Locales))
			require.True(t, slices.Contains(seed.ListLocales(), api.LocaleShare{Locale: "ca-ES", Share: 0.1}),
				"the locales are %v, expected ca-ES with the share 0.1", seed.ListLocales())
			require.True(t, seed.ComputeUnhintedShare() == 0, "the unhinted share is %v, although all updates have a hint", seed.ComputeUnhintedShare())
		})
	}
}

func TestManyRareLocalesDoNotReplaceOneOfTheLargest(t *testing.T) {
	seed, random := &Seed{ID: 1, state: &SeedState{}}, rand.New(rand.NewPCG(1, 2))
	addHints(seed.state, random, 30, 1, 1)
	addHints(seed.state, random, 5000, 0, 1000)
	count := seed.state.findLocale("ca-ES")
	require.True(t, count != nil && count.isDisclosed(), "the count of ca-ES is %v", count)
}

func TestMergeKeepsTheMassOfReplacedLocales(t *testing.T) {
	var seeds []*Seed
	random := rand.New(rand.NewPCG(1, 2))
	for id := range uint64(2) {
		seeds = append(seeds, newRandomSeed(id+1, 4, 0, 0))
		addHints(seeds[id].state, random, 2000, 0.4*float64(id), 1000)
	}
	pool, _, err := NewPool(DefaultConfig(), seeds).ApplyIntent(Intent{Type: api.EventMerge, Group: 2, Successor: 1}, 3, 0)
	require.NoError(t, err)
	merged := pool.GetSeed(1)
	require.True(t, math.Abs(merged.state.sumHintedMass()-4000) < 1e-6, "the hinted mass is %v, expected 4000", merged.state.sumHintedMass())
	require.True(t, slices.Equal(merged.ListLocales(), []api.LocaleShare{{Locale: "ca-ES", Share: 0.2}}),
		"the locales are %v, expected ca-ES with the share 0.2", merged.ListLocales())
}
