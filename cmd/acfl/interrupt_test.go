package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestSIGHUPLeavesNoPartialBackup(t *testing.T) {
	t.Parallel()
	started := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/backup") {
			_, _ = io.WriteString(writer, "{}")
			return
		}
		close(started)
		<-request.Context().Done()
	}))
	defer node.Close()
	directory := t.TempDir()
	// Without env, the command would inherit an ignored SIGHUP from a test that runs under nohup.
	command := exec.CommandContext(t.Context(), "env", "--default-signal=HUP", require.Value(os.Executable()),
		"backup", filepath.Join(directory, "backup"), "--endpoints", node.URL)
	require.NoError(t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	select {
	case <-started:
	case err := <-exited:
		t.Fatalf("the command ended before its request: %v", err)
	}
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	require.True(t, <-exited != nil, "an interrupted backup succeeded")
	files := require.Value(os.ReadDir(directory))
	require.True(t, len(files) == 0, "the backup left %v", files)
}

func TestInputIsOpenedAtItsFirstByteAndCanBeInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, producer := io.Pipe()
		defer producer.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		call := operatorCall{ctx: ctx, command: &cobra.Command{}}
		call.command.SetIn(input)
		firstByteTime := time.Now().Add(time.Hour)
		time.AfterFunc(time.Hour, func() { _, _ = producer.Write([]byte("a")) })

		file := require.Value(call.openFile(standardStreamPath))
		defer file.Close()
		require.True(t, !time.Now().Before(firstByteTime), "the request would start, and time out, before the first byte")
		time.AfterFunc(time.Hour, cancel)
		content, err := io.ReadAll(file)
		require.True(t, string(content) == "a" && errors.Is(err, context.Canceled),
			"read %q, %v; expected a and context.Canceled", content, err)
	})
}

func TestBlockedOutputCanBeInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consumer, output := io.Pipe()
		defer consumer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		call := operatorCall{ctx: ctx, command: &cobra.Command{}}
		call.command.SetOut(output)
		err := call.writeFile(standardStreamPath, func(file io.Writer) error {
			_, err := file.Write([]byte("a"))
			return err
		})
		require.True(t, errors.Is(err, context.DeadlineExceeded), "the error is %v, expected that of the context", err)
	})
}
