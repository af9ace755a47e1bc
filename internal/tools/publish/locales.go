package publish

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
)

// rankLocales returns the api.Manifest.Locales of manifest. The list of a tag has the groups with clients of that tag,
// most first, and then those of its language.
//
// A split restarts the counts of a group's locales, and a merge ends them. Such a group keeps its tags of previous.
func rankLocales(manifest *api.Manifest, live []api.Group, previous map[string][]uint64) map[string][]uint64 {
	weights := map[string]map[uint64]float64{"": {}}
	addWeight := func(tag string, id uint64, weight float64) {
		if weights[tag] == nil {
			weights[tag] = map[uint64]float64{}
		}
		weights[tag][id] += weight
	}
	for _, published := range manifest.Groups {
		var group api.Group
		if index := slices.IndexFunc(live, func(group api.Group) bool { return group.ID == published.ID }); index >= 0 {
			group = live[index]
		}
		addWeight("", published.ID, group.Support)
		for _, locale := range group.Locales {
			for tag := strings.ToLower(locale.Locale); tag != ""; tag = api.GetParentLocale(tag) {
				addWeight(tag, published.ID, group.Support*locale.Share)
			}
		}
		for tag, ids := range previous {
			if len(group.Locales) == 0 && slices.Contains(ids, published.ID) {
				addWeight(tag, published.ID, 0)
			}
		}
	}
	locales := map[string][]uint64{}
	// A tag sorts after its parent.
	for _, tag := range slices.Sorted(maps.Keys(weights)) {
		ids := slices.AppendSeq([]uint64{}, maps.Keys(weights[tag]))
		slices.SortFunc(ids, func(a, b uint64) int { return cmp.Or(cmp.Compare(weights[tag][b], weights[tag][a]), cmp.Compare(a, b)) })
		if parent := api.GetParentLocale(tag); parent != "" {
			ids = append(ids, slices.DeleteFunc(slices.Clone(locales[parent]), func(id uint64) bool { return slices.Contains(ids, id) })...)
		}
		locales[tag] = ids
	}
	return locales
}
