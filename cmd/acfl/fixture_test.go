package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

const (
	// runMainVariable makes the test binary act as acfl, so that nodes are real processes of the code under test.
	runMainVariable    = "ACFL_TEST_RUN_MAIN"
	testTimeout        = time.Minute
	testSignatureSize  = 64
	testInitialSeeds   = 4
	testMinClientCount = 2
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	// The commands under test must never find a developer's own cluster.
	if err := errors.Join(os.Setenv(runMainVariable, "1"), os.Unsetenv(operatorDirectoryVariable)); err != nil {
		panic(err)
	}
	m.Run()
}

func readTestFile(t *testing.T, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	require.NoError(t, err)
	return content
}

func writeTestFile(t *testing.T, path string, content []byte) string {
	t.Helper()
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// executeCommand runs acfl in this process and returns its standard output. Each argument is formatted with %v.
func executeCommand(t *testing.T, arguments ...any) (string, error) {
	texts := make([]string, len(arguments))
	for index, argument := range arguments {
		texts[index] = fmt.Sprint(argument)
	}
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(texts)
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func executeJSON[Result any](t *testing.T, arguments ...any) (result Result) {
	t.Helper()
	output, err := executeCommand(t, append(arguments, "--json")...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	return result
}

// testCluster is a secure cluster of node processes.
type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	http   *http.Client
	taskID string
}

// startTestCluster returns once every node is serving. A node is ready for clients earlier, while it is repairing.
func startTestCluster(t *testing.T, nodeCount int, configure func(*config.Config)) *testCluster {
	executable, err := os.Executable()
	require.NoError(t, err)
	c := wrapCluster(t, clustertest.Start(t, localcluster.Options{NodeCount: nodeCount, Secure: true, Executable: executable, Configure: func(c *config.Config) {
		c.EpochInterval.Duration = 200 * time.Millisecond
		c.Grouping.InitialSeeds, c.Grouping.MinReleaseClients = testInitialSeeds, testMinClientCount
		if configure != nil {
			configure(c)
		}
	}}))
	c.waitUntilServing()
	return c
}

func (c *testCluster) waitUntilServing() {
	c.t.Helper()
	for _, endpoint := range c.GetEndpoints() {
		require.WaitUntil(c.t, testTimeout, endpoint+" is serving", func() bool {
			output, err := c.tryCommand("status", "--endpoints", endpoint)
			return err == nil && strings.Contains(output, "(serving)")
		})
	}
}

func wrapCluster(t *testing.T, cluster *localcluster.Cluster) *testCluster {
	transport := client.NewTransport(cluster.Credentials.RootCAs)
	transport.ForceAttemptHTTP2, transport.Proxy = true, nil
	t.Cleanup(transport.CloseIdleConnections)
	return &testCluster{Cluster: cluster, t: t, http: &http.Client{Transport: transport, Timeout: testTimeout}}
}

func (c *testCluster) tryCommand(arguments ...any) (string, error) {
	return executeCommand(c.t, append(arguments, "--operator-dir", c.GetOperatorDirectory())...)
}

// requireOutput runs a command, and checks its text output with each run of spaces reduced to one.
func (c *testCluster) requireOutput(expected string, arguments ...any) {
	c.t.Helper()
	output, err := c.tryCommand(arguments...)
	require.NoError(c.t, err)
	if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
		c.t.Fatalf("acfl %v printed\n%s\nexpected it to contain %q", arguments, output, expected)
	}
}

func (c *testCluster) requireFailure(expected string, arguments ...any) {
	c.t.Helper()
	_, err := c.tryCommand(arguments...)
	require.ErrorContains(c.t, err, expected)
}

func queryCluster[Result any](c *testCluster, arguments ...any) Result {
	c.t.Helper()
	return executeJSON[Result](c.t, append(arguments, "--operator-dir", c.GetOperatorDirectory())...)
}

type testTensor struct {
	name   string
	values []float32
}

func encodeTensors(tensors ...testTensor) []byte {
	var builder tensor.Builder
	for _, t := range tensors {
		builder.AddFloats(t.name, []int{len(t.values)}, t.values, tensor.F32)
	}
	return builder.Encode()
}

func newWeight(value float32) testTensor {
	return testTensor{"weight", slices.Repeat([]float32{value}, 8)}
}

func newBias(value float32) testTensor { return testTensor{"bias", []float32{value, value}} }

// newSignature returns one of testSignatureSize orthogonal signatures.
func newSignature(direction int) testTensor {
	values := make([]float32, testSignatureSize)
	values[direction] = 1
	return testTensor{api.SignatureTensor, values}
}

func encodeValidUpdate() []byte { return encodeTensors(newWeight(0.5), newBias(0.25), newSignature(0)) }

// createTask creates a task with an all-zero model, and pauses the reviewer so that only the test causes events.
func (c *testCluster) createTask() {
	path := writeTestFile(c.t, filepath.Join(c.t.TempDir(), "model"), encodeTensors(newWeight(0), newBias(0)))
	c.taskID = queryCluster[api.Task](c, "task", "create", path, "--audit", "--signature-size", testSignatureSize).TaskID
	c.requireOutput("operator settings", "settings", "pause")
}

type httpReply struct {
	*http.Response
	body []byte
	code api.Code
}

// sendRequest sends "METHOD PATH" to the node at nodeIndex, and resends after a 503. header alternates names and values.
func (c *testCluster) sendRequest(nodeIndex int, token, target string, body []byte, header ...string) (reply httpReply) {
	c.t.Helper()
	method, path, _ := strings.Cut(target, " ")
	require.WaitUntil(c.t, testTimeout, target+" has a definite reply", func() bool {
		request, err := http.NewRequest(method, c.GetEndpoints()[nodeIndex]+path, bytes.NewReader(body))
		require.NoError(c.t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		for pair := range slices.Chunk(header, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		response, err := c.http.Do(request)
		require.NoError(c.t, err)
		defer response.Body.Close()
		reply = httpReply{Response: response}
		reply.body, err = io.ReadAll(response.Body)
		require.NoError(c.t, err)
		return response.StatusCode != http.StatusServiceUnavailable
	})
	if reply.StatusCode >= http.StatusBadRequest {
		var problem api.Problem
		require.NoError(c.t, json.Unmarshal(reply.body, &problem))
		reply.code = problem.Code
	}
	return reply
}

// requireCode takes "" for a success.
func (c *testCluster) requireCode(reply httpReply, expected api.Code) {
	c.t.Helper()
	if reply.code != expected {
		c.t.Fatalf("%s %s: got status %d with %.300q, expected code %q",
			reply.Request.Method, reply.Request.URL, reply.StatusCode, reply.body, expected)
	}
}

// testClient speaks the protocol without the client library, which refuses to send invalid requests.
type testClient struct {
	cluster                         *testCluster
	nodeIndex                       int
	id, token, ticket, exampleCount string
}

func (c *testCluster) newClient(id string) testClient {
	token, err := c.Credentials.IssueClientToken(id)
	require.NoError(c.t, err)
	return testClient{cluster: c, id: id, token: token, exampleCount: "10"}
}

func (c *testClient) checkIn(signature testTensor) httpReply {
	reply := c.cluster.sendRequest(c.nodeIndex, c.token, "POST /v1/clients/"+c.id+"/checkins",
		encodeTensors(signature), api.HeaderTask, c.cluster.taskID)
	c.ticket = reply.Header.Get(api.HeaderTicket)
	return reply
}

func (c *testClient) sendUpdate(sequence int, body []byte) httpReply {
	return c.cluster.sendRequest(c.nodeIndex, c.token, fmt.Sprintf("PUT /v1/clients/%s/updates/%d", c.id, sequence), body,
		api.HeaderTicket, c.ticket, api.HeaderExampleCount, c.exampleCount)
}

func (c *testCluster) requireReceipt(reply httpReply) (receipt api.Receipt) {
	c.t.Helper()
	c.requireCode(reply, "")
	require.NoError(c.t, json.Unmarshal(reply.body, &receipt))
	return receipt
}

// contributeUpdate checks a new client in at the node at nodeIndex, and uploads encodeValidUpdate as sequence 1.
func (c *testCluster) contributeUpdate(nodeIndex int, id string) (testClient, api.Receipt) {
	c.t.Helper()
	participant := c.newClient(id)
	participant.nodeIndex = nodeIndex
	c.requireCode(participant.checkIn(newSignature(0)), "")
	return participant, c.requireReceipt(participant.sendUpdate(1, encodeValidUpdate()))
}

// requireAppliedCount publishes every acknowledged update, and checks the total of the groups.
func (c *testCluster) requireAppliedCount(expected uint64) {
	c.t.Helper()
	c.requireOutput("Published version", "epoch", "flush")
	var actual uint64
	for _, group := range queryCluster[api.GroupList](c, "groups").Groups {
		actual += group.AppliedUpdateCount
	}
	if actual != expected {
		c.t.Fatalf("the groups hold %d updates, expected %d", actual, expected)
	}
}

// exportModel returns the values of the tensor "weight".
func (c *testCluster) exportModel(group uint64, flags ...any) (exportResult, []float32) {
	c.t.Helper()
	result := queryCluster[exportResult](c, append([]any{"model", "export", group, filepath.Join(c.t.TempDir(), "model")}, flags...)...)
	file, err := tensor.Parse(readTestFile(c.t, result.File))
	require.NoError(c.t, err)
	weight, err := file.GetFloats("weight", []int{len(newWeight(0).values)})
	require.NoError(c.t, err)
	return result, weight.Decode()
}
