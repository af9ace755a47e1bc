package api

import (
	"fmt"
	"net/http"
)

// Code is the stable identifier of an error in a problem document.
type Code string

// The error codes. docs/api.md lists what a client does on each.
const (
	CodeInvalidRequest      Code = "invalid_request"
	CodeMalformedBody       Code = "malformed_body"
	CodeTruncatedBody       Code = "truncated_body"
	CodeUnauthenticated     Code = "unauthenticated"
	CodeForbidden           Code = "forbidden"
	CodeClientBlocked       Code = "client_blocked"
	CodeInvalidTicket       Code = "invalid_ticket"
	CodeNotFound            Code = "not_found"
	CodeTaskNotFound        Code = "task_not_found"
	CodeGroupNotFound       Code = "group_not_found"
	CodeModelNotFound       Code = "model_not_found"
	CodeReceiptNotFound     Code = "receipt_not_found"
	CodeMethodNotAllowed    Code = "method_not_allowed"
	CodeBodyTimeout         Code = "body_timeout"
	CodeTaskMismatch        Code = "task_mismatch"
	CodeTaskConflict        Code = "task_conflict"
	CodeOffsetMismatch      Code = "offset_mismatch"
	CodeSequenceConflict    Code = "sequence_conflict"
	CodeSequenceSuperseded  Code = "sequence_superseded"
	CodeOperationRejected   Code = "operation_rejected"
	CodeWindowExhausted     Code = "window_exhausted"
	CodeTicketExpired       Code = "ticket_expired"
	CodeTaskEnded           Code = "task_ended"
	CodePreconditionFailed  Code = "precondition_failed"
	CodeBodyTooLarge        Code = "body_too_large"
	CodeMissingTensor       Code = "missing_tensor"
	CodeUnknownTensor       Code = "unknown_tensor"
	CodeShapeMismatch       Code = "shape_mismatch"
	CodeUnsupportedDType    Code = "unsupported_dtype"
	CodeNaNValue            Code = "nan_value"
	CodeInfiniteValue       Code = "infinite_value"
	CodeValueTooLarge       Code = "value_too_large"
	CodeInvalidExampleCount Code = "invalid_example_count"
	CodeInvalidMetadata     Code = "invalid_metadata"
	CodeInvalidSettings     Code = "invalid_settings"
	CodeRateLimited         Code = "rate_limited"
	CodeInternal            Code = "internal"
	CodeOverloaded          Code = "overloaded"
	CodeUnavailable         Code = "unavailable"
	// CodeOutcomeUnknown and CodeInternal are the only codes after which the request may have taken effect.
	CodeOutcomeUnknown Code = "outcome_unknown"
)

// StatusByCode maps every error code to its HTTP status.
var StatusByCode = map[Code]int{
	CodeInvalidRequest:      http.StatusBadRequest,
	CodeMalformedBody:       http.StatusBadRequest,
	CodeTruncatedBody:       http.StatusBadRequest,
	CodeUnauthenticated:     http.StatusUnauthorized,
	CodeForbidden:           http.StatusForbidden,
	CodeClientBlocked:       http.StatusForbidden,
	CodeInvalidTicket:       http.StatusForbidden,
	CodeNotFound:            http.StatusNotFound,
	CodeTaskNotFound:        http.StatusNotFound,
	CodeGroupNotFound:       http.StatusNotFound,
	CodeModelNotFound:       http.StatusNotFound,
	CodeReceiptNotFound:     http.StatusNotFound,
	CodeMethodNotAllowed:    http.StatusMethodNotAllowed,
	CodeBodyTimeout:         http.StatusRequestTimeout,
	CodeTaskMismatch:        http.StatusConflict,
	CodeTaskConflict:        http.StatusConflict,
	CodeOffsetMismatch:      http.StatusConflict,
	CodeSequenceConflict:    http.StatusConflict,
	CodeSequenceSuperseded:  http.StatusConflict,
	CodeOperationRejected:   http.StatusConflict,
	CodeWindowExhausted:     http.StatusConflict,
	CodeTicketExpired:       http.StatusGone,
	CodeTaskEnded:           http.StatusGone,
	CodePreconditionFailed:  http.StatusPreconditionFailed,
	CodeBodyTooLarge:        http.StatusRequestEntityTooLarge,
	CodeMissingTensor:       http.StatusUnprocessableEntity,
	CodeUnknownTensor:       http.StatusUnprocessableEntity,
	CodeShapeMismatch:       http.StatusUnprocessableEntity,
	CodeUnsupportedDType:    http.StatusUnprocessableEntity,
	CodeNaNValue:            http.StatusUnprocessableEntity,
	CodeInfiniteValue:       http.StatusUnprocessableEntity,
	CodeValueTooLarge:       http.StatusUnprocessableEntity,
	CodeInvalidExampleCount: http.StatusUnprocessableEntity,
	CodeInvalidMetadata:     http.StatusUnprocessableEntity,
	CodeInvalidSettings:     http.StatusUnprocessableEntity,
	CodeRateLimited:         http.StatusTooManyRequests,
	CodeInternal:            http.StatusInternalServerError,
	CodeOverloaded:          http.StatusServiceUnavailable,
	CodeUnavailable:         http.StatusServiceUnavailable,
	CodeOutcomeUnknown:      http.StatusServiceUnavailable,
}

// Problem is an RFC 9457 problem document. Its Detail is shown to the caller.
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// NextUploadSeconds is as HeaderNextUpload. A client does not retry a request whose refusal has it.
	NextUploadSeconds uint64 `json:"next_upload_s,omitempty"`
	// RequestID is the request_id of the node's log. Traceparent repeats that header of the request.
	RequestID   string `json:"request_id,omitempty"`
	Traceparent string `json:"traceparent,omitempty"`
}

// NewProblem returns the problem for code, with a formatted detail message.
func NewProblem(code Code, format string, arguments ...any) *Problem {
	status := StatusByCode[code]
	return &Problem{
		Title:  http.StatusText(status),
		Status: status,
		Code:   code,
		Detail: fmt.Sprintf(format, arguments...),
	}
}

func (p *Problem) Error() string {
	if p.RequestID != "" {
		return fmt.Sprintf("%s: %s (request ID %s)", p.Code, p.Detail, p.RequestID)
	}
	return string(p.Code) + ": " + p.Detail
}
