package conformance

import (
	"crypto/rand"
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
		d.injectFaults(http.MethodGet, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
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
		if count := require.Value(admin.GetStatus(t.Context())).AcceptedUpdateCount; count != 1 || !strings.HasPrefix(d.output.Text(), "receipt") {
			t.Fatalf("the reply is %q and the task accepted %d updates, expected a receipt and 1", d.output.Text(), count)
		}
		raiseVersionFloor(admin)
		d.checkIn()
		require.NoError(t, admin.DeleteTask(t.Context(), d.taskName))
		d.requireError(upload, string(api.CodeTaskNotFound))
		d.killDriver()
	}
}
