package verify

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
)

// maxUploadStall exceeds the time after which a node moves a body from its memory to its disk.
const maxUploadStall = 4 * time.Second

// interruptUpload sends a random prefix of the body of q, stalls, and closes the connection. It returns the resumable form of q.
func (r *Run) interruptUpload(q request) request {
	body := slices.Concat(q.body...)
	q.path, q.body = fmt.Sprintf("%s?%s=%x", q.path, api.DigestParameter, sha256.Sum256(body)), requestBody{body}
	q.isResumable = true
	ctx, cancel := context.WithTimeout(r.runContext, requestTimeout)
	defer cancel()
	interrupted, err := r.buildRequest(ctx, r.chooseReadyEndpoint(), q)
	if err != nil {
		return q
	}
	stall := stallingReader{ctx, rand.N(maxUploadStall)}
	interrupted.Body = io.NopCloser(io.MultiReader(io.LimitReader(interrupted.Body, rand.Int64N(int64(len(body)))), stall))
	// An incomplete body has no effect, whatever the reply.
	if response, err := r.options.HTTPClient.Do(interrupted); err == nil {
		response.Body.Close()
	}
	return q
}

// stallingReader fails after its delay.
type stallingReader struct {
	ctx   context.Context
	delay time.Duration
}

func (s stallingReader) Read([]byte) (int, error) {
	syncutil.Sleep(s.ctx, s.delay)
	return 0, errors.New("the load interrupts this upload")
}

// sendUpload makes one attempt. If q is resumable, it asks for the offset and sends the rest.
func (r *Run) sendUpload(endpointIndex int, q request) (reply, error) {
	if !q.isResumable {
		return r.sendRequest(r.runContext, endpointIndex, q)
	}
	sendRest := func(offset uint64) (reply, error) {
		rest := q
		if offset > 0 {
			rest.method, rest.header, rest.body = http.MethodPost, q.header.Clone(), requestBody{q.body[0][offset:]}
			rest.header.Set(api.HeaderUploadOffset, strconv.FormatUint(offset, 10))
			rest.header.Set("Content-Type", "application/partial-upload")
		}
		return r.sendRequest(r.runContext, endpointIndex, rest)
	}
	length := uint64(len(q.body[0]))
	received, err := sendRest(length)
	if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Code != api.CodeOffsetMismatch {
		return received, err
	}
	offset := min(received.parseHeader(api.HeaderUploadOffset), length)
	if received, err = sendRest(offset); err == nil && offset > 0 {
		r.recordHistory(func(history *History) { history.ResumedUploadCount++ })
	}
	return received, err
}

// countResumptions leaves the resumed updates to the other checks, which treat them like any other.
func countResumptions(history *History, result *CheckResult) {
	result.ObservationCount = history.ResumedUploadCount
}
