package conformance

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

// checkPrivateTask exhausts a window, returns at the time that the cluster named, and then joins the cohort.
func checkPrivateTask(t *testing.T, d *device) {
	d.taskName = strings.ToLower(rand.Text())
	options := client.Options{Endpoints: d.cluster.GetEndpoints(), Task: d.taskName, RootCAs: d.cluster.Credentials.RootCAs}
	admin := require.Value(client.NewAdmin(options, d.cluster.Credentials.AdminToken))
	defer admin.Close()
	require.Value(admin.CreateTask(t.Context(), require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": {1, 2, 3}}, Options: api.TaskOptions{Privacy: &api.PrivacyOptions{ClipNorm: 1}},
	}))))
	requireDelay := func(command, format string) (seconds float64) {
		d.sendCommand(command)
		reply := d.readReply()
		if _, err := fmt.Sscanf(reply, format, &seconds); err != nil || seconds < 5*3600 || seconds > 9*3600+1 {
			t.Fatalf("the reply to %q is %q, expected %q with 5 to 9 hours", command, reply, format)
		}
		return seconds
	}
	requireSupport := func(isExpected bool) {
		if groups := require.Value(admin.ListGroups(t.Context())).Groups; slices.ContainsFunc(groups, func(group api.Group) bool { return group.Support > 0 }) != isExpected {
			t.Fatalf("a group has support: %t, expected %t", !isExpected, isExpected)
		}
	}
	d.requireReply("round", "round 1 0")
	requireDelay("round", "round 0 %g")
	d.requireMaxAttemptCount(kindUpload, 1)
	d.checkIn()
	seconds := requireDelay(upload, "deferred %g")
	d.requireReply(resume, "empty")
	d.requireMaxAttemptCount(kindUpload, 2)

	require.Value(admin.Flush(t.Context(), api.FlushRequest{AdvanceSeconds: seconds}))
	requireSupport(false)
	d.killDriver()
	d.setToken(require.Value(d.cluster.Credentials.Signer.IssueCohortToken(d.clientID, time.Hour)))
	d.sendCommand("round")
	reply := d.readReply()
	require.Value(admin.Flush(t.Context(), api.FlushRequest{}))
	if count := require.Value(admin.GetStatus(t.Context())).AppliedUpdateCount; count != 2 || !strings.HasSuffix(reply, " 0") {
		t.Fatalf("the reply is %q and the task applied %d updates, expected no delay and 2", reply, count)
	}
	requireSupport(true)
	require.NoError(t, admin.DeleteTask(t.Context(), d.taskName))
}
