package client

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// maxReplyBytes fits the largest reference: a task, plus buckets and weights.
	maxReplyBytes   = task.MaxTaskBytes + 16*task.MaxParameterCount
	maxProblemBytes = 64 << 10
	// incompleteHeaderBody is the reply of net/http when its header timeout expires within a line. That timeout
	// starts when the node accepts the connection, so it also affects one that waited unused in the pool.
	incompleteHeaderBody = "400 Bad Request"
)

// replyReader consumes a 2xx reply, or the 416 of a Range.
type replyReader func(*http.Response) error

// permanentError marks a local failure that a retry cannot fix.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// statusError is a reply other than 2xx. cause is an *api.Problem if the cluster, and not a proxy, sent it.
type statusError struct {
	status     int
	retryAfter time.Duration
	cause      error
	// uploadOffset is the value of api.HeaderUploadOffset.
	uploadOffset string
	// isTruncatedInTransit is set if the node received only a part of a complete request.
	isTruncatedInTransit bool
}

func (e *statusError) Error() string { return e.cause.Error() }
func (e *statusError) Unwrap() error { return e.cause }

// HasCode reports whether err wraps an *api.Problem with the given code.
func HasCode(err error, code api.Code) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Code == code
}

type failureClass struct {
	isPermanent bool
	// isMisconfigured is set if no retry on the same node can succeed. Another node may still serve.
	isMisconfigured bool
	retryAfter      time.Duration
	// downTime is positive if the failure is specific to the node.
	downTime time.Duration
}

func classifyFailure(err error) failureClass {
	reply, isReply := errors.AsType[*statusError](err)
	if !isReply {
		_, isLocal := errors.AsType[permanentError](err)
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return failureClass{
			isPermanent: isLocal, isMisconfigured: isUntrusted || errors.Is(err, http.ErrSchemeMismatch), downTime: minDownTime,
		}
	}
	switch {
	case convertRefusal(err).Deferral != "":
		return failureClass{isPermanent: true}
	case reply.status == http.StatusTooManyRequests, reply.status == http.StatusRequestTimeout,
		HasCode(err, api.CodeOverloaded), reply.isTruncatedInTransit:
		return failureClass{retryAfter: reply.retryAfter}
	case reply.status >= http.StatusInternalServerError:
		return failureClass{retryAfter: reply.retryAfter, downTime: max(reply.retryAfter, minDownTime)}
	}
	return failureClass{isPermanent: true}
}

// canBeTokenFailure reports whether err can be specific to the request's TokenFunc or its result.
func canBeTokenFailure(err error) bool {
	_, isLocal := errors.AsType[permanentError](err)
	reply, isReply := errors.AsType[*statusError](err)
	return isLocal || isReply && (reply.status == http.StatusUnauthorized || reply.status == http.StatusForbidden)
}

// isDefiniteRefusal reports whether the cluster permanently refused an update. A refusal of the token or the URL
// is not definite, nor is one from a cluster that awaits its restore. Of a proxy's refusals only 413 is,
// because it applies to these bytes, which would otherwise block the outbox.
func isDefiniteRefusal(err error) bool {
	reply, isReply := errors.AsType[*statusError](err)
	if !isReply || !classifyFailure(reply).isPermanent {
		return false
	}
	problem, isProblem := errors.AsType[*api.Problem](reply)
	if !isProblem {
		return reply.status == http.StatusRequestEntityTooLarge
	}
	return !slices.Contains([]api.Code{
		api.CodeUnauthenticated, api.CodeForbidden, api.CodeNotFound, api.CodeMethodNotAllowed, api.CodeTaskNotFound,
		api.CodeRateLimited, api.CodeOverloaded, api.CodeOffsetMismatch,
	}, problem.Code)
}

// isTransientProxyReply reports whether err is a reply without a problem document, other than a definite refusal.
func isTransientProxyReply(err error) bool {
	_, isReply := errors.AsType[*statusError](err)
	_, isProblem := errors.AsType[*api.Problem](err)
	return isReply && !isProblem && !isDefiniteRefusal(err)
}

func readStatusError(reply *http.Response, requestBody []byte) error {
	result := &statusError{status: reply.StatusCode, retryAfter: parseRetryAfter(reply.Header.Get("Retry-After"))}
	result.uploadOffset = reply.Header.Get(api.HeaderUploadOffset)
	body, _ := io.ReadAll(io.LimitReader(reply.Body, maxProblemBytes)) // The status suffices if the body is cut off.
	var problem api.Problem
	// A gateway can send problem documents too, so only a code of the API identifies a node's.
	if json.Unmarshal(body, &problem) == nil && api.StatusByCode[problem.Code] == reply.StatusCode && problem.Status == reply.StatusCode {
		result.cause = &problem
		if problem.Code == api.CodeTruncatedBody {
			_, err := tensor.Parse(requestBody)
			result.isTruncatedInTransit = err == nil || json.Valid(requestBody)
		}
	} else {
		result.cause = fmt.Errorf("unexpected reply %s: %.200q", reply.Status, body)
		result.isTruncatedInTransit = string(body) == incompleteHeaderBody
	}
	return result
}

// parseRetryAfter accepts both forms of RFC 9110, since a proxy may send a date.
func parseRetryAfter(text string) time.Duration {
	if seconds, err := strconv.ParseUint(text, 10, 31); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(text); err == nil {
		return max(time.Until(date), 0)
	}
	return 0
}

func readBody(reply *http.Response) ([]byte, error) {
	var body partialBody
	err := body.readReply(reply, maxReplyBytes)
	return body.data, err
}

func decodeJSONInto(destination any) replyReader {
	return func(reply *http.Response) error {
		body, err := readBody(reply)
		if err != nil {
			return err
		}
		return json.Unmarshal(body, destination)
	}
}
