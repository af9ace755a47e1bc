package server

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// maxAnonymousReplyCount bounds the goroutines and request headers of those replies to about 70 MB.
const maxAnonymousReplyCount = 2048

// anonymousReplies bounds the replies in progress to callers that are not authenticated, by closing the connection of the oldest.
// Such a reply is small, so it stays in progress only if its caller does not read it.
type anonymousReplies struct {
	mutex       sync.Mutex
	connections list.List // of net.Conn, one for each reply, oldest first
}

// sendReply counts a reply until write has returned and its output has left the server's buffer.
func (a *anonymousReplies) sendReply(writer http.ResponseWriter, request *http.Request, write func()) {
	a.mutex.Lock()
	element := a.connections.PushBack(request.Context().Value(connectionKey{}))
	var oldest net.Conn
	if a.connections.Len() > maxAnonymousReplyCount {
		oldest = a.connections.Remove(a.connections.Front()).(net.Conn)
	}
	a.mutex.Unlock()
	defer func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.connections.Remove(element)
	}()
	if oldest != nil {
		oldest.Close()
	}
	if request.ProtoMajor == 2 {
		request.Body.Close() // This frees the part that has arrived.
	}
	write()
	_ = http.NewResponseController(writer).Flush() // It fails only on a closed connection.
}
