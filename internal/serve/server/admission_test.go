package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

const updateBytes = 200_000

func newUpdateBody() io.Reader { return bytes.NewReader(make([]byte, updateBytes)) }

func (f *fixture) waitForEmptyMemory() {
	f.Helper()
	require.WaitUntil(f.T, testTimeout, "no body is in memory", func() bool {
		return f.server.tasks.(fakeTaskSet).memory.GetUsedBytes() == 0
	})
}

func TestBodiesArriveIntactInExactSizeBuffers(t *testing.T) {
	content := make([]byte, updateBytes)
	_, err := rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, err)
	coordinator := &fakeCoordinator{upload: func(request api.UploadRequest) (api.Receipt, error) {
		return api.Receipt{Duplicate: bytes.Equal(request.Body, content), Epoch: uint64(cap(request.Body))}, nil
	}}
	// The smaller budget has no room, so its bodies pass through a file.
	for _, budgetBytes := range []int64{100 * updateBytes, updateBytes / 2} {
		runOverEachProtocol(t, coordinator, func(options *Options) { options.Limits.MaxBufferedBytes = budgetBytes }, func(f *fixture) {
			if receipt := f.requireReceipt(f.sendRequest(uploadTarget, bytes.NewReader(content))); !receipt.Duplicate ||
				receipt.Epoch != updateBytes {
				f.Errorf("equal = %t, capacity = %d", receipt.Duplicate, receipt.Epoch)
			}
			f.waitForEmptyMemory()
			if !f.requireReceipt(f.sendRequest(uploadTarget, io.MultiReader(bytes.NewReader(content)))).Duplicate {
				f.Error("a body of unknown length was altered")
			}
			f.waitForEmptyMemory()
		})
	}
}

func TestBodyLimit(t *testing.T) {
	runOverEachProtocol(t, &fakeCoordinator{}, nil, func(f *fixture) {
		for _, wrap := range []func(...io.Reader) io.Reader{io.MultiReader, func(readers ...io.Reader) io.Reader { return readers[0] }} {
			f.requireReceipt(f.sendRequest(uploadTarget, wrap(bytes.NewReader(make([]byte, maxTestBodyBytes)))))
			f.requireCode(f.sendRequest(uploadTarget, wrap(bytes.NewReader(make([]byte, maxTestBodyBytes+1)))), api.CodeBodyTooLarge)
		}
	})
}

func TestTruncatedBody(t *testing.T) {
	f := startServer(t, &fakeCoordinator{}, nil)
	connection := f.openConnection().startUpload("alice", updateBytes, updateBytes-1, "")
	require.NoError(t, connection.CloseWrite())
	f.requireCode(connection.readReply(), api.CodeTruncatedBody)
	f.waitForEmptyMemory()
}

func setShortTimeout(options *Options) {
	options.Limits.TransferTimeout.Duration, options.Limits.MinBytesPerSecond = time.Second, 1<<40
}

func TestStalledBodyTimesOut(t *testing.T) {
	t.Parallel()
	runOverEachProtocol(t, &fakeCoordinator{}, setShortTimeout, func(f *fixture) {
		reader, writer := io.Pipe()
		defer writer.Close()
		f.requireCode(f.sendRequest(uploadTarget, reader), api.CodeBodyTimeout)
		f.waitForEmptyMemory()
	})
}

func TestTransferTimeoutDoesNotLimitTheCoordinator(t *testing.T) {
	t.Parallel()
	runOverEachProtocol(t, &fakeCoordinator{upload: func(api.UploadRequest) (api.Receipt, error) {
		time.Sleep(1500 * time.Millisecond)
		return api.Receipt{}, nil
	}}, setShortTimeout, func(f *fixture) { f.requireReceipt(f.sendRequest(uploadTarget, newUpdateBody())) })
}

func TestLargestTransferTimeoutRefusesNoBody(t *testing.T) {
	runOverEachProtocol(t, &fakeCoordinator{upload: func(api.UploadRequest) (api.Receipt, error) { return api.Receipt{}, nil }},
		func(options *Options) { options.Limits.TransferTimeout.Duration = math.MaxInt64 },
		func(f *fixture) { f.requireReceipt(f.sendRequest(uploadTarget, newUpdateBody())) })
}

type slowFlushCoordinator struct{ fakeCoordinator }

func (*slowFlushCoordinator) Flush(ctx context.Context, _ api.FlushRequest) (api.FlushReply, error) {
	time.Sleep(1500 * time.Millisecond)
	return api.FlushReply{}, ctx.Err()
}

func TestTransferTimeoutDoesNotEndRequestWithoutBody(t *testing.T) {
	t.Parallel()
	runOverEachProtocol(t, &slowFlushCoordinator{}, setShortTimeout, func(f *fixture) {
		r := f.sendRequest("POST /v1/flush", nil)
		require.True(f.T, r.getCode() == "", "the flush failed: %s", r.body)
	})
}

func TestRefusalReachesAClientThatReadsAfterWriting(t *testing.T) {
	f := startServer(t, &fakeCoordinator{}, nil)
	connection := f.openConnection().startUpload(refusedClientID, 4*maxTestBodyBytes, 4*maxTestBodyBytes, "")
	f.requireCode(connection.readReply(), api.CodeOverloaded)
	f.requireReceipt(connection.startUpload("alice", 10, 10, "").readReply())
}

func TestRefusalPrecedesTheBody(t *testing.T) {
	t.Parallel()
	f := startServer(t, &fakeCoordinator{}, setShortTimeout)
	for _, header := range []string{"", "Expect: 100-continue\r\n"} {
		connection := f.openConnection().startUpload(refusedClientID, 1000, 0, header)
		f.requireCode(connection.readReply(), api.CodeOverloaded)
		// If the connection stayed open, a late body would be parsed as a request.
		connection.requireClosed()
	}
}

func TestStalledUploadsOfManyClientsDoNotFillBudget(t *testing.T) {
	t.Parallel()
	const budgetBytes, stalledCount = 8 * updateBytes, 100
	f := startServer(t, &fakeCoordinator{}, func(options *Options) { options.Limits.MaxBufferedBytes = budgetBytes })
	var stalled []*rawConnection
	for index := range stalledCount {
		stalled = append(stalled, f.openConnection().startUpload(fmt.Sprint(index), updateBytes, copyBufferBytes+index*1000, ""))
		f.requireReceipt(f.sendRequest(uploadTarget, newUpdateBody()))
	}
	f.waitForEmptyMemory()
	for index, connection := range stalled {
		require.Value(connection.Write(make([]byte, updateBytes-copyBufferBytes-index*1000)))
		f.requireReceipt(connection.readReply())
	}
	f.waitForEmptyMemory()
}

// newBlockingCoordinator returns a coordinator whose uploads of clientID wait until release is closed.
func newBlockingCoordinator(clientID string) (coordinator *fakeCoordinator, entered, release chan struct{}) {
	entered, release = make(chan struct{}), make(chan struct{})
	return &fakeCoordinator{upload: func(request api.UploadRequest) (api.Receipt, error) {
		if request.ClientID == clientID {
			entered <- struct{}{}
			<-release
		}
		return api.Receipt{}, nil
	}}, entered, release
}

func TestConcurrencyLimitAffectsOnlyItsClient(t *testing.T) {
	t.Parallel()
	coordinator, entered, release := newBlockingCoordinator("busy")
	f := startServer(t, coordinator, func(options *Options) { options.Limits.ClientConcurrency = 1 })
	first := f.openConnection().startUpload("busy", 1, 1, "")
	<-entered
	f.requireCode(f.sendRequest("PUT /v1/clients/busy/updates/1", newUpdateBody()), api.CodeRateLimited)
	f.requireReceipt(f.sendRequest(uploadTarget, newUpdateBody()))
	close(release)
	f.requireReceipt(first.readReply())
	first.startUpload("busy", 1, 1, "")
	<-entered
	f.requireReceipt(first.readReply())
}

func TestRateLimitAffectsOnlyItsClient(t *testing.T) {
	t.Parallel()
	const burst = 5
	f := startServer(t, &fakeCoordinator{}, func(options *Options) {
		options.Limits.ClientRequestBurst, options.Limits.ClientRequestsPerSecond = burst, 0.001
	})
	for range burst {
		f.requireReceipt(f.sendRequest(uploadTarget, newUpdateBody()))
	}
	refusal := f.sendRequest(uploadTarget, newUpdateBody())
	f.requireCode(refusal, api.CodeRateLimited)
	if refusal.header.Get("Retry-After") == "" {
		t.Error("the 429 has no Retry-After")
	}
	f.requireReceipt(f.sendRequest("PUT /v1/clients/bob/updates/1", newUpdateBody()))
}

func TestDelayedRefusalReleasesTheHTTP2Window(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, start := bytes.NewReader(make([]byte, updateBytes)), time.Now()
		request := httptest.NewRequest(http.MethodPut, "/", body)
		request.ProtoMajor = 2
		newExchange(httptest.NewRecorder(), request, nil).delayRefusal()
		if body.Len() != 0 || time.Since(start) != rateLimitDelay {
			t.Fatalf("%d bytes are unread after %s", body.Len(), time.Since(start))
		}
	})
}

func TestConnectionLimitClosesTheLeastRecentlyActive(t *testing.T) {
	f := startServer(t, &fakeCoordinator{}, func(options *Options) { options.Limits.MaxConnections = 2 })
	active, idle := f.openConnection(), f.openConnection()
	f.requireReceipt(idle.startUpload("idle", 1, 1, "").readReply())
	f.requireReceipt(active.startUpload("active", 1, 1, "").readReply())
	if status := f.sendRequest("GET /healthz", nil).status; status != http.StatusOK {
		t.Fatalf("a new connection got status %d", status)
	}
	idle.requireClosed()
	f.requireReceipt(active.startUpload("active", 1, 1, "").readReply())
}

func TestSaturatedNodeRefusesOnlyCheckInsBeforeAuthentication(t *testing.T) {
	verifier, _ := createTokens(t)
	coordinator := &fakeCoordinator{}
	f := startServer(t, coordinator, func(options *Options) { options.Verifier = verifier })
	f.requireCode(f.sendRequest("POST /v1/clients/a/checkins", nil), api.CodeUnauthenticated)
	coordinator.isSaturated.Store(true)
	f.requireCode(f.sendRequest("POST /v1/clients/a/checkins", nil), api.CodeOverloaded)
	f.requireCode(f.sendRequest(uploadTarget, nil), api.CodeUnauthenticated)
}
