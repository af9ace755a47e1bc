package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/acfl/acfl/internal/testutil/require"
)

const minimalFile = `cluster_id = "c"
node_id = 1
[http]
listen_address = "127.0.0.1:7000"
[peer]
listen_address = "localhost:7001"
[[peer.members]]
node_id = 1
address = "[::1]:7001"
[tickets]
keys_file = "keys"
`

const tlsSection = "[tls]\nca_file = 'a'\ncertificate_file = 'b'\nkey_file = 'c'\n"

func loadText(t *testing.T, directory, text string) (Config, error) {
	path := filepath.Join(directory, "acfl.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestEquivalentFilesGiveTheSameConfig(t *testing.T) {
	directory := t.TempDir()
	expected, err := loadText(t, directory, minimalFile)
	require.NoError(t, err)
	if expected.EpochInterval.Duration != 2*time.Second || expected.Tickets.KeysFile != filepath.Join(directory, "keys") {
		t.Fatalf("defaults or paths are wrong: %+v", expected)
	}
	encoded, err := expected.Encode()
	require.NoError(t, err)
	for _, text := range []string{string(encoded), "\ufeff" + strings.ReplaceAll(minimalFile, "\n", "\r\n\r\n")} {
		if actual, err := loadText(t, directory, text); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q gave %+v, %v", text, actual, err)
		}
	}
}

func TestRemovedThresholdsOfEarlierReleasesAreIgnored(t *testing.T) {
	c, err := loadText(t, t.TempDir(), minimalFile+`[grouping]
split_separation = 4.0
merge_separation = 3.4
split_evidence = 16.5
merge_evidence = 13.0
split_effect_size = 0.25
merge_effect_size = 0.18
split_benefit = 20.0
merge_benefit = 6.0
min_group_clients = 9`)
	require.NoError(t, err)
	expected := NewDefault().Grouping
	if expected.MinGroupClients = 9; c.Grouping != expected {
		t.Errorf("the settings are %+v; expected %+v", c.Grouping, expected)
	}
}

func TestErrorsNameTheSetting(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(minimalFile, old, replacement, 1) }
	for _, test := range []struct{ text, expected string }{
		{minimalFile + "life_time = '1h'", "line 12: unknown setting tickets.life_time"},
		{minimalFile + "[limit]\nx = 1", "unknown setting limit"},
		{minimalFile + "lifetime = 'a week'", "lifetime"},
		{minimalFile + "lifetime = 3600", "lifetime"},
		{minimalFile + "lifetime = '-1h'", "tickets.lifetime: must be a positive duration"},
		{minimalFile + "[log]\nlevel = 'verbose'", "level"},
		{minimalFile + "[log]\nformat = 'xml'", "log.format"},
		{minimalFile + "[limits]\nmax_connections = 'many'", "max_connections"},
		{minimalFile + "[limits]\nclient_requests_per_second = nan", "limits.client_requests_per_second"},
		{minimalFile + "[grouping]\nrival_push = -1.0", "grouping.rival_push"},
		{minimalFile + "[tls]\nca_file = 'a'", "tls.key_file: is required"},
		{minimalFile + tlsSection + "http_key_file = 'd'", "tls.http_certificate_file"},
		{minimalFile + "[auth]\naudience = 'a'", "auth.operator_tokens_file: is required"},
		{minimalFile + "[[peer.members]]\nnode_id = 1\naddress = 'localhost:1'", "peer.members[1].node_id: 1 is listed twice"},
		{minimalFile + "[", "line 12"},
		{replace("node_id = 1", "node_id = 2"), "peer.members: must list this node"},
		{replace("7000", "70000"), "http.listen_address: must be HOST:PORT"},
		{replace("127.0.0.1", ""), `http.listen_address: ":7000" is not a loopback address, so the [tls]`},
		{replace("127.0.0.1", "0.0.0.0") + tlsSection, "so the [auth] section is required"},
		{replace("localhost", "0.0.0.0"), "peer.listen_address"},
		{replace("[::1]", "localhost.invalid"), "peer.members[0].address"},
		{"", "cluster_id: is required"},
	} {
		if _, err := loadText(t, t.TempDir(), test.text); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got error %v, expected it to contain %q", err, test.expected)
		}
	}
}

func TestManualNamesEverySetting(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/configuration.md")
	require.NoError(t, err)
	encoded, err := NewDefault().Encode()
	require.NoError(t, err)
	var sections map[string]any
	require.NoError(t, toml.Unmarshal(encoded, &sections))
	// The method's settings are explained with the method.
	delete(sections, "grouping")
	for name, value := range sections {
		settings := []string{name}
		if section, isSection := value.(map[string]any); isSection {
			settings = nil
			for key := range section {
				settings = append(settings, name+"."+key)
			}
		}
		for _, setting := range settings {
			if !strings.Contains(string(manual), "`"+setting+"`") {
				t.Errorf("docs/configuration.md does not name %s", setting)
			}
		}
	}
}
