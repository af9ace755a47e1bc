package conformance

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

// checkNamedTask moves a device's state from the default task to a named one with the same model, which is then created again.
// Each time, the state has a version floor above the version of the new task.
func checkNamedTask(t *testing.T, d *device) {
	const flushCount = 100
	raiseVersionFloor := func(admin *client.Admin) {
		for range flushCount {
			require.Value(admin.Flush(t.Context(), api.FlushRequest{}))
		}
		d.checkIn()
		d.killDriver()
	}
	raiseVersionFloor(d.cluster.admin)
	d.taskName, d.usesModelURLs = strings.ToLower(rand.Text()), true
	options := client.Options{Endpoints: d.cluster.GetEndpoints(), Task: d.taskName, RootCAs: d.cluster.Credentials.RootCAs}
	admin := require.Value(client.NewAdmin(options, d.cluster.Credentials.AdminToken))
	defer admin.Close()
	for round := range 2 {
		require.Value(admin.CreateTask(t.Context(), d.cluster.definition))
		d.injectFaults(kindDownload, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			http.Redirect(w, r, r.URL.RequestURI(), http.StatusTemporaryRedirect)
		})
		// A client that caches the task learns of the change from this refusal.
		d.sendCommand("check_in")
		if reply := d.readReply(); !strings.HasPrefix(reply, "model") && !strings.Contains(reply, string(api.CodeTaskMismatch)) {
			t.Fatalf("the reply to check_in is %q, expected a model or %s", reply, api.CodeTaskMismatch)
		}
		d.checkIn()
		if round > 0 {
			d.sendCommand(resume)
			if reply := d.readReply(); reply != "empty" && !strings.Contains(reply, string(api.CodeInvalidTicket)) {
				t.Fatalf("the update for the deleted task got %q, expected it to be dropped or refused", reply)
			}
		}
		// The cluster's receiptCount is that of the default task, so this reply bypasses readReply.
		d.sendCommand(upload)
		d.output.Scan()
		if count := require.Value(admin.GetStatus(t.Context())).AcceptedUpdateCount; count != 1 ||
			!strings.HasPrefix(d.output.Text(), "receipt") {
			t.Fatalf("the reply is %q and the task accepted %d updates, expected a receipt and 1", d.output.Text(), count)
		}
		raiseVersionFloor(admin)
		d.checkIn()
		require.NoError(t, admin.DeleteTask(t.Context(), d.taskName))
		d.requireError(upload, string(api.CodeTaskNotFound))
		d.killDriver()
	}
}

// checkNewBaseModel ends a task, and then moves a device with a pending update to a successor with another shape.
func checkNewBaseModel(t *testing.T, d *device) {
	selectNewTask := func() *client.Admin {
		d.killDriver()
		d.taskName = strings.ToLower(rand.Text())
		options := client.Options{Endpoints: d.cluster.GetEndpoints(), Task: d.taskName, RootCAs: d.cluster.Credentials.RootCAs}
		admin := require.Value(client.NewAdmin(options, d.cluster.Credentials.AdminToken))
		t.Cleanup(admin.Close)
		return admin
	}
	// The cluster's receiptCount is that of the default task, so these replies bypass readReply.
	uploadUpdate := func() {
		d.sendCommand(upload)
		if d.output.Scan(); !strings.HasPrefix(d.output.Text(), "receipt") {
			t.Fatalf("the reply is %q, expected a receipt", d.output.Text())
		}
	}
	predecessor := selectNewTask()
	setEnded := func(isEnded bool) {
		require.Value(predecessor.Operate(t.Context(), api.Operation{
			Type: api.EventSettings, Settings: fmt.Appendf(nil, `{"ended":%t}`, isEnded),
		}))
	}
	require.Value(predecessor.CreateTask(t.Context(), d.cluster.definition))
	d.checkIn()
	uploadUpdate()
	d.checkIn()
	setEnded(true)
	uploadCount, checkInCount := len(d.listAttempts(kindUpload)), len(d.listAttempts(kindCheckIn))
	d.requireError(upload, string(api.CodeTaskEnded))
	d.requireReply(resume, "empty")
	d.requireError("check_in", string(api.CodeTaskEnded))
	d.requireMaxAttemptCount(kindUpload, uploadCount+1)
	d.requireMaxAttemptCount(kindCheckIn, checkInCount+1)

	setEnded(false)
	d.checkIn()
	// This refusal leaves the update in the outbox.
	d.injectFaults(kindUpload, sendProblem(api.CodeForbidden))
	d.requireError(upload, string(api.CodeForbidden))
	predecessorName := d.taskName
	successor := selectNewTask()
	definition := require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": {1, 1, 1, 1, 1, 1}}, Shapes: map[string][]int{"w": {2, 3}},
		Frozen: map[string]client.Tensor{"vocabulary": {DType: "U8", Shape: []int{len(frozenData)}, Data: []byte(frozenData)}},
	}))
	require.Value(successor.CreateSuccessor(t.Context(), definition, predecessorName))
	d.requireReply(resume, "empty")
	if _, magnitudeSum := d.checkIn(); math.Abs(magnitudeSum-6) > 0.1 {
		t.Fatalf("the served model has the magnitude sum %g, expected 6", magnitudeSum)
	}
	uploadUpdate()
	require.Value(successor.Flush(t.Context(), api.FlushRequest{}))
	if groups := require.Value(successor.ListGroups(t.Context())).Groups; len(groups) != 1 || groups[0].AppliedUpdateCount != 1 {
		t.Errorf("the groups are %+v, expected the inherited one with 1 update", groups)
	}
	require.NoError(t, errors.Join(successor.DeleteTask(t.Context(), predecessorName), successor.DeleteTask(t.Context(), d.taskName)))
}
