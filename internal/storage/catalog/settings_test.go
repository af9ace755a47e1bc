package catalog

import (
	"encoding/json"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestMisleadingEligibilityIsRefusedUnlessItIsStored(t *testing.T) {
	encodeRules := func(rules ...string) []byte {
		return require.Value(json.Marshal(map[string][]string{"eligibility": rules}))
	}
	settings := require.Value(decodeSettings([]byte(`{}`)))
	for _, rules := range [][]string{
		{"device_class != low,mid"}, {"device_class == high, mid"}, {"app_version != 5.1,5.2"}, {"os == ios or android"},
		{"os == ios AND app_version >= 5"}, {"os == ios; tier == 1"}, {"os in {ios,android}"}, {"model == Pixel*"}, {"os in ios,"},
		{"os == != ios"}, {"os == not ios"}, {"model in iPhone15,2,iPhone15,3"}, {"os == ios", "os == android"},
	} {
		_, err := settings.Patch(encodeRules(rules...))
		require.ErrorContains(t, err, "eligibility has")
		require.Value(require.Value(decodeSettings(encodeRules(rules...))).Patch([]byte(`{"ended":true}`)))
	}
	require.Value(settings.Patch(encodeRules(
		"model != iPhone15,2", "model == Pixel 8 Pro", "state in OR,WA", "os in ios, android", "os != ios", "sdk not in 30,31", "build == 5.2+7",
	)))
}
