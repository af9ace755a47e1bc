// Package repository keeps the backups of tasks in an object store, where they share their unchanged chunks.
//
//	TASK/backups/ID.marker     written first: the objects of earlier runs that run ID may reuse
//	TASK/backups/ID.manifest   written last: the objects of its backup
//	TASK/objects/ID/SHA256     a chunk, or a batch of records, that run ID has written
//
// IDs rise with the start of a run. A run is live while its marker exists, and complete if it also has a manifest.
// A complete run pins the objects of its manifest. Any other live run pins those of its marker, and those that it has written.
//
// There is no lock and no timeout, so a run can stall or crash at any step, and any number can overlap:
//
//  1. A marker is written once, and deleted only if keepCount later runs are complete.
//  2. A run reuses an object only if the run that pins it was still live after its own marker was written.
//  3. An object's name contains its writer. With rule 2, an object without a pin never gets one again, and can be deleted at any time.
//
// Names of only a digest would break rule 3: a delayed deletion could remove an object that a later run has written again.
package repository

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/objectstore"
)

const (
	formatVersion  = 1
	markerSuffix   = ".marker"
	manifestSuffix = ".manifest"
	idTimeLayout   = "20060102T150405Z"
	// parallelObjectCount bounds the requests to the store, and with them the memory.
	parallelObjectCount = 8
)

var idPattern = regexp.MustCompile(`[0-9]{8}T[0-9]{6}Z-[0-9a-f]{8}`)

// ErrDamaged is wrapped by the error for an object or a manifest that is missing or has changed.
var ErrDamaged = errors.New("damaged backup")

// Repository holds the backups of the task with the name Task.
type Repository struct {
	Store objectstore.Store
	Task  string
}

// Summary describes a complete backup.
type Summary struct {
	Task string `json:"task"`
	ID   string `json:"id"`
	// Time precedes the request to the cluster.
	Time      time.Time `json:"time"`
	TaskID    string    `json:"task_id"`
	Version   uint64    `json:"version"`
	ByteCount int64     `json:"byte_count"`
}

// manifest is stored as JSON in gzip, which adds a checksum. A marker has only FormatVersion and Chunks.
type manifest struct {
	FormatVersion int `json:"format_version"`
	Summary       `json:"summary,omitzero"`
	// StreamVersion is that of the backup's header.
	StreamVersion uint32 `json:"stream_version,omitzero"`
	// A restore reads the objects in this order. An object of Entries or State has records, each after its length as a varint.
	Entries []objectName `json:"entries,omitempty"`
	Chunks  []objectName `json:"chunks,omitempty"`
	State   []objectName `json:"state,omitempty"`
}

func (m *manifest) listObjects() []objectName { return slices.Concat(m.Entries, m.Chunks, m.State) }

// objectName is "ID/SHA256".
type objectName string

func (n objectName) getWriter() string { return path.Dir(string(n)) }

// parseDigest fails for the temporary object of an interrupted write.
func (n objectName) parseDigest() (digest blob.Digest, isValid bool) {
	decoded, err := hex.DecodeString(path.Base(string(n)))
	return digest, copy(digest[:], decoded) == len(digest) && err == nil
}

func (r Repository) getRunKey(name string) string        { return r.Task + "/backups/" + name }
func (r Repository) getObjectKey(name objectName) string { return r.Task + "/objects/" + string(name) }

// run is a live run.
type run struct {
	id         string
	isComplete bool
}

// listRuns returns the live runs, oldest first, and all keys of their directory.
func (r Repository) listRuns(ctx context.Context) (runs []run, keys []string, _ error) {
	keys, err := r.Store.List(ctx, r.getRunKey(""))
	slices.Sort(keys)
	for _, key := range keys {
		if id := idPattern.FindString(path.Base(key)); id != "" && key == r.getRunKey(id+markerSuffix) {
			_, isComplete := slices.BinarySearch(keys, r.getRunKey(id+manifestSuffix))
			runs = append(runs, run{id, isComplete})
		}
	}
	return runs, keys, err
}

// ListBackupIDs returns the IDs of the complete backups, oldest first.
func (r Repository) ListBackupIDs(ctx context.Context) (ids []string, _ error) {
	runs, _, err := r.listRuns(ctx)
	for _, run := range runs {
		if run.isComplete {
			ids = append(ids, run.id)
		}
	}
	return ids, err
}

// ListTasks returns the names of the tasks for which store has a complete run.
func ListTasks(ctx context.Context, store objectstore.Store) (tasks []string, _ error) {
	keys, err := store.List(ctx, "")
	for _, key := range keys {
		task, _, _ := strings.Cut(key, "/")
		if key == (Repository{Task: task}).getRunKey(idPattern.FindString(path.Base(key))+manifestSuffix) {
			tasks = append(tasks, task)
		}
	}
	slices.Sort(tasks)
	return slices.Compact(tasks), err
}

// listObjects omits the keys that no run has written.
func (r Repository) listObjects(ctx context.Context) (names []objectName, _ error) {
	keys, err := r.Store.List(ctx, r.getObjectKey(""))
	for _, key := range keys {
		if name := objectName(strings.TrimPrefix(key, r.getObjectKey(""))); idPattern.FindString(name.getWriter()) == name.getWriter() {
			names = append(names, name)
		}
	}
	return names, err
}

func (r Repository) writeManifest(ctx context.Context, name string, m manifest) error {
	m.FormatVersion = formatVersion
	var encoded bytes.Buffer
	writer := gzip.NewWriter(&encoded)
	if err := errors.Join(json.NewEncoder(writer).Encode(m), writer.Close()); err != nil {
		return err
	}
	return r.putVerified(ctx, r.getRunKey(name), encoded.Bytes())
}

func (r Repository) readManifest(ctx context.Context, name string) (m manifest, _ error) {
	key := r.getRunKey(name)
	data, err := r.Store.Get(ctx, key)
	if err != nil {
		return m, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(reader)
	}
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	if err != nil {
		return m, fmt.Errorf("%w: %s: %w", ErrDamaged, key, err)
	}
	if m.FormatVersion != formatVersion {
		return m, fmt.Errorf("%s has format_version %d, but this release reads %d", key, m.FormatVersion, formatVersion)
	}
	return m, nil
}

// putVerified writes an object, and reads it back.
func (r Repository) putVerified(ctx context.Context, key string, data []byte) error {
	if err := r.Store.Put(ctx, key, data); err != nil {
		return err
	}
	stored, err := r.Store.Get(ctx, key)
	if err == nil && !bytes.Equal(stored, data) {
		err = fmt.Errorf("%w: %s differs from the bytes that were written", ErrDamaged, key)
	}
	return err
}

func (r Repository) readObject(ctx context.Context, name objectName) ([]byte, error) {
	data, err := r.Store.Get(ctx, r.getObjectKey(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if digest, _ := name.parseDigest(); err == nil && blob.ComputeDigest(data) != digest {
		return nil, fmt.Errorf("%w: %s does not have the SHA-256 of its name", ErrDamaged, r.getObjectKey(name))
	}
	return data, err
}

// visitInParallel stops at the first error.
func visitInParallel[Item any](ctx context.Context, items []Item, visit func(ctx context.Context, index int, item Item) error) error {
	return syncutil.RunInParallel(ctx, len(items), parallelObjectCount, func(ctx context.Context, index int) error {
		return visit(ctx, index, items[index])
	})
}
