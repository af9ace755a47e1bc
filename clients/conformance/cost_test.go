//go:build !race

package conformance

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

var (
	costTokenCount = flag.Int("cost-tokens", 0, "run TestRoundCost with this many tokens on the device")
	costRoundCount = flag.Int("cost-rounds", 6, "the number of rounds of TestRoundCost")
)

// largeRowCount gives 7.8 million parameters, all in one tensor.
const largeRowCount = 121_875

// measureRounds runs rounds whose updates are released at once, and logs their CPU times.
func (d *device) measureRounds(roundCount, tokenCount int) {
	if d.cluster.task.ParameterCount >= 500_000 {
		d.encoding = api.EncodingPacked
	}
	admin := d.cluster.admin
	d.changeSettings(admin, `{"grouping":{"min_release_clients":1}}`)
	for index := range roundCount {
		d.sendCommand(fmt.Sprint("measure ", tokenCount))
		reply := d.readReply()
		var sequence int
		var source string
		var total, needed, heldOut time.Duration
		_, err := fmt.Sscanf(reply, "measured %d %s %d %d %d", &sequence, &source, &total, &needed, &heldOut)
		require.True(d.t, err == nil && sequence == index+1, "the reply is %q, expected sequence %d", reply, index+1)
		d.cluster.receiptCount.Add(1)
		d.t.Logf("round %d deploys %s: needed passes %.0f ms, held-out passes %.0f ms, library %.0f ms, ratio %.2f", sequence, source,
			1000*needed.Seconds(), 1000*heldOut.Seconds(), 1000*(total-needed-heldOut).Seconds(), total.Seconds()/needed.Seconds())
		require.Value(admin.Flush(d.t.Context(), api.FlushRequest{}))
	}
}

func replaceJVMOptions(command []string, options ...string) []string {
	return slices.Replace(command, 1, slices.Index(command, "-cp"), options...)
}

// TestJavaHeap includes the download of the reference, a base, a trial's models and the local baseline.
func TestJavaHeap(t *testing.T) {
	t.Parallel()
	executable, command := clustertest.BuildExecutable(t), buildJavaDriver(t)
	// The serial collector gives only 64 MiB to the one generation that fits this tensor, of which two copies take 59.5.
	for _, collector := range []string{"G1", "Serial"} {
		t.Run(collector, func(t *testing.T) {
			t.Parallel()
			d := newDevice(t, startCluster(t, executable, 1, largeRowCount),
				replaceJVMOptions(slices.Clone(command), "-Xmx96m", "-XX:+Use"+collector+"GC"))
			d.measureRounds(3, 2)
			d.requireDownload(api.ModelsPath, true)
		})
	}
}

// TestRoundCost measures the rounds of a phone that is in no sample.
func TestRoundCost(t *testing.T) {
	if *costTokenCount == 0 {
		t.Skip("set -cost-tokens")
	}
	executable, commands := clustertest.BuildExecutable(t), buildDrivers(t)
	commands["java"] = replaceJVMOptions(commands["java"])
	for _, rowCount := range []int{2048, largeRowCount} {
		for _, language := range []string{"go", "java"} {
			t.Run(fmt.Sprint(language, "/", rowCount*rowLength), func(t *testing.T) {
				t.Parallel()
				d := newDevice(t, startCluster(t, executable, 1, rowCount), commands[language])
				d.injectPersistentFault(kindCheckIn, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
					r.Header.Del(api.HeaderEvaluate)
					setReplyHeaders(api.HeaderSkipLocal, api.HeaderTrue, api.HeaderMetricsTicket, "")(w, r, node)
				})
				d.measureRounds(*costRoundCount, *costTokenCount)
			})
		}
	}
}
