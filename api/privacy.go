package api

// The fixed terms of a private task's guarantee.
const (
	PrivacyDelta         = 1e-10
	PrivacyPeriodSeconds = 30 * 24 * 3600
)

// PrivacyOptions make a task differentially private. They never change. docs/privacy.md states the guarantee.
type PrivacyOptions struct {
	// Epsilon bounds, at PrivacyDelta, the privacy loss of one client's updates in any PrivacyPeriodSeconds. The default is 3.3.
	Epsilon float64 `json:"epsilon,omitempty"`
	// WindowSeconds is the interval between releases, in each of which a client has one update. The default is 6 hours.
	WindowSeconds uint64 `json:"window_s,omitempty"`
	// ClipNorm is the Euclidean norm to which a larger delta is scaled down. It is required.
	ClipNorm float64 `json:"clip_norm"`
}

// PrivacyStatus is the state of a private task's budget.
type PrivacyStatus struct {
	PrivacyOptions
	Delta float64 `json:"delta"`
	// Window is the number of the open window, from 1.
	Window                 uint64  `json:"window"`
	WindowRemainingSeconds float64 `json:"window_remaining_s"`
	// SpentEpsilon bounds the privacy loss of a client that took part in every window so far, the open one included.
	SpentEpsilon float64 `json:"spent_epsilon"`
}
