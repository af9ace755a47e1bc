package dashboard_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/dashboard"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

// The positions of two tiles of the overview.
const throughputTile, refusalTile = 3, 6

// testCluster is a cluster of node processes.
type testCluster struct {
	*localcluster.Cluster
	t       *testing.T
	options client.Options
	admin   *client.Admin
}

func startCluster(t *testing.T, options localcluster.Options, groupCount int) testCluster {
	options.Configure = func(c *config.Config) {
		c.Grouping.InitialSeeds, c.Grouping.MinReleaseClients = groupCount, 1
		// A node refuses requests while it lags by this timeout, which a busy machine can cause. One node needs no election.
		if options.NodeCount == 1 {
			c.Peer.ElectionTimeout = config.Duration{Duration: 10 * time.Second}
		}
	}
	c := testCluster{Cluster: clustertest.Start(t, options), t: t}
	c.options = client.Options{Endpoints: c.GetEndpoints(), RootCAs: c.Credentials.RootCAs}
	c.admin = require.Value(client.NewAdmin(c.options, c.Credentials.AdminToken))
	t.Cleanup(c.admin.Close)
	return c
}

func (c testCluster) openPage(nodeID uint64) page {
	return openPage(c.t, c.GetEndpoints()[nodeID-1]+dashboard.Path)
}

// createTask also pauses the reviewer, which is event 1.
func (c testCluster) createTask() {
	_, err := c.admin.CreateTask(c.t.Context(),
		require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {0, 0}}})))
	require.NoError(c.t, err)
	c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
}

func (c testCluster) applyOperation(operation api.Operation) api.Event {
	event, err := c.admin.Operate(c.t.Context(), operation)
	require.NoError(c.t, err)
	return event
}

// publishUpdate publishes one update with a served loss of 2.5 and a local loss of 3, and returns its group, which is always the same.
func (c testCluster) publishUpdate(clientID string) uint64 {
	ctx := c.t.Context()
	cluster := require.Value(client.Connect(ctx, c.options))
	defer cluster.Close()
	device := require.Value(cluster.NewClient(clientID, client.ClientOptions{}))
	signature := require.Value(cluster.ComputeSignature(client.Parameters{"w": {-1, -1}}))
	update := client.Update{
		Signature: signature, Delta: client.Parameters{"w": {1, 1}}, ExampleCount: 1,
		ServedLoss: new(float32(2.5)), LocalLoss: new(float32(3)),
	}
	receipt := require.Value(device.Upload(ctx, require.Value(device.CheckIn(ctx, signature)), update))
	require.Value(c.admin.Flush(ctx, api.FlushRequest{}))
	return receipt.Group
}

func TestPageOnRealNodes(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	for name, test := range map[string]func(*testing.T, string){
		"node failures": testNodeFailures, "recreated cluster": testRecreatedCluster, "200 groups": testManyGroups, "tokens": testTokens,
		"several tasks": testSeveralTasks, "new base model": testNewBaseModel,
		"back/forward cache": testBackForwardCache, "commands": testCommandsNameTask, "restored clients": testRestoredClients,
		"replacement": testReplacementIsLatestRelease, "returned name": testRollbackReturnsName, "waiting node": testWaitingNode,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, executable)
		})
	}
}

func testNodeFailures(t *testing.T, executable string) {
	const paused = "The reviewer is paused."
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 3}, 4)
	c.createTask()
	group := c.publishUpdate("alice")
	var leader uint64
	require.WaitUntil(t, waitTimeout, "there is a leader", func() bool {
		leader = require.Value(c.admin.GetStatus(t.Context())).LeaderID
		return leader != 0
	})
	own, other := leader%3+1, (leader+1)%3+1
	p := c.openPage(own)
	p.waitForTexts("#alarms b", paused)
	p.runActions(chromedp.Click("#groups tr:first-child a"))
	p.waitForTexts("#group-title", fmt.Sprint("Group ", group))
	p.waitForCount("#releases tr", 1)

	require.NoError(t, c.Kill(leader))
	c.publishUpdate("bob")
	c.publishUpdate("carol")
	p.runActions(chromedp.Reload())
	p.waitForTexts("#alarms b", fmt.Sprintf("Node %d is unreachable.", leader), paused)
	// The history omits a loss that is one client's own.
	p.waitForMatch("#releases tr", `^3 [^|]* 3 2\.500\|2 [^|]* 2 2\.500\|1 [^|]* 1 –$`)
	p.waitForMatch("#loss-chart .series circle", `^(local loss 3\.000 at [^|]*\|){2,}(served loss 2\.500 at [^|]*\|?){2,}$`)
	p.waitForMatch("#group-tiles strong", `^100%\|3\|2\.500\|0%\|[\d.]+ m?s\|[\d.]+\|0%\|0$`)
	p.runActions(chromedp.SendKeys("#name", markup), chromedp.Click("#save-name"))
	p.waitForTexts("#group-title", fmt.Sprint("Group ", group, " ", markup))
	p.waitForTexts("#group-events p", fmt.Sprintf(`An operator gave group %d the name "%s".`, group, markup))
	p.expectReadableLayout()
	p.runActions(chromedp.Click("h1 a"))
	p.waitForCount("#events li", 2)

	require.NoError(t, c.Kill(other))
	unreachable := fmt.Sprintf("Nodes %d, %d are unreachable.", min(leader, other), max(leader, other))
	p.waitForTexts("#alarms b", "No quorum.", unreachable, paused)
	p.waitForCount("#groups tr", 4)
	p.waitForResult(`scrollTo(0, 1e4), [String(scrollY > 200 && document.querySelector("#alarms b").getBoundingClientRect().top > 0)]`,
		"an alarm in view on a scrolled page", func(results []string) bool { return results[0] == "true" })
	p.runActions(chromedp.Reload())
	p.waitForTexts("#alarms b", "No quorum.", unreachable, paused)
	p.waitForMatch("#summary", fmt.Sprintf("^node %d is unavailable", own))
	p.waitForResult(`{ const request = new XMLHttpRequest(); request.open("GET", "../v1/groups", false); request.send(); [String(request.status)] }`,
		503, func(statuses []string) bool { return statuses[0] == "503" })
	p.expectZeroRate(refusalTile)

	require.NoError(t, c.Kill(own))
	p.waitForTexts("#alarms b", "This node does not answer.", paused)
	p.waitForTexts("#nodes .unreachable", fmt.Sprintf("node %d unreachable", own))
	p.waitForMatch("#summary", fmt.Sprintf("^node %d is unreachable", own))

	for _, node := range c.GetNodes() {
		require.NoError(t, c.Restart(node.ID))
	}
	p.waitForTexts("#alarms b", paused)
	p.waitForTexts("#groups bdi", markup)
	c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false}`)})
	p.waitForTexts("#alarms b")
}

// With three voters, a restarted node waits for both others.
func testWaitingNode(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 3}, 4)
	c.createTask()
	p := c.openPage(2)
	require.NoError(t, errors.Join(c.Kill(1), c.Kill(3), c.Restart(3)))
	p.waitForMatch("#nodes", "node 1 unreachable.*node 3 unavailable")
	p.waitForMatch("#alarms li", `Node 3 is not serving:[^|]*waits for nodes \[1\]`)
}

func testRecreatedCluster(t *testing.T, executable string) {
	options := localcluster.Options{Executable: executable, NodeCount: 1}
	c := startCluster(t, options, 4)
	options.BasePort = require.Value(strconv.Atoi(require.Value(url.Parse(c.GetEndpoints()[0])).Port()))
	p := c.openPage(1)
	p.waitForMatch("#no-task pre", "^acfl task create model.safetensors . --endpoints "+regexp.QuoteMeta(c.GetEndpoints()[0]+"|"))
	c.createTask()
	p.waitForCount("#no-updates", 1)
	c.publishUpdate("alice")
	p.waitForCount("#no-updates", 0)
	c.applyOperation(api.Operation{Type: api.EventRename, Group: 1, Name: "Scots"})
	p.waitForTexts("#events b", "rename", "settings")
	var backup bytes.Buffer
	require.NoError(t, c.admin.Backup(t.Context(), &backup))

	// The second cluster has the same task and as many events as the first.
	require.NoError(t, c.Close())
	c = startCluster(t, options, 2)
	c.createTask()
	c.applyOperation(api.Operation{Type: api.EventPin, Group: 1})
	p.waitForTexts("#events b", "pin", "settings")
	p.waitForTexts("#groups a", "1", "2")

	require.NoError(t, c.Close())
	c = startCluster(t, options, 2)
	p.waitForTexts("main h2", `This cluster has no task "default"`)
	require.Value(c.admin.Restore(t.Context(), &backup))
	p.expectZeroRate(throughputTile)

	// The rollback of a merge creates a group, whose ID has 16 digits after a restore.
	merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 2, Version: merge.Version})
	p.waitForMatch("#events li:first-child", `gave group r1\.1 the name "Scots"`)
	p.runActions(chromedp.Click("#events li:first-child a"))
	p.waitForTexts("#group-title", "Group r1.1 Scots")
	p.waitForMatch("#group-state", `^Live, pinned · restored from group 1 .*full ID \d{16}$`)
	p.expectReadableLayout()
	p.setHash("#group/1")
	p.waitForMatch("#group-state", `^Merged, then restored; its clients are now served by group r1\.1 Scots`)
	p.waitForTexts("#group-events b", "split", "merge", "rename")
	for _, reference := range []string{"r1.1", "Scots"} {
		p.setHash("#group/r1.2")
		p.waitForTexts("#group-title", "Group r1.2 does not exist in this cluster")
		p.setHash("#group/" + reference)
		p.waitForTexts("#group-title", "Group r1.1 Scots")
	}
}

func testManyGroups(t *testing.T, executable string) {
	const groupCount, eventCount = 200, 350
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1}, groupCount+1)
	c.createTask()
	c.publishUpdate("alice")
	var renames errgroup.Group
	renames.SetLimit(32)
	for index := range uint64(eventCount - 2) {
		renames.Go(func() error {
			group := index%groupCount + 1
			_, err := c.admin.Operate(t.Context(), api.Operation{
				Type: api.EventRename, Group: group, Name: fmt.Sprintf("Dialect %03d of a language with a long name", group),
			})
			return err
		})
	}
	require.NoError(t, renames.Wait())
	merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: groupCount + 1, Successor: 7})
	p := c.openPage(1)
	for _, selector := range []string{"#groups tr", "#map .seed", "#lineage text"} {
		p.waitForCount(selector, groupCount)
	}
	p.expectReadableLayout()

	p.waitForCount("#events li", 300)
	p.waitForMatch("#events li:first-child time", merge.Time.Local().Format(time.TimeOnly))
	p.runActions(chromedp.Click("#older-events"))
	p.waitForCount("#events li", eventCount)
	p.waitForTexts("#events li:last-child p, #older-events", "An operator set reviewer_paused to true.")

	p.runActions(chromedp.SendKeys("#group-filter", "dialect 19"),
		chromedp.Click("[data-sort-key=id]"), chromedp.Click("[data-sort-key=id]"))
	p.waitForCount("#groups tr", 10)
	for selector, expectedTitle := range map[string]string{
		"#groups tr:first-child a":          "^Group 199 Dialect 199",
		"#map [href='#group/42'] circle":    "^Group 42 Dialect 042",
		"#lineage [href='#group/150'] text": "^Group 150 Dialect 150",
	} {
		p.runActions(chromedp.Click(selector))
		p.waitForMatch("#group-title", expectedTitle)
		p.runActions(chromedp.Click("h1 a"))
	}
	p.runActions(chromedp.Click("#events li:first-child a:first-child"))
	p.waitForMatch("#group-title, #group-state", `^Group 201\|Merged; its clients are now served by group 7 Dialect 007`)
	p.waitForTexts("#group-events b, #rename", "merge")
	p.setHash("#group/9999")
	p.waitForTexts("main h2", "Group 9999 does not exist in this cluster")

	p.runActions(chromedp.Click("h1 a"), chromedp.Click("#events li:first-child b"))
	c.applyOperation(api.Operation{Type: api.EventRetire, Group: 195, Successor: 7})
	p.waitForTexts("#newer-events, #events li:first-child b", "Show 1 new", "merge")
	p.runActions(chromedp.Click("#group-filter"))
	p.waitForTexts("#newer-events, #events li:first-child b", "retire")
	p.waitForMatch("#groups tr:last-child", "^195 Dialect 195 .* merged or retired$")
	p.expectReadableLayout()
}

func testTokens(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1, Secure: true}, 2)
	c.createTask()
	viewerToken := bytes.TrimSpace(require.Value(os.ReadFile(filepath.Join(c.GetOperatorDirectory(), "viewer-token"))))
	p := c.openPage(1)
	p.runActions(chromedp.SendKeys("#token", "incorrect"), chromedp.Click("#sign-in button"))
	p.waitForMatch("#sign-in-error", "^This cluster does not accept that token. Enter")
	p.runActions(chromedp.SendKeys("#token", require.Value(c.Credentials.IssueClientToken("alice"))), chromedp.Click("#sign-in button"))
	p.waitForMatch("#sign-in-error", "^That is a client's token or the backup token. Enter")
	p.runActions(chromedp.SendKeys("#token", fmt.Sprintf(" %s ", viewerToken)), chromedp.Click("#sign-in button"))
	p.waitForTexts("#groups a", "1", "2")
	p.runActions(chromedp.Reload())
	p.waitForTexts("#groups a, #sign-in", "1", "2")

	p.runActions(chromedp.Click("#groups tr:first-child a"), chromedp.SendKeys("#name", "17"), chromedp.Click("#save-name"))
	p.waitForMatch("#rename-error", "^Renaming needs an admin token. Enter")
	p.runActions(chromedp.SendKeys("#admin-token", c.Credentials.AdminToken), chromedp.Click("#save-name"))
	p.waitForTexts("#rename-error", `The group was not renamed: name "17" has the form of a group ID.`)
	p.waitForScript(`["token:" + document.querySelector("#admin-token").value]`, "token:")
	p.runActions(chromedp.SendKeys("#name", "th district"), chromedp.SendKeys("#admin-token", c.Credentials.AdminToken), chromedp.Click("#save-name"))
	p.waitForTexts("#group-title", "Group 1 17th district")
	p.runActions(chromedp.SendKeys("#admin-token", c.Credentials.AdminToken), chromedp.Click("#remove-name"))
	p.waitForTexts("#group-title", "Group 1")
	p.runActions(chromedp.Click("#sign-out"), chromedp.WaitVisible("#sign-in"), chromedp.Reload())
	p.waitForTexts("main h2, #sign-out", "This cluster needs a token")
}

func testSeveralTasks(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1}, 4)
	c.createTask()
	emoji := c
	emoji.options.Task = "emoji"
	emoji.admin = require.Value(client.NewAdmin(emoji.options, ""))
	defer emoji.admin.Close()
	emoji.createTask()
	emoji.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
	p := c.openPage(1)
	p.waitForTexts("#task", "default emoji")
	p.waitForCount("#groups tr", 4)
	p.runActions(chromedp.SendKeys("#task", "e"))
	p.waitForCount("#groups tr", 3)
	p.waitForCount("#task:has(option:nth-child(2):checked)", 1)
	p.expectReadableLayout()

	require.NoError(t, c.admin.DeleteTask(t.Context(), "emoji"))
	p.waitForTexts("#no-task h2", `This cluster has no task "emoji"`)
	p.waitForCount("#alarms li", 0)
	emoji.createTask()
	p.waitForCount("#groups tr", 4)
}

func testNewBaseModel(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1}, 4)
	c.createTask()
	c.publishUpdate("alice")
	options := c.options
	options.Task = "v2"
	admin := require.Value(client.NewAdmin(options, ""))
	defer admin.Close()
	definition := require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {0, 0, 0}}}))
	require.Value(admin.CreateSuccessor(t.Context(), definition, api.DefaultTaskName))
	c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"ended":true}`)})
	p := c.openPage(1)
	p.waitForMatch("#alarms", "This task has ended")
	p.waitForTexts("#task", "default v2")
	p.runActions(chromedp.SendKeys("#task", "v"))
	p.waitForMatch("#alarms", `1 of 1 groups are in transition.*from task "default"`)
	p.waitForMatch("#groups tr", "in transition")
	p.waitForMatch("#no-updates", `The groups below come from task "default"\.$`)
	p.expectReadableLayout()
	p.runActions(chromedp.Click("#groups tr:first-child a"))
	p.waitForMatch("body", "0 of 1 required clients have migrated")
}
