package conformance

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// bitFlipCount is the number of evenly spaced positions in a client's state at which a bit is inverted.
const bitFlipCount = 10

// stateSnapshot holds the content of each file of a state directory, by path.
type stateSnapshot map[string][]byte

// restoreWithBitFlip stops the driver, and restores snapshot with one bit inverted.
func (d *device) restoreWithBitFlip(snapshot stateSnapshot, damagedPath string, offset int) {
	d.killDriver()
	snapshot[damagedPath][offset] ^= 1
	for path, content := range snapshot {
		require.NoError(d.t, os.WriteFile(path, content, 0o600))
	}
	snapshot[damagedPath][offset] ^= 1
}

// checkDamagedState requires that a client with a damaged file sends the same requests as before, or names that file in an error.
func checkDamagedState(t *testing.T, d *device) {
	d.checkIn()
	// The first refusal keeps the update in the outbox, and each later one drops a restored copy.
	d.injectFaults(kindUpload, append([]fault{sendProblem(api.CodeTaskNotFound)},
		slices.Repeat([]fault{sendProblem(api.CodeTicketExpired)}, 100)...)...)
	d.requireError(upload, string(api.CodeTaskNotFound))
	d.killDriver()
	snapshot, totalBytes := stateSnapshot{}, 0
	for _, entry := range require.Value(os.ReadDir(d.stateDirectory)) {
		// A reserve of disk space is never read, and would take most of the bit flips.
		if strings.Contains(entry.Name(), "reserve") {
			continue
		}
		path := filepath.Join(d.stateDirectory, entry.Name())
		snapshot[path] = require.Value(os.ReadFile(path))
		totalBytes += len(snapshot[path])
	}
	ticket := d.listAttempts(kindUpload)[0].Header.Get(api.HeaderTicket)
	for path, content := range snapshot {
		var offsets []int
		if offset := bytes.Index(content, []byte(ticket)); offset >= 0 {
			offsets = append(offsets, offset)
		}
		for offset := len(content) - 1; offset >= 0; offset -= totalBytes / bitFlipCount {
			offsets = append(offsets, offset)
		}
		for _, offset := range offsets {
			d.restoreWithBitFlip(snapshot, path, offset)
			for _, step := range [][2]string{{resume, string(api.CodeTicketExpired)}, {"check_in", "model "}} {
				command, expectedText := step[0], step[1]
				d.sendCommand(command)
				if reply := d.readReply(); !strings.Contains(reply, expectedText) && !strings.Contains(reply, path) {
					t.Errorf("%s, offset %d: the reply to %q is %q, expected %q or the path", path, offset, command, reply, expectedText)
				}
			}
		}
	}
	d.requireIdenticalUploads(2)
	checkIns := d.listAttempts(kindCheckIn)
	if slices.ContainsFunc(checkIns, func(a attempt) bool { return !bytes.Equal(a.body, checkIns[0].body) }) {
		t.Error("the client computed a signature from a damaged reference")
	}
	d.requireFrozenTensorRepair(snapshot)
}

func (d *device) requireFrozenTensorRepair(snapshot stateSnapshot) {
	for path, content := range snapshot {
		if offset := bytes.Index(content, []byte(frozenData)); offset >= 0 {
			d.restoreWithBitFlip(snapshot, path, offset)
		}
	}
	for _, isDownloadExpected := range []bool{true, false} {
		d.injectFaults(kindDownload)
		if isDownloadExpected {
			d.requireError(resume, string(api.CodeTicketExpired))
		}
		d.checkIn()
		d.killDriver()
		d.requireDownload("/v1/task/frozen", isDownloadExpected)
	}
}
