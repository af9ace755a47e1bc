package dashboard_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/dashboard"
)

const markup = `<img src=x onerror="document.title='injected'">`

var (
	testStatus = api.Status{
		NodeID: 1, LeaderID: 2, State: "serving", TaskID: "task", GroupCount: 2, EventCount: 3, ClientCount: 1234,
		AcceptedUpdateCount: 100, AppliedUpdateCount: 90, DiscardedUpdateCount: 3,
		Members: []api.Member{
			{NodeID: 1, Voter: true, Reachable: true}, {NodeID: 2, Voter: true, Reachable: true},
			{NodeID: 3, Voter: true}, {NodeID: 4, Reachable: true},
		},
		Alarms: []string{markup},
	}
	testGroups = api.GroupList{Groups: []api.Group{
		{ID: 3, AppliedUpdateCount: 20, Pinned: true, GroupStatistics: api.GroupStatistics{Support: 1}, GroupFleet: api.GroupFleet{FleetShare: 0.25}},
		{ID: 9, AppliedUpdateCount: 70, MapPosition: [2]float64{1, 1}, GroupFleet: api.GroupFleet{FleetShare: 0.75}, GroupStatistics: api.GroupStatistics{
			Support: 3, MeanStalenessSeconds: 5400, IdleSeconds: 2,
			ServedLoss: new(3.5), LocalLoss: new(4.25), WorseThanLocalShare: new(0.125),
		}},
	}}
	testLabels = []api.GroupLabel{{ID: 1}, {ID: 9}}
	// Group 1 is merged into its own child, which makes the lineage cyclic.
	testEvents = []api.Event{
		{Sequence: 1, Type: api.EventSplit, Description: "Split", Source: "reviewer", TaskTimeSeconds: 10, Group: 1, Child: 9, Labels: testLabels, Evidence: json.RawMessage(`{"client_count":12,"separation":4.5678}`)},
		{Sequence: 2, Type: api.EventMerge, Description: "Merge", Source: "operator", TaskTimeSeconds: 120, Group: 1, Successor: 9, Labels: testLabels},
		{Sequence: 3, Type: api.EventSettings, Description: "Settings", Source: "operator", TaskTimeSeconds: 180, Evidence: json.RawMessage(fmt.Sprintf(`{"note":%q}`, markup))},
	}
)

// fakeNode serves the dashboard and fixed replies of the admin API.
type fakeNode struct {
	isOverloaded atomic.Bool
	groups       api.GroupList
	privacy      *api.PrivacyStatus
	uploadTiming prometheus.Observer
}

func (n *fakeNode) startServer(t *testing.T) string {
	registry := prometheus.NewRegistry()
	n.uploadTiming = promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "acfl_http_request_duration_seconds", Buckets: []float64{0.1, 0.2, 0.4},
	}, []string{"route"}).WithLabelValues("upload")
	n.uploadTiming.Observe(0.3) // Precedes the page's first reading, so no quantile may include it.
	refusals := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "acfl_http_requests_total"},
		[]string{"route", "code"}).WithLabelValues("check_in", "503")
	metrics := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})

	mux := http.NewServeMux()
	mux.Handle("GET "+dashboard.Path, dashboard.NewHandler())
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		var reply any
		switch {
		case r.URL.Path == "/metrics":
			n.uploadTiming.Observe(0.15)
			metrics.ServeHTTP(w, r)
			return
		case r.URL.Path == "/v1/status":
			status := testStatus
			status.Privacy = n.privacy
			reply = status
		case n.isOverloaded.Load():
			refusals.Add(100)
			reply = api.NewProblem(api.CodeOverloaded, "node 1 is overloaded")
		case r.URL.Path == "/v1/tasks":
			reply = api.TaskList{Tasks: []api.TaskSummary{{Name: api.DefaultTaskName}}}
		case r.URL.Path == "/v1/groups":
			reply = n.groups
		case r.URL.Path == "/v1/groups/9/history":
			reply = api.GroupHistory{Group: api.GroupLabel{ID: 9}, Samples: []api.GroupSample{}, Releases: []api.GroupSample{}}
		case r.URL.RequestURI() == "/v1/events?after=0&limit=3":
			reply = api.EventList{Events: testEvents}
		default:
			reply = api.EventList{Events: []api.Event{}}
		}
		if problem, ok := reply.(*api.Problem); ok {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(problem.Status)
		}
		_ = json.NewEncoder(w).Encode(reply) // Fails only when the browser has closed.
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + dashboard.Path
}

func TestPageShowsClusterState(t *testing.T) {
	t.Parallel()
	node := &fakeNode{groups: testGroups}
	p := openPage(t, node.startServer(t))
	p.waitForTexts("#nodes li", "node 1", "node 2 leader", "node 3 unreachable", "node 4 learner")
	p.waitForTexts("#groups tr", "9 75% 70 3.500 4.250 13% 1.5 h 2 s", "3 pinned 25% 20 – – – 0 s 0 s")
	p.waitForTexts("#map text", "9", "3")
	p.waitForTexts("#tiles strong", "2", "1,234", "0 /s", "199 ms", "7", "0 /s", "0")
	p.waitForTexts("#lineage a:has(.ended)", "group 1")
	p.waitForTexts("#lineage text", "3", "9")

	p.runActions(chromedp.Click("#lineage .marker.split"))
	p.waitForTexts("#events .selected .evidence", "client count 12 separation 4.57")
	p.runActions(chromedp.Click("#events .settings button"))
	p.waitForTexts("#events .selected .evidence", "note "+markup)
	p.waitForTexts("#alarms .error", "Alarm: "+markup)

	node.isOverloaded.Store(true)
	p.waitForTexts("#alarms .error", "Alarm: "+markup, "Groups and events are out of date. node 1 is overloaded")
	p.waitForMatch(fmt.Sprintf("#tiles > :nth-child(%d) strong", refusalTile), "[1-9]")
	node.isOverloaded.Store(false)
	p.waitForTexts("#alarms .error", "Alarm: "+markup)
	p.waitForTexts("#events b", "settings", "merge", "split")
}

func TestPageShowsReleaseStatesAndLocales(t *testing.T) {
	t.Parallel()
	locales := []api.LocaleShare{{Locale: "de-CH", Share: 0.8}, {Locale: "it", Share: 0.15}}
	trial := &api.Trial{Version: 40, Verdict: "worse", ClientCount: 12, LossChange: 1.25, StandardError: 0.03}
	node := &fakeNode{groups: api.GroupList{Groups: []api.Group{
		{ID: 3, Release: api.Release{State: api.ReleasePaused, Reason: "An operator paused it."}},
		{ID: 4, Locales: locales, Release: api.Release{State: api.ReleaseEvaluating}},
		{ID: 9, Locales: locales, Release: api.Release{State: api.ReleaseHeld, Reason: markup, ResetCount: 1, LastTrial: trial}},
	}}}
	p := openPage(t, node.startServer(t))
	p.waitForMatch("#alarms li:has(a)",
		`^Candidates diverge in 1 of 3 groups: 9\. .* Check .*\|Releases are paused in 1 of 3 groups: 3\. .*"acfl release resume"\.$`)
	p.waitForTexts("#groups td:first-child", "3 paused", "4 de-CH", "9 held")
	p.runActions(chromedp.Click("#alarms .error a"))
	p.waitForMatch("#group-state", "de-CH 80% · it 15%$")
	p.waitForTexts("#release p", "Held: "+markup,
		"Last trial, at version 40: worse. The candidate changed the held-out loss of 12 clients by 1.25 ± 0.03.")
	p.expectReadableLayout()
}

func TestPageShowsTheSpentEpsilon(t *testing.T) {
	t.Parallel()
	node := &fakeNode{groups: testGroups, privacy: &api.PrivacyStatus{
		PrivacyOptions: api.PrivacyOptions{Epsilon: 3.3}, Window: 7, SpentEpsilon: 0.731,
	}}
	openPage(t, node.startServer(t)).waitForMatch("#tiles > :last-child",
		`Differential privacy\s*ε 0\.74 spent\s*at most 3\.3 in 30 days; window 7`)
}

func TestHandlerServesOnlyItsAssets(t *testing.T) {
	for path, expectedStatus := range map[string]int{
		"": http.StatusOK, "main.js": http.StatusOK, "missing.js": http.StatusNotFound, "dashboard.go": http.StatusNotFound,
	} {
		recorder := httptest.NewRecorder()
		dashboard.NewHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, dashboard.Path+path, nil))
		if recorder.Code != expectedStatus {
			t.Errorf("%q has status %d, expected %d", path, recorder.Code, expectedStatus)
		}
		if policy := recorder.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") {
			t.Errorf("%q has the policy %q, which allows outside assets", path, policy)
		}
	}
}
