package main

import (
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSIGTERMFinishesUploadInProgress(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	c.createTask()
	device := c.newClient("alice")
	c.requireCode(device.checkIn(newSignature(0)), "")

	body := encodeValidUpdate()
	reader, writer := io.Pipe()
	request := require.Value(http.NewRequest(http.MethodPut, c.GetEndpoints()[0]+"/v1/clients/alice/updates/1", reader))
	request.ContentLength = int64(len(body))
	request.Header.Set("Authorization", "Bearer "+device.token)
	request.Header.Set(api.HeaderTicket, device.ticket)
	request.Header.Set(api.HeaderExampleCount, "10")
	request.Header.Set("Expect", "100-continue")
	go func() {
		// The write returns once the node has asked for the body.
		_, err := writer.Write(body[:1])
		if err == nil {
			err = c.Signal(1, syscall.SIGTERM)
		}
		// This exceeds the time that replies get after the drain.
		time.Sleep(3 * time.Second)
		_, _ = writer.Write(body[1:])
		writer.CloseWithError(err)
	}()
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.ExpectContinueTimeout = testTimeout
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.True(t, response.StatusCode/100 == 2, "the upload has status %d, expected a receipt", response.StatusCode)
}
