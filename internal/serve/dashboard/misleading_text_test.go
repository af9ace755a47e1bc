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
	"github.com/acfl/acfl/internal/testutil/xfail"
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
			module.renderTable([{id: 1, support: 1, pinned: true, release: {state: "paused"}, served_loss: null, local_loss: null}], []);
			return document.querySelector("#groups .group-cell").textContent`, "paused", "pinned"},
		"the second paused group awaits approval": {"release.js", `
			const alarm = document.createElement("p");
			module.addReleaseAlarms([
				{id: 1, release: {state: "paused", reason: "no model has passed"}},
				{id: 2, release: {state: "paused", approvable: true, reason: "a model awaits approval"}},
			], (severity, ...parts) => alarm.append(...parts));
			return alarm.textContent`, "paused in 2 of 2", "approval"},
	} {
		require.Value(chromedp.Run(p.ctx, chromedp.Evaluate[bool](fmt.Sprintf(
			`window.texts = []; import("./%s").then((module) => { %s }).catch(String).then((text) => texts.push(text)); true`, test.module, test.script))))
		var text string
		p.waitForResult("texts", test.renderedText, func(texts []string) bool {
			text = strings.Join(texts, "")
			return strings.Contains(text, test.renderedText)
		})
		t.Run(name, func(t *testing.T) {
			require.True(xfail.Mark(t), strings.Contains(text, test.missingText), "the text is %q, expected it to contain %q", text, test.missingText)
		})
	}
}
