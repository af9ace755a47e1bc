package server

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A client that reads only after it has written loses the reply if a write fails.
func TestRefusedUploadOnSlowLinkIsReadToItsEnd(t *testing.T) {
	const bytesPerSecond, secondCount = 32 << 10, 45
	runInSimulatedTime(t, &fakeCoordinator{}, nil, func(t *testing.T, listener pipeListener) {
		connection := listener.startRequest(t, "PUT /v1/clients/"+refusedClientID+"/updates/1",
			fmt.Sprintf("Content-Length: %d\r\n", bytesPerSecond*secondCount))
		refusal := require.Value(readReply(http.ReadResponse(bufio.NewReader(connection), nil))) //nolint:bodyclose // readReply closes it.
		require.True(t, refusal.getCode() == api.CodeOverloaded, "the reply is %s, expected a refusal", refusal.body)
		var err error
		for second := 0; second < secondCount && err == nil; second++ {
			time.Sleep(time.Second)
			_, err = connection.Write(make([]byte, bytesPerSecond))
		}
		require.NoError(t, err)
	})
}

func TestStalledRefusedUploadIsClosedWhateverItsDeclaredLength(t *testing.T) {
	runInSimulatedTime(t, &fakeCoordinator{}, nil, func(t *testing.T, listener pipeListener) {
		connection := listener.startRequest(t, "PUT /v1/clients/"+refusedClientID+"/updates/1", "Content-Length: 100000000\r\n")
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(35*time.Second)))
		_, err := io.ReadAll(connection)
		require.NoError(t, err)
	})
}
