package api

import (
	"cmp"
	"regexp"
	"strings"
)

// HeaderLocale is a check-in's optional hint: a percent-encoded argument of FormatLocaleKey, of which MaxLocaleLength bytes are read.
// It selects the model of a client without a signature, and never affects the group of one that has a signature.
const (
	HeaderLocale    = "Acfl-Locale"
	MaxLocaleLength = 128
)

// LocaleShare is a locale's share, rounded to 5%, among the active clients of a group that send HeaderLocale.
type LocaleShare struct {
	Locale string  `json:"locale"`
	Share  float64 `json:"share"`
}

var (
	// localePattern captures the language, the script, the region, the script in Java's position, and a POSIX modifier.
	localePattern = regexp.MustCompile(`^\s*(?:b\+)?([a-z]{2,3})(?:[-_+]([a-z]{4}))?(?:[-_+]r?([a-z]{2}|[0-9]{3}))?` +
		`(?:_[a-z0-9_]*#([a-z]{4}))?(?:[^a-z0-9@][^@]*)?(?:@([a-z]*).*)?$`)
	// extendedLanguagePattern has the Chinese languages that BCP 47 may prefix. Other three letters can be a region, as in "en-USA".
	extendedLanguagePattern = regexp.MustCompile(`^\s*(?:b\+)?zh[-_+](?:cmn|yue|wuu|nan|hak|gan|hsn)`)
	scriptsByModifier       = map[string]string{"latin": "latn", "iqtelif": "latn", "cyrillic": "cyrl", "devanagari": "deva"}
)

// FormatLocaleKey returns the language, script and region of a locale in the spelling of BCP 47, Android, Apple, Java or
// POSIX, in lowercase and joined by hyphens. It returns "" for other text. testdata/locales.json has its vectors.
func FormatLocaleKey(locale string) string {
	locale = extendedLanguagePattern.ReplaceAllString(strings.ToLower(locale), "zh")
	// This is Java's spelling of Nynorsk.
	match := localePattern.FindStringSubmatch(strings.Replace(locale, "no_no_ny", "nn_no", 1))
	if match == nil {
		return ""
	}
	script := cmp.Or(match[2], match[4], scriptsByModifier[match[5]])
	return strings.Join(strings.Fields(match[1]+" "+script+" "+match[3]), "-")
}
