// Package backup writes a consistent copy of a running cluster, and restores it into an empty one.
//
// A backup pairs the catalog of one epoch with the client records of the updates in it (ledger/backup.go).
package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// A record of entries becomes one Raft entry at a restore; these keep it to a few hundred kilobytes.
const (
	maxClientsPerRecord = 4096
	maxEventsPerRecord  = 16
	maxSamplesPerRecord = 4096
)

// readAheadChunkCount covers the latency of a chunk on loaded links, which is several tenths of a second.
const readAheadChunkCount = 16

// captureTimeout bounds the wait for one publication, which can stall until an operator acts.
const captureTimeout = 4 * time.Minute

// ErrCaptureTimeout is returned by Write, before the first byte of output, after captureTimeout.
var ErrCaptureTimeout = fmt.Errorf("the backup needs a new epoch, but none was published for %v", captureTimeout)

// waitForStall returns ErrCaptureTimeout once no epoch has been published for captureTimeout, or the cause of ctx.
func waitForStall(ctx context.Context, replica *replicated.Ledger) error {
	for {
		waitContext, cancel := context.WithTimeoutCause(ctx, captureTimeout, ErrCaptureTimeout)
		_, err := replica.WaitForVersion(waitContext, replica.GetView().Catalog.GetVersion()+1)
		cause := context.Cause(waitContext)
		if cancel(); err != nil {
			return cmp.Or(cause, err)
		}
	}
}

// Write writes the backup of retention, with only the digest of each chunk in knownDigests.
// It can fail with replicated.ErrSealMissed before the first byte of output.
func Write(
	ctx context.Context, replica *replicated.Ledger, retention *replicated.Retention, store *catalog.Store, knownDigests []blob.Digest, output io.Writer,
) (err error) {
	startTime := getCountedTime(retention.PreviousView, time.Now())
	captureContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(waitForStall(captureContext, replica)) }()
	atSeal, view, err := retention.WaitForBackup(captureContext)
	if err != nil {
		return cmp.Or(context.Cause(captureContext), err)
	}
	closeSnapshot := sync.OnceValue(atSeal.Close)
	defer func() { err = errors.Join(err, closeSnapshot()) }()
	writer, err := newFrameWriter(output, view.Control.FormatVersion)
	if err != nil {
		return err
	}
	state, err := writeClients(writer, view, view.FindRetention(retention.ID), atSeal)
	// An open snapshot keeps every client record that is overwritten.
	if err := errors.Join(err, closeSnapshot()); err != nil {
		return err
	}
	published := *view
	published.Catalog, view = state.Catalog, &published
	if err := writeHistory(ctx, writer, view, replica); err != nil {
		return err
	}
	if err := writeChunks(ctx, writer, store, view, knownDigests); err != nil {
		return err
	}
	if view.IsPrivate() {
		if state, err = encodePrivateState(state, startTime); err != nil {
			return err
		}
	}
	return writer.writeRecord(&backuppb.Record{Kind: &backuppb.Record_State{State: state}})
}

// entryWriter groups clients and events into records.
type entryWriter struct {
	writer  *frameWriter
	entries *ledgerpb.Import
	err     error
}

func (w *entryWriter) flushIfFull() bool {
	if len(w.entries.Clients) >= maxClientsPerRecord || len(w.entries.Events) >= maxEventsPerRecord ||
		len(w.entries.Samples) >= maxSamplesPerRecord {
		w.err = w.flushEntries()
	}
	return w.err == nil
}

func (w *entryWriter) flushEntries() error {
	if w.err != nil {
		return w.err
	}
	defer w.entries.Reset()
	return w.writer.writeRecord(&backuppb.Record{Kind: &backuppb.Record_Entries{Entries: w.entries}})
}

// writeClients returns the state that the backup ends with.
func writeClients(writer *frameWriter, view *ledger.View, retention *ledgerpb.Retention, atSeal kv.Reader) (*ledgerpb.CreateTask, error) {
	w := &entryWriter{writer: writer, entries: &ledgerpb.Import{}}
	now := time.Now()
	state, err := view.ScanBackup(retention, atSeal, func(entry *ledgerpb.ClientEntry) bool {
		// A migrated block can lack its time. With an upper bound, a restore recognizes an unblock that follows the backup.
		if client := entry.Client; client.Blocked && client.BlockChangeUnixMilliseconds == 0 {
			client.BlockChangeUnixMilliseconds = now.UnixMilli()
		}
		w.entries.Clients = append(w.entries.Clients, entry)
		return w.flushIfFull()
	})
	return state, errors.Join(err, w.flushEntries())
}

// writeHistory writes the events and the samples of the groups.
func writeHistory(ctx context.Context, writer *frameWriter, view *ledger.View, replica *replicated.Ledger) error {
	snapshot, err := replica.ReadSnapshot(ctx)
	if err != nil {
		return err
	}
	w := &entryWriter{writer: writer, entries: &ledgerpb.Import{}}
	err = view.ScanEvents(snapshot, 0, func(event *ledgerpb.Event) bool {
		w.entries.Events = append(w.entries.Events, event)
		return w.flushIfFull()
	})
	samplesErr := view.ScanSamples(snapshot, func(sample *ledgerpb.GroupSample) bool {
		w.entries.Samples = append(w.entries.Samples, sample)
		return w.flushIfFull()
	})
	return errors.Join(err, samplesErr, w.flushEntries(), snapshot.Close())
}

// writeChunks writes the chunks in the order of their digests.
func writeChunks(ctx context.Context, writer *frameWriter, store *catalog.Store, view *ledger.View, knownDigests []blob.Digest) error {
	digests := catalog.ListDigests(view)
	slices.SortFunc(digests, func(left, right blob.Digest) int { return bytes.Compare(left[:], right[:]) })
	digests = slices.Compact(digests)
	for _, digest := range blob.Intersect(digests, knownDigests) {
		if err := writer.writeRecord(&backuppb.Record{Kind: &backuppb.Record_OmittedDigest{OmittedDigest: digest[:]}}); err != nil {
			return err
		}
	}
	return writeUnknownChunks(ctx, writer, store, blob.Subtract(digests, knownDigests))
}

// writeUnknownChunks keeps readAheadChunkCount reads in flight, so that neither a slow voter nor the output leaves the links idle.
func writeUnknownChunks(ctx context.Context, writer *frameWriter, store *catalog.Store, digests []blob.Digest) error {
	type result struct {
		chunk []byte
		err   error
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []chan result
	for len(digests)+len(pending) > 0 {
		for ; len(digests) > 0 && len(pending) < readAheadChunkCount; digests = digests[1:] {
			digest, outcome := digests[0], make(chan result, 1)
			pending = append(pending, outcome)
			reads.Go(func() {
				chunk, err := store.StreamChunk(ctx, digest)
				outcome <- result{chunk, err}
			})
		}
		read := <-pending[0]
		if pending = pending[1:]; read.err != nil {
			// The status of the reply is already sent, so only the stream can name the cause.
			return errors.Join(read.err, writer.frames.WriteFailure(read.err))
		}
		if err := writer.writeRecord(&backuppb.Record{Kind: &backuppb.Record_Blob{Blob: read.chunk}}); err != nil {
			return err
		}
	}
	return nil
}
