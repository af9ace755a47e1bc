// Package locale matches a device's locale with those of the groups, for check-ins and for the published manifest.
package locale

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/language"

	"github.com/acfl/acfl/api"
)

// canonicalization replaces deprecated codes and macrolanguages. CLDR makes Java's "no" equal to Apple's "nb".
const canonicalization = language.All | language.CLDR

// Locale is the same for all spellings of a hint. It is zero if the hint has no known language.
type Locale struct {
	language language.Base
	// script is the hint's, or else the likely one of the language in the region.
	script language.Script
	region language.Region
}

// Parse drops variants and extensions, such as a calendar, which would divide the counts and can identify a client.
func Parse(hint string) Locale {
	// A well-formed subtag can be newer than the library's tables. Parse omits it, and returns the remainder.
	tag, _ := canonicalization.Parse(api.FormatLocaleKey(hint))
	base, _, region := tag.Raw()
	if base == (language.Base{}) {
		return Locale{}
	}
	script, _ := tag.Script()
	return Locale{base, script, region}
}

// String returns a language tag that parses to l, or "". It omits a likely script if that is Latin, or the
// language has no other in common use.
func (l Locale) String() string {
	if l == (Locale{}) {
		return ""
	}
	tag, _ := language.Raw.Compose(l.language, l.region)
	bare, _ := language.Raw.Compose(l.language)
	likelyScript, _ := tag.Script()
	if _, confidence := bare.Script(); likelyScript != l.script || confidence == language.Low && l.script.String() != "Latn" {
		tag, _ = language.Raw.Compose(l.language, l.script, l.region)
	}
	return tag.String()
}

// GetLanguage returns the first subtag of String.
func (l Locale) GetLanguage() string { return l.language.String() }

// SharesLanguageAndScript reports whether l and other differ at most in their region.
func (l Locale) SharesLanguageAndScript(other Locale) bool {
	return l.language == other.language && l.script == other.script
}

// Count is the number of a group's active clients that have a locale.
type Count struct {
	Group   uint64
	Locale  Locale
	Support float64
}

// RankGroups returns the groups that have clients of l's language, best first: those with its region and script, with its
// script, with the language's usual script, and with any. Within each class the order is by their support in it.
func (l Locale) RankGroups(counts []Count) []uint64 {
	usualScript := Parse(l.GetLanguage()).script
	groups := []uint64{}
	for _, isMatch := range []func(Locale) bool{
		func(other Locale) bool { return other == l && l.region != language.Region{} },
		func(other Locale) bool { return other.script == l.script },
		func(other Locale) bool { return other.script == usualScript },
		func(Locale) bool { return true },
	} {
		supports := map[uint64]float64{}
		for _, count := range counts {
			if count.Locale.language == l.language && isMatch(count.Locale) && !slices.Contains(groups, count.Group) {
				supports[count.Group] += count.Support
			}
		}
		groups = append(groups, SortBySupport(supports)...)
	}
	return groups
}

// SortBySupport returns the keys of supports, largest value first.
func SortBySupport(supports map[uint64]float64) []uint64 {
	groups := slices.AppendSeq([]uint64{}, maps.Keys(supports))
	slices.SortFunc(groups, func(a, b uint64) int { return cmp.Or(cmp.Compare(supports[b], supports[a]), cmp.Compare(a, b)) })
	return groups
}

// BuildTable returns the results of RankGroups in the form of api.Manifest.Locales, without the key "". The longest listed
// prefix of a hint's api.FormatLocaleKey has that hint's result, so a device needs no data about languages.
func BuildTable(counts []Count) map[string][]uint64 {
	countsByLanguage := map[language.Base][]Count{}
	for _, count := range counts {
		countsByLanguage[count.Locale.language] = append(countsByLanguage[count.Locale.language], count)
	}
	table := &api.Manifest{Locales: map[string][]uint64{}}
	for base, counts := range countsByLanguage {
		addKey := func(key string, isRequired bool) {
			if groups := Parse(key).RankGroups(counts); isRequired || !slices.Equal(groups, table.ListLocaleGroups(key)) {
				table.Locales[key] = groups
			}
		}
		scripts, regions := map[string]bool{}, maps.Clone(listRegions())
		for _, count := range counts {
			scripts["-"+strings.ToLower(count.Locale.script.String())] = true
			regions["-"+strings.ToLower(count.Locale.region.String())] = true
		}
		for _, spelling := range listSpellings()[base] {
			for _, script := range append([]string{""}, slices.Sorted(maps.Keys(scripts))...) {
				addKey(spelling+script, false)
				for region := range regions {
					addKey(spelling+script+region, false)
				}
			}
		}
		for _, count := range counts {
			for key := strings.ToLower(count.Locale.String()); key != ""; key = api.GetParentLocale(key) {
				addKey(key, true)
			}
		}
	}
	return table.Locales
}

// listCodes returns every string of length lowercase letters.
func listCodes(length int) (codes []string) {
	if length == 0 {
		return []string{""}
	}
	for _, prefix := range listCodes(length - 1) {
		for letter := 'a'; letter <= 'z'; letter++ {
			codes = append(codes, prefix+string(letter))
		}
	}
	return codes
}

// listSpellings returns the subtags that stand for each language, such as "he", "iw" and "heb".
var listSpellings = sync.OnceValue(func() map[language.Base][]string {
	spellings := map[language.Base][]string{}
	for _, code := range append(listCodes(2), listCodes(3)...) {
		if locale := Parse(code); locale != (Locale{}) {
			spellings[locale.language] = append(spellings[locale.language], code)
		}
	}
	return spellings
})

// listRegions returns the set of the alphabetic region subtags, each with a leading hyphen.
var listRegions = sync.OnceValue(func() map[string]bool {
	regions := map[string]bool{}
	for _, code := range listCodes(2) {
		if _, err := language.ParseRegion(code); err == nil {
			regions["-"+code] = true
		}
	}
	return regions
})
