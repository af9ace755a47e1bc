package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The Go runtime polls with sleeps of 3 and 20 µs, and in a virtual machine every wake-up is expensive.
// A higher timer slack makes them rarer. See journal/flush-interval.md.
const (
	kernelTimerSlack = 50 * time.Microsecond
	nodeTimerSlack   = 2 * time.Millisecond
)

// Only init is certain to run on the main thread, which holds the parent-death signal, and before a signal can be caught.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		_ = raiseTimerSlack() // A failure costs only CPU time.
	}
}

// raiseTimerSlack executes the program again with nodeTimerSlack, unless it already has another slack than the
// kernel's default. Only that reaches the threads which the runtime starts before main. It returns if it changes nothing.
func raiseTimerSlack() error {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil || time.Duration(slack) != kernelTimerSlack {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0); err != nil {
		return err
	}
	return unix.Exec(executable, os.Args, os.Environ())
}
