package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

const progressInterval = 5 * time.Second

// showProgress prints each change of the cluster's progress to the standard error, until stop is called.
func (call operatorCall) showProgress() (stop func()) {
	ctx, cancel := context.WithCancel(call.ctx)
	var printing sync.WaitGroup
	printing.Go(func() {
		for lastProgress := ""; syncutil.Sleep(ctx, progressInterval); {
			// The command itself reports a cluster that does not answer.
			if status, err := call.admin.GetStatus(ctx); err == nil && status.Progress != "" && status.Progress != lastProgress {
				lastProgress = status.Progress
				fmt.Fprintf(call.command.ErrOrStderr(), "Waiting at version %d; %s\n", status.Version, status.Progress)
			}
		}
	})
	return func() {
		cancel()
		printing.Wait()
	}
}
