package dashboard_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/dashboard"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
)

func (c testCluster) selectTask(name string) testCluster {
	c.options.Task = name
	c.admin = require.Value(client.NewAdmin(c.options, ""))
	c.t.Cleanup(c.admin.Close)
	return c
}

func testBackForwardCache(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1}, 2)
	c.createTask()
	c.selectTask("emoji").createTask()
	p := c.openPage(1)
	p.setHash("#group/1")
	p.waitForTexts("#task, #group-title", "default emoji", "Group 1")
	// Only a page from the cache still has this attribute.
	p.runScript(`document.body.dataset.isCached = true`)
	p.runActions(chromedp.SendKeys("#task", "e"))
	p.waitForCount("#groups tr", 2)
	p.runScript(`history.back()`)
	p.waitForScript(`[document.body.dataset.isCached ?? "", document.querySelector("#task")?.value ?? ""]`, "true", "default")
}

func testCommandsNameTask(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1}, 2)
	c.createTask()
	emoji := c.selectTask("emoji")
	emoji.createTask()
	emoji.applyOperation(api.Operation{Type: api.EventPause})
	emoji.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"ended":true}`)})
	p := openPage(t, api.FormatTaskURL(c.GetEndpoints()[0], "emoji")+dashboard.Path)
	p.waitForCount("#alarms li", 3)
	p.waitForCount("#groups tr", 2)
	p.waitForCount("#no-updates", 0)
	// This covers the hidden views too.
	p.waitForResult(`document.body.textContent.match(/acfl [a-z][^"\n]*/g)`, "7 commands with --task", func(commands []string) bool {
		return len(commands) == 7 && !slices.ContainsFunc(commands, func(command string) bool {
			return !strings.Contains(command, " --task emoji")
		})
	})

	p.runActions(chromedp.Navigate(c.GetEndpoints()[0] + "/tasks/Emoji;ls" + dashboard.Path))
	p.waitForMatch("main > *", `^The URL does not name a task task name "Emoji;ls" must have[^|]*$`)
	p.waitForCount("#alarms li", 0)
}

func testRestoredClients(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1}, 4)
	c.createTask()
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
	merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 3})
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 3, Version: merge.Version})
	restored := require.Value(c.admin.GetGroupHistory(t.Context(), 2)).RestoredAs
	p := c.openPage(1)
	p.setHash("#group/1")
	p.waitForMatch("#group-state", "^Merged, then restored; its clients are now served by group "+restored.FormatID()+" ")
	c.applyOperation(api.Operation{Type: api.EventUnpin, Group: restored.ID})
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: restored.ID, Successor: 4})
	p.waitForMatch("#group-state", "^Merged, then restored; its clients are now served by group 4 ")
}
