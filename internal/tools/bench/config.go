// Package bench drives open-loop check-in load through the public client, and verifies the answers
// in the same run.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
)

// ConnectionMode selects how a check-in gets its connection.
type ConnectionMode string

// The connection modes.
const (
	// ConnectionsPooled reuses connections, like a load balancer in front of the cluster.
	ConnectionsPooled ConnectionMode = "pooled"
	// ConnectionsNew makes a connection and a full TLS handshake for each check-in, like a phone.
	ConnectionsNew ConnectionMode = "new"
	// ConnectionsResumed is ConnectionsNew with TLS session resumption.
	ConnectionsResumed ConnectionMode = "resumed"
)

const (
	maxClientCount = 200_000_000
	maxGroupCount  = 10_000
	maxRate        = 1_000_000
	// maxRunSeconds bounds the time series, which holds a histogram for each second.
	maxRunSeconds = 6 * 3600
)

// Config describes the load of all shards together, so every shard has the same one.
type Config struct {
	// Rate is the mean number of check-ins a second that upload. Arrivals are a Poisson process.
	Rate            float64 `json:"rate"`
	WarmUpSeconds   int     `json:"warm_up_s"`
	DurationSeconds int     `json:"duration_s"`

	// CheckInRate, if it exceeds the rate of the check-ins that download a model, adds check-ins without one.
	CheckInRate float64 `json:"checkin_rate,omitempty"`
	// IsPaced lets the cluster decide which check-ins train, instead of Rate.
	IsPaced bool `json:"paced,omitempty"`
	// FetchOnlyShare of the check-ins that download a model never upload. They are in addition to Rate.
	FetchOnlyShare float64 `json:"fetch_only_share,omitempty"`
	// FirstShare of the uploads come from a new installation, which downloads the reference and a whole model.
	FirstShare float64 `json:"first_share,omitempty"`
	// StaleShare of the uploads have a ticket of Options.History, if that is set.
	StaleShare float64 `json:"stale_share,omitempty"`
	// DeltaBits, unless it is 0, selects a keyboard's model, whose packed deltas take that many bits for each parameter.
	// Its clients ask for an invitation first, apply the device rule, and decode no model.
	DeltaBits float64 `json:"delta_bits,omitempty"`
	// ActiveGroupCount, unless it is 0, limits the load to the largest hidden groups.
	ActiveGroupCount int `json:"active_group_count,omitempty"`
	// CensusIntervalSeconds, unless it is 0, is the time between two counts of the recovered communities.
	CensusIntervalSeconds int `json:"census_interval_s,omitempty"`

	ClientCount    int `json:"client_count"`
	GroupCount     int `json:"group_count"`
	ParameterCount int `json:"parameter_count"`
	SignatureSize  int `json:"signature_size"`
	// LargestGroupShare, unless it is 0, replaces the Zipf share of the first group.
	LargestGroupShare float64 `json:"largest_group_share"`

	UploadEncoding    api.Encoding   `json:"upload_encoding"`
	DownloadEncoding  api.Encoding   `json:"download_encoding"`
	SignatureEncoding api.Encoding   `json:"signature_encoding"`
	Connections       ConnectionMode `json:"connections"`
	// IsNodeChoiceRandom hides the nodes behind one address, so that the client cannot choose among them.
	IsNodeChoiceRandom bool `json:"random_nodes"`
	// IsUnchecked keeps the clients out of the release check.
	IsUnchecked bool `json:"unchecked"`
	// PrivacyWindowSeconds, unless it is 0, makes the task differentially private.
	// The clients then take turns, since each has one update in a window.
	PrivacyWindowSeconds uint64 `json:"privacy_window_s,omitempty"`
	// KeepsBases lets each client download a packed model as the difference from its last one, instead of whole.
	KeepsBases bool `json:"keep_bases"`

	// MaxInFlight bounds the check-ins of one shard, and with them its memory.
	MaxInFlight int `json:"max_in_flight"`
	// DrainSeconds is the time after the last arrival for which uploads are still retried.
	DrainSeconds int `json:"drain_s"`
	ShardCount   int `json:"shard_count"`
	// Seed determines the groups and each client's signature.
	Seed uint64 `json:"seed"`
}

// Validate returns an error that names the first invalid field.
func (c Config) Validate() error {
	if !(c.Rate > 0 && c.Rate <= maxRate) {
		return fmt.Errorf("rate %v is outside (0, %d]", c.Rate, maxRate)
	}
	if !(c.CheckInRate >= 0 && c.CheckInRate <= maxRate) {
		return fmt.Errorf("check-in rate %v is outside [0, %d]", c.CheckInRate, maxRate)
	}
	for _, share := range []struct {
		name  string
		value float64
	}{{"largest group", c.LargestGroupShare}, {"fetch-only", c.FetchOnlyShare}, {"first", c.FirstShare}, {"stale", c.StaleShare}} {
		if !(share.value >= 0 && share.value < 1) {
			return fmt.Errorf("%s share %v is outside [0, 1)", share.name, share.value)
		}
	}
	if c.DeltaBits == 0 && (c.CheckInRate > 0 || c.IsPaced || c.CensusIntervalSeconds > 0) {
		return errors.New("a check-in rate, pacing and a census interval require delta bits above 0")
	}
	if c.DeltaBits != 0 && !(c.DeltaBits >= minDeltaBits && c.DeltaBits <= maxDeltaBits && c.ParameterCount >= minKeyboardParameterCount) {
		return fmt.Errorf("delta bits %v must be in [%v, %v], and parameter count %d at least %d",
			c.DeltaBits, minDeltaBits, maxDeltaBits, c.ParameterCount, minKeyboardParameterCount)
	}
	for _, field := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"warm-up seconds", c.WarmUpSeconds, 0, maxRunSeconds},
		{"duration seconds", c.DurationSeconds, 1, maxRunSeconds},
		{"drain seconds", c.DrainSeconds, 1, maxRunSeconds},
		{"shard count", c.ShardCount, 1, 1000},
		{"client count", c.ClientCount, busyClientDivisor * c.ShardCount, maxClientCount},
		{"group count", c.GroupCount, 1, maxGroupCount},
		{"active group count", c.ActiveGroupCount, 0, c.GroupCount},
		{"census interval seconds", c.CensusIntervalSeconds, 0, maxRunSeconds},
		{"parameter count", c.ParameterCount, 1, task.MaxParameterCount},
		{"signature size", c.SignatureSize, 1, task.MaxSignatureSize},
		{"max in flight", c.MaxInFlight, 1, math.MaxInt32},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return fmt.Errorf("%s %d is outside [%d, %d]", field.name, field.value, field.minimum, field.maximum)
		}
	}
	if minCount := 2 * c.Rate * float64(c.PrivacyWindowSeconds); float64(c.ClientCount) < minCount {
		return fmt.Errorf("client count %d is below the %.0f check-ins of two privacy windows", c.ClientCount, minCount)
	}
	if !slices.Contains([]ConnectionMode{ConnectionsPooled, ConnectionsNew, ConnectionsResumed}, c.Connections) {
		return fmt.Errorf("unknown connection mode %q: expected pooled, new or resumed", c.Connections)
	}
	return nil
}

// ComputeDefaultMaxInFlight returns a MaxInFlight that keeps the bodies in flight under about 1 GiB.
func (c Config) ComputeDefaultMaxInFlight() int {
	const budgetBytes, maxCount = 1 << 30, 4096
	bytesPerParameter := 8.0
	if c.DeltaBits > 0 && c.UploadEncoding == api.EncodingPacked {
		bytesPerParameter = c.DeltaBits / 8
	}
	return min(maxCount, int(budgetBytes/(bytesPerParameter*float64(max(c.ParameterCount, 1)))))
}

func (c Config) countActiveGroups() int { return cmp.Or(c.ActiveGroupCount, c.GroupCount) }

func (c Config) computeDownloadRate() float64 { return c.Rate / (1 - c.FetchOnlyShare) }

func (c Config) computeArrivalRate() float64 { return max(c.CheckInRate, c.computeDownloadRate()) }

func (c Config) drawKind() arrivalKind {
	switch rate := rand.Float64() * c.computeArrivalRate(); {
	case c.IsPaced:
	case rate <= c.Rate:
		return kindUpload
	case rate <= c.computeDownloadRate():
		return kindFetchOnly
	}
	return kindWithoutModel
}
