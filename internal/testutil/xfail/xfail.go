// Package xfail marks the assertion that shows a known issue of README.md as an expected failure:
//
//	require.NoError(xfail.Mark(t), err)
//
// Replacing xfail.Mark(t) with t makes the test a regression test.
package xfail

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// Mark returns the argument for the last assertion of t. If that assertion fails, t ends as skipped, and if it holds,
// t fails. Every other assertion of t fails it as usual, so a broken set-up is not taken for the known issue.
func Mark(t testing.TB) require.TestingT {
	t.Helper()
	assertion := &markedAssertion{TB: t}
	t.Cleanup(func() {
		t.Helper()
		if !assertion.hasFailed && !t.Failed() {
			t.Error("an assertion that is expected to fail holds; remove xfail.Mark, and the test's entry in the known issues of README.md")
		}
	})
	return assertion
}

type markedAssertion struct {
	testing.TB
	hasFailed bool
}

func (a *markedAssertion) Fatal(arguments ...any) {
	a.Helper()
	a.Fatalf("%s", fmt.Sprint(arguments...))
}

func (a *markedAssertion) Fatalf(format string, arguments ...any) {
	a.Helper()
	a.hasFailed = true
	a.Skipf("expected failure: "+format, arguments...)
}
