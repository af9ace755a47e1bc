package server

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (fakeTaskSet) ListClientTasks(context.Context, string, url.Values) (api.ClientTaskList, error) {
	return api.ClientTaskList{}, nil
}

func (l pipeListener) readStatusCode(t *testing.T, target, extraHeader, body string) int {
	connection := l.startRequest(t, target, extraHeader)
	go fmt.Fprint(connection, body)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestTaskListHasOneRateLimitUnderEveryBasePath(t *testing.T) {
	const burst = 3
	configure := func(options *Options) {
		options.Limits.ClientRequestBurst, options.Limits.ClientRequestsPerSecond = burst, 0.001
	}
	runInSimulatedTime(t, &fakeCoordinator{}, configure, func(t *testing.T, listener pipeListener) {
		for index := range 2 * burst {
			status := listener.readStatusCode(t, fmt.Sprintf("GET /tasks/name-%d/v1/clients/alice/tasks", index), "", "")
			require.True(t, (status == http.StatusTooManyRequests) == (index >= burst), "request %d has status %d", index, status)
		}
	})
}

func TestStalledBackupRequestsDoNotBlockAnAdmin(t *testing.T) {
	runInSimulatedTime(t, &fakeCoordinator{}, nil, func(t *testing.T, listener pipeListener) {
		// The falling sizes would leave no byte of a shared budget.
		for byteCount := maxKnownDigestBytes; byteCount > 0; byteCount /= 2 {
			for range max(1, 2*task.MaxTaskBytes/maxKnownDigestBytes*(byteCount/maxKnownDigestBytes)) {
				connection := listener.startRequest(t, "POST /v1/backup", fmt.Sprintf("Content-Length: %d\r\n", byteCount))
				go http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose,errcheck // The connection is closed.
				synctest.Wait()
			}
		}
		status := listener.readStatusCode(t, "POST /v1/operations", "Content-Length: 1\r\n", "{")
		require.True(t, status == http.StatusBadRequest, "the status is %d, expected that of the operation's malformed body", status)
	})
}
