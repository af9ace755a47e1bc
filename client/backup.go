package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/backupframe"
)

// ErrBackupInterrupted is wrapped by the error of a backup whose node or connection has failed. Another call can succeed.
var ErrBackupInterrupted = errors.New("the backup was interrupted")

// Backup streams a consistent backup to w, and verifies its checksums and its end. After an error, w holds an incomplete one.
func (a *Admin) Backup(ctx context.Context, w io.Writer) error {
	return a.streamBackup(ctx, a.newRequest(http.MethodGet, "/v1/backup", ""), nil, w)
}

// BackupIncrementally is Backup without the chunks whose SHA-256 digests are concatenated in knownDigests. Restore refuses such a backup.
func (a *Admin) BackupIncrementally(ctx context.Context, knownDigests []byte, w io.Writer) error {
	return a.streamBackup(ctx, a.newRequest(http.MethodPost, "/v1/backup", binaryContentType), bytes.NewReader(knownDigests), w)
}

// RecordVerifiedBackup resets the metric acfl_backup_age_seconds. Call it once the stored backup was read back and verified.
func (a *Admin) RecordVerifiedBackup(ctx context.Context, verified api.VerifiedBackup) (err error) {
	r := a.newRequest(http.MethodPut, "/v1/backup/verified", jsonContentType)
	if r.body, err = json.Marshal(verified); err != nil {
		return err
	}
	return a.sender.sendRequest(ctx, r)
}

func (a *Admin) streamBackup(ctx context.Context, r request, body io.Reader, w io.Writer) error {
	output := &errorRecordingWriter{writer: w}
	r.affinity = new(atomic.Pointer[endpoint])
	r.readReply = func(reply *http.Response) error {
		err := backupframe.VerifyStream(io.TeeReader(reply.Body, output))
		return cmp.Or(output.err, err)
	}
	err := a.sender.sendOnce(ctx, r, body)
	if err == nil || output.err != nil || ctx.Err() != nil {
		return err
	}
	failure := classifyFailure(err)
	_, isProblem := errors.AsType[*api.Problem](err)
	// Any other node would repeat the problem of one that is ready, such as a stalled epoch.
	if failure.isPermanent || failure.isMisconfigured || isProblem && a.sender.pool.isReady(r.affinity.Load()) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrBackupInterrupted, err)
}

// errorRecordingWriter keeps the first error of writer, which io.TeeReader reports as a read error.
type errorRecordingWriter struct {
	writer io.Writer
	err    error
}

func (w *errorRecordingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.writer.Write(data)
	w.err = cmp.Or(w.err, err)
	return byteCount, err
}

// Restore streams backup into a task that does not exist yet.
func (a *Admin) Restore(ctx context.Context, backup io.Reader) (api.Event, error) {
	return a.sendBackup(ctx, "/v1/restore", backup)
}

// Replace is Restore that also accepts a live task with the backup's model. It removes that task's updates since the backup.
func (a *Admin) Replace(ctx context.Context, backup io.Reader) (api.Event, error) {
	return a.sendBackup(ctx, "/v1/restore?"+api.ReplaceParameter+"=true", backup)
}

func (a *Admin) sendBackup(ctx context.Context, path string, backup io.Reader) (event api.Event, err error) {
	r := a.newRequest(http.MethodPost, path, binaryContentType)
	r.readReply = decodeJSONInto(&event)
	// net/http closes a body that is an io.Closer, but backup belongs to the caller.
	err = a.sender.sendOnce(ctx, r, io.NopCloser(backup))
	return event, err
}
