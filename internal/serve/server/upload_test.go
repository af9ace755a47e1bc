package server

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

const resumablePath = "/v1/clients/alice/updates/1"

func newRandomBody(seed byte) []byte {
	body := make([]byte, updateBytes)
	require.Value(rand.NewChaCha8([32]byte{seed}).Read(body))
	return body
}

func formatResumableURL(body []byte) string {
	return fmt.Sprintf("%s?%s=%x", resumablePath, api.DigestParameter, sha256.Sum256(body))
}

// sendInterrupted sends body[offset:end] of a request that declares all of body[offset:].
func (f *fixture) sendInterrupted(url string, body []byte, offset, end int) {
	f.Helper()
	method, header := "PUT", ""
	if offset > 0 {
		method, header = "POST", fmt.Sprintf("%s: %d\r\n", api.HeaderUploadOffset, offset)
	}
	connection := f.openConnection()
	require.Value(fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s",
		method, url, len(body)-offset, header, body[offset:end]))
	require.NoError(f.T, connection.CloseWrite())
	f.requireCode(connection.readReply(), api.CodeTruncatedBody)
}

func (f *fixture) sendRemainder(url string, body []byte, offset int) reply {
	return f.sendRequest("POST "+url, bytes.NewReader(body[offset:]), api.HeaderUploadOffset, strconv.Itoa(offset))
}

func (f *fixture) requireOffset(r reply, expected int) {
	f.Helper()
	f.requireCode(r, api.CodeOffsetMismatch)
	actual := r.header.Get(api.HeaderUploadOffset)
	require.True(f.T, actual == strconv.Itoa(expected), "the offset is %q, expected %d", actual, expected)
}

// newComparingCoordinator accepts only expected.
func newComparingCoordinator(t *testing.T, expected []byte) *fakeCoordinator {
	return &fakeCoordinator{upload: func(request api.UploadRequest) (api.Receipt, error) {
		if !bytes.Equal(request.Body, expected) {
			t.Error("the coordinator got another body than the client's")
		}
		return api.Receipt{}, nil
	}}
}

func TestInterruptedUploadResumesAtAnyHeldOffset(t *testing.T) {
	body := newRandomBody(1)
	url := formatResumableURL(body)
	runOverEachProtocol(t, newComparingCoordinator(t, body), nil, func(f *fixture) {
		f.sendInterrupted(url, body, 0, 100_000)
		f.requireOffset(f.sendRemainder(url, body, len(body)), 100_000)
		f.sendInterrupted(url, body, 100_000, 180_000)
		f.requireOffset(f.sendRemainder(url, body, 180_001), 180_000)
		f.waitForEmptyMemory()
		f.requireReceipt(f.sendRemainder(url, body, 150_000))
		require.WaitUntil(f.T, testTimeout, "the spool is empty", func() bool {
			return f.server.tasks.(fakeTaskSet).getSpool(api.DefaultTaskName).GetFileBytes() == 0
		})
	})
}

func TestUploadResumesWhileItsFirstConnectionIsStillOpen(t *testing.T) {
	body := newRandomBody(1)
	url, f := formatResumableURL(body), startServer(t, newComparingCoordinator(t, body), nil)
	require.Value(fmt.Fprintf(f.openConnection(),
		"PUT %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", url, len(body), body[:copyBufferBytes]))
	require.WaitUntil(t, testTimeout, "one buffer has arrived", func() bool {
		return f.sendRemainder(url, body, len(body)).header.Get(api.HeaderUploadOffset) == strconv.Itoa(copyBufferBytes)
	})
	f.requireReceipt(f.sendRemainder(url, body, copyBufferBytes))
}

func TestPartialBodyIsBoundToTaskClientSequenceAndDigest(t *testing.T) {
	body, other := newRandomBody(1), newRandomBody(2)
	url, f := formatResumableURL(body), startServer(t, newComparingCoordinator(t, body), nil)
	f.sendInterrupted(url, body, 0, 1000)
	for _, otherURL := range []string{
		"/tasks/emoji" + url, strings.Replace(url, "alice", "bob", 1), strings.Replace(url, "/1?", "/2?", 1), formatResumableURL(other),
	} {
		f.requireOffset(f.sendRemainder(otherURL, body, 1000), 0)
	}
	f.requireOffset(f.sendRemainder(url, body, len(body)), 1000)
	// A remainder of another body under the same URL fails the digest, which deletes both parts.
	f.requireOffset(f.sendRemainder(url, other, 1000), 0)
	f.requireOffset(f.sendRemainder(url, body, 1000), 0)
}

func TestCompleteBodyIsKeptOnlyIfItsClientResends(t *testing.T) {
	body := newRandomBody(1)
	url := formatResumableURL(body)
	for failure, isKept := range map[error]bool{
		errors.New("timeout"): true, api.NewProblem(api.CodeOverloaded, ""): true, api.NewProblem(api.CodeClientBlocked, ""): false,
	} {
		var hasFailed atomic.Bool
		f := startServer(t, &fakeCoordinator{upload: func(request api.UploadRequest) (api.Receipt, error) {
			if !hasFailed.Swap(true) {
				return api.Receipt{}, failure
			}
			return api.Receipt{Duplicate: bytes.Equal(request.Body, body)}, nil
		}}, nil)
		f.sendRequest("PUT "+url, bytes.NewReader(body))
		if r := f.sendRemainder(url, body, len(body)); isKept {
			require.True(t, f.requireReceipt(r).Duplicate, "the kept body differs")
		} else {
			f.requireOffset(r, 0)
		}
	}
}

func TestInvalidResumableRequestsAreRefused(t *testing.T) {
	url, f := formatResumableURL(nil), startServer(t, &fakeCoordinator{}, nil)
	for _, request := range [][2]string{
		{"POST " + resumablePath, "1"}, {"POST " + url, ""}, {"POST " + url, "0"},
		{"POST " + url, "-1"}, {"PUT " + url, "1"}, {"PUT " + url + "0", ""},
	} {
		f.requireCode(f.sendRequest(request[0], nil, api.HeaderUploadOffset, request[1]), api.CodeInvalidRequest)
	}
	f.requireCode(f.sendRequest("POST "+url, strings.NewReader("x"),
		api.HeaderUploadOffset, strconv.Itoa(maxTestBodyBytes)), api.CodeBodyTooLarge)
}
