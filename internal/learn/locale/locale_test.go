package locale

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

var spellings = map[string][]string{
	"":           {"", "und", "C", "POSIX", "C.UTF-8", "_US", "<b>", "qqqq"},
	"de-CH":      {"de_ch", "de_CH.UTF-8", "de-Latn-CH", "de-rCH", "de_CH@euro", "de-CH-1996", "deu-CH", "de-CH,en-US"},
	"en":         {"en-JJ", "en-u-rg-chzzzz"},
	"en-GB":      {"en_UK"},
	"en-US":      {"en_US@rg=chzzzz", "en_US_POSIX", "en-US-u-fw-mon-x-alice"},
	"es-419":     {"es_419", "b+es+419"},
	"fil-PH":     {"tl_PH"},
	"he-IL":      {"iw_IL"},
	"id-ID":      {"in_ID"},
	"nb-NO":      {"no_NO"},
	"nn-NO":      {"no_NO_NY"},
	"pa-PK":      {"pa_Arab_PK"},
	"sr-Cyrl-RS": {"sr_RS", "sr_RS_#Cyrl"},
	"sr-Latn":    {"sr__#Latn", "b+sr+Latn", "sh"},
	"sr-Latn-RS": {"sr_RS@latin", "sr_RS.UTF-8@latin", "sr_Latn_RS"},
	"zh-Hans":    {"zh", "cmn"},
	"zh-Hans-CN": {"zh_CN", "zh_CN_#Hans"},
	"zh-Hans-HK": {"zh-Hans_HK"},
	"zh-Hant-HK": {"zh_HK"},
	"zh-Hant-TW": {"zh-TW", "zh_TW_#Hant", "zh-Hant_TW", "zh-rTW", "zh_TW.Big5"},
}

func TestSpellingsOfOneLocaleAreEqual(t *testing.T) {
	for expected, hints := range spellings {
		for _, hint := range append(hints, expected) {
			if actual := Parse(hint); actual != Parse(expected) || actual.String() != expected {
				t.Errorf("hint %q gives %q, expected %q", hint, actual, expected)
			}
		}
	}
}

func TestLocaleKeysMatchTheVectors(t *testing.T) {
	var vectors map[string]string
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile("../../../api/testdata/locales.json")), &vectors))
	for hint, expected := range vectors {
		if actual := api.FormatLocaleKey(hint); actual != expected {
			t.Errorf("hint %q has the key %q, expected %q", hint, actual, expected)
		}
	}
}

func TestBothSpellingsOfCantoneseRankTheSameGroups(t *testing.T) {
	counts := []Count{{1, Parse("en-US"), 100}, {2, Parse("zh-HK"), 10}}
	extended, canonical := Parse("zh-yue-HK").RankGroups(counts), Parse("yue-HK").RankGroups(counts)
	require.True(t, slices.Equal(extended, []uint64{2}), "zh-yue-HK has the groups %v, expected [2]", extended)
	require.True(xfail.Mark(t), slices.Equal(canonical, extended), "yue-HK has the groups %v, expected %v", canonical, extended)
}

func TestScriptPrecedesSupport(t *testing.T) {
	counts := []Count{{1, Parse("zh-CN"), 100}, {2, Parse("zh-Hant-TW"), 10}, {3, Parse("zh-HK"), 5}, {4, Parse("ja"), 1000}}
	for hint, expected := range map[string][]uint64{
		"zh-TW": {2, 3, 1}, "zh-MO": {2, 3, 1}, "zh-Hant-HK": {3, 2, 1}, "zh-Hans-HK": {1, 2, 3}, "zh": {1, 2, 3}, "ko": {},
	} {
		if actual := Parse(hint).RankGroups(counts); !slices.Equal(actual, expected) {
			t.Errorf("hint %q has the groups %v, expected %v", hint, actual, expected)
		}
	}
}

func TestTableRanksEverySpellingAsCheckInDoes(t *testing.T) {
	var hints []string
	for tag, others := range spellings {
		hints = append(append(hints, tag), others...)
	}
	slices.Sort(hints)
	rapid.Check(t, func(t *rapid.T) {
		var counts []Count
		for _, hint := range rapid.SliceOfN(rapid.SampledFrom(hints), 1, 8).Draw(t, "disclosed") {
			if locale := Parse(hint); locale != (Locale{}) {
				counts = append(counts, Count{rapid.Uint64Range(1, 5).Draw(t, "group"), locale, float64(rapid.IntRange(1, 9).Draw(t, "support"))})
			}
		}
		manifest := api.Manifest{Locales: BuildTable(counts)}
		for _, hint := range hints {
			if actual, expected := manifest.ListLocaleGroups(hint), Parse(hint).RankGroups(counts); !slices.Equal(actual, expected) {
				t.Fatalf("hint %q has the groups %v in the table, expected %v", hint, actual, expected)
			}
		}
	})
}
