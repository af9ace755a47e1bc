package server

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// partitionedCoordinator times out on reads, and refuses uploads.
type partitionedCoordinator struct{ Coordinator }

func (partitionedCoordinator) GetTask(context.Context) (api.Task, error) {
	return api.Task{}, errors.New("timeout")
}

func (partitionedCoordinator) ShedCheckIn() error { return nil }

func (partitionedCoordinator) AdmitCheckIn(context.Context, string) (int64, error) {
	return 0, errors.New("timeout")
}

func (partitionedCoordinator) AdmitUpload(context.Context, string, uint64) (int64, error) {
	return 0, api.NewProblem(api.CodeUnavailable, "no quorum")
}

func TestUnavailableNodeRepliesAndClosesTheConnection(t *testing.T) {
	f := startServer(t, partitionedCoordinator{}, nil)
	for method, path := range map[string]string{
		http.MethodGet: "/v1/task", http.MethodPost: "/v1/clients/a/checkins", http.MethodPut: "/v1/clients/a/updates/1",
	} {
		// The client reads only after it has written a body that exceeds the socket buffers.
		request := require.Value(http.NewRequest(method, "http://"+f.address+path, bytes.NewReader(make([]byte, maxTestBodyBytes))))
		request.Header.Set(api.HeaderTask, "task")
		connection := f.openConnection()
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(connection.reader, request)
		f.requireCode(require.Value(readReply(response, err)), api.CodeUnavailable)
		require.NoError(t, response.Body.Close())
		if !response.Close {
			t.Errorf("%s %s: the connection stays open", method, path)
		}
	}
}
