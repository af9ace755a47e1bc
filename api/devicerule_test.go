package api_test

import (
	"encoding/json"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSelectModelMatchesVectors(t *testing.T) {
	var vectors []struct {
		Name       string
		Losses     map[api.ModelSource]string
		Excess     float64
		Source     api.ModelSource
		NextExcess float64 `json:"next_excess"`
	}
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile("testdata/device-rule.json")), &vectors))
	for _, vector := range vectors {
		losses := map[api.ModelSource]float64{}
		for source, text := range vector.Losses {
			losses[source] = require.Value(strconv.ParseFloat(text, 64))
		}
		source, excess := api.SelectModel(losses, vector.Excess)
		if source != vector.Source || math.Abs(excess-vector.NextExcess) > 1e-12 {
			t.Errorf("%s: selected %s with excess %v, expected %s with %v",
				vector.Name, source, excess, vector.Source, vector.NextExcess)
		}
	}
}

// On constant data, no deployed loss is over 1% above any earlier one, or above that of any candidate of its round.
// None is above the initial model's. The head is a candidate if it leads the offer and the initial model by 5%.
func TestToleranceNeverCompounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		initialLoss := rapid.SampledFrom([]float64{3, 1e-3, 0, -1e-3, -3}).Draw(t, "initialLoss")
		deployedLoss, lowestLoss, excess := initialLoss, initialLoss, 1.0
		changes := rapid.OneOf(rapid.Float64Range(-0.012, 0.012), rapid.Float64Range(0.004, 0.009), rapid.Float64Range(-0.055, -0.045),
			rapid.SampledFrom([]float64{-2, -1, 0.5, math.NaN(), math.Inf(1), math.Inf(-1)}))
		for range rapid.IntRange(1, 200).Draw(t, "roundCount") {
			losses := map[api.ModelSource]float64{api.SourceIncumbent: deployedLoss, api.SourceInitial: initialLoss}
			hasHeadLead := func(minLead float64) bool {
				return !slices.ContainsFunc([]float64{losses[api.SourceOffer], initialLoss}, func(rivalLoss float64) bool {
					headLoss := losses[api.SourceHead]
					lead := (rivalLoss - headLoss) / min(math.Abs(rivalLoss), math.Abs(headLoss))
					return !math.IsNaN(rivalLoss) && !math.IsInf(rivalLoss, 0) && !(lead >= minLead)
				})
			}
			bound := lowestLoss
			for _, source := range []api.ModelSource{api.SourcePersonal, api.SourceOffer, api.SourceHead} {
				losses[source] = deployedLoss + math.Abs(deployedLoss)*changes.Draw(t, "change")
				isCandidate := source != api.SourceHead || hasHeadLead(0.050000001)
				if isCandidate && losses[source] < bound && !math.IsInf(losses[source], 0) {
					bound = losses[source]
				}
			}
			var source api.ModelSource
			source, excess = api.SelectModel(losses, excess)
			if deployedLoss = losses[source]; source == api.SourceHead && !hasHeadLead(0.049999999) {
				t.Fatalf("deployed a head without a lead of 5%%, from the losses %v", losses)
			}
			if math.IsInf(deployedLoss, 0) || !(deployedLoss <= bound+0.010000001*math.Abs(bound)) {
				t.Fatalf("deployed the %s model with loss %v, expected at most 1%% above %v", source, deployedLoss, bound)
			}
			if deployedLoss > initialLoss {
				t.Fatalf("deployed the %s model with loss %v, expected at most the initial %v", source, deployedLoss, initialLoss)
			}
			lowestLoss = min(lowestLoss, deployedLoss)
		}
	})
}
