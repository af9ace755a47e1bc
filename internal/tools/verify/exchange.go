package verify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	requestTimeout = 10 * time.Second
	maxReplyBytes  = 1 << 28
	// A request with no reply after hedgeDelay is also sent elsewhere. One that failed is
	// resent after minRetryDelay, without waiting for its Retry-After, so that the gaps between
	// acknowledgments measure the cluster and not the client. Both delays double up to maxDelayFactor times.
	hedgeDelay     = time.Second
	minRetryDelay  = 50 * time.Millisecond
	maxDelayFactor = 16
	// maxAttemptsPerEndpoint keeps the retries after a fault from saturating this machine's network link,
	// where they would delay each other into further retries. Waiting for it counts as latency.
	maxAttemptsPerEndpoint = 32
	// smallBodyFactor raises that limit for i8 bodies, which are under a third of the size.
	smallBodyFactor = 3
)

type request struct {
	kind         RequestKind
	method, path string
	// token defaults to the admin token.
	token string
	// encoding defaults to that of the load.
	encoding api.Encoding
	header   http.Header
	body     requestBody
	// isSuperseded reports whether the client has started a later upload. It is nil for other requests.
	isSuperseded func() bool
	// isResumable is set for an upload whose path has its digest, and whose body has one part.
	isResumable bool
}

// reply is a successful reply.
type reply struct {
	Interval
	endpointIndex int
	header        http.Header
	body          []byte
}

func (r *Run) buildRequest(ctx context.Context, endpointIndex int, q request) (*http.Request, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, q.method, r.options.Endpoints[endpointIndex]+q.path, nil)
	if err != nil {
		return nil, err
	}
	for _, part := range q.body {
		httpRequest.ContentLength += int64(len(part))
	}
	if httpRequest.ContentLength > 0 {
		parts := net.Buffers(slices.Clone(q.body))
		httpRequest.Body = io.NopCloser(&parts)
	}
	if q.header != nil {
		httpRequest.Header = q.header.Clone()
	}
	if q.kind == RequestCheckIn || q.kind == RequestModel {
		httpRequest.Header.Set(api.HeaderEncoding, string(cmp.Or(q.encoding, r.options.Encoding)))
	}
	if token := cmp.Or(q.token, r.options.AdminToken); token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
	return httpRequest, nil
}

// sendRequest makes one request and follows its redirects. It records a refusal and returns it as an *api.Problem, with its header.
func (r *Run) sendRequest(ctx context.Context, endpointIndex int, q request) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	httpRequest, err := r.buildRequest(ctx, endpointIndex, q)
	if err != nil {
		return reply{}, err
	}
	startTime, start := time.Now(), r.logicalClock.Add(1)
	response, err := r.options.HTTPClient.Do(httpRequest)
	if err != nil {
		if !errors.Is(err, context.Canceled) {
			r.endpoints[endpointIndex].isReady.Store(false)
			r.recordSecond(func(second *secondSamples) { second.errorCount++ })
		}
		return reply{}, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxReplyBytes)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(response.Body, maxReplyBytes)); err != nil {
		return reply{}, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return reply{header: response.Header}, r.recordRefusal(q, response, body.Bytes(), time.Since(startTime))
	}
	return reply{Interval{start, r.logicalClock.Add(1)}, endpointIndex, response.Header, body.Bytes()}, nil
}

func (r *Run) recordRefusal(q request, response *http.Response, body []byte, latency time.Duration) error {
	const maxRefusalClasses = 1000
	problem := &api.Problem{}
	if err := json.Unmarshal(body, problem); err != nil {
		problem.Detail = fmt.Sprintf("reply is not a problem document: %.100q", body)
	}
	if problem.Code == api.CodeSequenceSuperseded && q.isSuperseded != nil && q.isSuperseded() ||
		problem.Code == api.CodeOffsetMismatch && q.isResumable {
		return problem
	}
	retryAfter, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	refusal := Refusal{Request: q.kind, Status: response.StatusCode, Code: problem.Code, HasRetryAfter: retryAfter >= 1}
	r.recordHistory(func(history *History) {
		if !refusal.isPermitted() && len(history.Refusals) < maxRefusalClasses {
			refusal.Detail = problem.Detail
		}
		history.Refusals[refusal]++
	})
	if q.kind == RequestCheckIn || q.kind == RequestUpload {
		r.recordSecond(func(second *secondSamples) { second.refusalLatencies = append(second.refusalLatencies, latency) })
	}
	return problem
}

// sendJSON makes one admin request, and decodes the reply into result. A nil payload gives a GET.
func (r *Run) sendJSON(ctx context.Context, endpointIndex int, path string, payload, result any) (reply, error) {
	q := request{kind: RequestAdmin, method: http.MethodGet, path: path}
	if payload != nil {
		body, err := json.Marshal(payload)
		if err != nil {
			return reply{}, err
		}
		q.method, q.body = http.MethodPost, requestBody{body}
	}
	if _, isOperation := payload.(api.Operation); isOperation {
		q.kind = RequestOperation
	}
	received, err := r.sendRequest(ctx, endpointIndex, q)
	if err != nil {
		return reply{}, err
	}
	return received, json.Unmarshal(received.body, result)
}

// describeModel returns the Read of a reply that holds a model. The checkers reject the zeros of a missing header.
func (p reply) describeModel() Read {
	read := Read{
		Interval:      p.Interval,
		EndpointIndex: p.endpointIndex,
		Version:       p.parseHeader(api.HeaderVersion),
		Group:         p.parseHeader(api.HeaderGroup),
		BodyDigest:    xxh3.Hash(p.body),
	}
	if p.header.Get(api.HeaderModelGroup) != "" {
		read.Substitute = new(p.parseHeader(api.HeaderModelGroup))
	}
	return read
}

func (p reply) parseHeader(name string) uint64 {
	value, _ := strconv.ParseUint(p.header.Get(name), 10, 64)
	return value
}

// endpointState is what a load balancer knows of an endpoint.
type endpointState struct {
	isReady      atomic.Bool
	attemptCount atomic.Int32
}

// chooseReadyEndpoint returns the least busy endpoint whose readiness probe passes, or a random one if none does.
func (r *Run) chooseReadyEndpoint() int {
	const unreadyCost = math.MaxInt32
	getCost := func(index int) int32 {
		if !r.endpoints[index].isReady.Load() {
			return unreadyCost
		}
		return r.endpoints[index].attemptCount.Load()
	}
	return slices.MinFunc(rand.Perm(len(r.endpoints)), func(a, b int) int { return cmp.Compare(getCost(a), getCost(b)) })
}

// startAttempt runs attempt in the background, unless the endpoint has its limit of attempts in progress.
func (r *Run) startAttempt(endpointIndex int, attempt func()) bool {
	count := &r.endpoints[endpointIndex].attemptCount
	limit := int32(maxAttemptsPerEndpoint)
	if r.options.Encoding != api.EncodingF32 {
		limit *= smallBodyFactor
	}
	if count.Add(1) > limit {
		count.Add(-1)
		return false
	}
	r.attempts.Go(func() {
		defer count.Add(-1)
		attempt()
	})
	return true
}

// retryUntilSuccess makes rounds of attempts until one succeeds or ctx ends, and returns that one's result.
// A round goes to one ready endpoint, and to countCopies(round) others whether ready or not.
// The remaining attempts run on, so that their replies are recorded too.
func retryUntilSuccess[Result any](ctx context.Context, r *Run, countCopies func(round int) int,
	attempt func(endpointIndex int) (Result, error),
) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	var last outcome
	for round, factor := 0, time.Duration(1); ctx.Err() == nil; round, factor = round+1, min(2*factor, maxDelayFactor) {
		attemptAt := func(endpointIndex int) bool {
			return r.startAttempt(endpointIndex, func() {
				result, err := attempt(endpointIndex)
				select {
				case outcomes <- outcome{result, err}:
				case <-ctx.Done():
				}
			})
		}
		first := r.chooseReadyEndpoint()
		for !attemptAt(first) && syncutil.Sleep(ctx, minRetryDelay) {
			first = r.chooseReadyEndpoint()
		}
		others := slices.DeleteFunc(rand.Perm(len(r.endpoints)), func(index int) bool { return index == first })
		for _, endpointIndex := range others[:min(countCopies(round), len(others))] {
			attemptAt(endpointIndex)
		}
		roundStart := time.Now()
		nextRound := time.NewTimer(factor * hedgeDelay)
		for isWaiting := true; isWaiting; {
			select {
			case last = <-outcomes:
				if last.err == nil {
					return last.result, nil
				}
				nextRound.Reset(time.Until(roundStart.Add(factor * minRetryDelay)))
			case <-nextRound.C:
				isWaiting = false
			case <-ctx.Done():
				isWaiting = false
			}
		}
	}
	return last.result, errors.Join(ctx.Err(), last.err)
}

func countNoCopies(int) int { return 0 }
