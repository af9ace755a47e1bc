package deploy_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
)

// proxy is nginx with nginx/acfl.conf, on a Unix socket in front of one node.
type proxy struct {
	t         *testing.T
	transport *http.Transport
}

func startProxy(t *testing.T, nodes *localcluster.Cluster) proxy {
	return startProxyForAddress(t, nodes, strings.TrimPrefix(nodes.GetNodes()[0].URL, "https://"))
}

func startProxyForAddress(t *testing.T, nodes *localcluster.Cluster, address string) proxy {
	return startProxyForAddresses(t, nodes, address, address)
}

// startProxyForAddresses has node 1 at firstAddress, and the other nodes at address.
func startProxyForAddresses(t *testing.T, nodes *localcluster.Cluster, firstAddress, address string) proxy {
	directory, node := t.TempDir(), nodes.GetNodes()[0]
	socket, nodeDirectory := filepath.Join(directory, "socket"), filepath.Dir(node.ConfigFile)
	site := strings.NewReplacer(
		"node-1.example.com:8443", firstAddress, "node-2.example.com:8443", address, "node-3.example.com:8443", address,
		"proxy_cache acfl_models;", "proxy_cache acfl_models; add_header X-Cache-Status $upstream_cache_status;",
		"acfl.example.com", "localhost", "listen 443", "listen unix:"+socket, "/var/cache/acfl", "cache",
		"/etc/acfl-proxy/ca.pem", nodes.CredentialFiles.CAFile,
		"/etc/acfl-proxy/certificate.pem", filepath.Join(nodeDirectory, "node.pem"),
		"/etc/acfl-proxy/key.pem", filepath.Join(nodeDirectory, "node-key.pem"),
	).Replace(readFile(t, "nginx/acfl.conf"))
	startNginx(t, directory, site)
	transport := client.NewTransport(nodes.Credentials.RootCAs)
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }
	return proxy{t, transport}
}

// startNginx runs nginx in directory, with site as the content of its http block.
func startNginx(t *testing.T, directory, site string) {
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		site += fmt.Sprintf("%s_temp_path %[1]s;\n", module)
	}
	configFile := filepath.Join(directory, "nginx.conf")
	content := fmt.Appendf(nil, "daemon off; user %s; pid pid; worker_processes 4; worker_rlimit_nofile 16384; events { worker_connections 8192; } http { access_log off;\n%s}", require.Value(user.Current()).Username, site)
	require.NoError(t, os.WriteFile(configFile, content, 0o600))
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", configFile, "-e", "stderr")
	command.Stderr, command.Cancel = t.Output(), func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.WaitUntil(t, time.Minute, "nginx has written its process ID", func() bool {
		_, err := os.Stat(filepath.Join(directory, "pid"))
		return err == nil
	})
}

// expectReply sends methodAndPath with headers, which are pairs of a name and a value. The cache status of an uncached route is "".
func (p proxy) expectReply(status int, cacheStatus, token, methodAndPath string, headers ...string) (http.Header, []byte) {
	p.t.Helper()
	method, path, _ := strings.Cut(methodAndPath, " ")
	request := require.Value(http.NewRequestWithContext(p.t.Context(), method, "https://127.0.0.1"+path, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	reply, err := p.transport.RoundTrip(request)
	require.NoError(p.t, err)
	defer reply.Body.Close()
	body := require.Value(io.ReadAll(reply.Body))
	if actual := reply.Header.Get("X-Cache-Status"); reply.StatusCode != status || actual != cacheStatus {
		p.t.Fatalf("%s %q: status %d, cache status %q and body %.200q, expected %d and %q",
			methodAndPath, headers, reply.StatusCode, actual, body, status, cacheStatus)
	}
	return reply.Header, body
}

func TestNginxCachesOnlyModels(t *testing.T) {
	requireSuccess(t, "nginx", "-v")
	nodes, taskID := startActiveNode(t)
	p := startProxy(t, nodes)
	deviceToken := require.Value(nodes.Credentials.IssueClientToken("device"))
	otherToken := require.Value(nodes.Credentials.IssueClientToken("other"))
	checkIn, _ := p.expectReply(204, "", deviceToken,
		"POST /v1/clients/device/checkins", api.HeaderTask, taskID, "Prefer", api.PreferMinimal)

	admin := require.Value(client.NewAdmin(client.Options{
		Endpoints: nodes.GetEndpoints(), Task: "emoji", RootCAs: nodes.Credentials.RootCAs,
	}, nodes.Credentials.AdminToken))
	defer admin.Close()
	require.Value(admin.CreateTask(t.Context(),
		require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"weight": {2}}}))))

	for _, path := range []string{checkIn.Get(api.HeaderModelURL), "/tasks/emoji/v1/task/reference", "/v1/task/reference", "/v1/task/reference?form=compact", "/v1/task/reference?form=compact&compression=planes"} {
		request := "GET " + path
		_, uncachedTail := p.expectReply(206, "MISS", deviceToken, request, "Range", "bytes=10-")
		header, body := p.expectReply(200, "HIT", otherToken, request)
		_, cachedTail := p.expectReply(206, "HIT", otherToken, request, "Range", "bytes=10-", "If-Range", header.Get("ETag"))
		if !bytes.Equal(uncachedTail, body[10:]) || !bytes.Equal(cachedTail, body[10:]) {
			t.Errorf("%s: the ranges are %q and %q, expected %q", path, uncachedTail, cachedTail, body[10:])
		}
		p.expectReply(200, "HIT", otherToken, request, "Range", "bytes=10-", "If-Range", `"other"`)
		if _, problem := p.expectReply(401, "", "invalid", request); !bytes.Contains(problem, []byte(`"code"`)) {
			t.Errorf("%s: the refusal is %q, expected the node's problem document", path, problem)
		}
	}
	p.expectReply(404, "", deviceToken, "GET /v1/models/unknown")

	p.expectReply(200, "", deviceToken, "GET /v1/clients/device/updates/latest")
	p.expectReply(403, "", otherToken, "GET /v1/clients/device/updates/latest")
}
