package conformance

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() { suites["constant_model"].scenarios["unstorable_decision"] = checkUnstorableDecision }

// checkUnstorableDecision limits the size of the driver's files to less than an F32 model, and more than an I8 one.
func checkUnstorableDecision(t *testing.T, d *device) {
	if strings.HasSuffix(t.Name(), "/python") {
		t.Skip("the client has one database file, so the limit cannot fail only the write of a model")
	}
	g := newRegistry(d)
	g.encoding = api.EncodingI8
	limitFileSize := func() {
		limit := uint64(3 * d.cluster.task.ParameterCount)
		require.NoError(t, unix.Prlimit(d.process.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	}
	g.offerModel("2")
	g.requireDecision("served", 2, 0, 3)
	limitFileSize()
	g.offerModel("3")
	g.requireDecision("incumbent", 2, 0, 3)
	g.requireModelAfterRestart(2)

	g.offerModel("1")
	g.requireDecision("incumbent", 2, 0, 3)
	limitFileSize()
	g.offerModel("1", api.HeaderWithdrawn, api.HeaderTrue)
	g.requireDecision("initial", 0, 0, 3)
	g.requireModelAfterRestart(0)
}
