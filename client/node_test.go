package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

// receiptDroppingTransport counts the bodies of uploads, and loses the reply to the next one if dropsReply is set.
type receiptDroppingTransport struct {
	dropsReply bool
	bodyCount  int
}

func (t *receiptDroppingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || !strings.Contains(request.URL.Path, "/updates/") || request.ContentLength == 0 {
		return reply, err
	}
	if t.bodyCount++; t.dropsReply {
		t.dropsReply = false
		return nil, errors.Join(errors.New("connection reset"), reply.Body.Close())
	}
	return reply, nil
}

func TestClientOnRealNode(t *testing.T) {
	ctx := t.Context()
	options := client.Options{Endpoints: clustertest.Start(t, localcluster.Options{NodeCount: 1}).GetEndpoints()}
	admin := require.Value(client.NewAdmin(options, ""))
	defer admin.Close()
	definition := require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": {0, 0}}, Options: api.TaskOptions{ClientConfig: json.RawMessage(`{"lr":0.1}`)},
	}))
	require.Value(admin.CreateTask(ctx, definition, api.WithAudit))
	cluster := require.Value(client.Connect(ctx, options))
	defer cluster.Close()
	signature := require.Value(cluster.ComputeSignature(client.Parameters{"w": {-1, 0}}))
	device := require.Value(cluster.NewClient("device", client.ClientOptions{}))

	t.Run("training in place", func(t *testing.T) {
		assignment := require.Value(device.CheckIn(ctx, signature))
		assignment.Parameters["w"][0]++
		cluster.GetReference().Parameters["w"][0]++
		if require.Value(device.CheckIn(ctx, signature)).Parameters["w"][0] != 0 || cluster.GetReference().Parameters["w"][0] != 0 {
			t.Error("training modified a cached model")
		}
		receipt := require.Value(device.Upload(ctx, assignment, client.Update{
			Trained: assignment.Parameters, Signature: signature, ExampleCount: 1,
		}))
		require.Value(admin.Flush(ctx, api.FlushRequest{}))
		model := require.Value(admin.ExportWorkingModel(ctx, receipt.Group))
		if values := require.Value(client.DecodeParameters(cluster.GetTask(), model.Body))["w"]; values[0] <= 0 {
			t.Errorf("working model = %v, expected a positive first element", values)
		}
	})
	t.Run("lost receipt", func(t *testing.T) {
		transport := &receiptDroppingTransport{}
		options := options
		options.HTTPClient = &http.Client{Transport: transport}
		lossy := require.Value(client.Connect(ctx, options))
		defer lossy.Close()
		phone, clone := require.Value(lossy.NewClient("phone", client.ClientOptions{})), require.Value(lossy.NewClient("phone", client.ClientOptions{}))
		assignment := require.Value(phone.CheckIn(ctx, signature))
		update := client.Update{Delta: client.Parameters{"w": {1, 0}}, Signature: signature, ExampleCount: 1}
		transport.dropsReply = true
		if receipt := require.Value(phone.Upload(ctx, assignment, update)); !receipt.Duplicate || transport.bodyCount != 1 {
			t.Errorf("the receipt is %+v after %d bodies, expected a duplicate after 1", receipt, transport.bodyCount)
		}
		transport.dropsReply, update.Delta = true, client.Parameters{"w": {0, 1}}
		if _, err := clone.Upload(ctx, assignment, update); !client.HasCode(err, api.CodeSequenceConflict) {
			t.Errorf("another body under that sequence number has the error %v, expected sequence_conflict", err)
		}
	})
	t.Run("loss out of range", func(t *testing.T) {
		for _, loss := range []float32{2e6, float32(math.Inf(1)), float32(math.NaN())} {
			update := client.Update{
				Delta: client.Parameters{"w": {1, 0}}, Signature: signature, ExampleCount: 1, ServedLoss: &loss, LocalLoss: &loss,
			}
			if _, err := device.Upload(ctx, require.Value(device.CheckIn(ctx, signature)), update); err != nil {
				t.Errorf("loss %v: %v", loss, err)
			}
		}
		require.Value(admin.Flush(ctx, api.FlushRequest{}))
		for _, group := range require.Value(admin.ListGroups(ctx)).Groups {
			if group.ServedLoss != nil {
				t.Errorf("group %d has served_loss %v, expected none", group.ID, *group.ServedLoss)
			}
		}
	})
	t.Run("client_config type change", func(t *testing.T) {
		_, err := admin.Operate(ctx, api.Operation{Type: api.EventSettings, Settings: json.RawMessage(`{"client_config":{"lr":"0.5"}}`)})
		if !client.HasCode(err, api.CodeInvalidSettings) {
			t.Errorf("error = %v, expected invalid_settings", err)
		}
	})
	t.Run("truncated task file", func(t *testing.T) {
		if _, err := admin.CreateTask(ctx, definition[:len(definition)-1]); !client.HasCode(err, api.CodeTruncatedBody) ||
			strings.Contains(err.Error(), "retry timeout") {
			t.Errorf("error = %v, expected truncated_body without retries", err)
		}
	})
	t.Run("TCP load balancer", func(t *testing.T) {
		var refusalCount, connectionCount atomic.Int32
		failed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			refusalCount.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
		defer failed.Close()
		backends := []string{options.Endpoints[0], failed.URL}
		transport := &http.Transport{DialContext: func(_ context.Context, network, _ string) (net.Conn, error) {
			return net.Dial(network, strings.TrimPrefix(backends[connectionCount.Add(1)%2], "http://"))
		}}
		defer transport.CloseIdleConnections()
		options := options
		options.HTTPClient = &http.Client{Transport: transport}
		balanced, err := client.Connect(ctx, options)
		if err != nil || refusalCount.Load() != 1 {
			t.Fatalf("error = %v after %d requests to the failed node, expected 1", err, refusalCount.Load())
		}
		balanced.Close()
	})
}
