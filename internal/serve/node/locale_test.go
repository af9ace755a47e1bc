package node

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) checkInWithLocale(clientID, locale string, body []byte) api.CheckInReply {
	return require.Value(c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
		ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Locale: locale, Body: body,
	}))
}

// contributeWithLocale sends one update from each of clientCount clients, and returns the last one's group.
func (c *testCluster) contributeWithLocale(locale string, community, clientCount int) (group uint64) {
	for index := range clientCount {
		clientID := fmt.Sprint(locale, index)
		reply := c.checkInWithLocale(clientID, locale, encodeBody(community, -1))
		group = c.sendUpload(2, api.UploadRequest{
			ClientID: clientID, Sequence: reply.LastSequence + 1, Ticket: reply.Ticket, ExampleCount: 1, Body: encodeBody(community, 0),
		}).Group
	}
	return group
}

func (c *testCluster) expectLocales(group uint64, expected ...api.LocaleShare) {
	c.Helper()
	groups := require.Value(c.getCoordinator(3).ListGroups(c.ctx)).Groups
	actual := groups[slices.IndexFunc(groups, func(candidate api.Group) bool { return candidate.ID == group })].Locales
	if !slices.Equal(actual, expected) {
		c.Errorf("group %d has the locales %v, expected %v", group, actual, expected)
	}
}

func TestLocaleSelectsTheModelOfAClientWithoutData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.createTaskWithStatistics("w", nil)
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		english, german := c.contributeWithLocale("en-US", 0, 60), c.contributeWithLocale("de_CH", 1, 40)
		c.flushEpoch(1)
		c.expectLocales(german, api.LocaleShare{Locale: "de-CH", Share: 1})
		for range 30 {
			c.contributeWithLocale("rm-CH", 1, 1)
		}
		c.contributeWithLocale("it-CH", 1, 9)
		c.flushEpoch(1)
		c.stopNodes()
		c.startNodes()
		c.expectLocales(german, api.LocaleShare{Locale: "de-CH", Share: 0.8})
		for locale, expected := range map[string]uint64{
			"de-CH": german, "de-LI": german, "de": german, "en-GB": english, "rm-CH": english, "": english,
		} {
			if actual := c.checkInWithLocale("new", locale, nil).Group; actual != expected || english == german {
				c.Errorf("locale %q selects group %d, expected %d", locale, actual, expected)
			}
		}
		if actual := c.checkInWithLocale("new", "de-CH", encodeBody(0, -1)).Group; actual != english {
			c.Errorf("a client with a signature is in group %d, expected %d", actual, english)
		}
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: german, Successor: english})
		c.expectLocales(english, api.LocaleShare{Locale: "en-US", Share: 0.55}, api.LocaleShare{Locale: "de-CH", Share: 0.35})

		for _, isExpected := range []bool{true, false} {
			var backup bytes.Buffer
			require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
			if bytes.Contains(backup.Bytes(), []byte("rm-CH")) != isExpected {
				c.Errorf("the presence of one client's locale in a backup is not %t", isExpected)
			}
			require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "rm-CH0"))
		}
	})
}

func TestRollbackOfMergeRestoresLocalesOfBothGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.createTaskWithStatistics("w", nil)
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		english, welsh := c.contributeWithLocale("en-US", 0, 60), c.contributeWithLocale("cy-GB", 1, 40)
		c.flushEpoch(1)
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: welsh, Successor: english})
		mergeVersion := require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Version
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: english, Version: mergeVersion})
		restored := c.checkInWithLocale("new", "cy-GB", nil).Group
		require.True(c, restored != english, "locale cy-GB selects the successor %d, expected the restored group", english)
		c.expectLocales(restored, api.LocaleShare{Locale: "cy-GB", Share: 1})
		c.expectLocales(english, api.LocaleShare{Locale: "en-US", Share: 1})
	})
}
