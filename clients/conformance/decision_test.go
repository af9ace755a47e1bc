package conformance

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// registry replaces the models and entries of a node's replies. A model is the initial one with an offset of w[0],
// and that offset is also its entry.
type registry struct {
	*device
	initialValue float64
}

func newRegistry(d *device) registry {
	d.encoding = api.EncodingF32
	return registry{d, float64(d.cluster.task.InitialParameters[0])}
}

func (g registry) sendModel(w http.ResponseWriter, offset string) {
	parameters := slices.Clone(g.cluster.task.InitialParameters)
	parameters[0] += float32(require.Value(strconv.ParseFloat(offset, 64)))
	w.Header().Set("ETag", strconv.Quote(offset))
	_, _ = w.Write(require.Value(g.cluster.task.EncodeModel(parameters, g.encoding)))
}

// offerModel applies to the following check-ins. headers has alternating names and values.
func (g registry) offerModel(offset string, headers ...string) {
	g.injectPersistentFault(kindCheckIn, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		for _, name := range []string{api.HeaderEvaluate, api.HeaderDecide, api.HeaderIncumbent, api.HeaderReceived} {
			r.Header.Del(name)
		}
		reply := recordReply(r, node)
		for _, name := range []string{
			api.HeaderGroup, api.HeaderVersion, api.HeaderTicket, api.HeaderLastSequence, api.HeaderSettingsVersion,
		} {
			w.Header().Set(name, reply.Header().Get(name))
		}
		w.Header().Set(api.HeaderEntry, offset)
		for pair := range slices.Chunk(headers, 2) {
			w.Header().Set(pair[0], pair[1])
		}
		g.sendModel(w, offset)
	})
	// No update reaches the cluster, whose own model is constant.
	g.injectPersistentFault(kindUpload, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		fmt.Fprintf(w, `{"sequence":%s,"group":1,"epoch":1,"index":1,"balance":1,"duplicate":false}`, path.Base(r.URL.Path))
	})
	g.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if _, offset, found := strings.Cut(r.URL.Path, api.ModelsPath+"offset"); found {
			g.sendModel(w, offset)
		} else {
			node.ServeHTTP(w, r)
		}
	})
}

// requireDecision runs a round. targets are the offsets with the lowest loss on all data, and on any held-out data.
func (g registry) requireDecision(expectedSource string, expectedOffset, step float64, targets ...float64) {
	g.t.Helper()
	command := fmt.Sprintf("decide %v %v", g.initialValue+targets[0], step)
	if len(targets) > 1 {
		command += fmt.Sprintf(" %v", g.initialValue+targets[1])
	}
	g.requireModel(command, "deployed "+expectedSource+" %g", expectedOffset)
}

func (g registry) requireModel(command, format string, expectedOffset float64) {
	g.t.Helper()
	g.sendCommand(command)
	reply, value := g.readReply(), 0.0
	if reply == "deployed none" && expectedOffset == 0 {
		return
	}
	if _, err := fmt.Sscanf(reply, format, &value); err != nil || !(math.Abs(value-g.initialValue-expectedOffset) < 1e-4) {
		g.t.Fatalf("the reply to %q is %q, expected %q with %g", command, reply, format, g.initialValue+expectedOffset)
	}
}

// requireModelAfterRestart reads the deployed model in a new process, while every request fails.
func (g registry) requireModelAfterRestart(expectedOffset float64) {
	g.t.Helper()
	g.killDriver()
	g.injectPersistentFault(kindDownload, closeConnection)
	g.injectPersistentFault(kindCheckIn, closeConnection)
	g.requireModel("deployed", "deployed %g", expectedOffset)
}

func (g registry) requireCheckInHeader(name, expected string) {
	g.t.Helper()
	actual := g.listAttempts(kindCheckIn)[0].Header.Get(name)
	require.True(g.t, actual == expected, "the check-in has %s %q, expected %q", name, actual, expected)
}

func checkDeviceRule(_ *testing.T, d *device) {
	g := newRegistry(d)
	g.offerModel("-1", api.HeaderReceived, "token-1")
	g.requireDecision("initial", 0, 0, 2)
	g.requireCheckInHeader(api.HeaderDecide, api.HeaderTrue)

	g.offerModel("2")
	g.requireDecision("served", 2, 0, 2)
	g.requireCheckInHeader(api.HeaderIncumbent, api.InitialEntry)
	g.requireModelAfterRestart(2)

	g.offerModel("1")
	g.requireDecision("incumbent", 2, 0, 2)
	g.requireCheckInHeader(api.HeaderIncumbent, "2")
	g.requireCheckInHeader(api.HeaderReceived, "token-1")

	// The second rise of 0.6% would exceed the bound, also after a restart.
	g.offerModel("2.006")
	g.requireDecision("served", 2.006, 0, 2)
	g.requireModelAfterRestart(2.006)
	g.offerModel("2.012")
	g.requireDecision("incumbent", 2.006, 0, 2)

	g.offerModel("1", api.HeaderHeadURL, api.ModelsPath+"offset3", api.HeaderHeadEntry, "3")
	g.requireDecision("head", 3, 0, 3)
	g.offerModel("1", api.HeaderHeadURL, api.ModelsPath+"expired", api.HeaderHeadEntry, "4")
	g.requireDecision("incumbent", 3, 0, 3)
	g.requireCheckInHeader(api.HeaderIncumbent, "3")

	g.offerModel("1", api.HeaderWithdrawn, api.HeaderTrue)
	g.requireDecision("served", 1, 0, 3)
	g.requireModelAfterRestart(1)

	// A device without data takes the offer.
	g.offerModel("-5")
	g.requireDecision("served", -5, 0, math.NaN())
}

// checkDeviceRuleWithoutTrainingData requires that held-out data alone rejects a bad offer.
func checkDeviceRuleWithoutTrainingData(t *testing.T, d *device) {
	g := newRegistry(d)
	// The loss of the command paced is lowest where w[0] is 0.
	bestOffset := -g.initialValue
	for _, step := range []struct {
		offset, expectedOffset float64
		expectedSource         string
	}{{3, 0, "initial"}, {bestOffset, bestOffset, "served"}, {3, bestOffset, "incumbent"}} {
		g.offerModel(fmt.Sprint(step.offset))
		r := d.runPacedRound("no_data top_1 1")
		require.True(t, r.source == step.expectedSource, "the round is %+v, expected the source %s", r, step.expectedSource)
		g.requireModelAfterRestart(step.expectedOffset)
	}
}

// checkRoundWithLocalStatistics requires that a device without a signature and a loss takes no offer.
func checkRoundWithLocalStatistics(_ *testing.T, d *device) {
	g := newRegistry(d)
	for index, step := range []struct {
		isDeferred             bool
		target, expectedOffset float64
		expectedSource         string
	}{{true, math.NaN(), 0, "initial"}, {true, 2, 2, "served"}, {true, math.NaN(), 2, "incumbent"}, {false, math.NaN(), 4, "served"}} {
		g.offerModel(fmt.Sprint(index + 1))
		d.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			reply := recordReply(r, node)
			if r.URL.Path == "/v1/task" {
				reply.Body = bytes.NewBufferString(strings.Replace(reply.Body.String(), "{", `{"needs_local_statistics":true,`, 1))
				reply.Header().Del("Content-Length")
			}
			replayReply(reply)(w, r, node)
		})
		if step.isDeferred {
			d.injectFaults(kindAsk, deferRequest(api.DeferralGroup))
		}
		g.setClockOffset(index * 2 * 86400)
		g.requireDecision(step.expectedSource, step.expectedOffset, 0, step.target)
	}
}

// checkDivergedModel requires that a stored model beyond the limit of an update opens again, and can be withdrawn.
func checkDivergedModel(t *testing.T, d *device) {
	g := newRegistry(d)
	g.offerModel("1e9")
	d.injectFaults(kindAsk, deferRequest(api.DeferralGroup))
	d.sendCommand("decide NaN 0")
	reply := d.readReply()
	require.True(t, strings.HasPrefix(reply, "deployed served"), "the reply is %q, expected the unchecked offer", reply)
	d.killDriver()
	g.offerModel("1", api.HeaderWithdrawn, api.HeaderTrue)
	g.requireDecision("served", 1, 0, 1)
	g.requireCheckInHeader(api.HeaderIncumbent, "1e9")
}

// checkWithdrawalInDeferral withdraws the model in a reply after which the device may send no check-in.
func checkWithdrawalInDeferral(_ *testing.T, d *device) {
	g := newRegistry(d)
	g.offerModel("2")
	g.requireDecision("served", 2, 0, 2)
	g.injectFaults(kindAsk, deferRequest(api.DeferralCapacity, api.HeaderWithdrawn, api.HeaderTrue, "Retry-After", "600"))
	g.requireDecision("initial", 0, 0, 2)
	g.requireModelAfterRestart(0)

	// The next deferred round replaces it, although the last refresh is recent.
	g.offerModel("1")
	g.setClockOffset(601)
	g.injectFaults(kindAsk, deferRequest(api.DeferralGroup))
	g.requireDecision("served", 1, 0, 2)
}

func checkPersonalModel(_ *testing.T, d *device) {
	g := newRegistry(d)
	// The fine-tuned model is better on held-out data only.
	g.offerModel("2")
	g.requireDecision("served", 2, 1, 2, 3)

	g.offerModel("2", api.HeaderTrainingURL, api.ModelsPath+"offset4",
		api.HeaderHeadURL, api.ModelsPath+"offset3", api.HeaderHeadEntry, "3")
	g.requireDecision("fine_tuned", 5, 1, 5, 5)
	g.requireModelAfterRestart(5)

	g.offerModel("3")
	g.requireDecision("incumbent", 5, 1, 5, 5)
	g.requireCheckInHeader(api.HeaderIncumbent, "3")
}

func checkOfflineRound(_ *testing.T, d *device) {
	g := newRegistry(d)
	g.offerModel("2")
	g.requireDecision("served", 2, 0, 2)
	d.retryTimeout = time.Millisecond
	g.requireModelAfterRestart(2)
	g.requireError("decide 0 0", "")
	g.requireModel("deployed", "deployed %g", 2)
}

// checkDeviceRuleOnNode injects no fault. A peer's updates raise w[0], and a restore and then a rollback withdraw them.
func checkDeviceRuleOnNode(t *testing.T, d *device) {
	g, admin := newRegistry(d), d.createOwnTask()
	require.Value(admin.Operate(t.Context(), api.Operation{
		Type: "settings", Settings: []byte(`{"grouping":{"min_release_clients":1}}`),
	}))
	g.requireDecision("served", 0, 0, 0)
	peer := newRegistry(newDevice(t, d.cluster, d.command))
	peer.taskName = d.taskName
	readValue := func(d registry, command string) (value float64) {
		d.sendCommand(command)
		var source string
		require.Value(fmt.Sscanf(d.readReply(), "deployed %s %g", &source, &value))
		return value
	}
	trainPeer := func() {
		require.WaitUntil(t, time.Minute, "the peer deploys its own updates", func() bool {
			require.Value(admin.Flush(t.Context(), api.FlushRequest{}))
			return readValue(peer, "decide 5 1") > g.initialValue+0.2
		})
	}
	var backup bytes.Buffer
	require.NoError(t, admin.Backup(t.Context(), &backup))
	trainPeer()
	require.Value(admin.Replace(t.Context(), &backup))
	restoredValue := readValue(peer, "decide 5 0")
	require.True(t, math.Abs(restoredValue-g.initialValue) < 1e-4,
		"w[0] is %g after the restore, expected %g", restoredValue, g.initialValue)
	trainPeer()
	g.requireDecision("incumbent", 0, 0, 0)

	groups := require.Value(admin.ListGroups(t.Context())).Groups
	group := groups[slices.IndexFunc(groups, func(group api.Group) bool { return group.AppliedUpdateCount > 0 })]
	require.True(t, len(group.Checkpoints) > 0, "group %d has no checkpoint", group.ID)
	require.Value(admin.Operate(t.Context(), api.Operation{Type: "rollback", Group: group.ID, Version: group.Checkpoints[0].Version}))
	value := readValue(peer, "decide 5 0")
	require.True(t, math.Abs(value-g.initialValue) < 1e-4, "w[0] is %g after the rollback, expected %g", value, g.initialValue)
}
