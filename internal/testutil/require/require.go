// Package require has the assertions that the tests share. Each stops the test if it fails.
package require

import (
	"errors"
	"strings"
	"time"
)

// TestingT is the part of testing.TB that rapid.T shares.
type TestingT interface {
	Helper()
	Fatal(arguments ...any)
	Fatalf(format string, arguments ...any)
}

// NoError requires that err is nil.
func NoError(t TestingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ErrorIs requires that err wraps expected.
func ErrorIs(t TestingT, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// ErrorContains requires an error whose text contains expected.
func ErrorContains(t TestingT, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

// Value returns value, and panics if err is not nil. It takes no TestingT, so that a call's two results can be its arguments.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// WaitUntil polls condition, and requires that it holds within timeout.
func WaitUntil(t TestingT, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// True requires condition. format and arguments describe its failure.
func True(t TestingT, condition bool, format string, arguments ...any) {
	t.Helper()
	if !condition {
		t.Fatalf(format, arguments...)
	}
}
