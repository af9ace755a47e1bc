package description

import (
	"fmt"
	"math"

	"github.com/acfl/acfl/api"
)

// describeReason returns the clause that follows "because" for a decision of the reviewer, or "".
func (e eventEvidence) describeReason(eventType api.EventType) string {
	describeThreshold := func(format func(float64) string) string {
		if e.Threshold == nil {
			return ""
		}
		return " (threshold " + format(*e.Threshold) + ")"
	}
	clients := formatCount(e.ClientCount, "sampled client")
	comparison := fmt.Sprintf("it could not distinguish %s from the successor's %d", clients, e.OtherClientCount)
	if eventType == api.EventSplit {
		comparison = fmt.Sprintf("%s differed from the other %d", clients, e.OtherClientCount)
	} else if e.ClientCount == 0 {
		comparison = "none of its sampled clients differed from the successor's"
	}
	switch {
	case e.Reason == "clients absent":
		return "it had no update for " + formatDuration(e.IdleSeconds) + describeThreshold(formatDuration)
	case e.Reason == "too few distinct clients":
		return fmt.Sprintf("it had too few active clients: %d%s", e.ClientCount, describeThreshold(formatStatistic))
	case e.Reason == "no separation":
		return "it found no boundary between " + clients + " and the successor's"
	case e.Reason != "":
		return e.Reason
	case e.IsFeature:
		return "its clients shared only one of many overlapping features, such as an overused token"
	case e.Cost != nil && (eventType == api.EventSplit || e.PredictedLossGain == 0):
		return comparison + ": " + e.describeLossGain()
	case e.Cost != nil:
		return e.describeLossGain()
	case e.Benefit != nil:
		return comparison + ": a separate group had a benefit of " + formatStatistic(*e.Benefit) + describeThreshold(formatStatistic)
	case e.Strength != nil:
		return comparison + ": " + e.describeSeparationTests(eventType)
	}
	return ""
}

func (e eventEvidence) describeLossGain() string {
	source, gain := "predicted", formatStatistic(e.PredictedLossGain)
	if e.MeasuredLossGain != nil {
		source, gain = "measured", formatStatistic(*e.MeasuredLossGain)
	} else if e.LossGainBound < e.PredictedLossGain {
		gain += ", with a lower bound of " + formatStatistic(e.LossGainBound)
	}
	return fmt.Sprintf("a separate group had a %s loss gain of %s (cost %s)", source, gain, formatStatistic(*e.Cost))
}

// describeSeparationTests compares evidence of release 0.1.x with that release's default thresholds.
// For a merge it returns the first test that failed.
func (e eventEvidence) describeSeparationTests(eventType api.EventType) string {
	type test struct {
		name             string
		value, threshold float64
		isUpperLimit     bool
	}
	describeTest := func(t test) string {
		return fmt.Sprintf("%s %s (default threshold %s)", t.name, formatStatistic(t.value), formatStatistic(t.threshold))
	}
	separation, strength := test{"separation", e.Separation, 4 * math.Sqrt(e.Dependence), false}, test{"evidence", *e.Strength, 16.5, false}
	if eventType == api.EventMerge {
		// The first two apply to an established group. A new group had to pass the tests of a split.
		for _, t := range []test{
			{"separation", e.Separation, 3.4 * math.Sqrt(e.Dependence), false}, {"evidence", *e.Strength, 13, false}, separation, strength,
			{"valley ratio", e.ValleyRatio, 1, true}, {"selection ratio", e.SelectionRatio, 0.85, false}, {
				"effect size", e.EffectSize, 0.25, false,
			},
		} {
			if (t.value >= t.threshold) == t.isUpperLimit {
				return describeTest(t)
			}
		}
	}
	return describeTest(separation) + " and " + describeTest(strength)
}
