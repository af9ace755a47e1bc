package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// sendChunked sends "METHOD PATH" with the header lines, and with content in a body of unknown length.
func (f *fixture) sendChunked(target, header, content string) reply {
	if content != "" {
		content = fmt.Sprintf("%x\r\n%s\r\n", len(content), content)
	}
	connection := f.openConnection()
	require.Value(fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n%s\r\n\r\n%s0\r\n\r\n",
		target, header, content))
	return connection.readReply()
}

func TestAskIsRefusedOnlyIfItsBodyHasBytes(t *testing.T) {
	const target = "POST /v1/clients/alice/checkins"
	f := startServer(t, &fakeCoordinator{}, func(*Options) {})
	header := api.HeaderTask + ": task\r\n" + api.HeaderAsk + ": " + api.HeaderTrue
	empty := f.sendChunked(target, header, "")
	require.True(t, empty.status == http.StatusNoContent, "the status is %d, expected 204", empty.status)
	f.requireCode(f.sendChunked(target, header, "x"), api.CodeInvalidRequest)
	f.requireCode(f.sendRequest(target, strings.NewReader("x"), api.HeaderTask, "task", api.HeaderAsk, api.HeaderTrue), api.CodeInvalidRequest)
}

func TestQueryWithStreamedEmptyBodyGetsItsReceipt(t *testing.T) {
	f := startServer(t, &fakeCoordinator{receipt: &api.Receipt{Index: 7}}, func(*Options) {})
	receipt := f.requireReceipt(f.sendChunked("POST "+formatResumableURL(newRandomBody(1)), api.HeaderUploadOffset+": 10", ""))
	require.True(t, receipt.Index == 7, "the receipt is %+v, expected the stored one", receipt)
}
