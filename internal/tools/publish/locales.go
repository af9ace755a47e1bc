package publish

import (
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/locale"
)

// rankLocales returns the Locales and the UnpublishedLocales of manifest.
//
// A split restarts the counts of a group's locales, and a merge ends them. Such a group keeps its tags of previous.
func rankLocales(manifest *api.Manifest, live []api.Group, previous map[string][]uint64) (_ map[string][]uint64, unpublished []string) {
	var counts []locale.Count
	for _, group := range live {
		for _, share := range group.Locales {
			support := group.FleetShare * (1 - group.UnhintedShare) * share.Share
			counts = append(counts, locale.Count{Group: group.ID, Locale: locale.Parse(share.Locale), Support: support})
		}
	}
	supports := map[uint64]float64{}
	for _, published := range manifest.Groups {
		var group api.Group
		if index := slices.IndexFunc(live, func(group api.Group) bool { return group.ID == published.ID }); index >= 0 {
			group = live[index]
		}
		supports[published.ID] = group.FleetShare
		for tag, ids := range previous {
			if tag != "" && len(group.Locales) == 0 && slices.Contains(ids, published.ID) {
				counts = append(counts, locale.Count{Group: published.ID, Locale: locale.Parse(tag)})
			}
		}
	}
	locales := locale.BuildTable(counts)
	isUnpublished := func(id uint64) bool { return manifest.FindGroup(id) == nil }
	for _, tag := range slices.Sorted(maps.Keys(locales)) {
		ids := locales[tag]
		// A merged group's model stands in for that of its successor.
		isPredecessor := func(id uint64) bool { return manifest.Successors[id] == ids[0] }
		if len(ids) > 0 && isUnpublished(ids[0]) && !slices.ContainsFunc(ids, isPredecessor) {
			unpublished = append(unpublished, tag)
		}
		locales[tag] = slices.DeleteFunc(ids, isUnpublished)
	}
	locales[""] = locale.SortBySupport(supports)
	return locales, unpublished
}
