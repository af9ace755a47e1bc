package main

import (
	"bytes"
	"encoding/pem"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/storage/objectstore"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) getBackupAgeSeconds() float64 {
	reply := c.sendRequest(0, c.Credentials.AdminToken, "GET /metrics", nil)
	value := regexp.MustCompile(`(?m)^acfl_backup_age_seconds (\S+)$`).FindSubmatch(reply.body)[1]
	return require.Value(strconv.ParseFloat(string(value), 64))
}

func TestDestinationKeepsAndRestoresAllTasks(t *testing.T) {
	t.Parallel()
	source, target, destination := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil), filepath.Join(t.TempDir(), "new", "backups")
	role := []any{"--token-file", filepath.Join(source.GetOperatorDirectory(), "backup-token")}
	backUp := append([]any{"backup", "--all-tasks", "--to", destination, "--keep", 2}, role...)
	source.requireOutput("No task has a model", backUp...)
	source.createTask()
	source.requireFailure("forbidden", append([]any{"groups"}, role...)...)
	source.requireFailure("--all-tasks requires --to", "backup", destination, "--all-tasks")
	for _, path := range []string{"s3://bucket/acfl", "s3:bucket", t.TempDir()} {
		source.requireFailure("use --to DESTINATION", "backup", path)
		source.requireFailure("use --from DESTINATION", "restore", path)
	}
	source.requireFailure("--keep is 0", "backup", "--to", destination, "--keep", 0)
	source.requireFailure("holds no backup", "restore", "--from", destination)
	require.True(t, math.IsInf(source.getBackupAgeSeconds(), 1), "a task without a backup has a finite age")

	first := queryCluster[backupResult](source, backUp...).Backups[0]
	require.True(t, source.getBackupAgeSeconds() < testTimeout.Seconds(), "the backup did not reset the age")
	source.requireOutput("restored", "restore", "--from", destination, "--from-task", "default", "--task", "copy")
	source.contributeUpdate(0, "alice")
	second := queryCluster[backupResult](source, backUp...).Backups[0]
	require.True(t, second.WrittenByteCount < second.ByteCount, "the second backup wrote all of its %d bytes", second.ByteCount)
	source.contributeUpdate(0, "bob")
	source.requireOutput("Deleted "+first.ID, backUp...)
	listed := executeJSON[backupList](t, "backups", destination, "--verify").Backups
	require.True(t, len(listed) == 4, "the destination has %v, expected 2 backups of each task", listed)

	target.requireFailure("has no backup", "restore", "--from", destination, "--backup", first.ID)
	target.requireOutput("copy", "restore", "--from", destination, "--all-tasks")
	target.requireAppliedCount(2)
	target.requireOutput("restored", "restore", "--from", destination, "--from-task", "default", "--backup", second.ID, "--task", "earlier")
	var counts []uint64
	for _, task := range queryCluster[api.TaskList](target, "task", "list").Tasks {
		counts = append(counts, task.AcceptedUpdateCount)
	}
	require.True(t, slices.Equal(counts, []uint64{2, 0, 1}), "the tasks have %v updates, expected [2 0 1]", counts)

	source.requireFailure("pass --yes", "restore", "--from", destination, "--replace")
	source.requireOutput("which removed 1 update.", "restore", "--from", destination, "--backup", second.ID, "--replace", "--yes")
	source.requireAppliedCount(1)
	source.requireOutput("copy An operator restored", "restore", "--from", destination, "--all-tasks", "--replace", "--yes")
	source.requireAppliedCount(2)

	for _, path := range require.Value(filepath.Glob(filepath.Join(destination, "default", "objects", first.ID, "*"))) {
		writeTestFile(t, path, []byte("damaged"))
	}
	_, err := executeCommand(t, "backups", destination, "--verify")
	require.ErrorContains(t, err, "does not have the SHA-256")
	target.requireFailure("does not have the SHA-256", "restore", "--from", destination, "--from-task", "default", "--task", "damaged")
}

// startS3Server starts MinIO with the bucket "backups", and returns its URL.
func startS3Server(t *testing.T, accessKey, secretKey string) *url.URL {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not installed")
	}
	directory, listener := t.TempDir(), httptest.NewUnstartedServer(nil).Listener
	require.NoError(t, listener.Close())
	require.NoError(t, os.Mkdir(filepath.Join(directory, "backups"), 0o700))
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", listener.Addr().String(), directory)
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off",
	}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	address := &url.URL{Scheme: "http", Host: listener.Addr().String()}
	require.WaitUntil(t, testTimeout, "minio is ready", func() bool {
		reply, err := http.Get(address.String() + "/minio/health/cluster")
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	})
	return address
}

func TestLowerKeepFreesAFullDestinationAfterAReplacement(t *testing.T) {
	t.Parallel()
	const accessKey, secretKey, destination = "test-access", "test-secret", "s3://backups/acfl"
	proxy := httputil.NewSingleHostReverseProxy(startS3Server(t, accessKey, secretKey))
	var isFull atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && isFull.Load() {
			http.Error(writer, "<Error><Code>QuotaExceeded</Code></Error>", http.StatusForbidden)
			return
		}
		if request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, ".marker") {
			isFull.Store(false)
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer front.Close()
	runCommand := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), require.Value(os.Executable()), arguments...)
		command.Env = []string{runMainVariable + "=1", objectstore.EndpointVariable + "=" + front.URL,
			objectstore.AccessKeyVariable + "=" + accessKey, objectstore.SecretKeyVariable + "=" + secretKey}
		output, err := command.CombinedOutput()
		require.True(t, err == nil, "%v printed %q", arguments, output)
		return string(output)
	}
	lost, replaced := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil)
	lost.createTask()
	for range 2 {
		runCommand("backup", "--to", destination, "--operator-dir", lost.GetOperatorDirectory())
	}
	replaced.createTask()
	runCommand("restore", "--from", destination, "--replace", "--yes", "--operator-dir", replaced.GetOperatorDirectory())
	isFull.Store(true)
	runCommand("backup", "--to", destination, "--keep", "1", "--operator-dir", replaced.GetOperatorDirectory())
	listing := runCommand("backups", destination, "--verify")
	require.True(t, strings.Count(listing, "default") == 1, "the destination has %q, expected 1 backup", listing)
}

func TestS3BackupSurvivesInterruptedUploads(t *testing.T) {
	t.Parallel()
	const accessKey, secretKey, destination = "test-access", "test-secret", "s3://backups/cluster one/"
	server := startS3Server(t, accessKey, secretKey)
	proxy := httputil.NewSingleHostReverseProxy(server)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	var cutsNextDownload atomic.Bool
	proxy.ModifyResponse = func(reply *http.Response) error {
		if reply.Request.Method == http.MethodGet && strings.Contains(reply.Request.URL.Path, "/objects/") && cutsNextDownload.Swap(false) {
			defer reply.Body.Close()
			reply.Body = io.NopCloser(bytes.NewReader(require.Value(io.ReadAll(io.LimitReader(reply.Body, reply.ContentLength/2)))))
		}
		return nil
	}
	// The upload that brings uploadsUntilFault to 0 ends after half of its body. The process that victims yields is killed too.
	var uploadsUntilFault atomic.Int64
	victims := make(chan *os.Process, 1)
	front := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && uploadsUntilFault.Add(-1) == 0 {
			half := require.Value(io.ReadAll(io.LimitReader(request.Body, request.ContentLength/2)))
			request.Body = io.NopCloser(bytes.NewReader(half))
			if process := <-victims; process != nil {
				_ = process.Kill()
			}
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer front.Close()
	authorityFile := writeTestFile(t, filepath.Join(t.TempDir(), "ca.pem"),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}))
	source, target := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil)
	source.createTask()
	newCommand := func(secretKey string, arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), require.Value(os.Executable()), arguments...)
		command.Env = []string{runMainVariable + "=1", objectstore.EndpointVariable + "=" + front.URL, "AWS_CA_BUNDLE=" + authorityFile,
			objectstore.AccessKeyVariable + "=" + accessKey + "\n", objectstore.SecretKeyVariable + "=" + secretKey}
		return command
	}
	requireOutput := func(expected string, command *exec.Cmd) {
		t.Helper()
		output, err := command.CombinedOutput()
		require.True(t, strings.Contains(string(output), expected),
			"%v printed %q (%v), expected %q", command.Args[1:], output, err, expected)
	}
	backUp := []string{"backup", "--all-tasks", "--to", destination, "--keep", "1", "--operator-dir", source.GetOperatorDirectory()}
	requireOutput(objectstore.SecretKeyVariable, newCommand("", backUp...))
	requireOutput("SignatureDoesNotMatch", newCommand("wrong", backUp...))
	uploadsUntilFault.Store(2)
	cutsNextDownload.Store(true)
	victims <- nil
	requireOutput("Verified backup", newCommand(secretKey, backUp...))

	source.contributeUpdate(0, "alice")
	for _, uploadCount := range []int64{1, 2, 3} {
		killed := newCommand(secretKey, backUp...)
		uploadsUntilFault.Store(uploadCount)
		require.NoError(t, killed.Start())
		victims <- killed.Process
		require.ErrorContains(t, killed.Wait(), "killed")
		requireOutput("default", newCommand(secretKey, "backups", destination, "--verify"))
	}
	requireOutput("Deleted", newCommand(secretKey, backUp...))
	requireOutput("restored the backup",
		newCommand(secretKey, "restore", "--from", destination, "--operator-dir", target.GetOperatorDirectory()))
	target.requireAppliedCount(1)
}
