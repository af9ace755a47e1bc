package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/testutil/require"
)

// memoryStore calls intercept, if set, before each operation.
type memoryStore struct {
	mutex     *sync.Mutex
	objects   map[string][]byte
	intercept func(operation, key string) error
}

func newMemoryStore() memoryStore {
	return memoryStore{mutex: &sync.Mutex{}, objects: map[string][]byte{}}
}

func (s memoryStore) runOperation(operation, key string, run func() error) error {
	if s.intercept != nil {
		if err := s.intercept(operation, key); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return run()
}

func (s memoryStore) Put(_ context.Context, key string, data []byte) error {
	return s.runOperation("put", key, func() error { s.objects[key] = slices.Clone(data); return nil })
}

func (s memoryStore) Delete(_ context.Context, key string) error {
	return s.runOperation("delete", key, func() error { delete(s.objects, key); return nil })
}

func (s memoryStore) Get(_ context.Context, key string) (data []byte, _ error) {
	err := s.runOperation("get", key, func() error {
		if data = s.objects[key]; data == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	return data, err
}

func (s memoryStore) List(_ context.Context, prefix string) (keys []string, _ error) {
	err := s.runOperation("list", prefix, func() error {
		keys = slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
		return nil
	})
	return keys, err
}

func (s memoryStore) ListRoot(ctx context.Context) ([]string, error) {
	names, err := s.List(ctx, "")
	for index, key := range names {
		names[index] = strings.SplitAfter(key, "/")[0]
	}
	return slices.Compact(names), err
}

func (s memoryStore) copyObjects() memoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return memoryStore{mutex: &sync.Mutex{}, objects: maps.Clone(s.objects)}
}

func (s memoryStore) getRepository() Repository { return Repository{s, api.DefaultTaskName} }

func (s memoryStore) findKey(content string) string {
	for key, data := range s.objects {
		if strings.Contains(key, "/objects/") && bytes.Contains(data, []byte(content)) {
			return key
		}
	}
	return ""
}

// testTask is the state of a cluster. Its catalog refers to chunks and to withheldChunks, which its backup lacks.
type testTask struct {
	version                uint64
	clientKey              string
	series                 Series
	chunks, withheldChunks []string
}

func (task testTask) writeBackup(_ context.Context, knownDigests blob.Manifest, output io.Writer) error {
	clients := []*ledgerpb.ClientEntry{{Key: []byte(task.clientKey)}}
	records := []*backuppb.Record{{Kind: &backuppb.Record_Entries{Entries: &ledgerpb.Import{Clients: clients}}}}
	record := &ledgerpb.Task{Id: task.series.TaskID, OriginId: task.series.OriginID}
	state := &ledgerpb.CreateTask{Task: record, Catalog: &ledgerpb.Catalog{Version: task.version}}
	for index, chunk := range slices.Concat(task.chunks, task.withheldChunks) {
		digest := blob.ComputeDigest([]byte(chunk))
		state.Catalog.Seeds = append(state.Catalog.Seeds, &ledgerpb.Seed{Centroid: digest[:]})
		if slices.Contains(knownDigests.AppendDigests(nil), digest) {
			records = append(records, &backuppb.Record{Kind: &backuppb.Record_OmittedDigest{OmittedDigest: digest[:]}})
		} else if index < len(task.chunks) {
			records = append(records, &backuppb.Record{Kind: &backuppb.Record_Blob{Blob: []byte(chunk)}})
		}
	}
	frames, err := backupframe.NewWriter(output, backupframe.LatestVersion)
	for _, record := range append(records, &backuppb.Record{Kind: &backuppb.Record_State{State: state}}) {
		if err == nil {
			err = frames.WriteFrame(require.Value(proto.Marshal(record)))
		}
	}
	return err
}

// checkBackup fails unless the backup with id has the bytes of the single-file backup of task.
func checkBackup(r Repository, id string, task testTask) error {
	var expected, actual bytes.Buffer
	if err := errors.Join(task.writeBackup(context.Background(), nil, &expected),
		r.ReadBackup(context.Background(), id, &actual)); err != nil {
		return err
	}
	if !bytes.Equal(actual.Bytes(), expected.Bytes()) {
		return fmt.Errorf("backup %s differs from that of version %d", id, task.version)
	}
	return nil
}

// Runs start, stall and crash at random. Before each of their operations, every complete backup is intact,
// and the last keepCount of those that have succeeded are still there, or later ones.
func TestOverlappingAndCrashingRunsNeverDamageAKeptBackup(t *testing.T) {
	const runCount = 8
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			random, store := rand.New(rand.NewPCG(seed, 0)), newMemoryStore()
			keepCount, tasks := 1+random.IntN(2), make([]testTask, runCount+2)
			for version := range tasks {
				tasks[version] = testTask{version: uint64(version), clientKey: fmt.Sprint("client", random.IntN(2))}
				for _, index := range random.Perm(4)[:3] {
					tasks[version].chunks = append(tasks[version].chunks, fmt.Sprint("chunk", index))
				}
			}
			var mutex sync.Mutex
			var succeededIDs []string
			checkInvariants := func() {
				r := store.copyObjects().getRepository()
				ids := require.Value(r.ListBackupIDs(t.Context()))
				for _, id := range ids {
					if err := checkBackup(r, id, tasks[require.Value(r.ReadSummary(t.Context(), id)).Version]); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				}
				for rank := 1; rank <= min(keepCount, len(succeededIDs)); rank++ {
					if rank > len(ids) || ids[len(ids)-rank] < succeededIDs[len(succeededIDs)-rank] {
						t.Errorf("seed %d: %v have succeeded, but only %v are kept", seed, succeededIDs, ids)
					}
				}
			}
			var runs sync.WaitGroup
			for _, task := range tasks[:runCount] {
				mutex.Lock()
				process, remainingCount := store, random.IntN(120)
				mutex.Unlock()
				process.intercept = func(operation, _ string) error {
					mutex.Lock()
					delay := time.Duration(random.Int64N(int64(time.Second)))
					if random.IntN(12) == 0 {
						delay *= 100
					}
					mutex.Unlock()
					time.Sleep(delay)
					mutex.Lock()
					defer mutex.Unlock()
					if operation == "put" || operation == "delete" {
						checkInvariants()
					}
					if remainingCount--; remainingCount < 0 {
						return errors.New("the process has crashed")
					}
					return nil
				}
				runs.Go(func() {
					// Some runs find the store full.
					if (seed+task.version)%5 == 0 {
						_, _ = process.getRepository().FreeSpace(t.Context(), []Series{{}}, keepCount)
					}
					if result, err := process.getRepository().WriteBackup(t.Context(), task.writeBackup, keepCount); err == nil {
						mutex.Lock()
						succeededIDs = slices.Sorted(slices.Values(append(succeededIDs, result.ID)))
						mutex.Unlock()
						_, _ = process.getRepository().Prune(t.Context(), []Series{{}}, keepCount)
					}
				})
				time.Sleep(time.Duration(1+(seed*7+task.version*13)%50) * time.Second)
			}
			runs.Wait()
			checkInvariants()

			// Undisturbed runs leave exactly their own objects.
			r, expectedKeys := store.getRepository(), map[string]bool{}
			for _, task := range tasks[runCount:][:keepCount] {
				id := require.Value(r.WriteBackup(t.Context(), task.writeBackup, 0)).ID
				expectedKeys[r.getRunKey(id+markerSuffix)], expectedKeys[r.getRunKey(id+manifestSuffix)] = true, true
				m := require.Value(r.readManifest(t.Context(), id+manifestSuffix))
				for _, name := range m.listObjects() {
					expectedKeys[r.getObjectKey(name)] = true
				}
			}
			require.Value(r.Prune(t.Context(), []Series{{}}, keepCount))
			actual, expected := slices.Sorted(maps.Keys(store.objects)), slices.Sorted(maps.Keys(expectedKeys))
			require.True(t, slices.Equal(actual, expected), "seed %d: the store has %v, expected %v", seed, actual, expected)
		})
	}
}

func TestDelayedDeletionMissesTheRunThatListedItsObject(t *testing.T) {
	store, task := newMemoryStore(), testTask{chunks: []string{"chunk-a"}}
	require.Value(store.getRepository().WriteBackup(t.Context(), task.writeBackup, 0))
	delayedKey, pruner, stalled := store.findKey("chunk-a"), store, store
	pruner.intercept = func(operation, key string) error {
		if operation == "delete" && key == delayedKey {
			return io.ErrNoProgress
		}
		return nil
	}
	stalled.intercept = func(operation, key string) error {
		if operation == "put" && strings.HasSuffix(key, markerSuffix) {
			require.Value(store.getRepository().WriteBackup(t.Context(), testTask{chunks: []string{"chunk-b"}}.writeBackup, 0))
			_, err := pruner.getRepository().Prune(t.Context(), []Series{{}}, 1)
			require.ErrorIs(t, err, io.ErrNoProgress)
		}
		return nil
	}
	result := require.Value(stalled.getRepository().WriteBackup(t.Context(), task.writeBackup, 0))
	require.NoError(t, store.Delete(t.Context(), delayedKey))
	require.NoError(t, checkBackup(store.getRepository(), result.ID, task))
}

func TestOnlyMissingChunksAreTransferredAndWritten(t *testing.T) {
	store := newMemoryStore()
	require.Value(store.getRepository().WriteBackup(t.Context(), testTask{version: 1, chunks: []string{"chunk-a", "chunk-b"}}.writeBackup, 0))
	interrupted := store
	interrupted.intercept = func(operation, key string) error {
		if operation == "put" && strings.HasSuffix(key, manifestSuffix) {
			return io.ErrClosedPipe
		}
		return nil
	}
	_, err := interrupted.getRepository().WriteBackup(t.Context(), testTask{version: 2, chunks: []string{"chunk-a", "chunk-c"}}.writeBackup, 0)
	require.ErrorIs(t, err, io.ErrClosedPipe)

	var stream bytes.Buffer
	task, previousCount := testTask{version: 3, chunks: []string{"chunk-a", "chunk-c", "chunk-d"}}, len(store.objects)
	result := require.Value(store.getRepository().WriteBackup(t.Context(), func(ctx context.Context, known blob.Manifest, output io.Writer) error {
		return task.writeBackup(ctx, known, io.MultiWriter(output, &stream))
	}, 0))
	require.NoError(t, checkBackup(store.getRepository(), result.ID, task))
	require.True(t, strings.Count(stream.String(), "chunk-") == 1, "the cluster sent %q, expected only chunk-d", stream.Bytes())
	addedCount := len(store.objects) - previousCount
	require.True(t, addedCount == 4, "the run added %d objects, expected the marker, chunk-d, the state and the manifest", addedCount)
}

func TestDamagedChunkIsDetectedAndRepaired(t *testing.T) {
	for _, content := range [][]byte{nil, []byte("chunk-x")} {
		store, task := newMemoryStore(), testTask{chunks: []string{"chunk-a", "chunk-b"}}
		r := store.getRepository()
		first := require.Value(r.WriteBackup(t.Context(), task.writeBackup, 0))
		store.objects[store.findKey("chunk-a")] = content
		require.ErrorIs(t, checkBackup(r, first.ID, task), ErrDamaged)
		second := require.Value(r.WriteBackup(t.Context(), task.writeBackup, 0))
		require.True(t, second.DamagedObjectCount == 1, "DamagedObjectCount is %d, expected 1", second.DamagedObjectCount)
		require.NoError(t, errors.Join(checkBackup(r, first.ID, task), checkBackup(r, second.ID, task)))
	}
}

func TestDamagedManifestIsNotCountedAsKept(t *testing.T) {
	store, task := newMemoryStore(), testTask{chunks: []string{"chunk-a"}}
	r := store.getRepository()
	first, second := require.Value(r.WriteBackup(t.Context(), task.writeBackup, 0)), require.Value(r.WriteBackup(t.Context(), task.writeBackup, 0))
	store.objects[r.getRunKey(second.ID+manifestSuffix)][40] ^= 1
	require.Value(r.WriteBackup(t.Context(), task.writeBackup, 0))
	_, err := r.Prune(t.Context(), []Series{{}}, 2)
	require.ErrorIs(t, err, ErrDamaged)
	require.NoError(t, checkBackup(r, first.ID, task))
}

// corruptingStore acknowledges writes, and changes those of chunks.
type corruptingStore struct{ memoryStore }

func (s corruptingStore) Put(ctx context.Context, key string, data []byte) error {
	return s.memoryStore.Put(ctx, key, bytes.ReplaceAll(data, []byte("chunk-a"), []byte("chunk-x")))
}

func TestBackupThatFailsVerificationIsNotComplete(t *testing.T) {
	store := newMemoryStore()
	_, err := Repository{corruptingStore{store}, api.DefaultTaskName}.WriteBackup(t.Context(),
		testTask{chunks: []string{"chunk-a"}}.writeBackup, 0)
	require.ErrorIs(t, err, ErrDamaged)
	_, err = store.getRepository().WriteBackup(t.Context(), testTask{withheldChunks: []string{"chunk-b"}}.writeBackup, 0)
	require.ErrorContains(t, err, "which it lacks")
	ids := require.Value(store.getRepository().ListBackupIDs(t.Context()))
	require.True(t, len(ids) == 0, "%v are listed as complete", ids)
}

func TestErasedDataLeavesWithTheLastBackupThatPrecedesTheErasure(t *testing.T) {
	const keepCount = 3
	store := newMemoryStore()
	r := store.getRepository()
	require.Value(r.WriteBackup(t.Context(), testTask{clientKey: "personal", chunks: []string{"shared", "personal centroid"}}.writeBackup, 0))
	for count := 1; count <= keepCount; count++ {
		require.Value(r.WriteBackup(t.Context(), testTask{clientKey: "other", chunks: []string{"shared"}}.writeBackup, 0))
		require.Value(r.Prune(t.Context(), []Series{{}}, keepCount))
		key := store.findKey("personal")
		require.True(t, (key == "") == (count == keepCount), "after %d later backups, the key with erased data is %q", count, key)
	}
}

func TestRunThatWasPrunedMeanwhileFails(t *testing.T) {
	store, task := newMemoryStore(), testTask{chunks: []string{"chunk-a"}}
	stalled := store
	stalled.intercept = func(operation, key string) error {
		if operation == "put" && strings.HasSuffix(key, manifestSuffix) {
			require.Value(store.getRepository().WriteBackup(t.Context(), task.writeBackup, 0))
			require.Value(store.getRepository().Prune(t.Context(), []Series{{}}, 1))
		}
		return nil
	}
	_, err := stalled.getRepository().WriteBackup(t.Context(), task.writeBackup, 0)
	require.ErrorContains(t, err, "was pruned")
}
