package conformance

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() { suites["small_model"].scenarios["damaged_version_floor"] = checkDamagedVersionFloor }

// Only the Java client stores its version floor in a file of its own.
func checkDamagedVersionFloor(t *testing.T, d *device) {
	if !strings.HasSuffix(t.Name(), "/java") {
		t.Skip("the client has no version.acfl")
	}
	d.injectPersistentFault(kindCheckIn, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		reply := recordReply(r, node)
		reply.Header().Set(api.HeaderVersion, "1000000")
		replayReply(reply)(w, r, node)
	})
	floor, _ := d.checkIn()
	d.killDriver()
	path := filepath.Join(d.stateDirectory, "version.acfl")
	content := require.Value(os.ReadFile(path))
	d.restoreWithBitFlip(stateSnapshot{path: content}, path, len(content)-1)
	d.injectFaults(kindCheckIn)
	d.sendCommand("check_in")
	reply := d.readReply()
	require.True(t, strings.HasPrefix(reply, "error") && strings.Contains(reply, path),
		"the reply is %q after version %d, expected an error that names the file", reply, floor)
}
