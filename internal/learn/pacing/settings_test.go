package pacing

import (
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

const retireAfterSeconds = 7 * 24 * 3600

func TestComparisonSelectsAttributes(t *testing.T) {
	for text, expectedByAttributes := range map[string]map[string]bool{
		"v >= 5.2":           {"v=5.2": true, "v=5.2.0": true, "v=5.10": true, "v=5.3-beta": true, "v=5.1.9": false, "v=new": false, "": false},
		"v > 5":              {"v=5.0.0": false, "v=5.0.1": true, "v=4": false},
		"v < 10":             {"v=9": true, "v=10": false, "v=": false},
		"v <= 10":            {"v=10": true, "v=11": false},
		"model == Pixel 9":   {"model=Pixel+9": true, "model=Pixel%209": true, "model=Pixel": false},
		"model != a,b":       {"model=a": true, "model=a,b": false, "": false},
		"class in high, mid": {"class=mid&v=1": true, "class=low": false},
		"class not in low":   {"class=mid": true, "class=low": false, "v=1": false},
	} {
		var parsed, stored Settings
		require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"eligibility": [%q]}`, text), &parsed))
		require.NoError(t, json.Unmarshal(require.Value(json.Marshal(parsed)), &stored))
		for attributes, expected := range expectedByAttributes {
			if actual := stored.IsEligible("client", require.Value(url.ParseQuery(attributes))); actual != expected {
				t.Errorf("%q is %t for %q, expected %t", text, actual, attributes, expected)
			}
		}
	}
}

func TestInvalidSettingsNameTheirCause(t *testing.T) {
	for document, expected := range map[string]string{
		`{"eligibility": ["v>=5"]}`:                        "NAME OPERATOR VALUE",
		`{"eligibility": ["v >= high"]}`:                   "expects an integer or a version",
		`{"eligibility": ["class == 'high'"]}`:             "without quotes",
		`{"eligibility": ["a == 1 && b == 2"]}`:            "one comparison",
		`{"eligibility": [null]}`:                          "NAME OPERATOR VALUE",
		`{"traffic_share": -0.1}`:                          "traffic_share is -0.1",
		`{"traffic_offset": 0.5}`:                          "sum is at most 1",
		`{"pacing": {"min_upload_interval_s": 604800}}`:    "a quarter of grouping.retire_after_s",
		`{"pacing": {"max_group_updates_per_hour": 1e-3}}`: "max_group_updates_per_hour is 0.001",
	} {
		var settings Settings
		err := json.Unmarshal([]byte(document), &settings)
		if err == nil {
			err = settings.ValidatePacing(retireAfterSeconds)
		}
		require.ErrorContains(t, err, expected)
	}
}

func TestAdjacentTrafficRangesPartitionTheClients(t *testing.T) {
	arms := []Settings{{TrafficShare: new(0.7)}, {TrafficShare: new(0.2), TrafficOffset: 0.7}, {TrafficShare: new(0.1), TrafficOffset: 0.9}}
	counts := make([]float64, len(arms))
	for index := range caseCount {
		armCount := 0
		for arm, settings := range arms {
			if settings.IsEligible(fmt.Sprint("client-", index), nil) {
				armCount, counts[arm] = armCount+1, counts[arm]+1
			}
		}
		if armCount != 1 {
			t.Fatalf("client %d is in %d arms", index, armCount)
		}
	}
	for arm, settings := range arms {
		require.NoError(t, settings.ValidatePacing(retireAfterSeconds))
		if expected := caseCount * settings.GetTrafficShare(); math.Abs(counts[arm]-expected) > 4*math.Sqrt(expected) {
			t.Errorf("arm %d has %v of %d clients, expected the share %v", arm, counts[arm], caseCount, settings.GetTrafficShare())
		}
	}
}
