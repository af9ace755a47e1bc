package main

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

// encodeInOrder writes the header and the data in the given order, which tensor.Builder would normalize.
func encodeInOrder(tensors ...testTensor) []byte {
	var entries []string
	var data []byte
	for _, t := range tensors {
		start := len(data)
		data = append(data, tensor.EncodeFloats(t.values)...)
		entries = append(entries,
			fmt.Sprintf(`%q:{"dtype":"F32","shape":[%d],"data_offsets":[%d,%d]}`, t.name, len(t.values), start, len(data)))
	}
	header := "{" + strings.Join(entries, ",") + "}"
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), data)
}

func TestInvalidUploadsGetTheirOwnCodeAndChangeNothing(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, nil)
	c.createTask()
	alice, bob := c.newClient("alice"), c.newClient("bob")
	c.requireCode(alice.checkIn(newSignature(0)), "")
	c.requireCode(bob.checkIn(newSignature(0)), "")
	valid, signature := encodeValidUpdate(), newSignature(0)
	receipt := c.requireReceipt(alice.sendUpdate(5, valid))
	c.requireAppliedCount(1)
	_, before := c.exportModel(receipt.Group, "--working")

	// Another node shows that the ticket and the sequence number belong to the cluster.
	alice.nodeIndex = 1
	limits := queryCluster[api.Task](c, "task", "show").Limits
	for code, body := range map[api.Code][]byte{
		api.CodeShapeMismatch:    encodeTensors(testTensor{"weight", []float32{1}}, newBias(0), signature),
		api.CodeMissingTensor:    encodeTensors(newWeight(1), signature),
		api.CodeUnknownTensor:    encodeTensors(newWeight(1), newBias(0), signature, testTensor{"extra", []float32{1}}),
		api.CodeUnsupportedDType: bytes.Replace(valid, []byte("F32"), []byte("I32"), 1),
		api.CodeNaNValue:         encodeTensors(newWeight(float32(math.NaN())), newBias(0), signature),
		api.CodeInfiniteValue:    encodeTensors(newWeight(1), newBias(float32(math.Inf(-1))), signature),
		api.CodeValueTooLarge:    encodeTensors(newWeight(1e30), newBias(0), signature),
		api.CodeTruncatedBody:    valid[:len(valid)-1],
		api.CodeMalformedBody:    bytes.Replace(valid, []byte("{"), []byte("["), 1),
		api.CodeBodyTooLarge:     make([]byte, limits.MaxUpdateBytes+1),
	} {
		c.requireCode(alice.sendUpdate(6, body), code)
	}
	for _, count := range []string{"0", "", "-3", "many"} {
		sender := alice
		sender.exampleCount = count
		c.requireCode(sender.sendUpdate(6, valid), api.CodeInvalidExampleCount)
	}
	for _, ticket := range []string{"", bob.ticket, strings.ToUpper(alice.ticket), alice.ticket[:len(alice.ticket)/2]} {
		sender := alice
		sender.ticket = ticket
		c.requireCode(sender.sendUpdate(6, valid), api.CodeInvalidTicket)
	}
	c.requireCode(alice.sendUpdate(5, encodeTensors(newWeight(1), newBias(0), signature)), api.CodeSequenceConflict)
	c.requireCode(alice.sendUpdate(4, valid), api.CodeSequenceSuperseded)

	receipt.Duplicate = true
	if again := c.requireReceipt(alice.sendUpdate(5, valid)); again != receipt {
		t.Errorf("the resend got %+v, expected %+v", again, receipt)
	}
	c.requireAppliedCount(1)
	if _, after := c.exportModel(receipt.Group, "--working"); !slices.Equal(after, before) || before[0] == 0 {
		t.Errorf("the model changed from %v to %v", before, after)
	}
	if next := c.requireReceipt(alice.sendUpdate(6, valid)); next.Duplicate || next.Index != 2 {
		t.Errorf("the refusals consumed sequence 6: %+v", next)
	}
}

func TestTensorOrderIsIrrelevant(t *testing.T) {
	t.Parallel()
	var models [][]float32
	for _, body := range [][]byte{
		encodeInOrder(newWeight(0.5), newBias(-1), newSignature(0)),
		encodeInOrder(newSignature(0), newBias(-1), newWeight(0.5)),
	} {
		c := startTestCluster(t, 1, nil)
		c.createTask()
		alice := c.newClient("alice")
		c.requireCode(alice.checkIn(newSignature(0)), "")
		receipt := c.requireReceipt(alice.sendUpdate(1, body))
		c.requireAppliedCount(1)
		_, model := c.exportModel(receipt.Group, "--working")
		models = append(models, model)
	}
	if !slices.Equal(models[0], models[1]) || slices.Min(models[0]) <= 0 {
		t.Errorf("the two orders gave the models %v", models)
	}
}

func TestReceiptOutlivesItsTicket(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	alice, _ := c.contributeUpdate(0, "alice")

	configFile := c.GetNodes()[0].ConfigFile
	settings := require.Value(config.Load(configFile))
	settings.Tickets.Lifetime.Duration = time.Nanosecond
	writeTestFile(t, configFile, require.Value(settings.Encode()))
	require.NoError(t, c.Restart(1))
	require.NoError(t, c.WaitUntilReady(t.Context(), 1))
	c.http.CloseIdleConnections()

	c.requireCode(alice.sendUpdate(2, encodeValidUpdate()), api.CodeTicketExpired)
	if !c.requireReceipt(alice.sendUpdate(1, encodeValidUpdate())).Duplicate {
		t.Error("the resend was accepted again")
	}
}

func TestClientsAreIsolatedAndSecretsAreNotLogged(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(c *config.Config) { c.Log.Level = slog.LevelDebug })
	c.createTask()
	alice, receipt := c.contributeUpdate(0, "alice")
	viewerToken := strings.TrimSpace(string(readTestFile(t, c.GetOperatorDirectory(), "viewer-token")))
	bobToken := c.newClient("bob").token
	for token, code := range map[string]api.Code{
		bobToken: api.CodeForbidden, viewerToken: api.CodeForbidden, c.Credentials.AdminToken: api.CodeForbidden,
		"": api.CodeUnauthenticated, alice.token + "A": api.CodeUnauthenticated,
	} {
		other := alice
		other.token = token
		c.requireCode(other.sendUpdate(2, encodeValidUpdate()), code)
		c.requireCode(other.checkIn(newSignature(0)), code)
		c.requireCode(c.sendRequest(0, token, "GET /v1/clients/alice/updates/latest", nil), code)
	}
	for _, target := range []string{
		"GET /v1/backup", "GET /v1/status", "GET /metrics", "PUT /v1/clients/alice/block", "DELETE /v1/members/1",
	} {
		c.requireCode(c.sendRequest(0, alice.token, target, nil), api.CodeForbidden)
	}
	latest := c.sendRequest(1, alice.token, "GET /v1/clients/alice/updates/latest", nil)
	if c.requireReceipt(latest).Index != receipt.Index || latest.ProtoMajor != 2 {
		t.Errorf("got %s over %s, expected %+v over HTTP/2", latest.body, latest.Proto, receipt)
	}
	c.requireAppliedCount(1)

	node := c.GetNodes()[0]
	requirePeerPortRefusesClients(t, c, node.PeerAddress)
	if response, err := c.http.Get(strings.Replace(node.URL, "https", "http", 1) + "/healthz"); err == nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			t.Error("a secure node answered in plain text")
		}
	}

	secrets := []string{alice.token, alice.ticket, bobToken, viewerToken, c.Credentials.AdminToken}
	secrets = append(secrets, strings.Fields(string(readTestFile(t, c.GetOperatorDirectory(), "shared", "ticket-keys")))...)
	secrets = append(secrets, strings.Split(string(readTestFile(t, filepath.Dir(node.ConfigFile), "node-key.pem")), "\n")[1])
	output := string(c.sendRequest(0, viewerToken, "GET /metrics", nil).body)
	for _, node := range c.GetNodes() {
		output += string(readTestFile(t, node.LogFile))
	}
	if !strings.Contains(output, `"code":"unauthenticated"`) {
		t.Fatal("the logs lack the refusals, so they show nothing about secrets")
	}
	for index, secret := range secrets {
		if strings.Contains(output, secret) {
			t.Errorf("secret %d is in the logs or the metrics", index)
		}
	}
}

// requirePeerPortRefusesClients connects with all that a client has: the authority, and no certificate.
func requirePeerPortRefusesClients(t *testing.T, c *testCluster, address string) {
	connection, err := tls.Dial("tcp", address, &tls.Config{RootCAs: c.Credentials.RootCAs})
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	// In TLS 1.3 the server's verdict on the client arrives with the first read.
	_, err = connection.Read(make([]byte, 1))
	require.ErrorContains(t, err, "certificate required")
}
