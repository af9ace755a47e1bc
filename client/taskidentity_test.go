package client

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestUnverifiedCachedReferenceIsReplaced(t *testing.T) {
	runWithHarness(t, Options{CacheDirectory: t.TempDir()}, func(h *harness) {
		_, body := h.cluster.loadCacheFile(referenceFileName)
		for name := range h.cluster.reference.Parameters {
			values, _ := require.Value(tensor.Parse(body)).FindTensor(name)
			clear(values.Data)
		}
		// Release 0.3.0 used the path as the key.
		require.NoError(h, h.cluster.saveCacheFile(referenceFileName, referenceBody.path, body))
		restarted := require.Value(Connect(h.Context(), h.options))
		defer restarted.Close()
		if !reflect.DeepEqual(restarted.GetReference().Parameters, h.cluster.GetReference().Parameters) {
			h.Error("Connect used the unverified reference in CacheDirectory")
		}
	})
}

func TestConnectSucceedsIfUnverifiedReferenceCannotBeReplaced(t *testing.T) {
	runWithHarness(t, Options{CacheDirectory: t.TempDir()}, func(h *harness) {
		_, body := h.cluster.loadCacheFile(referenceFileName)
		require.NoError(h, h.cluster.saveCacheFile(referenceFileName, referenceBody.path, body))
		// A directory at the temporary file's path fails each write.
		require.NoError(h, os.Mkdir(filepath.Join(h.options.CacheDirectory, referenceFileName+".tmp"), 0o700))
		for range 2 {
			restarted, err := Connect(h.Context(), h.options)
			require.NoError(h, err)
			restarted.Close()
		}
		// The unverified file has freed its space before the write.
		_, err := os.Stat(filepath.Join(h.options.CacheDirectory, referenceFileName))
		require.ErrorIs(h, err, os.ErrNotExist)
	})
}

func TestConnectSucceedsIfFirstWriteOfReferenceFails(t *testing.T) {
	runWithHarness(t, Options{CacheDirectory: t.TempDir()}, func(h *harness) {
		path := filepath.Join(h.options.CacheDirectory, referenceFileName)
		require.NoError(h, os.Remove(path))
		require.NoError(h, os.Mkdir(path+".tmp", 0o700))
		restarted := require.Value(Connect(h.Context(), h.options))
		defer restarted.Close()
		require.Value(restarted.ComputeSignature(restarted.GetReference().Parameters))
	})
}

func TestConnectSucceedsIfUnverifiedReferenceCannotBeRemoved(t *testing.T) {
	runWithHarness(t, Options{CacheDirectory: t.TempDir()}, func(h *harness) {
		_, body := h.cluster.loadCacheFile(referenceFileName)
		require.NoError(h, h.cluster.saveCacheFile(referenceFileName, referenceBody.path, body))
		// After Connect has read the file, a non-empty directory at its path fails its removal and its replacement.
		path := filepath.Join(h.options.CacheDirectory, referenceFileName)
		h.setFault(referenceBody.path, 1, func(w http.ResponseWriter, r *http.Request) error {
			return errors.Join(os.Remove(path), os.MkdirAll(filepath.Join(path, "entry"), 0o700), h.serve(w, r))
		})
		restarted, err := Connect(h.Context(), h.options)
		require.NoError(h, err)
		restarted.Close()
		require.True(h, require.Value(os.Stat(path)).IsDir(), "Connect did not download the reference")
	})
}

func TestGroupModelOfReplacedTaskIsRefused(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		h.setFault("/v1/", -1, func(w http.ResponseWriter, r *http.Request) error {
			taskID := strings.Repeat("a", 32)
			if r.URL.Path == taskPath {
				_, err := w.Write([]byte(`{"task_id":"` + taskID + `","tensors":[{}]}`))
				return err
			}
			w.Header().Set("ETag", `"`+taskID[:16]+"-"+taskID+`-i8"`)
			return nil
		})
		if _, err := h.newClient(nil).GetGroupModel(h.Context(), 1); !HasCode(err, api.CodeTaskMismatch) {
			h.Errorf("GetGroupModel returned %v, expected %s", err, api.CodeTaskMismatch)
		}
	})
}
