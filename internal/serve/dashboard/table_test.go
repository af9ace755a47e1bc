package dashboard_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/acfl/acfl/api"
)

// openLargeTable shows 200 groups, of which a higher ID is larger. 20 diverge, and the others have converged.
func openLargeTable(t *testing.T) page {
	node := &fakeNode{}
	for id := uint64(1); id <= 200; id++ {
		group := api.Group{ID: id, Release: api.Release{State: api.ReleaseHeld}}
		if group.FleetShare = float64(id) / 1e4; id%10 == 0 {
			group.Release.ResetCount, group.Pinned, group.Name = 1, true, "Swiss German"
		}
		node.groups.Groups = append(node.groups.Groups, group)
	}
	p := openPage(t, node.startServer(t))
	p.waitForCount("#groups tr", 200)
	return p
}

func TestTableListsGroupsThatNeedAttention(t *testing.T) {
	t.Parallel()
	p := openLargeTable(t)
	p.waitForTexts("#tiles > :has(#list-attention) strong", "20")
	p.runActions(chromedp.Click("#list-attention"))
	p.waitForCount("#groups tr", 20)
	p.waitForScript(`[...document.querySelectorAll("#groups a")].filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.textContent)`)
	p.runActions(chromedp.SendKeys("#state-filter", "p"))
	p.waitForCount("#groups tr", 0)
}

func TestTableListsExactMatchFirst(t *testing.T) {
	t.Parallel()
	p := openLargeTable(t)
	for filter, expected := range map[string]string{"2": "2", "Group 12": "12"} {
		p.runScript(`document.querySelector("#group-filter").value = ""`)
		p.runActions(chromedp.SendKeys("#group-filter", filter))
		p.waitForTexts("#groups tr:first-child a", expected)
	}
}

func TestTableKeepsItsOrderUnderThePointer(t *testing.T) {
	t.Parallel()
	p := openLargeTable(t)
	p.runActions(chromedp.Click("#groups tr:first-child td:nth-child(2)"))
	p.runScript(`document.querySelector("[data-sort-key=id]").click()`)
	p.waitForTexts("[aria-sort], #groups tr:first-child a", "Group", "200 Swiss German")
	p.runActions(chromedp.Click("#group-filter"))
	p.waitForTexts("#groups tr:first-child a", "1")
}

func TestOverviewKeepsItsScrollPositions(t *testing.T) {
	t.Parallel()
	p := openLargeTable(t)
	p.runScript(`scrollTo(0, 200); document.querySelector("#groups").closest(".scroll").scrollTop = 900`)
	p.setHash("#group/9")
	p.waitForTexts("#group-title", "Group 9")
	p.runScript(`history.back()`)
	p.waitForScript(`[scrollY, document.querySelector("#groups").closest(".scroll").scrollTop].map(String)`, "200", "900")
}

func TestTableShowsThreeMetricsWithoutClipping(t *testing.T) {
	t.Parallel()
	group := testGroups.Groups[1]
	group.Name, group.Metrics = "Swiss German", map[string]api.MetricSummary{}
	for _, name := range []string{"top_1_accuracy", "top_3_accuracy", "keystroke_savings"} {
		group.Metrics[name] = api.MetricSummary{Mean: 0.123}
	}
	p := openPage(t, (&fakeNode{groups: api.GroupList{Groups: []api.Group{group}}}).startServer(t))
	p.waitForCount("th.metric", 3)
	p.expectReadableLayout()
}

func TestFailedRenameIsNotReportedOnAnotherGroup(t *testing.T) {
	t.Parallel()
	p := openPage(t, (&fakeNode{groups: testGroups}).startServer(t))
	p.waitForCount("#groups tr", 2)
	p.runScript(`import("./rename.js").then(async ({ submitRename }) => {
		const result = submitRename(9, false);
		location.hash = "#group/3";
		await result;
		window.renameError = "error:" + document.querySelector("#rename-error").textContent;
	}); true`)
	p.waitForScript(`[window.renameError ?? ""]`, "error:")
}
