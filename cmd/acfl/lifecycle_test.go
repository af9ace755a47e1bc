package main

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/provision"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
)

func TestUsageErrorsNameTheirCause(t *testing.T) {
	// Every case fails before it dials; the endpoint keeps a regression away from the default port.
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for commandLine, expected := range map[string]string{
		"group mrege":                        `unknown command "mrege"`,
		"serve":                              `"config" not set`,
		"status --jsno @":                    `see "acfl status --help"`,
		"group pin @":                        "usage: acfl group pin GROUP",
		"group pin 0 @":                      `GROUP must be a positive integer, got "0"`,
		"group merge 1 @":                    `"into" not set`,
		"settings set key @":                 "expected KEY=VALUE",
		"cluster up --nodes 0 --base-port 0": "node count must be from 1",
		"token operator root":                "ROLE must be admin, viewer or backup",
		"token client alice":                 "no signing key",
	} {
		var arguments []any
		for word := range strings.FieldsSeq(strings.Replace(commandLine, "@", "--endpoints "+server.URL, 1)) {
			arguments = append(arguments, word)
		}
		_, err := executeCommand(t, arguments...)
		require.ErrorContains(t, err, expected)
	}
}

func TestStoppedClusterGivesAHint(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	require.NoError(t, c.Kill(1))
	c.requireFailure("hint: start the cluster", "groups")
}

func TestInitWritesPrivateFilesAndOverwritesNothing(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for hosts, expected := range map[string]string{
		"a.invalid,a.invalid": "listed twice", "a.invalid:1000,a.invalid:1001": "same port", "a.invalid:0": "port",
		"https://a.invalid": "port", "a b": "not a DNS name", "0.0.0.0": "not a DNS name",
	} {
		_, err := executeCommand(t, "init", "--output-dir", directory, "--hosts", hosts)
		require.ErrorContains(t, err, expected)
	}
	result := executeJSON[initResult](t, "init", "--output-dir", directory,
		"--hosts", "a.invalid,[2001:db8::1]:9000", "--public-names", "*.lb.invalid")
	settings, err := config.Load(filepath.Join(result.Nodes[1].Directory, provision.ConfigFile))
	require.NoError(t, err)
	if result.Nodes[0].URL != "https://a.invalid:8443" || settings.Peer.ListenAddress != ":9001" || !settings.Auth.IsEnabled() {
		t.Errorf("got %+v with %+v", result, settings)
	}
	pair, err := tls.LoadX509KeyPair(settings.TLS.CertificateFile, settings.TLS.KeyFile)
	require.NoError(t, err)
	require.NoError(t, errors.Join(pair.Leaf.VerifyHostname("2001:db8::1"), pair.Leaf.VerifyHostname("x.lb.invalid")))

	_, err = executeCommand(t, "init", "--output-dir", directory, "--hosts", "b.invalid")
	require.ErrorContains(t, err, "already exists")
	_, err = executeCommand(t, "init", "node", 2, "b.invalid", "--output-dir", directory)
	require.ErrorContains(t, err, "already exists")
	added := executeJSON[initResult](t, "init", "node", 3, "c.invalid", "--output-dir", directory).Nodes[0]
	adminToken := bytes.TrimSpace(readTestFile(t, result.OperatorDirectory, "admin-token"))
	require.NoError(t, filepath.Walk(added.Directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		if info.Mode().Perm()&0o077 != 0 || info.Name() == "data" || (!info.IsDir() && bytes.Contains(readTestFile(t, path), adminToken)) {
			t.Errorf("%s (%s) is readable by others, is formatted data or holds the admin token", path, info.Mode())
		}
		return nil
	}))
}

// startProcess runs acfl until the test ends.
func startProcess(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	// The error repeats what the test has already checked, or reports the kill at its end.
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

func TestClusterUpKeepsItsDataAndStopsItsNodes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	model := writeTestFile(t, filepath.Join(t.TempDir(), "model"), encodeTensors(newWeight(0)))
	var taskIDs []string
	for _, arguments := range [][]any{{"task", "create", model}, {"task", "show"}} {
		up := startProcess(t, "cluster", "up", "--nodes", "2", "--base-port", "0", "--data-dir", directory)
		var description localcluster.Description
		require.WaitUntil(t, testTimeout, "cluster.json exists", func() bool {
			content, err := os.ReadFile(filepath.Join(directory, localcluster.DescriptionFile))
			return err == nil && json.Unmarshal(content, &description) == nil
		})
		taskIDs = append(taskIDs, executeJSON[api.Task](t, append(arguments, "--endpoints", description.Nodes[1].URL)...).TaskID)

		_, err := executeCommand(t, "cluster", "up", "--nodes", 2, "--base-port", 0, "--data-dir", directory)
		require.ErrorContains(t, err, "address already in use")
		readTestFile(t, directory, localcluster.DescriptionFile)

		require.NoError(t, up.Process.Signal(os.Interrupt))
		require.NoError(t, up.Wait())
		for _, node := range description.Nodes {
			if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
				t.Errorf("node %d outlived cluster up: %v", node.ID, err)
			}
		}
	}
	if taskIDs[0] != taskIDs[1] {
		t.Errorf("the task changed across the restart: %v", taskIDs)
	}
	_, err := executeCommand(t, "cluster", "up", "--nodes", 3, "--base-port", 0, "--data-dir", directory)
	require.ErrorContains(t, err, "holds a cluster with 2 nodes")
}

func TestRollingRestartLosesNothing(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, nil)
	c.createTask()
	for index, node := range c.GetNodes() {
		participant, _ := c.contributeUpdate(index, fmt.Sprint("client", index))
		require.NoError(t, c.Terminate(node.ID))
		require.NoError(t, c.Restart(node.ID))
		require.NoError(t, c.WaitUntilReady(t.Context(), node.ID))
		c.requireReceipt(participant.sendUpdate(2, encodeValidUpdate()))
	}
	c.requireAppliedCount(6)
	c.waitUntilServing()
	c.requireOutput("3 serving", "cluster", "status")

	node := c.GetNodes()[0]
	require.NoError(t, c.Terminate(node.ID))
	writeTestFile(t, node.ConfigFile, append([]byte("epoch_intervall = '1s'\n"), readTestFile(t, node.ConfigFile)...))
	require.NoError(t, c.Restart(node.ID))
	require.ErrorContains(t, c.WaitUntilReady(t.Context(), node.ID), "unknown setting epoch_intervall")
	require.ErrorContains(t, c.Terminate(node.ID), "exit status 1")
}

func TestNodeWithoutQuorumStaysReachableAndRefuses(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2, nil)
	c.createTask()
	require.NoError(t, c.Kill(2))
	require.WaitUntil(t, testTimeout, "node 1 is not ready", func() bool {
		response, err := c.http.Get(c.GetEndpoints()[0] + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") != ""
	})
	c.requireCode(c.sendRequest(0, "", "GET /healthz", nil), "")
	c.requireOutput("1 of 2 reachable", "status")
	require.NoError(t, c.Terminate(1))
}

// reloadNode sends SIGHUP and waits for one more log line with the expected message.
func (c *testCluster) reloadNode(expected string) {
	node := c.GetNodes()[0]
	countLines := func() int { return bytes.Count(readTestFile(c.t, node.LogFile), []byte(expected)) }
	before := countLines()
	require.NoError(c.t, c.Signal(node.ID, syscall.SIGHUP))
	require.WaitUntil(c.t, testTimeout, "the log contains "+expected, func() bool { return countLines() > before })
	c.http.CloseIdleConnections()
}

func TestCredentialsRotateOnSIGHUP(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	settings, err := config.Load(c.GetNodes()[0].ConfigFile)
	require.NoError(t, err)
	oldToken := queryCluster[tokenResult](c, "token", "client", "alice").Token
	first := c.sendRequest(0, oldToken, "GET /v1/task", nil)
	c.requireCode(first, "")

	key := executeJSON[provision.SigningKeyFiles](t, "token", "signing-key", t.TempDir())
	newToken := executeJSON[tokenResult](t, "token", "client", "alice", "--signing-key-file", key.PrivateKeyFile).Token
	admin := executeJSON[tokenResult](t, "token", "operator", "admin")
	oldKeyFile := filepath.Join(settings.Auth.ClientKeysDirectory, c.Credentials.Signer.KeyID+".pem")
	writeTestFile(t, oldKeyFile, []byte("invalid"))
	c.reloadNode("reload failed")
	c.requireCode(c.sendRequest(0, oldToken, "GET /v1/task", nil), "")

	require.NoError(t, os.Remove(oldKeyFile))
	require.NoError(t, os.Rename(key.PublicKeyFile, filepath.Join(settings.Auth.ClientKeysDirectory, filepath.Base(key.PublicKeyFile))))
	writeTestFile(t, settings.Auth.OperatorTokensFile, []byte(admin.Entry))
	executeJSON[initResult](t, "init", "renew", "--output-dir", c.Directory)
	c.reloadNode("credentials reloaded")
	for token, code := range map[string]api.Code{
		newToken: "", admin.Token: "", oldToken: api.CodeUnauthenticated, c.Credentials.AdminToken: api.CodeUnauthenticated,
	} {
		c.requireCode(c.sendRequest(0, token, "GET /v1/task", nil), code)
	}
	// A new client has no session to resume, and so sees the current certificate.
	if second := wrapCluster(t, c.Cluster).sendRequest(0, newToken, "GET /v1/task",
		nil); second.TLS.PeerCertificates[0].Equal(first.TLS.PeerCertificates[0]) {
		t.Error("the node still serves its old certificate")
	}
}

func TestAuthorityAndTicketKeyRotateAcrossARestart(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	alice, _ := c.contributeUpdate(0, "alice")
	settings, err := config.Load(c.GetNodes()[0].ConfigFile)
	require.NoError(t, err)
	newKey := executeJSON[map[string]string](t, "token", "ticket-key")["key"]
	writeTestFile(t, settings.Tickets.KeysFile, append([]byte(newKey+"\n"), readTestFile(t, settings.Tickets.KeysFile)...))
	executeJSON[initResult](t, "init", "authority", "--output-dir", c.Directory)
	require.NoError(t, c.Restart(1))
	require.NoError(t, c.WaitUntilReady(t.Context(), 1))
	c.http.CloseIdleConnections()
	c.requireReceipt(alice.sendUpdate(2, encodeValidUpdate()))

	executeJSON[initResult](t, "init", "renew", "--output-dir", c.Directory)
	c.reloadNode("credentials reloaded")
	c.requireAppliedCount(2)
	_, err = tls.Dial("tcp", settings.HTTP.ListenAddress, &tls.Config{RootCAs: c.Credentials.RootCAs})
	require.ErrorContains(t, err, "unknown authority")
}
