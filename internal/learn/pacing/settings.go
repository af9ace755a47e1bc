package pacing

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/acfl/acfl/api"
)

// Settings are the settings of a task that select who trains. api.Settings describes them.
type Settings struct {
	Pacing      api.Pacing   `json:"pacing,omitzero"`
	Eligibility []Comparison `json:"eligibility,omitempty"`
	// TrafficShare is nil for 1.
	TrafficShare  *float64 `json:"traffic_share,omitempty"`
	TrafficOffset float64  `json:"traffic_offset,omitzero"`
}

// GetTrafficShare returns the share of all clients that the task selects.
func (s Settings) GetTrafficShare() float64 {
	if s.TrafficShare == nil {
		return 1
	}
	return *s.TrafficShare
}

// ValidatePacing returns an error that names the first key whose value is out of range.
func (s Settings) ValidatePacing(retireAfterSeconds float64) error {
	const roundingError = 1e-9
	maxInterval, share := GetMaxInterval(retireAfterSeconds), s.GetTrafficShare()
	switch interval, rate := s.Pacing.MinUploadIntervalSeconds, s.Pacing.MaxGroupUpdatesPerHour; {
	case interval < 0 || interval > maxInterval:
		return fmt.Errorf("pacing.min_upload_interval_s is %v; expected a value from 0 to %v, a quarter of grouping.retire_after_s", interval, maxInterval)
	case rate != 0 && rate < 3600/maxInterval:
		return fmt.Errorf("pacing.max_group_updates_per_hour is %v; expected 0 for no limit, or at least %.3g, four in grouping.retire_after_s",
			rate, 3600/maxInterval)
	case slices.ContainsFunc(s.Eligibility, func(comparison Comparison) bool { return comparison.name == "" }):
		return errors.New(`eligibility has null; expected "NAME OPERATOR VALUE"`)
	case share < 0 || s.TrafficOffset < 0 || share+s.TrafficOffset > 1+roundingError:
		return fmt.Errorf("traffic_share is %v and traffic_offset is %v; expected values from 0 whose sum is at most 1", share, s.TrafficOffset)
	}
	return nil
}

// IsEligible reports whether the client may train for the task.
func (s Settings) IsEligible(clientID string, attributes url.Values) bool {
	for _, comparison := range s.Eligibility {
		if !comparison.matchAttributes(attributes) {
			return false
		}
	}
	return s.IsInTrafficShare(clientID)
}

// IsInTrafficShare uses one hash in all tasks, so disjoint ranges select disjoint clients.
func (s Settings) IsInTrafficShare(clientID string) bool {
	digest := sha256.Sum256([]byte("traffic_share\x00" + clientID))
	position := float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32)
	return position >= s.TrafficOffset && position < s.TrafficOffset+s.GetTrafficShare()
}
