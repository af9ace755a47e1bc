// Package repository keeps the backups of tasks in an object store, where they share their unchanged chunks.
//
//	TASK/backups/ID.marker     written first: the objects of earlier runs that run ID may reuse
//	TASK/backups/ID.manifest   written last: the objects of its backup
//	TASK/objects/ID/SHA256     a chunk, or a batch of records, that run ID has written
//	acfl.inventory             what the last command found in the cluster and in the store (inventory.go)
//
// Every other key is ignored, and never deleted.
//
// IDs rise with the start of a run. A run is live while its marker exists, and complete if it also has a manifest.
// A manifest pins its objects. A live run without one pins those of its marker, and those that it has written.
// A manifest without a marker is a backup if its objects exist. It remains of a lost marker, an interrupted deletion or FreeSpace.
//
// There is no lock and no timeout, so a run can stall or crash at any step, and any number can overlap:
//
//  1. A marker is written once, and that of a complete run is deleted only if keepCount later runs of its series are complete.
//  2. A run reuses an object only if the run that pins it was still live after its own marker was written.
//  3. An object's name contains its writer. With rule 2, no live run ever needs an object that was without a pin,
//     so that can be deleted at any time.
//
// Names of only a digest would break rule 3: a delayed deletion could remove an object that a later run has written again.
package repository

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/acfl/acfl/api"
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

const idExpression = `[0-9]{8}T[0-9]{6}Z-[0-9a-f]{8}`

// These also match the temporary object of an interrupted write.
var (
	runNamePattern    = regexp.MustCompile(`^(?:(` + idExpression + `)\.(?:marker|manifest)|\.(` + idExpression + `)\.(?:marker|manifest)\.[0-9]+)$`)
	objectNamePattern = regexp.MustCompile(`^` + idExpression + `/(?:[0-9a-f]{64}|\.[0-9a-f]{64}\.[0-9]+)$`)
)

// ErrDamaged is wrapped by the error for an object or a manifest that is missing or has changed.
var ErrDamaged = errors.New("damaged backup")

// ErrNotStored is wrapped by the error of a write that the store did not accept, as when it is full.
var ErrNotStored = errors.New("cannot store")

// Repository holds the backups of the task with the name Task.
type Repository struct {
	Store objectstore.Store
	Task  string
}

// Series is the identity of a task in its backups.
type Series = api.BackupSeries

// Summary describes a complete backup.
type Summary struct {
	Task string `json:"task"`
	ID   string `json:"id"`
	// Time precedes the request to the cluster.
	Time time.Time `json:"time"`
	Series
	Version   uint64 `json:"version"`
	ByteCount int64  `json:"byte_count"`
}

// manifest is also the type of a marker, which has only FormatVersion and Chunks.
type manifest struct {
	FormatVersion int `json:"format_version"`
	Summary       `json:"summary,omitzero"`
	// StreamVersion is that of the backup's header.
	StreamVersion uint32 `json:"stream_version,omitzero"`
	// KeepCount announces the deletions that follow the run, or is 0 if none does. Release 0.4.0 deleted without it.
	KeepCount *int `json:"keep_count,omitempty"`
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

// run has the keys that carry one ID.
type run struct {
	id                     string
	hasMarker, hasManifest bool
	keys                   []string
}

// listRuns returns the runs, oldest first.
func (r Repository) listRuns(ctx context.Context) ([]run, error) {
	keys, err := r.Store.List(ctx, r.getRunKey(""))
	runs := map[string]run{}
	for _, key := range keys {
		if match := runNamePattern.FindStringSubmatch(strings.TrimPrefix(key, r.getRunKey(""))); match != nil {
			id := cmp.Or(match[1], match[2])
			known := runs[id]
			runs[id] = run{
				id: id, keys: append(known.keys, key),
				hasMarker:   known.hasMarker || key == r.getRunKey(id+markerSuffix),
				hasManifest: known.hasManifest || key == r.getRunKey(id+manifestSuffix),
			}
		}
	}
	return slices.SortedFunc(maps.Values(runs), func(left, right run) int { return cmp.Compare(left.id, right.id) }), err
}

// ListBackupIDs returns the IDs of the backups, oldest first.
func (r Repository) ListBackupIDs(ctx context.Context) ([]string, error) {
	runs, err := r.listRuns(ctx)
	if err != nil {
		return nil, err
	}
	return r.selectBackupIDs(ctx, runs)
}

func (r Repository) selectBackupIDs(ctx context.Context, runs []run) (ids []string, _ error) {
	listObjects := sync.OnceValues(func() ([]objectName, error) { return r.listObjects(ctx) })
	for _, run := range runs {
		if run.hasManifest && !run.hasMarker {
			// A run that was pruned can still write its manifest.
			m, err := r.readManifest(ctx, run.id+manifestSuffix)
			if isUnusable(err) {
				continue
			}
			stored, listErr := listObjects()
			if err := cmp.Or(err, listErr); err != nil {
				return nil, err
			}
			run.hasManifest = !slices.ContainsFunc(m.listObjects(), func(name objectName) bool {
				_, exists := slices.BinarySearch(stored, name)
				return !exists
			})
		}
		if run.hasManifest {
			ids = append(ids, run.id)
		}
	}
	return ids, nil
}

// isUnusable reports whether err is that of a damaged or deleted manifest or object.
func isUnusable(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) }

// listObjects returns the sorted names of the objects that runs have written.
func (r Repository) listObjects(ctx context.Context) (names []objectName, _ error) {
	keys, err := r.Store.List(ctx, r.getObjectKey(""))
	for _, key := range keys {
		if name := objectName(strings.TrimPrefix(key, r.getObjectKey(""))); objectNamePattern.MatchString(string(name)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

func (r Repository) writeManifest(ctx context.Context, name string, m manifest) error {
	m.FormatVersion = formatVersion
	return writeDocument(ctx, r.Store, r.getRunKey(name), m)
}

func (r Repository) readManifest(ctx context.Context, name string) (m manifest, _ error) {
	err := readDocument(ctx, r.Store, r.getRunKey(name), &m, &m.FormatVersion)
	// Prune deletes the run of a damaged manifest, whatever its series, so one truncated reply must not count.
	if errors.Is(err, ErrDamaged) {
		err = readDocument(ctx, r.Store, r.getRunKey(name), &m, &m.FormatVersion)
	}
	return m, err
}

// writeDocument stores document as JSON in gzip, which adds a checksum.
func writeDocument(ctx context.Context, store objectstore.Store, key string, document any) error {
	var encoded bytes.Buffer
	writer := gzip.NewWriter(&encoded)
	if err := errors.Join(json.NewEncoder(writer).Encode(document), writer.Close()); err != nil {
		return err
	}
	return putVerified(ctx, store, key, encoded.Bytes())
}

// readDocument decodes the object with key into document, which has the field version.
func readDocument(ctx context.Context, store objectstore.Store, key string, document any, version *int) error {
	data, err := store.Get(ctx, key)
	if err != nil {
		return err
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(reader)
	}
	if err == nil {
		err = json.Unmarshal(data, document)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, key, err)
	}
	if *version != formatVersion {
		return fmt.Errorf("%s has format_version %d, but this release reads %d", key, *version, formatVersion)
	}
	return nil
}

// putVerified writes an object, and reads it back.
func putVerified(ctx context.Context, store objectstore.Store, key string, data []byte) error {
	if err := store.Put(ctx, key, data); err != nil {
		return fmt.Errorf("%w %s: %w", ErrNotStored, key, err)
	}
	stored, err := store.Get(ctx, key)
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
