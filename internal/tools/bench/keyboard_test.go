package bench

import (
	"encoding/json"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

func TestPackedDeltaHasTheRequestedSize(t *testing.T) {
	for _, bits := range []float64{minDeltaBits, 1, maxDeltaBits} {
		if actual := newKeyboardModel(1_400_000, bits).measureDeltaBits(); math.Abs(actual/bits-1) > 0.1 {
			t.Errorf("a delta takes %.2f bits a parameter, expected %v", actual, bits)
		}
	}
}

func TestArrivalsFollowTheirRatesOrTheInvitations(t *testing.T) {
	for _, isPaced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var askCount, invitedCount atomic.Int64
			options := startServer(t, func(_ *fakecluster.Cluster, w http.ResponseWriter, r *http.Request) bool {
				switch {
				case !strings.HasSuffix(r.URL.Path, "/checkins"):
				case r.Header.Get(api.HeaderInvitation) != "":
					invitedCount.Add(1)
				case r.Header.Get(api.HeaderAsk) == "":
				case askCount.Add(1)%10 == 0:
					w.Header().Set(api.HeaderInvitation, "invitation")
				default:
					w.Header().Set(api.HeaderNextUpload, "60")
				}
				return false
			}).options
			c := &options.Config
			c.Rate, c.CheckInRate, c.FetchOnlyShare, c.IsPaced = 200, 1000, 0.5, isPaced
			c.DeltaBits, c.ParameterCount, c.ClientCount = 1, minKeyboardParameterCount, 10_000
			report := runBenchmark(t, options)
			assertVerified(t, report)
			downloadCount := float64(report.AcknowledgedCount) + report.FetchOnly.PerSecond
			if isPaced {
				require.True(t, int64(downloadCount) == askCount.Load()/10 && int64(downloadCount) == invitedCount.Load(),
					"%v downloads and %d echoed invitations follow %d asks", downloadCount, invitedCount.Load(), askCount.Load())
				return
			}
			actual := []float64{float64(report.AcknowledgedCount), report.FetchOnly.PerSecond, report.WithoutModel.PerSecond}
			for index, expected := range []float64{200, 200, 600} {
				require.True(t, math.Abs(actual[index]-expected) < 6*math.Sqrt(expected), "the rates are %v", actual)
			}
		})
	}
}

func TestFreshnessEndsAtTheReleaseThatHoldsTheUpdate(t *testing.T) {
	r := newRecorder(Config{DurationSeconds: 100, ShardCount: 1}, 0)
	r.startTime = time.Now()
	getTime := func(second int) time.Time { return r.startTime.Add(time.Duration(second) * time.Second) }
	newGroup := func(id, appliedCount, unreleasedCount uint64) api.Group {
		return api.Group{ID: id, AppliedUpdateCount: appliedCount, GroupStatistics: api.GroupStatistics{
			UnreleasedUpdateCount: unreleasedCount,
		}}
	}
	recordList := func(version int, groups ...api.Group) []uint64 {
		return r.recordGroups(api.GroupList{Version: uint64(version), Groups: groups}, getTime(10*version))
	}
	recordList(0, newGroup(1, 5, 0), newGroup(2, 0, 0), newGroup(3, 0, 0))
	for group := range uint64(3) {
		r.recordReceipt("client", api.Receipt{Group: group + 1, Epoch: 1}, timeline{getTime(0), getTime(0), getTime(0), getTime(0), 0})
	}
	// Group 1 applies its update one epoch late and releases it in the next. Group 2 is merged into it, and group 3 never releases.
	recordList(1, newGroup(1, 5, 0), newGroup(2, 1, 1), newGroup(3, 1, 1))
	recordList(2, newGroup(1, 6, 1), newGroup(2, 1, 1), newGroup(3, 1, 1))
	missingIDs := recordList(3, newGroup(1, 7, 1), newGroup(3, 1, 1))
	require.True(t, slices.Equal(missingIDs, []uint64{2}), "the missing groups are %v", missingIDs)
	r.recordSuccessor(2, 1)
	recordList(4, newGroup(1, 7, 1), newGroup(3, 1, 1))
	recordList(5, newGroup(1, 8, 0), newGroup(3, 1, 1))
	r.recordUnreleased(getTime(90))
	report := mergeThroughJSON(t, &r.measurements).Freshness
	var actual [][2]float64
	for _, group := range report.Groups {
		actual = append(actual, [2]float64{float64(group.Group), math.Floor(group.P99)})
	}
	if !slices.Equal(actual, [][2]float64{{3, 90}, {2, 50}, {1, 30}}) || report.UnreleasedCount != 1 || report.UpdateCount != 3 {
		t.Errorf("freshness = %+v", report)
	}
}

func TestReportCountsHeadChangesOfTheMeasuredTimeOnce(t *testing.T) {
	var shards []*Measurements
	for shardIndex := range 2 {
		r := newRecorder(Config{WarmUpSeconds: 15, DurationSeconds: 30, ShardCount: 2}, shardIndex)
		r.measurements.StartTime, r.startTime = time.Unix(1, 0), time.Unix(1, 0)
		// Of the lists at 20, 30 and 40 s, the first and the last have a change.
		for index, releasedVersion := range []uint64{0, 1, 2, 2, 4, 5} {
			groups := []api.Group{{ID: 1, ReleasedVersion: releasedVersion}, {ID: uint64(2 + index), ReleasedVersion: 1}}
			r.recordGroups(api.GroupList{Version: uint64(index), Groups: groups}, r.startTime.Add(time.Duration(index)*10*time.Second))
		}
		shards = append(shards, &r.measurements)
	}
	count := mergeThroughJSON(t, shards...).HeadChangeCount
	require.True(t, count == 2, "the report has %d changes of served models, expected 2", count)
}

func mergeThroughJSON(t *testing.T, shards ...*Measurements) *Report {
	reports := make([]*Report, len(shards))
	for index, measurements := range shards {
		require.NoError(t, json.Unmarshal(require.Value(json.Marshal(newReport(measurements))), &reports[index]))
	}
	return require.Value(MergeReports(reports))
}

func TestRecoveryNeedsRecallAndPrecisionOverAllShards(t *testing.T) {
	first, second := &Measurements{Shards: []int{0}}, &Measurements{Shards: []int{1}}
	first.Config = Config{DurationSeconds: 30, ShardCount: 2, GroupCount: 2}
	second.Config = first.Config
	// Each shard alone has both communities recovered at 10 s. Together they are split at 10 s, and mixed at 20 s.
	first.Censuses = map[int]Census{10: {0: {1: 7}, 1: {2: 5}}, 20: {0: {1: 7}, 1: {1: 3}}, 30: {0: {1: 8}, 1: {2: 5}}}
	second.Censuses = map[int]Census{10: {0: {3: 3}, 1: {4: 5}}, 20: {0: {1: 7}, 1: {1: 3}}, 30: {0: {0: 2}, 1: {2: 5}}}
	report := mergeThroughJSON(t, first, second).Recovery
	if !slices.Equal(report.Samples, []RecoverySample{{10, 0}, {20, 1}, {30, 2}}) || *report.SecondsTo95Percent != 30 {
		t.Errorf("recovery = %+v", report)
	}
}

func TestAgedTaskHasItsGroupsClientsAndHistory(t *testing.T) {
	const groupCount, clientCount = 3, 30
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1, Secure: true, Configure: func(c *config.Config) {
		c.Grouping.InitialSeeds = groupCount
	}})
	options := Options{Endpoints: cluster.GetEndpoints(), Credentials: cluster.Credentials, Progress: io.Discard, Config: Config{
		Rate: 30, CheckInRate: 90, DurationSeconds: 2, DrainSeconds: 120, ClientCount: clientCount, GroupCount: groupCount,
		ParameterCount: minKeyboardParameterCount, SignatureSize: 1024, DeltaBits: 1, StaleShare: 0.9, KeepsBases: true,
		Connections: ConnectionsPooled, MaxInFlight: 200, ShardCount: 1,
	}}
	admin := require.Value(
		client.NewAdmin(client.Options{Endpoints: options.Endpoints, RootCAs: cluster.Credentials.RootCAs}, cluster.Credentials.AdminToken))
	defer admin.Close()
	require.NoError(t, Populate(t.Context(), options, options.Endpoints))
	status := require.Value(admin.GetStatus(t.Context()))
	require.True(t, status.ClientCount == clientCount, "the task knows %d clients", status.ClientCount)
	options.History = require.Value(Age(t.Context(), options))
	assertVerified(t, runBenchmark(t, options))

	groups, maxStaleness := require.Value(admin.ListGroups(t.Context())).Groups, 0.0
	for _, group := range groups {
		maxStaleness = max(maxStaleness, group.MeanStalenessSeconds)
		if len(group.Checkpoints) < 5 || group.Release.LastTrial == nil ||
			group.AppliedUpdateCount < uint64(len(roundAges)*clientsPerRound) {
			t.Errorf("group %+v lacks checkpoints, a trial or updates", group)
		}
	}
	require.True(t, len(groups) == groupCount && maxStaleness > 10, "%d groups have a staleness of up to %v s", len(groups), maxStaleness)
	options.Config.Seed++
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, "the history has")
}

func TestReturningPhonesHoldBasesOfADayOrAWeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heldNames sync.Map
		options := startServer(t, func(_ *fakecluster.Cluster, w http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "/checkins") {
				w.Header().Set(api.HeaderModelURL, api.FormatModelURL("head", "head"))
			} else if strings.HasPrefix(r.URL.Path, api.ModelsPath) {
				if heldNames.Store(r.URL.Query().Get("base"), true); r.URL.Query().Get("base") == "week" {
					http.Redirect(w, r, api.FormatModelURL("head", ""), http.StatusTemporaryRedirect)
				}
				return true
			}
			return false
		}).options
		options.Config.GroupCount, options.Config.Rate, options.Config.ClientCount = 1, 500, 10_000
		s := require.Value(openShard(t.Context(), options))
		defer s.close()
		baseNames := map[int]string{12: "day", 24: "day", 30: "day", 48: "day", 96: "week", 168: "week"}
		options.History = &History{TaskID: s.cluster.GetTask().TaskID, Communities: []CommunityHistory{{BaseNames: baseNames}}}
		m := runBenchmark(t, options).Measurements
		_, hasDay := heldNames.Load("day")
		share := float64(m.RefusedBaseCount) / float64(m.Returning.AcknowledgedCount)
		require.True(t, hasDay && share > 0 && share < 2*weekOldShare, "day-old bases: %t; redirected share: %v", hasDay, share)
	})
}
