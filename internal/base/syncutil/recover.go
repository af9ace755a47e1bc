package syncutil

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrPanic is wrapped by the error that RecoverPanic makes of a panic.
var ErrPanic = errors.New("panic")

// RecoverPanic, if it is deferred, turns a panic of its caller into *err, with the stack.
// It suits a computation that has no effect until it succeeds.
func RecoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("%w: %v\n%s", ErrPanic, value, debug.Stack())
	}
}
