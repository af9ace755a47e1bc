//go:build !race

package conformance

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/ctest"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

var cLibraryDirectory = flag.String("c-library", "", "run TestCMemory with this output of scripts/build-c")

// readPeakBytes returns the peak resident memory of the driver. The rusage of a child also counts its parent's.
func (d *device) readPeakBytes() (byteCount int) {
	status := require.Value(os.ReadFile(fmt.Sprintf("/proc/%d/status", d.process.Process.Pid)))
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	require.Value(fmt.Sscan(field, &byteCount))
	return byteCount << 10
}

// TestCMemory runs each round in a new process, with held-out data and a local baseline.
func TestCMemory(t *testing.T) {
	t.Parallel()
	// These rounds need seven models at once. The runtime and the transfers take less than another.
	const maxPeakBytes = 8 * 4 * largeRowCount * rowLength
	libraryDirectory := *cLibraryDirectory
	if libraryDirectory == "" {
		libraryDirectory = ctest.BuildLibrary(t, "../..")
	}
	driver := ctest.BuildProgram(t, libraryDirectory, "driver/c/driver.c", "-fno-sanitize=all")
	d := newDevice(t, startCluster(t, clustertest.BuildExecutable(t), 1, largeRowCount), []string{driver})
	d.encoding = api.EncodingPacked
	d.changeSettings(d.cluster.admin, `{"grouping":{"min_release_clients":1}}`)
	for index := range 3 {
		// The fine-tuned model is deployed, so the next round's incumbent differs from its other models.
		d.sendCommand("decide 100 1 100")
		reply := d.readReply()
		require.True(t, strings.HasPrefix(reply, "deployed"), "the reply is %q, expected a deployed model", reply)
		d.cluster.receiptCount.Add(1)
		peakBytes, process := d.readPeakBytes(), d.process
		d.stopDriver()
		t.Logf("round %d: peak %d MB, CPU %d ms, %s", index+1, peakBytes/1e6,
			(process.ProcessState.UserTime() + process.ProcessState.SystemTime()).Milliseconds(), reply)
		require.True(t, peakBytes <= maxPeakBytes, "the peak is %d bytes, expected at most %.0f", peakBytes, maxPeakBytes)
		require.Value(d.cluster.admin.Flush(t.Context(), api.FlushRequest{}))
	}
	d.requireDownload(api.ModelsPath, true)
}
