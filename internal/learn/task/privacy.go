package task

import (
	"cmp"

	"github.com/acfl/acfl/api"
)

const (
	defaultEpsilon       = 3.3
	defaultWindowSeconds = 6 * 3600
	// The range of epsilon keeps the deviation of the noise from 2^9 to 2^36 units of the integer sums.
	minEpsilon, maxEpsilon = 0.1, 1e6
	minClipNorm            = 1e-12
)

// setPrivacy validates options, which are nil unless the task is private, and fills in their defaults.
func (t *Task) setPrivacy(options *api.PrivacyOptions) error {
	if t.Privacy = options; options == nil {
		return nil
	}
	options.Epsilon, options.WindowSeconds = cmp.Or(options.Epsilon, defaultEpsilon), cmp.Or(options.WindowSeconds, defaultWindowSeconds)
	for _, r := range []struct {
		key              string
		value, low, high float64
	}{
		{"epsilon", options.Epsilon, minEpsilon, maxEpsilon},
		{"window_s", float64(options.WindowSeconds), 1, api.PrivacyPeriodSeconds},
		{"clip_norm", options.ClipNorm, minClipNorm, MaxAbsoluteValue},
	} {
		if r.value < r.low || r.value > r.high {
			return api.NewProblem(api.CodeInvalidMetadata, "privacy.%s is %v; expected a value from %v to %.0f", r.key, r.value, r.low, r.high)
		}
	}
	return nil
}

// refusePrivateStatistics refuses running statistics in a private task, since their mean is served without noise.
func (t *Task) refusePrivateStatistics() error {
	for _, target := range t.trainable {
		if t.Privacy != nil && target.isStatistic {
			return api.NewProblem(api.CodeInvalidMetadata,
				"a private task cannot average the running statistic %q: list it in frozen, or set its kind in statistics to none if it is a weight", target.name)
		}
	}
	return nil
}
