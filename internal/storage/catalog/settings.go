package catalog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/metric"
	"github.com/acfl/acfl/internal/learn/pacing"
	"github.com/acfl/acfl/internal/learn/task"
)

// maxSettingsBytes bounds the encoded settings, which are part of every catalog.
const maxSettingsBytes = 64 << 10

// Settings is the decoded form of api.Settings.
type Settings struct {
	ClientConfig   json.RawMessage `json:"client_config"`
	ReviewerPaused bool            `json:"reviewer_paused"`
	Grouping       grouping.Config `json:"grouping"`
	Quota          api.Quota       `json:"quota,omitzero"`
	Ended          bool            `json:"ended,omitzero"`
	pacing.Settings
	Metrics []api.MetricDefinition `json:"metrics,omitempty"`
	// Audit is not stored. It is true while the groups have working models.
	Audit     bool `json:"audit,omitzero"`
	isPrivate bool
}

// Encode returns the stored form of the settings.
func (s Settings) Encode() ([]byte, error) {
	s.Audit = false
	encoded, err := json.Marshal(s)
	if err == nil && len(encoded) > maxSettingsBytes {
		err = fmt.Errorf("settings take %d bytes; the limit is %d", len(encoded), maxSettingsBytes)
	}
	return encoded, err
}

// Patch returns the settings with the fields of a partial JSON object replaced. It refuses unknown and invalid ones.
func (s Settings) Patch(partial json.RawMessage) (Settings, error) {
	// The event of the change keeps partial verbatim, and encoding/json does not check the text of a RawMessage.
	if len(partial) > maxSettingsBytes || !utf8.Valid(partial) {
		return Settings{}, fmt.Errorf("settings must be valid UTF-8 of at most %d bytes", maxSettingsBytes)
	}
	// Decoding overwrites the targets of slices and pointers, which the receiver shares.
	previousConfig, previousEligibility, hadAudit := s.ClientConfig, s.Eligibility, s.Audit
	s.ClientConfig = bytes.Clone(previousConfig)
	s.Eligibility, s.Metrics, s.TrafficShare = slices.Clone(s.Eligibility), slices.Clone(s.Metrics), new(s.GetTrafficShare())
	decoder := json.NewDecoder(bytes.NewReader(partial))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&s); err != nil {
		return Settings{}, fmt.Errorf("decode settings: %w", err)
	}
	if s.Audit && !hadAudit {
		return Settings{}, errors.New(`audit is false, which is final; only "acfl task create --audit" creates a task with working models`)
	}
	if _, err := s.Encode(); err != nil {
		return Settings{}, err
	}
	if !bytes.Equal(s.ClientConfig, previousConfig) {
		if err := task.ValidateClientConfig(s.ClientConfig, previousConfig); err != nil {
			return Settings{}, err
		}
	}
	if lowest := min(s.Quota.MaxCheckInsPerSecond, s.Quota.MaxUpdatesPerSecond); lowest < 0 {
		return Settings{}, fmt.Errorf("a quota is %v; expected a positive rate, or 0 for no limit", lowest)
	}
	return s, cmp.Or(
		s.Grouping.Validate(), s.ValidatePacing(s.Grouping.RetireAfterSeconds), metric.ValidateDefinitions(s.Metrics), s.validatePrivacy(),
		pacing.ValidateEligibility(s.Eligibility, previousEligibility),
	)
}

func (s Settings) validatePrivacy() error {
	if s.isPrivate && len(s.Metrics) > 0 {
		return errors.New("a private task cannot have the setting metrics, since reported values have no noise")
	}
	if s.isPrivate && s.Pacing.MaxGroupUpdatesPerHour > 0 {
		return errors.New(
			"a private task cannot have pacing.max_group_updates_per_hour, since a deferral would reveal other clients' rounds")
	}
	return nil
}

// decodeSettings gives a setting that is newer than the stored record its default.
func decodeSettings(encoded []byte) (Settings, error) {
	settings := Settings{Grouping: grouping.DefaultConfig()}
	if err := json.Unmarshal(encoded, &settings); err != nil {
		return Settings{}, fmt.Errorf("decode stored settings: %w", err)
	}
	return settings, nil
}
