package server

import (
	"net"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"time"
)

const (
	// maxRunQueueLength delays consensus by a few milliseconds. A shorter queue sheds connections below the capacity.
	maxRunQueueLength     = 12
	processorPollInterval = time.Millisecond
	// maxHandshakeInterval keeps a node reachable that never has a free processor, for a few percent of one.
	maxHandshakeInterval = 20 * time.Millisecond
	// maxHandshakeWait is just below the client libraries' connection timeout, so that they retry as seldom as possible.
	maxHandshakeWait = 9 * time.Second
)

// areProcessorsBusy reports whether the goroutines that wait for a processor exceed maxRunQueueLength for each.
func areProcessorsBusy() bool {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() > uint64(maxRunQueueLength*runtime.GOMAXPROCS(0))
}

// handshakeQueue gives TLS handshakes the processor time that consensus and the admitted requests leave.
//
// A handshake costs a quarter of a small check-in, so a node that refused only requests would spend an overload on
// handshakes. While the processors are busy, a new connection therefore waits here, without a goroutine or a TLS state.
// The queue is a listener that returns the newest, whose caller is surely still waiting. The oldest is closed.
//
// The client of a closed connection opens another, which displaces the next from a full queue. Those retries took a
// quarter of the processor time, so the queue may use every socket that the served connections leave.
//
// Connections that ask for the same server name and protocols form a class, and the classes take turns. A small one,
// such as the CLI's or that of a health probe, therefore never waits for the phones. journal/overload.md has the figures.
type handshakeQueue struct {
	// source is the listener whose connections pass through the queue.
	source       net.Listener
	getMaxLength func() int
	isBusy       func() bool
	recordShed   func()

	mutex   sync.Mutex
	changed sync.Cond
	// waiters has the connections of each class, the oldest first. turns has the same classes, the next to be served first.
	waiters  map[string][]waitingConnection
	turns    []string
	length   int
	isClosed bool
}

type waitingConnection struct {
	net.Conn
	arrivalTime time.Time
}

func newHandshakeQueue(source net.Listener, getMaxLength func() int, isBusy func() bool, recordShed func()) *handshakeQueue {
	q := &handshakeQueue{
		source: source, getMaxLength: getMaxLength, isBusy: isBusy, recordShed: recordShed, waiters: map[string][]waitingConnection{},
	}
	q.changed.L = &q.mutex
	return q
}

// queueBypass is the listener for the connections of a queue's source that need not wait. It adds the others to the queue.
type queueBypass struct {
	net.Listener
	queue *handshakeQueue
}

func (q *handshakeQueue) getBypass() net.Listener { return queueBypass{q.source, q} }

func (b queueBypass) Accept() (net.Conn, error) {
	for {
		connection, err := b.Listener.Accept()
		if err != nil || b.queue.isEmpty() && !b.queue.isBusy() {
			return connection, err
		}
		go func() { b.queue.addConnection(classifyConnection(connection)) }()
	}
}

func (q *handshakeQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.length == 0
}

func (q *handshakeQueue) addConnection(connection net.Conn, class string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		connection.Close()
		return
	}
	if len(q.waiters[class]) == 0 {
		q.turns = append(q.turns, class)
	}
	q.waiters[class] = append(q.waiters[class], waitingConnection{connection, time.Now()})
	q.length++
	for maxLength := q.getMaxLength(); q.length > maxLength; {
		q.shedOldest(slices.MaxFunc(q.turns, func(left, right string) int { return len(q.waiters[left]) - len(q.waiters[right]) }))
	}
	q.changed.Signal()
}

// Accept returns the next connection once a processor is free. The goroutine that serves it counts towards isBusy at once.
func (q *handshakeQueue) Accept() (net.Conn, error) {
	for {
		q.mutex.Lock()
		for q.length == 0 && !q.isClosed {
			q.changed.Wait()
		}
		isClosed := q.isClosed
		q.mutex.Unlock()
		if isClosed {
			return nil, net.ErrClosed
		}
		for startTime := time.Now(); q.isBusy() && time.Since(startTime) < maxHandshakeInterval; {
			time.Sleep(processorPollInterval)
		}
		for connection := q.takeConnection(); connection != nil; connection = q.takeConnection() {
			if !isClosedByClient(connection) {
				return connection, nil
			}
			connection.Close()
			q.recordShed()
		}
	}
}

// takeConnection sheds the expired connections, and returns the next of the others, or nil.
func (q *handshakeQueue) takeConnection() net.Conn {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.shedEarlierThan(time.Now().Add(-maxHandshakeWait))
	if q.length == 0 {
		return nil
	}
	class := q.turns[0]
	q.turns = append(q.turns[1:], class)
	return q.removeWaiter(class, len(q.waiters[class])-1)
}

// shedEarlierThan, shedOldest and removeWaiter require mutex.
func (q *handshakeQueue) shedEarlierThan(minArrivalTime time.Time) {
	for class := range q.waiters {
		for len(q.waiters[class]) > 0 && q.waiters[class][0].arrivalTime.Before(minArrivalTime) {
			q.shedOldest(class)
		}
	}
}

func (q *handshakeQueue) shedOldest(class string) {
	q.removeWaiter(class, 0).Close()
	q.recordShed()
}

// removeWaiter takes the first or the last index of the class.
func (q *handshakeQueue) removeWaiter(class string, index int) net.Conn {
	waiters := q.waiters[class]
	connection := waiters[index].Conn
	waiters[index].Conn = nil
	q.length--
	switch {
	case len(waiters) == 1:
		delete(q.waiters, class)
		q.turns = slices.DeleteFunc(q.turns, func(other string) bool { return other == class })
	case index == 0:
		q.waiters[class] = waiters[1:]
	default:
		q.waiters[class] = waiters[:index]
	}
	return connection
}

// Close closes the waiting connections, but not the source.
func (q *handshakeQueue) Close() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.shedEarlierThan(time.Now().Add(time.Second))
	q.changed.Signal()
	return nil
}

func (q *handshakeQueue) Addr() net.Addr { return q.source.Addr() }
