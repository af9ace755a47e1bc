package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// Source writes a backup to output, with only the digest of each chunk in knownDigests.
type Source func(ctx context.Context, knownDigests blob.Manifest, output io.Writer) error

// Result describes a run that has completed.
type Result struct {
	Summary
	WrittenByteCount int64 `json:"written_byte_count"`
	// DamagedObjectCount counts what the run has found missing or changed in earlier runs. It does not depend on those.
	DamagedObjectCount int64 `json:"damaged_object_count"`
	// AllSeries are the task's own series, and those of the other tasks whose backups have replaced it.
	AllSeries []Series `json:"-"`
}

// writer carries out one run.
type writer struct {
	Repository
	manifest  manifest
	allSeries []Series
	// reusable has the objects that the marker pins, and intactBytes the sizes of those that were read and verified.
	reusable    map[blob.Digest]objectName
	intactBytes map[blob.Digest]int64
	isListed    map[blob.Digest]bool

	writtenByteCount, damagedObjectCount atomic.Int64
}

// WriteBackup adds a backup, which is complete only once each of its objects has been read from the store and verified.
// If source fails, the result has only WrittenByteCount, and the next run reuses the chunks.
// keepCount is that of the Prune that will follow, or 0.
func (r Repository) WriteBackup(ctx context.Context, source Source, keepCount int) (Result, error) {
	w := &writer{
		Repository: r, reusable: map[blob.Digest]objectName{}, intactBytes: map[blob.Digest]int64{}, isListed: map[blob.Digest]bool{},
	}
	chunks, err := w.startRun(ctx)
	if err != nil {
		return Result{}, err
	}
	knownDigests, err := w.verifyChunks(ctx, chunks)
	if err != nil {
		return Result{}, err
	}
	w.manifest.Time, w.manifest.KeepCount = time.Now(), &keepCount
	if err := w.copyBackup(ctx, source, knownDigests); err != nil {
		return Result{WrittenByteCount: w.writtenByteCount.Load()}, err
	}
	if err := w.writeManifest(ctx, w.manifest.ID+manifestSuffix, w.manifest); err != nil {
		return Result{}, err
	}
	if _, err = w.Store.Get(ctx, w.getRunKey(w.manifest.ID+markerSuffix)); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("run %s was pruned by a concurrent command", w.manifest.ID)
	}
	return Result{w.manifest.Summary, w.writtenByteCount.Load(), w.damagedObjectCount.Load(), w.allSeries}, err
}

// createID returns an ID above those of runs, whatever the clocks of their writers.
func createID(runs []run) string {
	now := time.Now().UTC()
	if len(runs) > 0 {
		last, err := time.Parse(idTimeLayout, runs[len(runs)-1].id[:len(idTimeLayout)])
		if next := last.Add(time.Second); err == nil && next.After(now) {
			now = next
		}
	}
	return fmt.Sprintf("%s-%08x", now.Format(idTimeLayout), rand.Uint32())
}

// startRun writes the marker, with the objects of the last complete run and those that later runs have written.
// It returns those of them that can be chunks.
func (w *writer) startRun(ctx context.Context) (chunks []objectName, _ error) {
	runs, err := w.listRuns(ctx)
	if err != nil {
		return nil, err
	}
	stored, err := w.listObjects(ctx)
	if err != nil {
		return nil, err
	}
	w.manifest.Task, w.manifest.ID = w.Task, createID(runs)
	pins, marker := map[string]manifest{}, manifest{}
	for _, run := range slices.Backward(runs) {
		var m manifest
		if !run.hasMarker {
			continue
		} else if !run.hasManifest {
			m.Chunks = slices.DeleteFunc(slices.Clone(stored), func(name objectName) bool { return name.getWriter() != run.id })
		} else if m, err = w.readManifest(ctx, run.id+manifestSuffix); errors.Is(err, ErrDamaged) {
			w.damagedObjectCount.Add(1)
			continue
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		pins[run.id], marker.Chunks = m, append(marker.Chunks, m.listObjects()...)
		if run.hasManifest {
			break
		}
	}
	if err := w.writeManifest(ctx, w.manifest.ID+markerSuffix, marker); err != nil {
		return nil, err
	}
	if runs, err = w.listRuns(ctx); err != nil {
		return nil, err
	}
	for _, run := range slices.DeleteFunc(runs, func(listed run) bool { return !listed.hasMarker }) {
		m := pins[run.id]
		for _, name := range m.listObjects() {
			if digest, isValid := name.parseDigest(); isValid {
				w.reusable[digest] = cmp.Or(w.reusable[digest], name)
			}
		}
		chunks = append(chunks, m.Chunks...)
	}
	return slices.DeleteFunc(chunks, func(name objectName) bool {
		digest, isValid := name.parseDigest()
		return !isValid || w.reusable[digest] != name
	}), nil
}

// verifyChunks returns the digests of the intact ones of chunks.
func (w *writer) verifyChunks(ctx context.Context, chunks []objectName) (digests blob.Manifest, _ error) {
	objects := make([]struct {
		isIntact  bool
		byteCount int
	}, len(chunks))
	err := visitInParallel(ctx, chunks, func(ctx context.Context, index int, name objectName) error {
		data, err := w.readObject(ctx, name)
		if errors.Is(err, ErrDamaged) {
			w.damagedObjectCount.Add(1)
			return nil
		}
		objects[index].isIntact, objects[index].byteCount = true, len(data)
		return err
	})
	for index, name := range chunks {
		if digest, _ := name.parseDigest(); objects[index].isIntact {
			w.intactBytes[digest], digests = int64(objects[index].byteCount), append(digests, digest[:]...)
		}
	}
	return digests, err
}

func (w *writer) copyBackup(ctx context.Context, source Source, knownDigests blob.Manifest) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 + parallelObjectCount)
	input, output := io.Pipe()
	// Each end of the pipe fails only after the group has recorded the first error.
	context.AfterFunc(ctx, func() { output.CloseWithError(context.Cause(ctx)) })
	group.Go(func() error {
		if err := source(ctx, knownDigests, output); err != nil {
			return err
		}
		return output.Close()
	})
	group.Go(func() error {
		return w.splitRecords(input, func(data []byte) objectName { return w.addObject(ctx, group, data) })
	})
	return group.Wait()
}

// splitRecords fills the manifest from the stream input.
func (w *writer) splitRecords(input io.Reader, addObject func([]byte) objectName) error {
	frames, err := backupframe.NewReader(input)
	if err != nil {
		return err
	}
	m := &w.manifest
	m.StreamVersion = frames.GetVersion()
	var entries []byte
	for {
		var record backuppb.Record
		var encoded []byte
		err := frames.ReadFrame(func(data []byte) error {
			encoded = data
			return proto.Unmarshal(data, &record)
		})
		if err != nil {
			return err
		}
		if len(entries) >= blob.ChunkBytes || len(entries) > 0 && record.GetState() != nil {
			m.Entries, entries = append(m.Entries, addObject(entries)), nil
		}
		switch kind := record.Kind.(type) {
		case *backuppb.Record_Blob:
			m.Chunks = append(m.Chunks, addObject(kind.Blob))
		case *backuppb.Record_OmittedDigest:
			var digest blob.Digest
			copy(digest[:], kind.OmittedDigest)
			byteCount, isIntact := w.intactBytes[digest]
			if !isIntact {
				return fmt.Errorf("the cluster omitted chunk %x, which the destination lacks", kind.OmittedDigest)
			}
			m.Chunks, m.ByteCount, w.isListed[digest] = append(m.Chunks, w.reusable[digest]), m.ByteCount+byteCount, true
		case *backuppb.Record_State:
			m.Series = Series{TaskID: kind.State.Task.GetId(), OriginID: kind.State.Task.GetOriginId()}
			w.allSeries = []Series{m.Series}
			for _, continued := range kind.State.Task.GetContinuedSeries() {
				w.allSeries = append(w.allSeries, Series{TaskID: continued.TaskId, OriginID: continued.OriginId})
			}
			m.Version = kind.State.Catalog.GetVersion()
			m.State = []objectName{addObject(protowire.AppendBytes(nil, encoded))}
			return w.checkState(kind.State)
		default:
			entries = protowire.AppendBytes(entries, encoded)
		}
	}
}

// checkState fails unless state is of the expected task, and the manifest has every chunk that state refers to.
func (w *writer) checkState(state *ledgerpb.CreateTask) error {
	if state.Task == nil || state.Catalog == nil {
		return fmt.Errorf("%w: the last record has no task or no catalog", backupframe.ErrInvalid)
	}
	if name := cmp.Or(state.Task.Name, api.DefaultTaskName); name != w.Task {
		return fmt.Errorf("the backup is of task %q, expected %q", name, w.Task)
	}
	for _, digest := range catalog.ListDigests(&ledger.View{Control: &ledgerpb.Control{Task: state.Task}, Catalog: state.Catalog}) {
		if !w.isListed[digest] {
			return fmt.Errorf("%w: its catalog refers to chunk %s, which it lacks", backupframe.ErrInvalid, digest)
		}
	}
	return nil
}

// addObject has group store data, unless the store has it.
// A damaged object is written again under its name, which also repairs the earlier backups.
func (w *writer) addObject(ctx context.Context, group *errgroup.Group, data []byte) objectName {
	digest := blob.ComputeDigest(data)
	name, isReusable := w.reusable[digest]
	if !isReusable {
		name = objectName(w.manifest.ID + "/" + digest.String())
	}
	w.manifest.ByteCount, w.isListed[digest] = w.manifest.ByteCount+int64(len(data)), true
	group.Go(func() error {
		if isReusable {
			if _, err := w.readObject(ctx, name); !errors.Is(err, ErrDamaged) {
				return err
			}
		}
		w.writtenByteCount.Add(int64(len(data)))
		return putVerified(ctx, w.Store, w.getObjectKey(name), data)
	})
	return name
}
