package repository

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// limitedStore refuses an object that would exceed maxByteCount.
type limitedStore struct {
	memoryStore
	maxByteCount int
}

func (s memoryStore) countBytes() (byteCount int) {
	for _, data := range s.objects {
		byteCount += len(data)
	}
	return byteCount
}

func (s limitedStore) Put(_ context.Context, key string, data []byte) error {
	return s.runOperation("put", key, func() error {
		if s.countBytes()+len(data) > s.maxByteCount {
			return syscall.ENOSPC
		}
		s.objects[key] = slices.Clone(data)
		return nil
	})
}

func newLargeTask(version uint64) testTask {
	task := testTask{version: version}
	for index := range 4 {
		task.chunks = append(task.chunks, fmt.Sprintf("version %d chunk %d%s", version, index, strings.Repeat(" ", 10_000)))
	}
	return task
}

func TestFreeSpaceDeletesFailedRunsAndKeepsAnIntactBackup(t *testing.T) {
	store := newMemoryStore()
	var ids []string
	for version := range uint64(3) {
		ids = append(ids, require.Value(store.getRepository().WriteBackup(t.Context(), newLargeTask(version).writeBackup, 0)).ID)
	}
	r := Repository{limitedStore{store, store.countBytes() + 35_000}, api.DefaultTaskName}
	_, err := r.WriteBackup(t.Context(), newLargeTask(3).writeBackup, 0)
	require.ErrorIs(t, err, ErrNotStored)

	store.objects[store.findKey("version 2")][0] ^= 1
	deletedIDs := require.Value(r.FreeSpace(t.Context(), []Series{{}}, 1))
	require.True(t, slices.Equal(deletedIDs, ids[:1]), "%v are deleted, expected the first of %v", deletedIDs, ids)
	require.NoError(t, checkBackup(r, ids[1], newLargeTask(1)))
	require.True(t, store.findKey("version 3") == "", "the failed run has left an object")
	require.Value(r.WriteBackup(t.Context(), newLargeTask(4).writeBackup, 0))
}

func TestPruningKeepsOtherSeriesAndBackupsWithoutAMarker(t *testing.T) {
	store, tasks := newMemoryStore(), map[string]testTask{}
	r, live := store.getRepository(), Series{TaskID: "task", OriginID: "origin"}
	var ids []string
	for version, series := range []Series{live, {TaskID: "task"}, {TaskID: "other", OriginID: "origin"}, live, live, live} {
		task := newLargeTask(uint64(version))
		task.series = series
		id := require.Value(r.WriteBackup(t.Context(), task.writeBackup, 0)).ID
		ids, tasks[id] = append(ids, id), task
	}
	delete(store.objects, r.getRunKey(ids[4]+markerSuffix))
	require.Value(r.Prune(t.Context(), []Series{live}, 2))
	keptIDs := require.Value(r.ListBackupIDs(t.Context()))
	require.True(t, slices.Equal(keptIDs, ids[1:]), "%v are kept, expected %v", keptIDs, ids[1:])
	for _, id := range keptIDs {
		require.NoError(t, checkBackup(r, id, tasks[id]))
	}
}

// omittingStore answers the listing of runs with the number omittedNumber as if it had none.
type omittingStore struct {
	memoryStore
	listingCount  *int
	omittedNumber int
}

func (s omittingStore) List(ctx context.Context, prefix string) ([]string, error) {
	if strings.HasSuffix(prefix, "/backups/") {
		if *s.listingCount++; *s.listingCount == s.omittedNumber {
			return nil, nil
		}
	}
	return s.memoryStore.List(ctx, prefix)
}

func TestEmptyListingOfRunsDeletesNoObject(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		for omittedNumber := 1; omittedNumber <= 2; omittedNumber++ {
			store := newMemoryStore()
			id := require.Value(store.getRepository().WriteBackup(t.Context(), newLargeTask(0).writeBackup, 7)).ID
			r := Repository{omittingStore{store, new(0), omittedNumber}, api.DefaultTaskName}
			_, err := r.prune(t.Context(), []Series{{}}, 7, isFull)
			require.True(t, (err != nil) == (omittedNumber == 2), "with listing %d empty the error is %v", omittedNumber, err)
			require.NoError(t, checkBackup(store.getRepository(), id, newLargeTask(0)))
		}
	}
}

// truncatingStore cuts the first download of truncatedKey, as a reply without a length can end early.
type truncatingStore struct {
	memoryStore
	truncatedKey *string
}

func (s truncatingStore) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := s.memoryStore.Get(ctx, key)
	if key == *s.truncatedKey {
		data, *s.truncatedKey = data[:len(data)/2], ""
	}
	return data, err
}

func TestTruncatedDownloadOfAManifestDeletesNoBackupOfAnotherSeries(t *testing.T) {
	store, earlier := newMemoryStore(), newLargeTask(0)
	earlier.series = Series{TaskID: "earlier"}
	r := store.getRepository()
	id := require.Value(r.WriteBackup(t.Context(), earlier.writeBackup, 1)).ID
	require.Value(r.WriteBackup(t.Context(), newLargeTask(1).writeBackup, 1))
	require.Value(Repository{truncatingStore{store, new(r.getRunKey(id + manifestSuffix))}, r.Task}.Prune(t.Context(), []Series{{}}, 1))
	require.NoError(t, checkBackup(r, id, earlier))
}
