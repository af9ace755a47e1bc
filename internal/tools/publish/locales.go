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
		lacksBestGroup := len(ids) > 0 && isUnpublished(ids[0]) && !slices.ContainsFunc(ids, isPredecessor)
		ids = slices.DeleteFunc(ids, isUnpublished)
		if lacksBestGroup {
			// A device without data takes the first group, and a group of another language can have a few clients of tag.
			if index := slices.IndexFunc(ids, func(id uint64) bool { return hasLanguageMajority(live, id, tag) }); index >= 0 {
				ids = slices.Concat(ids[index:index+1], ids[:index], ids[index+1:])
			} else {
				unpublished = append(unpublished, tag)
			}
		}
		locales[tag] = ids
	}
	locales[""] = locale.SortBySupport(supports)
	return locales, unpublished
}

// hasLanguageMajority reports whether most locale hints of the live group id have the language and the script of tag.
func hasLanguageMajority(live []api.Group, id uint64, tag string) bool {
	index := slices.IndexFunc(live, func(group api.Group) bool { return group.ID == id })
	if index < 0 {
		return false
	}
	totalShare := 0.0
	for _, share := range live[index].Locales {
		if locale.Parse(share.Locale).SharesLanguageAndScript(locale.Parse(tag)) {
			totalShare += share.Share
		}
	}
	return totalShare > 0.5
}
