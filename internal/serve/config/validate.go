package config

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/acfl/acfl/internal/base/loopback"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	maxElectionTimeout = 10 * time.Second
	// MinMemoryBytes is the smallest limits.memory_bytes.
	MinMemoryBytes = 1 << 30
)

// validator collects failures, so that one run names every invalid setting.
type validator struct{ failures []error }

func (v *validator) requireCondition(condition bool, setting, format string, arguments ...any) {
	if !condition {
		v.failures = append(v.failures, fmt.Errorf("%s: %s", setting, fmt.Sprintf(format, arguments...)))
	}
}

func (v *validator) requireSet(setting, value string) {
	v.requireCondition(value != "", setting, "is required")
}

func (v *validator) requireDuration(setting string, value Duration) {
	v.requireCondition(value.Duration > 0, setting, `must be a positive duration with a unit, such as "500ms", "30s" or "168h"`)
}

func requirePositive[T ~int | ~int64 | ~uint64 | ~float64](v *validator, setting string, value T) {
	v.requireCondition(value > 0, setting, "must be positive, got %v", value)
}

func (v *validator) requireAddress(setting, address string, hasTLS bool) {
	err := ValidateAddress(address, hasTLS)
	v.requireCondition(err == nil, setting, "%v", err)
}

// ValidateAddress checks the syntax of address, and that it is a loopback address unless hasTLS.
func ValidateAddress(address string, hasTLS bool) error {
	_, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 {
		return fmt.Errorf("must be HOST:PORT with a port from 1 to 65535, got %q", address)
	}
	if !hasTLS && !IsLoopbackAddress(address) {
		return fmt.Errorf("%q is not a loopback address, so the [tls] section is required", address)
	}
	return nil
}

// IsLoopbackAddress reports whether the HOST:PORT address is reachable only from this machine.
func IsLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && loopback.IsHost(host)
}

// Validate returns an error that names every invalid setting.
func (c Config) Validate() error {
	v := &validator{}
	v.requireSet("cluster_id", c.ClusterID)
	requirePositive(v, "node_id", c.NodeID)
	v.requireSet("data_directory", c.DataDirectory)
	v.requireDuration("epoch_interval", c.EpochInterval)
	v.requireCondition(c.Log.Format == "json" || c.Log.Format == "text", "log.format", `must be "json" or "text", got %q`, c.Log.Format)
	v.requireAddress("http.listen_address", c.HTTP.ListenAddress, c.TLS.IsEnabled())
	v.requireDuration("http.drain_timeout", c.HTTP.DrainTimeout)
	v.requireSet("tickets.keys_file", c.Tickets.KeysFile)
	v.requireDuration("tickets.lifetime", c.Tickets.Lifetime)
	c.validatePeer(v)
	c.validateSecurity(v)
	c.Limits.validate(v)

	return errors.Join(append(v.failures, c.Grouping.Validate())...)
}

func (c Config) validatePeer(v *validator) {
	v.requireAddress("peer.listen_address", c.Peer.ListenAddress, c.TLS.IsEnabled())
	v.requireCondition(c.Peer.ElectionTimeout.Duration >= transport.DefaultElectionTimeout &&
		c.Peer.ElectionTimeout.Duration <= maxElectionTimeout,
		"peer.election_timeout", `must be a duration with a unit, from %q to %q`, transport.DefaultElectionTimeout, maxElectionTimeout)
	nodeIDs, addresses := map[uint64]bool{}, map[string]bool{}
	for index, member := range c.Peer.Members {
		setting := fmt.Sprintf("peer.members[%d]", index)
		requirePositive(v, setting+".node_id", member.NodeID)
		v.requireCondition(!nodeIDs[member.NodeID], setting+".node_id", "%d is listed twice", member.NodeID)
		v.requireAddress(setting+".address", member.Address, c.TLS.IsEnabled())
		v.requireCondition(!addresses[member.Address], setting+".address", "%q is listed twice", member.Address)
		nodeIDs[member.NodeID], addresses[member.Address] = true, true
	}
	v.requireCondition(nodeIDs[c.NodeID], "peer.members", "must list this node (node_id %d)", c.NodeID)
}

func (c Config) validateSecurity(v *validator) {
	if c.TLS.IsEnabled() {
		v.requireSet("tls.ca_file", c.TLS.CAFile)
		v.requireSet("tls.certificate_file", c.TLS.CertificateFile)
		v.requireSet("tls.key_file", c.TLS.KeyFile)
		v.requireCondition((c.TLS.HTTPCertificateFile == "") == (c.TLS.HTTPKeyFile == ""),
			"tls.http_key_file", "must be set together with tls.http_certificate_file")
	}
	if c.Auth.IsEnabled() {
		v.requireSet("auth.client_keys_directory", c.Auth.ClientKeysDirectory)
		v.requireSet("auth.operator_tokens_file", c.Auth.OperatorTokensFile)
		return
	}
	v.requireCondition(IsLoopbackAddress(c.HTTP.ListenAddress), "http.listen_address",
		"%q is not a loopback address, so the [auth] section is required", c.HTTP.ListenAddress)
}

func (l Limits) validate(v *validator) {
	v.requireCondition(l.MemoryBytes >= MinMemoryBytes, "limits.memory_bytes", "must be at least %d, got %d",
		MinMemoryBytes, l.MemoryBytes)
	requirePositive(v, "limits.max_connections", l.MaxConnections)
	requirePositive(v, "limits.max_buffered_bytes", l.MaxBufferedBytes)
	requirePositive(v, "limits.max_spooled_bytes", l.MaxSpooledBytes)
	v.requireDuration("limits.transfer_timeout", l.TransferTimeout)
	requirePositive(v, "limits.min_bytes_per_second", l.MinBytesPerSecond)
	requirePositive(v, "limits.client_requests_per_second", l.ClientRequestsPerSecond)
	requirePositive(v, "limits.client_request_burst", l.ClientRequestBurst)
	requirePositive(v, "limits.client_concurrency", l.ClientConcurrency)
}
