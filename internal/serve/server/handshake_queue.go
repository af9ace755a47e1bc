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
	// maxAcceptBatchLength lets handshakes start even if connections arrive faster than they can be accepted.
	maxAcceptBatchLength = 1024
	// silentClass is that of a connection without a ClientHello. The empty class is that of the phones, if they dial an IP address.
	silentClass = "silent"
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
// handshakes. While the processors are busy, a new connection therefore waits here, as a bare file descriptor.
// The queue is a listener that returns the newest, whose caller is surely still waiting. The oldest is closed.
//
// The client of a closed connection opens another, which displaces the next from a full queue. Those retries took a
// quarter of the processor time, so the queue may use every socket that the served connections leave.
//
// Connections that ask for the same server name and protocols form a class, and the classes take turns. A small one,
// such as the CLI's or that of a health probe, therefore never waits for the phones. journal/overload.md has the figures.
type handshakeQueue struct {
	source       socketSource
	getMaxLength func() int
	isBusy       func() bool
	recordShed   func()

	mutex sync.Mutex
	// waiters has the connections of each class, the oldest first. turns has the same classes, the next to be served first.
	waiters map[string][]waitingConnection
	turns   []string
	length  int
	// unclassified has the further connections whose ClientHello has not arrived, the oldest first.
	unclassified []waitingConnection
	hello        [helloBytes]byte
}

type waitingConnection struct {
	acceptedSocket
	arrivalTime time.Time
	// peekAge is the time from arrivalTime to the next attempt to classify it.
	peekAge time.Duration
}

func newHandshakeQueue(source socketSource, getMaxLength func() int, isBusy func() bool, recordShed func()) *handshakeQueue {
	return &handshakeQueue{
		source: source, getMaxLength: getMaxLength, isBusy: isBusy, recordShed: recordShed, waiters: map[string][]waitingConnection{},
	}
}

// Accept returns the next connection once a processor is free. The goroutine that serves it counts towards isBusy at once.
func (q *handshakeQueue) Accept() (net.Conn, error) {
	for startTime := time.Now(); q.isBusy() && time.Since(startTime) < maxHandshakeInterval; time.Sleep(processorPollInterval) {
		q.acceptBacklog()
	}
	if !q.isEmpty() {
		q.acceptBacklog()
	}
	for socket := q.takeSocket(); socket != nil; socket = q.takeSocket() {
		if connection := socket.openConnection(); connection != nil {
			return connection, nil
		}
		q.recordShed()
	}
	return q.source.Accept()
}

func (q *handshakeQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.length+len(q.unclassified) == 0
}

// acceptBacklog moves the kernel's backlog into the queue.
func (q *handshakeQueue) acceptBacklog() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, maxLength := time.Now(), q.getMaxLength()
	earlier := q.unclassified
	q.unclassified = earlier[:0]
	for _, connection := range earlier {
		q.addConnection(connection, now, maxLength)
	}
	for range maxAcceptBatchLength {
		socket := q.source.acceptSocket()
		if socket == nil {
			break
		}
		q.addConnection(waitingConnection{socket, now, 0}, now, maxLength)
		for q.length > 0 && q.length+len(q.unclassified) > maxLength {
			q.shedOldest(slices.MaxFunc(q.turns, func(left, right string) int { return len(q.waiters[left]) - len(q.waiters[right]) }))
		}
	}
}

// addConnection requires mutex.
func (q *handshakeQueue) addConnection(connection waitingConnection, now time.Time, maxLength int) {
	age, byteCount := now.Sub(connection.arrivalTime), 0
	if age >= connection.peekAge {
		byteCount, connection.peekAge = connection.peekInput(q.hello[:]), min(max(2*age, processorPollInterval), helloTimeout)
	}
	if byteCount == 0 && age < helloTimeout && len(q.unclassified) < maxLength/2 {
		q.unclassified = append(q.unclassified, connection)
		return
	}
	class := silentClass
	if byteCount > 0 {
		class = parseHelloClass(q.hello[:byteCount])
	}
	if len(q.waiters[class]) == 0 {
		q.turns = append(q.turns, class)
	}
	q.waiters[class] = append(q.waiters[class], connection)
	q.length++
}

// takeSocket sheds the expired connections, and returns the next of the others, or nil.
func (q *handshakeQueue) takeSocket() (socket acceptedSocket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.shedEarlierThan(time.Now().Add(-maxHandshakeWait))
	if q.length > 0 {
		class := q.turns[0]
		q.turns = append(q.turns[1:], class)
		return q.removeWaiter(class, len(q.waiters[class])-1)
	}
	if len(q.unclassified) > 0 {
		socket, q.unclassified = q.unclassified[0].acceptedSocket, q.unclassified[1:]
	}
	return socket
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
	q.removeWaiter(class, 0).closeSocket()
	q.recordShed()
}

// removeWaiter takes the first or the last index of the class.
func (q *handshakeQueue) removeWaiter(class string, index int) acceptedSocket {
	waiters := q.waiters[class]
	socket := waiters[index].acceptedSocket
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
	return socket
}

// Close closes the source and the waiting connections.
func (q *handshakeQueue) Close() error {
	err := q.source.Close()
	for socket := q.takeSocket(); socket != nil; socket = q.takeSocket() {
		socket.closeSocket()
	}
	return err
}

func (q *handshakeQueue) Addr() net.Addr { return q.source.Addr() }
