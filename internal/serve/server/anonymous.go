package server

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// maxAnonymousReplyCount bounds the goroutines and request headers of the replies in progress to callers that are
	// not authenticated. Such a reply is small, so it stays in progress only if its caller does not read it.
	maxAnonymousReplyCount = 2048
	// net/http refuses some HTTP/2 requests without calling a handler, and the only sign of their unread replies is that the
	// connection stays active. One that does so for stallDelay without authenticating is stalled if its caller can block
	// the output. Otherwise its handler only waits for a processor.
	stallDelay                = 200 * time.Millisecond
	maxStalledConnectionCount = 8
)

// evictionQueue bounds its entries by closing the connection of the oldest.
type evictionQueue struct {
	mutex       sync.Mutex
	connections list.List // of net.Conn, oldest first
}

func (q *evictionQueue) addEntry(connection net.Conn, maxCount int) (remove func()) {
	q.mutex.Lock()
	element := q.connections.PushBack(connection)
	var oldest net.Conn
	if q.connections.Len() > maxCount {
		oldest = q.connections.Remove(q.connections.Front()).(net.Conn)
	}
	q.mutex.Unlock()
	if oldest != nil {
		oldest.Close()
	}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.connections.Remove(element)
	}
}

// closeOldest closes the connection of the oldest entry, unless that is exempt. The entry's owner removes it.
func (q *evictionQueue) closeOldest(exempt net.Conn) {
	q.mutex.Lock()
	oldest := q.connections.Front()
	q.mutex.Unlock()
	if oldest != nil && oldest.Value != exempt {
		oldest.Value.(net.Conn).Close()
	}
}

// addEntryWhenStalled polls isStalled every stallDelay until remove is called, and calls addEntry once it is true.
func (q *evictionQueue) addEntryWhenStalled(connection net.Conn, maxCount int, isStalled func() bool) (remove func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	removeEntry := func() {}
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(stallDelay, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case timer == nil:
		case isStalled():
			removeEntry = q.addEntry(connection, maxCount)
		default:
			timer.Reset(stallDelay)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
		removeEntry()
	}
}

// anonymousReplies has one entry for each reply in progress to a caller that is not authenticated.
type anonymousReplies struct{ evictionQueue }

// sendReply counts a reply until write has returned and its output has left the server's buffer.
func (a *anonymousReplies) sendReply(writer http.ResponseWriter, request *http.Request, write func()) {
	defer a.addEntry(request.Context().Value(connectionKey{}).(net.Conn), maxAnonymousReplyCount)()
	if request.ProtoMajor == 2 {
		request.Body.Close() // This frees the part that has arrived.
	}
	write()
	_ = http.NewResponseController(writer).Flush() // It fails only on a closed connection.
}
