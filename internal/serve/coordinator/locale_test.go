package coordinator

import (
	"strings"
	"testing"
)

func TestLocaleHintIsNormalized(t *testing.T) {
	for hint, expected := range map[string]string{
		"": "", "und": "", "de_ch": "de-CH", "iw-IL": "he-IL", "sr-Latn-RS": "sr-Latn-RS", "en-US-u-fw-mon-x-alice": "en-US", "en-JJ": "en",
		"zh_TW_%23Hant": "zh-Hant-TW", "sr_RS%40latin": "sr-Latn-RS", "de_CH.UTF-8": "de-CH",
		"<b>": "", "%": "", "en, de": "en", "en-x" + strings.Repeat("-a", 70): "en",
	} {
		if actual := normalizeLocale(hint); actual != expected {
			t.Errorf("hint %q gives %q, expected %q", hint, actual, expected)
		}
	}
}
