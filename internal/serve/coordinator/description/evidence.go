package description

import (
	"encoding/json"

	"github.com/acfl/acfl/api"
)

// eventEvidence has the fields of an event's evidence that its description uses.
type eventEvidence struct {
	Reason           string   `json:"reason"`
	ClientCount      int      `json:"client_count"`
	OtherClientCount int      `json:"other_client_count"`
	IdleSeconds      float64  `json:"idle_s"`
	Benefit          *float64 `json:"benefit"`
	// Threshold is the limit that Benefit, ClientCount or IdleSeconds was compared with. Release 0.1.x did not store it.
	Threshold *float64 `json:"threshold"`
	// Cost is what the loss gains were compared with. Releases before 0.3.0 stored none of the four.
	Cost              *float64 `json:"cost"`
	PredictedLossGain float64  `json:"predicted_loss_gain"`
	LossGainBound     float64  `json:"loss_gain_bound"`
	MeasuredLossGain  *float64 `json:"measured_loss_gain"`
	IsFeature         bool     `json:"feature"`

	Cause                api.EventType `json:"cause"`
	RestoredGroup        uint64        `json:"restored_group"`
	IsPinned             *bool         `json:"pinned"`
	WithdrawingGroup     uint64        `json:"withdrawing_group"`
	Entry                string        `json:"entry"`
	SeparatedGroup       uint64        `json:"separated_group"`
	CheckpointVersion    uint64        `json:"checkpoint_version"`
	BackupVersion        uint64        `json:"backup_version"`
	ReplacedVersion      *uint64       `json:"replaced_version"`
	RemovedUpdateCount   uint64        `json:"removed_update_count"`
	DiscardedUpdateCount int           `json:"discarded_update_count"`
	DroppedUpdateCount   int           `json:"dropped_update_count"`
	GroupCount           int           `json:"group_count"`
	IsCentroidReset      bool          `json:"centroid_reset"`
	RestoredEntry        string        `json:"restored_entry"`
	LostUnits            []string      `json:"lost_units"`
	LostVectors          []string      `json:"lost_vectors"`
	IsForced             bool          `json:"force"`
	Predecessor          string        `json:"predecessor"`

	// The remaining fields decided the splits and merges of release 0.1.x.
	Separation     float64  `json:"separation"`
	Dependence     float64  `json:"dependence"`
	Strength       *float64 `json:"evidence"`
	EffectSize     float64  `json:"effect_size"`
	ValleyRatio    float64  `json:"valley_ratio"`
	SelectionRatio float64  `json:"selection_ratio"`
}

// IsReplacement reports whether an event with this type and evidence is a restore over a live task.
func IsReplacement(eventType api.EventType, evidence []byte) bool {
	var decoded eventEvidence
	return eventType == api.EventRestore && json.Unmarshal(evidence, &decoded) == nil && decoded.ReplacedVersion != nil
}
