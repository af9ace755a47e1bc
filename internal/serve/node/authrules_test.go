package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEmptyNodeWithOtherAuthRulesDoesNotServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var isAudienceMissing atomic.Bool
		for id, options := range c.options {
			options.DescribeAuthRules = func() map[string]string {
				if id == 2 && isAudienceMissing.Load() {
					return map[string]string{"auth.audience": ""}
				}
				return map[string]string{"auth.audience": "keyboard"}
			}
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		restartNode := func() {
			c.stopNode(2)
			c.startNode(2)
			time.Sleep(4 * startupDuration)
		}
		isAudienceMissing.Store(true)
		restartNode()
		require.NoError(t, c.nodes[2].CheckReady())

		c.configureNode(2, func(options *Options) { options.FS = vfs.NewMem() })
		for range 2 {
			restartNode()
			require.ErrorContains(t, c.nodes[2].CheckReady(), "recovering")
			alarms := strings.Join(c.getCoordinator(2).GetStatus().Alarms, "\n")
			require.True(t, strings.Contains(alarms, `auth.audience is "", expected "keyboard"`),
				"the alarms are %q, expected the setting", alarms)
		}
		isAudienceMissing.Store(false)
		time.Sleep(4 * startupDuration)
		require.NoError(t, c.nodes[2].CheckReady())
	})
}
