package transport

import "errors"

// ResetConnections closes the connections that this node dialed, which drops their queued messages and fails
// their pending calls. The peers stay reachable, and the next use of each connection dials again.
func (t *Transport) ResetConnections() {
	for _, p := range *t.peers.Load() {
		p.mutex.Lock()
		p.closeLanes(errors.New("the connection was reset by this node"))
		p.mutex.Unlock()
	}
}
