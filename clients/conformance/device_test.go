package conformance

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

// driverTimeout ends a driver that never replies.
const driverTimeout = 3 * time.Minute

// goFieldPattern matches the options of the Go client, which have other names in the C library that wraps it.
var goFieldPattern = func() *regexp.Regexp {
	var names []string
	for _, options := range []any{client.Options{}, client.ClientOptions{}, client.SelectOptions{}} {
		for field := range reflect.TypeOf(options).Fields() {
			names = append(names, field.Name)
		}
	}
	return regexp.MustCompile(`(^|[ .])(` + strings.Join(names, "|") + `)\b`)
}()

// device is one installation of a client behind its own proxy. Its driver starts with the first command.
type device struct {
	*proxy
	t       *testing.T
	cluster *cluster

	// A change of these settings takes effect when the driver starts.
	command, endpoints, environment             []string
	clientID, stateDirectory, caFile, tokenFile string
	encoding                                    api.Encoding
	taskName                                    string
	usesModelURLs                               bool
	requestTimeout, retryTimeout                time.Duration

	process *exec.Cmd
	timeout *time.Timer
	input   io.WriteCloser
	output  *bufio.Scanner
}

func newDevice(t *testing.T, cluster *cluster, command []string) *device {
	directory, proxy := t.TempDir(), startProxy(t, cluster)
	d := &device{
		proxy: proxy, t: t, cluster: cluster, command: command, endpoints: []string{proxy.URL},
		// The ID needs percent-encoding.
		clientID:       "a/b c+%?" + rand.Text(),
		stateDirectory: t.TempDir(), caFile: filepath.Join(directory, "ca.pem"), tokenFile: filepath.Join(directory, "token"),
		taskName: api.DefaultTaskName, encoding: api.EncodingI8, requestTimeout: time.Minute, retryTimeout: time.Minute,
	}
	require.NoError(t, os.WriteFile(d.caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	d.setToken(cluster.issueToken(d.clientID))
	t.Cleanup(d.stopDriver)
	return d
}

// installAgain returns a device with the same client ID and no state.
func (d *device) installAgain() *device {
	other := newDevice(d.t, d.cluster, d.command)
	other.clientID, other.tokenFile = d.clientID, d.tokenFile
	return other
}

// createOwnTask selects a new task with the default task's definition, which is deleted when the test ends.
func (d *device) createOwnTask() *client.Admin { return d.createOwnTaskFrom(d.cluster.definition) }

func (d *device) createOwnTaskFrom(definition []byte) *client.Admin {
	d.taskName = strings.ToLower(rand.Text())
	options := client.Options{Endpoints: d.cluster.GetEndpoints(), Task: d.taskName, RootCAs: d.cluster.Credentials.RootCAs}
	admin := require.Value(client.NewAdmin(options, d.cluster.Credentials.AdminToken))
	d.t.Cleanup(admin.Close)
	require.Value(admin.CreateTask(d.t.Context(), definition))
	d.t.Cleanup(func() { require.NoError(d.t, admin.DeleteTask(context.Background(), d.taskName)) })
	return admin
}

func (d *device) setToken(token string) {
	require.NoError(d.t, os.WriteFile(d.tokenFile, []byte(token+"\r\n"), 0o600))
}

func (d *device) startDriver() {
	arguments := slices.Concat(d.command, []string{
		strings.Join(d.endpoints, ","), d.clientID, d.stateDirectory, d.caFile, d.tokenFile, string(d.encoding),
		fmt.Sprint(d.requestTimeout.Milliseconds()), fmt.Sprint(d.retryTimeout.Milliseconds()), fmt.Sprint(d.usesModelURLs), d.taskName,
	})
	d.process = exec.Command(arguments[0], arguments[1:]...)
	d.process.Env = append([]string{
		"PYTHONPATH=" + pythonSourceDirectory, "OPENBLAS_NUM_THREADS=1", "GORACE=atexit_sleep_ms=0 " + os.Getenv("GORACE"),
	}, d.environment...)
	d.process.Stderr = d.t.Output()
	d.input, d.output = require.Value(d.process.StdinPipe()), bufio.NewScanner(require.Value(d.process.StdoutPipe()))
	require.NoError(d.t, d.process.Start())
	process := d.process.Process
	d.timeout = time.AfterFunc(driverTimeout, func() { _ = process.Kill() })
}

// stopDriver requires a regular exit, at which the sanitizers of the C driver report its leaks.
func (d *device) stopDriver() {
	if d.process != nil && !d.t.Failed() {
		_ = d.input.Close()
		if err := d.process.Wait(); err != nil {
			d.t.Errorf("the driver ended with %v at the end of its input", err)
		}
	}
	d.killDriver()
}

// killDriver sends SIGKILL. The next command starts another process on the same state.
func (d *device) killDriver() {
	if d.process != nil {
		d.timeout.Stop()
		_ = d.process.Process.Kill()
		_ = d.process.Wait()
		d.process = nil
	}
}

func (d *device) sendCommand(command string) {
	if d.process == nil {
		d.startDriver()
	}
	require.Value(fmt.Fprintln(d.input, command))
}

func (d *device) readReply() string {
	d.t.Helper()
	if !d.output.Scan() {
		d.t.Fatal("the driver ended without a reply")
	}
	if strings.HasPrefix(d.output.Text(), "receipt") {
		d.cluster.receiptCount.Add(1)
	}
	return d.output.Text()
}

func (d *device) requireReply(command, expected string) {
	d.t.Helper()
	d.sendCommand(command)
	if reply := d.readReply(); reply != expected {
		d.t.Fatalf("the reply to %q is %q, expected %q", command, reply, expected)
	}
}

func (d *device) requireError(command, expectedText string) {
	d.t.Helper()
	d.sendCommand(command)
	if reply := d.readReply(); !strings.HasPrefix(reply, "error") || !strings.Contains(reply, expectedText) {
		d.t.Fatalf("the reply to %q is %q, expected an error with %q", command, reply, expectedText)
	} else if strings.HasSuffix(d.t.Name(), "/c") && goFieldPattern.MatchString(reply) {
		d.t.Fatalf("the reply to %q is %q, which names the Go field %s", command, reply, goFieldPattern.FindString(reply))
	}
}

func (d *device) requireReceipt(command string, expectedSequence int) {
	d.t.Helper()
	d.requireReply(command, fmt.Sprint("receipt ", expectedSequence))
}

func (d *device) checkIn() (version uint64, magnitudeSum float64) {
	d.t.Helper()
	d.sendCommand("check_in")
	reply := d.readReply()
	if _, err := fmt.Sscanf(reply, "model %d %g", &version, &magnitudeSum); err != nil {
		d.t.Fatalf("the reply to check_in is %q, expected a model", reply)
	}
	return version, magnitudeSum
}

// requireIdenticalUploads requires at least minCount attempts, with the same sequence number, ticket and body.
// A resumed one has the remainder of that body.
func (d *device) requireIdenticalUploads(minCount int) []attempt {
	d.t.Helper()
	attempts := d.listAttempts(kindUpload)
	if len(attempts) < minCount {
		d.t.Fatalf("the client made %d attempts, expected at least %d", len(attempts), minCount)
	}
	for index, a := range attempts {
		first := attempts[0]
		offset, _ := strconv.Atoi(a.Header.Get(api.HeaderUploadOffset))
		isRemainder := offset <= len(first.body) && bytes.Equal(a.body, first.body[offset:])
		if a.RequestURI != first.RequestURI || a.Header.Get(api.HeaderTicket) != first.Header.Get(api.HeaderTicket) || !isRemainder {
			d.t.Fatalf("attempt %d differs from attempt 0", index)
		}
	}
	return attempts
}

func (d *device) requireMaxAttemptCount(kind requestKind, maxCount int) {
	d.t.Helper()
	if count := len(d.listAttempts(kind)); count > maxCount {
		d.t.Fatalf("the client made %d %s attempts, expected at most %d", count, kind, maxCount)
	}
}
