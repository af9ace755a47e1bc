package coordinator

import (
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLocaleHintIsNormalized(t *testing.T) {
	for hint, expected := range map[string]string{
		"": "", "und": "", "de_ch": "de-CH", "iw-IL": "he-IL", "sr-Latn-RS": "sr-Latn-RS", "en-US-u-fw-mon-x-alice": "en-US", "en-JJ": "en",
	} {
		if actual := require.Value(normalizeLocale(hint)); actual != expected {
			t.Errorf("hint %q gives %q, expected %q", hint, actual, expected)
		}
	}
	for _, hint := range []string{"<b>", "en, de", "en-x" + strings.Repeat("-a", 70)} {
		_, err := normalizeLocale(hint)
		require.ErrorContains(t, err, "Acfl-Locale must be a language tag")
	}
}
