package main

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

var raiseError = raiseTimerSlack()

func TestProcessStartsAgainWithAnotherTimerSlack(t *testing.T) {
	require.NoError(t, raiseError)
	slack := strings.TrimSpace(string(require.Value(os.ReadFile("/proc/self/timerslack_ns"))))
	if slack == strconv.Itoa(int(kernelTimerSlack)) {
		t.Fatalf("the timer slack is %s ns, expected %d", slack, nodeTimerSlack)
	}
}
