package conformance

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

// createForeignTask returns a fault that answers from a new task with the default task's schema and other values.
func createForeignTask(t *testing.T, c *cluster) fault {
	name := strings.ToLower(rand.Text())
	admin := require.Value(
		client.NewAdmin(client.Options{Endpoints: c.GetEndpoints(), Task: name, RootCAs: c.Credentials.RootCAs}, c.Credentials.AdminToken))
	t.Cleanup(admin.Close)
	t.Cleanup(func() { require.NoError(t, admin.DeleteTask(context.Background(), name)) })
	created := require.Value(admin.CreateTask(t.Context(), require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": slices.Repeat([]float32{5}, c.task.ParameterCount)},
		Shapes:     map[string][]int{"w": {c.task.ParameterCount / rowLength, rowLength}},
		Frozen: map[string]client.Tensor{
			"vocabulary": {DType: "U8", Shape: []int{len(frozenData)}, Data: []byte(strings.ToUpper(frozenData))},
		},
		Options: api.TaskOptions{SignatureSize: c.task.SignatureSize},
	}))))
	return func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		r.URL = require.Value(r.URL.Parse(api.FormatTaskURL("", name) + r.URL.RequestURI()))
		replaceRequestHeader(api.HeaderTask, created.TaskID)(w, r, node)
	}
}

// checkForeignBody answers the first request for the reference, the frozen tensors and a model from another task.
func checkForeignBody(t *testing.T, d *device) {
	sendForeignReply := createForeignTask(t, d.cluster)
	var requestedPaths sync.Map
	d.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if _, isRepeated := requestedPaths.LoadOrStore(r.URL.Path, true); isRepeated || r.URL.Path == "/v1/task" {
			node.ServeHTTP(w, r)
		} else {
			sendForeignReply(w, r, node)
		}
	})
	d.requireExactSignature()
	if attempts := slices.DeleteFunc(d.listAttempts(kindDownload),
		func(a attempt) bool { return a.URL.Path != "/v1/task/frozen" }); len(attempts) < 2 {
		t.Error("the client accepted the frozen tensors of another task")
	}
	d.injectFaults(kindCheckIn, sendForeignReply)
	if d.checkIn(); len(d.listAttempts(kindCheckIn)) < 2 {
		t.Error("the client accepted a model of another task")
	}
}

// checkTaskReplacedDuringDownload answers every request after the first from another task.
func checkTaskReplacedDuringDownload(t *testing.T, d *device) {
	sendForeignReply := createForeignTask(t, d.cluster)
	var isReplaced atomic.Bool
	d.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if isReplaced.Swap(true) {
			sendForeignReply(w, r, node)
		} else {
			node.ServeHTTP(w, r)
		}
	})
	d.requireError("check_in", string(api.CodeTaskMismatch))
}
