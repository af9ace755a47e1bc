// Package bench drives open-loop check-in load through the public client, and verifies the answers
// in the same run.
package bench

import (
	"fmt"
	"math"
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
	// Rate is the mean number of check-ins a second. Arrivals are a Poisson process.
	Rate            float64 `json:"rate"`
	WarmUpSeconds   int     `json:"warm_up_s"`
	DurationSeconds int     `json:"duration_s"`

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
	// PrivacyWindowSeconds, unless it is 0, makes the task differentially private. The clients then take turns, since each has one update in a window.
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
	if !(c.LargestGroupShare >= 0 && c.LargestGroupShare < 1) {
		return fmt.Errorf("largest group share %v is outside [0, 1)", c.LargestGroupShare)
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

// GetDefaultMaxInFlight returns a MaxInFlight that keeps the bodies in flight under about 1 GiB.
func GetDefaultMaxInFlight(parameterCount int) int {
	const budgetBytes, maxCount = 1 << 30, 4096
	return min(maxCount, budgetBytes/(8*max(parameterCount, 1)))
}
