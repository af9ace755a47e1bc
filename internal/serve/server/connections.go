package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
)

// MaxConnectionBytes is the resident memory that one open connection can hold, apart from its request bodies.
const MaxConnectionBytes = 160 << 10

type (
	connectionKey       struct{}
	connectionRecordKey struct{}
)

type connectionRecord struct {
	connection net.Conn
	metered    *meteredConnection
	// pinCount is the number of admin requests in progress.
	pinCount atomic.Int64

	mutex sync.Mutex
	// isExempt is true once the connection has authenticated, or is known to use HTTP/1.
	isExempt, isClosed bool
	// endStall is set while a connection that is not exempt is active.
	endStall     func()
	refusalCount int
}

// countAnonymousRefusal records a shed request, and returns their number while the connection is not exempt, or else 0.
func (r *connectionRecord) countAnonymousRefusal() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isExempt {
		return 0
	}
	r.refusalCount++
	return r.refusalCount
}

// stopStallTimer requires mutex.
func (r *connectionRecord) stopStallTimer() {
	if r.endStall != nil {
		r.endStall()
		r.endStall = nil
	}
}

// connectionTable bounds the open connections by closing the one whose last request is the oldest.
// Refusing new connections instead would let idle ones block all other clients.
type connectionTable struct {
	open *lru.Cache[net.Conn, *connectionRecord]
	// records also holds the pinned connections that open has evicted.
	records sync.Map
	stalled evictionQueue
}

func newConnectionTable(maxCount int) (*connectionTable, error) {
	open, err := lru.NewWithEvict(maxCount, func(connection net.Conn, record *connectionRecord) {
		if record.pinCount.Load() == 0 {
			connection.Close()
		}
	})
	return &connectionTable{open: open}, err
}

func (t *connectionTable) addConnection(ctx context.Context, connection net.Conn) context.Context {
	metered := connection.(*meteredConnection)
	record := &connectionRecord{connection: metered.transport, metered: metered}
	t.records.Store(record.connection, record)
	t.open.Add(record.connection, record)
	return context.WithValue(context.WithValue(ctx, connectionKey{}, record.connection), connectionRecordKey{}, record)
}

func (t *connectionTable) observeState(connection net.Conn, state http.ConnState) {
	metered := connection.(*meteredConnection)
	metered.observeState(state)
	value, found := t.records.Load(metered.transport)
	if !found {
		return
	}
	record := value.(*connectionRecord)
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.stopStallTimer()
	if state == http.StateActive && !record.isExempt {
		record.endStall = t.stalled.addEntryWhenStalled(record.connection, maxStalledConnectionCount, metered.canOutputBlock)
	} else if state == http.StateClosed {
		record.isClosed = true
		t.records.Delete(record.connection)
		t.open.Remove(record.connection)
	}
}

func getConnectionRecord(ctx context.Context) *connectionRecord {
	return ctx.Value(connectionRecordKey{}).(*connectionRecord)
}

// exemptFromStallLimit keeps the connection of ctx from counting as stalled.
func exemptFromStallLimit(ctx context.Context) {
	record := getConnectionRecord(ctx)
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.isExempt = true
	record.stopStallTimer()
}

// markActive records a request on its connection.
// Connection states would not do: a busy HTTP/2 connection never changes its state.
func (t *connectionTable) markActive(request *http.Request) {
	t.open.Get(getConnectionRecord(request.Context()).connection)
	if request.ProtoMajor == 1 {
		exemptFromStallLimit(request.Context())
	}
}

// pinConnection keeps the connection of ctx open, even beyond the table's bound, until unpin is called.
func (t *connectionTable) pinConnection(ctx context.Context) (unpin func()) {
	record := getConnectionRecord(ctx)
	record.pinCount.Add(1)
	return func() {
		record.mutex.Lock()
		defer record.mutex.Unlock()
		if !record.isClosed {
			t.open.Add(record.connection, record)
		}
		record.pinCount.Add(-1)
	}
}
