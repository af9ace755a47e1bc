package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/serve/auth"
)

const (
	updateBytes = 200_000
	// rampDuration spreads the handshakes, which are not what is measured.
	rampDuration   = 8 * time.Second
	reconnectDelay = 5 * time.Second
)

var zeros = make([]byte, updateBytes)

// scenario describes uploads of updateBytes. Complete ones are invalid, so that the benchmark's counts still add up.
type scenario struct {
	clientCount, connectionCount int
	// sentBytes of each body are sent, chunkBytes a second.
	sentBytes, chunkBytes int
}

var scenarios = map[string]scenario{
	"none":            {},
	"stalled-headers": {clientCount: 4000, connectionCount: 4000, sentBytes: 1, chunkBytes: 1},
	"stalled-bodies":  {clientCount: 4000, connectionCount: 4000, sentBytes: updateBytes - 1, chunkBytes: updateBytes},
	"slow":            {clientCount: 4000, connectionCount: 4000, sentBytes: updateBytes, chunkBytes: 4000},
	"flood":           {clientCount: 5, connectionCount: 160, sentBytes: updateBytes, chunkBytes: updateBytes},
}

type disturbance struct {
	scenario
	address     string
	credentials auth.Credentials

	mutex       sync.Mutex
	replyCounts map[int]int // by HTTP status; 0 counts failed connections
}

func (d *disturbance) countReply(status int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.replyCounts[status]++
}

func (d *disturbance) runConnection(ctx context.Context, index int) {
	// The first second lets the benchmark create its task.
	delay := time.Second + rampDuration*time.Duration(index)/time.Duration(d.connectionCount)
	for ; syncutil.Sleep(ctx, delay); delay = reconnectDelay {
		if d.sendUploads(ctx, fmt.Sprint("disturber-", index%d.clientCount)) != nil && ctx.Err() == nil {
			d.countReply(0)
		}
	}
}

// sendUploads sends one upload after another on a new connection, ignoring Retry-After, until the node closes it.
func (d *disturbance) sendUploads(ctx context.Context, clientID string) error {
	token, err := d.credentials.IssueClientToken(clientID)
	if err != nil {
		return err
	}
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: d.credentials.RootCAs}}
	connection, err := dialer.DialContext(ctx, "tcp", d.address)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	for reader := bufio.NewReader(connection); ; {
		_, err := fmt.Fprintf(connection,
			"PUT /v1/clients/%s/updates/1 HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n",
			clientID, d.address, token, updateBytes)
		for offset := 0; err == nil && offset < d.sentBytes && (offset == 0 || syncutil.Sleep(ctx, time.Second)); offset += d.chunkBytes {
			_, err = connection.Write(zeros[offset:min(offset+d.chunkBytes, d.sentBytes)])
		}
		if err != nil {
			return err
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		d.countReply(response.StatusCode)
		_, err = io.Copy(io.Discard, response.Body)
		if response.Body.Close(); err != nil || response.Close || d.sentBytes < updateBytes {
			return err
		}
	}
}
