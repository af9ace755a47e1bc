// Package config reads, validates and writes a node's TOML file. docs/configuration.md describes the settings.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/acfl/acfl/internal/base/textfile"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// Config is the content of a configuration file. The comment tags document the files that Encode writes.
type Config struct {
	ClusterID     string   `toml:"cluster_id" comment:"The same on every node. Relative paths are resolved against this file's directory."`
	NodeID        uint64   `toml:"node_id" comment:"Unique in the cluster, from 1."`
	Zone          string   `toml:"zone,omitempty" comment:"The failure domain of this node. 'acfl cluster status' fails if the loss of one zone would end the quorum."`
	DataDirectory string   `toml:"data_directory" comment:"A node with an empty directory rejoins the cluster; it never bootstraps one."`
	EpochInterval Duration `toml:"epoch_interval" comment:"Interval between publications of new models. A shorter value stretches up to 8s under load."`
	WholeCopies   bool     `toml:"whole_copies" comment:"Replicate uploads as whole copies instead of Reed-Solomon fragments: fewer nodes must answer, at three times the bytes on 12 nodes."`

	Log      Log             `toml:"log"`
	HTTP     HTTP            `toml:"http"`
	Peer     Peer            `toml:"peer"`
	TLS      TLS             `toml:"tls" comment:"May be empty only if every address is a loopback address."`
	Auth     Auth            `toml:"auth" comment:"May be empty only if http.listen_address is a loopback address."`
	Tickets  Tickets         `toml:"tickets"`
	Limits   Limits          `toml:"limits" comment:"Each limit applies to this node alone."`
	Grouping grouping.Config `toml:"grouping" comment:"Initial settings of a new task. Change those of a running task with 'acfl settings set'."`
}

// Log is the [log] section.
type Log struct {
	Level  slog.Level `toml:"level" comment:"DEBUG, INFO, WARN or ERROR."`
	Format string     `toml:"format" comment:"json or text."`
}

// HTTP is the [http] section.
type HTTP struct {
	ListenAddress   string   `toml:"listen_address" comment:"HOST:PORT for clients and operators."`
	DrainTimeout    Duration `toml:"drain_timeout" comment:"Maximum time that SIGTERM waits for requests in progress and the handover of leadership."`
	EnableProfiling bool     `toml:"enable_profiling" comment:"Serve /debug/pprof/ to admins. Enable it to diagnose CPU or memory use; a running profile slows the node."`
}

// Peer is the [peer] section.
type Peer struct {
	ListenAddress   string   `toml:"listen_address" comment:"HOST:PORT for the other nodes."`
	ElectionTimeout Duration `toml:"election_timeout" comment:"The same on every node. All timeouts between nodes scale with it. Raise it to five round trips or twice the slowest fsync, if that is more."`
	Members         []Member `toml:"members" comment:"Every node, this one included. The node asks these for the members whenever it has no leader, so keep them current."`
}

// Member is one [[peer.members]] entry.
type Member struct {
	NodeID  uint64 `toml:"node_id"`
	Address string `toml:"address"`
}

// TLS is the [tls] section.
type TLS struct {
	CAFile              string `toml:"ca_file" comment:"The certificate authorities of the peers."`
	CertificateFile     string `toml:"certificate_file" comment:"This node's certificate, with the DNS name node-ID.acfl. Reloaded on SIGHUP."`
	KeyFile             string `toml:"key_file"`
	HTTPCertificateFile string `toml:"http_certificate_file" comment:"Optional certificate for the HTTP listener, from a public authority. Reloaded on SIGHUP."`
	HTTPKeyFile         string `toml:"http_key_file"`
}

// IsEnabled reports whether the node uses TLS on both of its listeners.
func (t TLS) IsEnabled() bool { return t != TLS{} }

// Auth is the [auth] section.
type Auth struct {
	ClientKeysDirectory string   `toml:"client_keys_directory" comment:"Public keys that verify client tokens, as KID.pem, *.jwks or *.json. Reloaded on SIGHUP."`
	OperatorTokensFile  string   `toml:"operator_tokens_file" comment:"Lines of 'ROLE SHA256', as 'acfl token operator' prints them. Reloaded on SIGHUP."`
	Audience            string   `toml:"audience" comment:"The aud claim of client tokens. If empty, they must have none."`
	Issuer              string   `toml:"issuer" comment:"The iss claim of client tokens. If empty, they must have none."`
	IssuerAliases       []string `toml:"issuer_aliases,omitempty" comment:"Other spellings of the issuer that its tokens use."`
}

// IsEnabled reports whether requests need a bearer token.
func (a Auth) IsEnabled() bool { return !reflect.ValueOf(a).IsZero() }

// Tickets is the [tickets] section.
type Tickets struct {
	KeysFile string   `toml:"keys_file" comment:"One hexadecimal 32-byte key a line, the same on every node. The first signs; all verify."`
	Lifetime Duration `toml:"lifetime" comment:"Maximum time from a check-in to its upload."`
}

// Limits is the [limits] section.
type Limits struct {
	MemoryBytes             int64    `toml:"memory_bytes" comment:"Memory of the process, from which the sizes of its caches derive. At most 80% of the cgroup or the machine is used."`
	MaxConnections          int      `toml:"max_connections" comment:"Beyond this count, the least recently active connection is closed."`
	MaxBufferedBytes        int64    `toml:"max_buffered_bytes" comment:"Memory for the bodies of check-ins and uploads in progress. Further ones wait on disk."`
	MaxSpooledBytes         int64    `toml:"max_spooled_bytes" comment:"Disk space of each task for slow and interrupted uploads."`
	TransferTimeout         Duration `toml:"transfer_timeout" comment:"A body may take transfer_timeout plus its size divided by min_bytes_per_second."`
	MinBytesPerSecond       int64    `toml:"min_bytes_per_second"`
	ClientRequestsPerSecond float64  `toml:"client_requests_per_second" comment:"Sustained request rate of one client."`
	ClientRequestBurst      int      `toml:"client_request_burst" comment:"Requests that one client may send above that rate."`
	ClientConcurrency       int      `toml:"client_concurrency" comment:"Requests that one client may have in progress."`
}

// Duration is a time.Duration that is written as a string such as "2s".
// It is a struct so that the decoder does not take a bare number as nanoseconds.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
// Invalid text gives 0, which Validate refuses by name; the decoder would report an error without the setting.
func (d *Duration) UnmarshalText(text []byte) error {
	d.Duration, _ = time.ParseDuration(string(text))
	return nil
}

// The defaults that also apply to a node without a configuration file.
const (
	DefaultEpochInterval    = 2 * time.Second
	DefaultTicketLifetime   = 7 * 24 * time.Hour
	DefaultMaxBufferedBytes = 512 << 20
	DefaultMaxSpooledBytes  = 2 << 30
	DefaultMemoryBytes      = 12 << 30
)

// NewDefault returns the values of the settings that a file may omit.
func NewDefault() Config {
	return Config{
		DataDirectory: "data",
		EpochInterval: Duration{DefaultEpochInterval},
		Log:           Log{Level: slog.LevelInfo, Format: "json"},
		HTTP:          HTTP{DrainTimeout: Duration{20 * time.Second}},
		Peer:          Peer{ElectionTimeout: Duration{transport.DefaultElectionTimeout}},
		Tickets:       Tickets{Lifetime: Duration{DefaultTicketLifetime}},
		Limits: Limits{
			MemoryBytes:             DefaultMemoryBytes,
			MaxConnections:          20_000,
			MaxBufferedBytes:        DefaultMaxBufferedBytes,
			MaxSpooledBytes:         DefaultMaxSpooledBytes,
			TransferTimeout:         Duration{30 * time.Second},
			MinBytesPerSecond:       8 << 10,
			ClientRequestsPerSecond: 20,
			ClientRequestBurst:      200,
			ClientConcurrency:       16,
		},
		Grouping: grouping.DefaultConfig(),
	}
}

// Load reads and validates the file at path, and resolves relative paths against its directory.
func Load(path string) (Config, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	c := NewDefault()
	err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&c)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		// The decoder reports unknown keys after it has decoded all others.
		if unknown.Errors = slices.DeleteFunc(unknown.Errors, isRemovedSetting); len(unknown.Errors) == 0 {
			err = nil
		}
	}
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, describeDecodeError(err, content))
	}
	if err := c.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	for _, setting := range []*string{
		&c.DataDirectory, &c.TLS.CAFile, &c.TLS.CertificateFile, &c.TLS.KeyFile, &c.TLS.HTTPCertificateFile,
		&c.TLS.HTTPKeyFile, &c.Auth.ClientKeysDirectory, &c.Auth.OperatorTokensFile, &c.Tickets.KeysFile,
	} {
		if *setting != "" && !filepath.IsAbs(*setting) {
			*setting = filepath.Join(filepath.Dir(path), *setting)
		}
	}
	return c, nil
}

// isRemovedSetting reports whether failure names a threshold that every file of release 0.1 or 0.2 has, and that no longer has an effect.
func isRemovedSetting(failure toml.DecodeError) bool {
	return slices.Contains([]string{
		"grouping.split_separation", "grouping.split_evidence", "grouping.split_effect_size", "grouping.split_benefit",
		"grouping.merge_separation", "grouping.merge_evidence", "grouping.merge_effect_size", "grouping.merge_benefit",
	}, strings.Join(failure.Key(), "."))
}

// describeDecodeError adds the offending setting, which the decoder's own messages omit.
func describeDecodeError(err error, content []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var failures []error
		for _, failure := range unknown.Errors {
			line, _ := failure.Position()
			failures = append(failures, fmt.Errorf("line %d: unknown setting %s", line, strings.Join(failure.Key(), ".")))
		}
		return errors.Join(failures...)
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return fmt.Errorf("line %d (%s): %w", line, bytes.TrimSpace(bytes.Split(content, []byte("\n"))[line-1]), err)
	}
	return err
}

// Encode returns c as a commented TOML file.
func (c Config) Encode() ([]byte, error) { return toml.Marshal(c) }

// GetPeerAddresses returns the addresses of [[peer.members]] by node ID.
func (c Config) GetPeerAddresses() map[uint64]string {
	addresses := make(map[uint64]string, len(c.Peer.Members))
	for _, member := range c.Peer.Members {
		addresses[member.NodeID] = member.Address
	}
	return addresses
}
