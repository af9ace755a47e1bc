package conformance

import (
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
)

// checkStateSharedByTwoTasks resends an accepted update after a process of another task has used the same state directory.
func checkStateSharedByTwoTasks(t *testing.T, d *device) {
	d.checkIn()
	d.injectFaults(kindUpload, replaceReply(sendProblem(api.CodeForbidden)))
	d.requireError(upload, "forbidden")

	other := d.installAgain()
	other.stateDirectory = d.stateDirectory
	other.createOwnTask()
	// A library that locks the state for the lifetime of a client refuses the second process.
	other.sendCommand("round")
	if reply := other.readReply(); reply != "round 2 0" && !strings.Contains(reply, "is in use") && !strings.Contains(reply, "is locked") {
		t.Fatalf("the reply to round is %q, expected sequence 2 or a lock error", reply)
	}
	d.requireReceipt(resume, 1)
	d.requireIdenticalUploads(2)
}
