package main

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
)

var (
	errCancelled  = errors.New("the client was cancelled")
	errNullResult = errors.New("the pointer for the result is NULL")
)

// callbackError is the message that a callback has returned.
type callbackError struct{ error }

// runCallback calls a C function, whose arguments are valid until it returns. A callback that has noticed a cancellation
// may have stopped early, so its result never counts after one.
func runCallback(ctx context.Context, call func(*arena) *C.char) error {
	if ctx.Err() != nil {
		return errCancelled
	}
	var a arena
	defer a.free()
	message := call(&a)
	if ctx.Err() != nil {
		return errCancelled
	}
	if message != nil {
		return callbackError{errors.New(C.GoString(message))}
	}
	return nil
}

func convertError(err error) *C.acfl_error {
	if err == nil {
		return nil
	}
	a := new(arena)
	result := C.acfl_error{
		kind: C.ACFL_ERROR_FAILED, message: a.convertString(err.Error()), code: a.convertString(""),
		is_upload_pending: C.bool(errors.Is(err, client.ErrUploadPending)),
	}
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		result.kind, result.code = C.ACFL_ERROR_REFUSED, a.convertString(string(problem.Code))
		result.next_upload_seconds = C.uint64_t(problem.NextUploadSeconds)
	}
	if errors.Is(err, errCancelled) {
		result.kind = C.ACFL_ERROR_CANCELLED
	} else if _, isCallback := errors.AsType[callbackError](err); isCallback {
		result.kind = C.ACFL_ERROR_CALLBACK
	}
	return publishResult(a, result)
}

// returnResult sets *destination to the result of compute, which may return both a result and an error.
func returnResult[Result any](destination *Result, compute func() (Result, error)) *C.acfl_error {
	if destination == nil {
		return convertError(errNullResult)
	}
	result, err := compute()
	*destination = result
	return convertError(err)
}
