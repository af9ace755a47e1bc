package coalesce

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

type recordingConnection struct {
	net.Conn
	writeSizes []int
	writeError error
	isClosed   bool
}

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.writeSizes = append(c.writeSizes, len(data))
	return len(data), c.writeError
}

func (c *recordingConnection) Close() error {
	c.isClosed = true
	return nil
}

const recordBytes = bufferBytes / 4

func writeRecords(t *testing.T, connection *Conn, count int) {
	for range count {
		_, err := connection.Write(make([]byte, recordBytes))
		require.NoError(t, err)
	}
}

func TestWritesAreCoalescedOnlyWithinMessage(t *testing.T) {
	recorder := &recordingConnection{}
	connection := &Conn{Conn: recorder}
	connection.BeginMessage()
	writeRecords(t, connection, 5)
	require.NoError(t, connection.EndMessage())
	writeRecords(t, connection, 2)
	if expected := []int{bufferBytes, recordBytes, recordBytes, recordBytes}; !slices.Equal(recorder.writeSizes, expected) {
		t.Fatalf("the writes had the sizes %v, expected %v", recorder.writeSizes, expected)
	}
}

func TestFailedFlushClosesConnection(t *testing.T) {
	recorder := &recordingConnection{writeError: io.ErrClosedPipe}
	connection := &Conn{Conn: recorder}
	connection.BeginMessage()
	writeRecords(t, connection, 1)
	if err := connection.EndMessage(); !errors.Is(err, io.ErrClosedPipe) || !recorder.isClosed {
		t.Fatalf("EndMessage returned %v, and isClosed is %t", err, recorder.isClosed)
	}
}

func TestWriteDuringFlushFollowsTheMessage(t *testing.T) {
	local, remote := net.Pipe()
	connection := &Conn{Conn: local}
	connection.BeginMessage()
	require.Value(connection.Write([]byte("message")))
	go func() { _ = errors.Join(connection.EndMessage(), connection.Close()) }()
	require.Value(remote.Read(make([]byte, 1)))
	require.Value(connection.Write([]byte(", alert")))
	if remainder := string(require.Value(io.ReadAll(remote))); remainder != "essage, alert" {
		t.Errorf("the peer read %q, expected the remainder of the message and then the alert", remainder)
	}
}

func TestSuspendedWriteDeadlineDoesNotExpire(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	connection := &Conn{Conn: near}
	writeAfterDeadline := func() error {
		require.NoError(t, connection.SetWriteDeadline(time.Unix(1, 0)))
		_, err := connection.Write([]byte{0})
		return err
	}
	resume := connection.SuspendWriteDeadlines()
	require.NoError(t, writeAfterDeadline())
	resume()
	require.ErrorIs(t, writeAfterDeadline(), os.ErrDeadlineExceeded)
}
