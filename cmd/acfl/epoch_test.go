package main

import (
	"testing"

	"github.com/acfl/acfl/api"
)

func TestFlushAdvancesTaskTime(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	c.requireFailure("advance_s is -1", "epoch", "flush", "--advance=-1s")
	c.requireOutput("Published version", "epoch", "flush", "--advance=2h")
	if actual := queryCluster[api.GroupList](c, "groups").Groups[0].IdleSeconds; actual < 2*3600 || actual > 3*3600 {
		t.Errorf("idle_s is %v s, expected 2 to 3 hours", actual)
	}
}
