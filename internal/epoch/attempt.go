package epoch

import (
	"time"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// persistentFailureDuration is how long a part of an epoch is retried before the epoch is published without it.
const persistentFailureDuration = 10 * time.Second

// attemptState is what one attempt at an epoch passes to the next.
type attemptState struct {
	// count includes the running attempt.
	count       int
	stepTimeout time.Duration
	// wasInterrupted is set once the link monitor has ended an attempt. It ends no further one, so unsteady links cannot prevent publication.
	wasInterrupted bool
	stepFailures   failureTimer
	edits          editFailures
}

// failureTimer tells a persistent failure from a transient one.
type failureTimer struct {
	firstTime    time.Time
	isPersistent bool
}

func (f *failureTimer) recordFailure() {
	if f.firstTime.IsZero() {
		f.firstTime = time.Now()
	}
	f.isPersistent = time.Since(f.firstTime) >= persistentFailureDuration
}

// editFailures decides which operations are rejected because they keep their epoch from being published.
type editFailures struct {
	failureTimer
	// causes is keyed by operation ID.
	causes map[string]error
}

// recordCause records an attempt that failed with cause, for which any of operations may be responsible.
func (f *editFailures) recordCause(cause error, operations ...*ledgerpb.Operation) {
	if f.recordFailure(); !f.isPersistent {
		return
	}
	if f.causes == nil {
		f.causes = map[string]error{}
	}
	for _, operation := range operations {
		f.causes[string(operation.Id)] = cause
	}
}
