package server

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"
)

type connectionKey struct{}

// connectionTable bounds the open connections by closing the one whose last request is the oldest.
// Refusing new connections instead would let idle ones lock everybody out.
type connectionTable struct {
	open *lru.Cache[net.Conn, struct{}]
}

func newConnectionTable(maxCount int) (*connectionTable, error) {
	open, err := lru.NewWithEvict(maxCount, func(connection net.Conn, _ struct{}) {
		// Closing the TLS layer would write an alert, which can block the accept loop.
		if secured, ok := connection.(*tls.Conn); ok {
			connection = secured.NetConn()
		}
		connection.Close()
	})
	return &connectionTable{open: open}, err
}

func (t *connectionTable) addConnection(ctx context.Context, connection net.Conn) context.Context {
	t.open.Add(connection, struct{}{})
	return context.WithValue(ctx, connectionKey{}, connection)
}

func (t *connectionTable) observeState(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		t.open.Remove(connection)
	}
}

// markActive records a request on the connection of ctx.
// Connection states would not do: a busy HTTP/2 connection never changes its state.
func (t *connectionTable) markActive(ctx context.Context) {
	t.open.Get(ctx.Value(connectionKey{}).(net.Conn))
}
