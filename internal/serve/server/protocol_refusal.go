package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/acfl/acfl/api"
)

var errTooManyHeaderLines = fmt.Errorf("the headers have over %d lines", maxHeaderLineCount)

// convertLibraryRefusal returns the problem for an HTTP/1 reply that net/http wrote without calling a handler.
// readErr is the failure of a read of the request's headers, or nil.
//
// Clients of release 0.3.0 drop an update on a 4xx code that they do not know. A token or a proxy's configuration
// can cause these refusals, so they are forbidden, on which every client keeps the update.
func convertLibraryRefusal(reply []byte, readErr error) *api.Problem {
	var version string
	var status int
	_, _ = fmt.Fscan(bytes.NewReader(reply), &version, &status) // An unknown status takes the last case.
	switch {
	case errors.Is(readErr, errTooManyHeaderLines), status == http.StatusRequestHeaderFieldsTooLarge:
		return api.NewProblem(api.CodeForbidden,
			"the request's headers exceed the limit of %d bytes or %d lines", maxHeaderBytes, maxHeaderLineCount)
	case readErr != nil:
		return api.NewProblem(api.CodeBodyTimeout, "the request's headers did not arrive within %v", headerTimeout)
	case status == http.StatusNotImplemented, status == http.StatusHTTPVersionNotSupported:
		return api.NewProblem(api.CodeForbidden, "the request's HTTP version or Transfer-Encoding is not supported")
	case status == http.StatusExpectationFailed:
		return api.NewProblem(api.CodeForbidden, "Expect must be 100-continue or absent")
	}
	return api.NewProblem(api.CodeForbidden, "the request line or a header is malformed, or Host is missing")
}

// refuseRequest sends problem on stream, and closes the connection once the caller has stopped sending or timed out.
// An earlier close would destroy the reply with a TCP reset.
func (c *meteredConnection) refuseRequest(stream net.Conn, problem *api.Problem) {
	defer c.transport.Close()
	c.account.releaseBytes((*memoryEstimate).dropHTTP1Request)
	var writing sync.WaitGroup
	// The connection closes whether or not these steps succeed.
	writing.Go(func() {
		body, _ := json.Marshal(problem)
		_ = c.SetWriteDeadline(time.Now().Add(computeTimeout(c.limits, 0)))
		_, _ = fmt.Fprintf(stream,
			"HTTP/1.1 %d %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n%s",
			problem.Status, problem.Title, problemContentType, len(body), body)
		_ = closeWrite(stream)
	})
	if problem.Code != api.CodeBodyTimeout {
		discardInput(plaintextReader{stream, &c.socket}, c.SetReadDeadline, c.limits)
	}
	writing.Wait()
}
