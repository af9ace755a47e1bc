package coordinator

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/storage/backup"
	"github.com/acfl/acfl/internal/storage/blob"
)

// WriteBackup writes a backup that holds every update acknowledged before the call.
func (c *Coordinator) WriteBackup(ctx context.Context, output io.Writer) error {
	return c.WriteIncrementalBackup(ctx, nil, output)
}

// WriteIncrementalBackup is WriteBackup with only the digest of each chunk in knownDigests.
func (c *Coordinator) WriteIncrementalBackup(ctx context.Context, knownDigests []blob.Digest, output io.Writer) error {
	if _, err := c.readTaskView(ctx); err != nil {
		return err
	}
	err := c.attemptBackup(ctx, knownDigests, output)
	for errors.Is(err, replicated.ErrSealMissed) {
		err = c.attemptBackup(ctx, knownDigests, output)
	}
	if errors.Is(err, backup.ErrCaptureTimeout) {
		return api.NewProblem(api.CodeUnavailable, "%v; the node's alarms are %q", err, c.GetStatus().Alarms)
	}
	return err
}

func (c *Coordinator) attemptBackup(ctx context.Context, knownDigests []blob.Digest, output io.Writer) error {
	retention, err := c.addRetention(ctx, true)
	if errors.Is(err, ledger.ErrRejected) && c.Epochs.EvictRetentions(ctx) == nil {
		retention, err = c.addRetention(ctx, true)
	}
	if errors.Is(err, ledger.ErrRejected) {
		return api.NewProblem(api.CodeOverloaded, "task %q already has %d backups in progress", c.TaskName, ledger.MaxBackupCount)
	} else if err != nil {
		return err
	}
	defer retention.Close(ctx)
	return backup.Write(ctx, c.Ledger, retention, c.Catalog, knownDigests, output)
}

// RecordVerifiedBackup sets the start of acfl_backup_age_seconds.
func (c *Coordinator) RecordVerifiedBackup(ctx context.Context, verified api.VerifiedBackup) error {
	startMilliseconds := float64(c.Now().UnixMilli()) - 1000*verified.AgeSeconds
	if verified.AgeSeconds < 0 || startMilliseconds < 1 {
		return api.NewProblem(api.CodeInvalidRequest, "age_seconds is %v, expected the time since the backup began", verified.AgeSeconds)
	}
	if _, err := c.readTaskView(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	_, err := c.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_RecordBackup{RecordBackup: int64(startMilliseconds)}})
	return err
}

// getBackupAgeSeconds returns +Inf if the task has no verified backup.
func (c *Coordinator) getBackupAgeSeconds() float64 {
	if start := c.Ledger.GetView().Control.VerifiedBackupUnixMilliseconds; start != 0 {
		return c.Now().Sub(time.UnixMilli(start)).Seconds()
	}
	return math.Inf(1)
}

func (c *Coordinator) addRetention(ctx context.Context, isBackup bool) (*replicated.Retention, error) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	return c.Ledger.AddRetention(ctx, c.NodeID, isBackup)
}
