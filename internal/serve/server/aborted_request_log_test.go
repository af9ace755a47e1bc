package server

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestAbortedBackupIsLogged(t *testing.T) {
	var output bytes.Buffer
	configure := func(options *Options) { options.Logger = slog.New(slog.NewTextHandler(&output, nil)) }
	runInSimulatedTime(t, newStreamingCoordinator(), configure, func(t *testing.T, listener pipeListener) {
		_, connection := listener.startDownload(t, "/v1/backup")
		connection.Close()
		synctest.Wait()
		require.True(t, strings.Count(output.String(), "path=/v1/backup") == 1, "the log is %q, expected one line for the backup", &output)
	})
}
