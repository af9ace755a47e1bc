package client

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/testutil/require"
)

// downloadBackup returns the result of Backup for a reply that ends cleanly after body, as behind an HTTP/1.0 proxy.
func (h *harness) downloadBackup(body []byte) ([]byte, error) {
	h.admin.sender.options.HTTPClient.Transport = roundTripFunc(func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, nil
	})
	var output bytes.Buffer
	err := h.admin.Backup(h.Context(), &output)
	return output.Bytes(), err
}

func TestBackupFailsUnlessItsStreamIsComplete(t *testing.T) {
	var file bytes.Buffer
	writer := require.Value(backupframe.NewWriter(&file, backupframe.LatestVersion))
	require.NoError(t, writer.WriteFrame([]byte("\x0a\x04blob")))
	require.NoError(t, writer.WriteFrame([]byte("\x1a\x00")))
	runWithHarness(t, Options{}, func(h *harness) {
		complete := require.Value(h.downloadBackup(file.Bytes()))
		for index := range file.Len() {
			flipped := slices.Clone(complete)
			flipped[index] ^= 1
			for _, damaged := range [][]byte{complete[:index], flipped} {
				_, err := h.downloadBackup(damaged)
				require.ErrorContains(h, err, "invalid backup")
			}
		}
	})
}

func TestBackupOfEachReleaseIsComplete(t *testing.T) {
	paths := require.Value(filepath.Glob("../internal/serve/node/testdata/*/*backup*"))
	if len(paths) == 0 {
		t.Fatal("no release has a backup fixture")
	}
	runWithHarness(t, Options{}, func(h *harness) {
		for _, path := range paths {
			if file := require.Value(os.ReadFile(path)); !bytes.Equal(require.Value(h.downloadBackup(file)), file) {
				h.Errorf("the output differs from %s", path)
			}
		}
	})
}

func TestBackupReturnsWriteErrorUnchanged(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		_, err := h.downloadBackup([]byte("body"))
		require.ErrorContains(h, err, "invalid backup")
		reader, writer := io.Pipe()
		require.NoError(h, reader.Close())
		err = h.admin.Backup(h.Context(), writer)
		require.ErrorIs(h, err, io.ErrClosedPipe)
		require.True(h, !strings.Contains(err.Error(), "invalid backup"), "the write error is reported as %q", err)
	})
}
