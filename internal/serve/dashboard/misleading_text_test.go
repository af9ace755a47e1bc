package dashboard_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/acfl/acfl/internal/serve/dashboard"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Each case renders fixed data with the page's modules, and returns a text.
func TestPageDescribesGroupsCorrectly(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.Handle(dashboard.Path, dashboard.NewHandler())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	p := openPage(t, server.URL+dashboard.Path)
	for name, test := range map[string]struct{ module, script, renderedText, missingText string }{
		"a paused group is pinned": {"table.js", `
			module.renderTable([{id: 1, fleet_share: 1, pinned: true, release: {state: "paused"}, served_loss: null, local_loss: null}], []);
			return document.querySelector("#groups .group-cell").textContent`, "paused", "pinned"},
		"the second paused group awaits approval": {"release.js", `
			const alarm = document.createElement("p");
			module.addReleaseAlarms([
				{id: 1, release: {state: "paused", reason: "no model has passed"}},
				{id: 2, release: {state: "paused", approvable: true, reason: "a model awaits approval"}},
			], (severity, ...parts) => alarm.append(...parts));
			return alarm.textContent`, "paused in 2 of 2", "approval"},
		"a held group that has not diverged is no alarm": {"release.js", `
			let alarmCount = 0;
			module.addReleaseAlarms([{id: 1, release: {state: "held", reset_count: 0}}], () => alarmCount++);
			return "alarms " + alarmCount`, "alarms", "alarms 0"},
		"a paused group diverges": {"release.js", `
			const alarm = document.createElement("p");
			module.addReleaseAlarms([{id: 1, release: {state: "paused", reset_count: 1}}], (severity, ...parts) => alarm.append(...parts));
			return alarm.textContent`, "Releases are paused", "Candidates diverge in 1 of 1"},
		"most rounds fail": {"release.js", `
			const alarm = document.createElement("p");
			const groups = [0.3, 0.1].map((share, id) => ({id, release: {}, failure_shares: {training: share, evaluation: share}}));
			module.addReleaseAlarms(groups, (severity, ...parts) => alarm.append(...parts));
			return "attention " + groups.map(module.needsAttention) + " " + alarm.textContent`,
			"attention", "true,false Most rounds fail in 1 of 2"},
		"a group has returned": {"group.js", `
			const part = {child: 7, labels: [{id: 44}, {id: 7}], evidence: {restored_group: 48}};
			module.renderGroupPage({id: 7, history: {group: {id: 7}, samples: [], releases: []}, events: [{description: "", parts: [part]}]}, []);
			return document.querySelector("#group-state").textContent`, "Live", "restored from group 48"},
		"a reachable node waits for another": {"health.js", `
			const members = [{node_id: 1}, {node_id: 2, reachable: true}, {node_id: 3, reachable: true, unavailable_reason: "it waits for node 1"}];
			const status = {node_id: 2, members: members.map((member) => ({...member, voter: true})), alarms: []};
			module.renderHeader(status, false);
			module.renderAlarms({status}, {});
			return document.querySelector("#nodes").textContent + document.querySelector("#alarms .warning:last-child").textContent`,
			"node 1 unreachable", "node 3 unavailableNode 3 is not serving: it waits for node 1."},
		"a repairing node is no error": {"health.js", `
			return "classes " + [["repairing", false], ["repairing", true], ["recovering", false]].map(([state, isNodeDown]) => {
				module.renderHeader({node_id: 1, state, members: []}, isNodeDown);
				return document.querySelector("#summary span").className || "none";
			})`, "classes", "none,bad,bad"},
		"a group without a step size or an update": {"group.js", `
			const history = {group: {id: 1}, samples: [], releases: []};
			module.renderGroupPage({id: 1, history, events: []}, [{id: 1, fleet_share: 1, step_size: 0, applied_update_count: 0, mean_staleness_s: 0, release: {}}]);
			return document.querySelector("#group-tiles").textContent`, "Step size",
			"Staleness–from check-in to uploadStep size–times the mean delta"},
		"a group's metrics and failures": {"group.js", `
			const metrics = {top_1: {mean: 0.25, standard_error: 0.01, client_count: 40}};
			const group = {id: 1, fleet_share: 1, release: {}, upload_interval_s: 7200, metrics, failure_shares: {training: 0.2}};
			module.renderGroupPage({id: 1, history: {group, samples: [], releases: []}, events: []}, [group]);
			return document.querySelector("#group-tiles").textContent`,
			"top_1", "Paced2 hbetween a client's updatestop_10.25± 0.01, 40 clientsFailed rounds20%in training"},
		"each metric has a column": {"table.js", `
			const groups = [{id: 1, fleet_share: 1, release: {}, served_loss: null, local_loss: null, metrics: {top_3: {mean: 0.5}}}];
			module.renderTable(groups, []);
			module.renderTable(groups, []);
			return [...document.querySelectorAll("th.metric, #groups td:last-child")].map((cell) => cell.textContent).join()`,
			"top_3", "top_3,0.5"},
		"seeds at one position stay together": {"map.js", `
			document.querySelector("#overview").hidden = document.querySelector("#group-panels").hidden = false;
			const groups = Array.from({length: 40}, (_, index) => ({id: index + 1, fleet_share: index < 2 ? 0.5 : 0, map_position: index < 2 ? [1 - 2 * index, 1 - 2 * index] : [0, 0]}));
			module.renderMap(groups);
			const { clientWidth, clientHeight } = document.querySelector("#map");
			const distances = [...document.querySelectorAll("#map circle")].slice(2).map(({ cx, cy, r }) =>
				Math.hypot(cx.baseVal.value - clientWidth / 2, cy.baseVal.value - clientHeight / 2) / r.baseVal.value);
			return "radii " + Math.max(...distances) + (Math.max(...distances) < 9 ? " together" : "")`, "radii", "together"},
	} {
		require.Value(chromedp.Run(p.ctx, chromedp.Evaluate[bool](fmt.Sprintf(
			`window.texts = []; import("./%s").then((module) => { %s }).catch(String).then((text) => texts.push(text)); true`,
			test.module, test.script))))
		var text string
		p.waitForResult("texts", test.renderedText, func(texts []string) bool {
			text = strings.Join(texts, "")
			return strings.Contains(text, test.renderedText)
		})
		t.Run(name, func(t *testing.T) {
			require.True(t, strings.Contains(text, test.missingText), "the text is %q, expected it to contain %q", text, test.missingText)
		})
	}
}
