package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// requireNames checks the names of the live groups, by their displayed IDs.
func (c *testCluster) requireNames(expected map[string]string) {
	c.t.Helper()
	actual := map[string]string{}
	for _, group := range queryCluster[api.GroupList](c, "groups").Groups {
		if group.Name != "" {
			actual[group.GetLabel().FormatID()] = group.Name
		}
	}
	if !maps.Equal(actual, expected) {
		c.t.Fatalf("the names are %q, expected %q", actual, expected)
	}
}

func TestNamesFollowMergesAndRollbacks(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	c.requireOutput(`An operator gave group 1 the name "Nord-Trøndersk".`, "group", "rename", 1, "Nord-Trøndersk")
	c.requireOutput(`gave group 1 (Nord-Trøndersk) the name "Scots".`, "group", "rename", "Nord-Trøndersk", "Scots")
	for name, expectedError := range map[string]string{
		"Scots": `group 1 already has the name "Scots"`, "17": "form of a group ID", "r1.2": "form of a group ID", " x": "white space",
		"a\tb": "control character", "a\u202eb": "control character", "a\xffb": "invalid UTF-8", strings.Repeat("é", 65): "65 characters",
	} {
		c.requireFailure(expectedError, "group", "rename", 2, name)
	}
	c.requireFailure("group 999 is not a live group", "group", "rename", 999, "x")
	c.requireFailure(`no group has the ID or name "Nord-Trøndersk"`, "group", "pin", "Nord-Trøndersk")

	c.requireOutput("merged group 1 (Scots) into group 2.", "group", "merge", "Scots", "--into", 2)
	c.requireNames(map[string]string{"2": "Scots"})
	c.requireOutput(`The merge gave group 2 the name "Scots".`, "events", "--group", "Scots")
	rollback := queryCluster[api.Event](c, "group", "rollback", 2, "--to-version", findMergeCheckpoint(c, 1))
	restored := queryCluster[api.EventList](c, "events", "--after", rollback.Sequence).Events[0].Child
	c.requireNames(map[string]string{fmt.Sprint(restored): "Scots"})
	c.requireOutput(fmt.Sprintf("was restored, and its clients are now in group %d (Scots)", restored), "group", "history", 1)
	c.requireOutput("restored group 1 (Scots) as group", "events", "--group", 1)

	// A successor keeps its own name, and a rollback takes no name from an unrelated group.
	c.requireOutput("rename", "group", "rename", 2, "English")
	c.requireOutput("into group 2 (English).", "group", "merge", "Scots", "--into", "English")
	c.requireOutput(fmt.Sprintf("Group %d (Scots) is now part of group 2 (English)", restored), "group", "history", "Scots")
	c.requireOutput("rename", "group", "rename", 3, "Scots")
	c.requireOutput("rollback", "group", "rollback", 2, "--to-version", findMergeCheckpoint(c, restored))
	c.requireNames(map[string]string{"2": "English", "3": "Scots"})

	c.requireOutput("retire", "group", "retire", 3, "--into", 4)
	c.requireOutput("removed the name of group 2 (English).", "group", "rename", "English", "")
	c.requireNames(nil)
	if events := queryCluster[api.EventList](c, "events", "--group", 4).Events; len(events) != 1 || events[0].Type != api.EventRetire {
		t.Errorf("group 4 has the events %+v, expected one retirement", events)
	}
}

func TestEventsAreFilteredAndLimited(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	var sequences []uint64
	for _, group := range []int{1, 2, 1, 2} {
		sequences = append(sequences, queryCluster[api.Event](c, "group", "pin", group).Sequence)
	}
	expectPage := func(query string, hasMore bool, expected ...uint64) {
		var list api.EventList
		require.NoError(t, json.Unmarshal(c.sendRequest(0, c.Credentials.AdminToken, "GET /v1/events?"+query, nil).body, &list))
		if list.HasMore != hasMore ||
			!slices.EqualFunc(list.Events, expected, func(event api.Event, sequence uint64) bool { return event.Sequence == sequence }) {
			t.Errorf("%s returned %+v, expected the events %v and has_more = %t", query, list, expected, hasMore)
		}
	}
	expectPage("group=1&limit=1", true, sequences[0])
	expectPage("group=1&limit=2", false, sequences[0], sequences[2])
	expectPage(fmt.Sprint("limit=2&after=", sequences[0]), true, sequences[1], sequences[2])
	for _, query := range []string{"limit=0", "group=x", "after=-1&limit=1"} {
		c.requireCode(c.sendRequest(0, c.Credentials.AdminToken, "GET /v1/events?"+query, nil), api.CodeInvalidRequest)
	}
}

func TestNamesAndHistorySurviveALeaderChangeAndARestore(t *testing.T) {
	t.Parallel()
	source := startTestCluster(t, 3, nil)
	source.createTask()
	_, receipt := source.contributeUpdate(0, "alice")
	source.contributeUpdate(1, "bob")
	source.requireAppliedCount(testMinClientCount)
	source.requireOutput("rename", "group", "rename", receipt.Group, "Scots")
	releases := queryCluster[api.GroupHistory](source, "group", "history", "Scots").Releases
	if len(releases) != 1 || releases[0].AppliedUpdateCount != testMinClientCount || releases[0].ReleaseCount != 1 {
		t.Fatalf("the releases are %+v, expected one of %d updates", releases, testMinClientCount)
	}
	source.requireFailure("group_not_found", "group", "history", 999)
	requireReleases := func(c *testCluster) {
		if actual := queryCluster[api.GroupHistory](c, "group", "history", "Scots").Releases; !reflect.DeepEqual(actual, releases) {
			t.Fatalf("the releases are %+v, expected %+v", actual, releases)
		}
	}
	require.NoError(t, source.Kill(queryCluster[api.Status](source, "status").LeaderID))
	requireReleases(source)

	path, target := filepath.Join(t.TempDir(), "backup"), startTestCluster(t, 1, nil)
	source.requireOutput("Wrote", "backup", path)
	target.requireOutput("restored the backup", "restore", path)
	requireReleases(target)

	// The rollback of a merge creates a group, whose ID has 16 digits after a restore.
	other := receipt.Group%testInitialSeeds + 1
	target.requireOutput("merge", "group", "merge", "Scots", "--into", other)
	target.requireOutput("rollback", "group", "rollback", other, "--to-version", findMergeCheckpoint(target, receipt.Group))
	target.requireOutput("r1.1 Scots", "groups")
	target.requireOutput(fmt.Sprint("merged group r1.1 (Scots) into group ", other), "group", "merge", "r1.1", "--into", other)
	target.requireOutput("(before merge of r1.1)", "groups")
	target.requireOutput(fmt.Sprint("Wrote group ", other), "model", "export", "r1.1", filepath.Join(t.TempDir(), "model"))
}
