package server

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// captureHello returns the ClientHello of crypto/tls for that server name and those protocols.
func captureHello(serverName string, protocols ...string) []byte {
	clientSide, serverSide := net.Pipe()
	defer serverSide.Close()
	go func() {
		_ = tls.Client(clientSide, &tls.Config{ServerName: serverName, NextProtos: protocols}).Handshake()
	}()
	hello := make([]byte, helloBytes)
	return hello[:require.Value(serverSide.Read(hello))]
}

// fakeSocket works in simulated time. Its ClientHello arrives at helloTime, and outcome receives whether it was served.
type fakeSocket struct {
	net.Conn
	hello     []byte
	helloTime time.Time
	outcome   chan bool
}

func (s *fakeSocket) peekInput(buffer []byte) int {
	if time.Now().Before(s.helloTime) {
		return 0
	}
	return copy(buffer, s.hello)
}

func (s *fakeSocket) openConnection() net.Conn { return s }

func (s *fakeSocket) closeSocket() { s.outcome <- false }

// fakeSource has a backlog of *fakeSocket.
type fakeSource struct{ pipeListener }

func (s fakeSource) acceptSocket() acceptedSocket {
	select {
	case connection, isOpen := <-s.pipeListener:
		if isOpen {
			return connection.(*fakeSocket)
		}
	default:
	}
	return nil
}

// queueFixture is a handshakeQueue whose server completes each handshake at once.
type queueFixture struct {
	backlog   pipeListener
	shedCount atomic.Int64
}

func startQueue(t *testing.T, maxLength int, isBusy func() bool) *queueFixture {
	const backlogLength = 64
	f := &queueFixture{backlog: make(pipeListener, backlogLength)}
	queue := newHandshakeQueue(fakeSource{f.backlog}, func() int { return maxLength }, isBusy, func() { f.shedCount.Add(1) })
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	t.Cleanup(func() { queue.Close() })
	serving.Go(func() {
		for connection, err := queue.Accept(); err == nil; connection, err = queue.Accept() {
			connection.(*fakeSocket).outcome <- true
		}
	})
	return f
}

func (f *queueFixture) connect(hello []byte, helloDelay time.Duration) (isServed bool, wait time.Duration) {
	startTime := time.Now()
	socket := &fakeSocket{hello: hello, helloTime: startTime.Add(helloDelay), outcome: make(chan bool, 1)}
	f.backlog <- socket
	return <-socket.outcome, time.Since(startTime)
}

func TestSmallClassesPassAFloodOfHandshakes(t *testing.T) {
	const floodCount, maxLength = 4000, 500
	phoneHello := captureHello("acfl.example.com", "http/1.1")
	smallClassHellos := [][]byte{captureHello("acfl.example.com", api.OperatorProtocol, "http/1.1"), captureHello("127.0.0.1", "http/1.1")}
	synctest.Test(t, func(t *testing.T) {
		f := startQueue(t, maxLength, func() bool { return true })
		var servedCount, waitingCount atomic.Int64
		var connecting sync.WaitGroup
		for index := range floodCount {
			connecting.Go(func() {
				waitingCount.Add(1)
				defer waitingCount.Add(-1)
				if isServed, wait := f.connect(phoneHello, 0); wait > maxHandshakeWait+maxHandshakeInterval+processorPollInterval {
					t.Errorf("a connection waited for %v", wait)
				} else if isServed {
					servedCount.Add(1)
				}
			})
			if index%500 == 499 {
				connecting.Go(func() {
					if isServed, wait := f.connect(smallClassHellos[index/500%2], 0); !isServed || wait > 2*maxHandshakeInterval {
						t.Errorf("a connection of a small class was shed, or waited for %v", wait)
					}
				})
			}
			time.Sleep(time.Millisecond)
			synctest.Wait()
			if waitingCount.Load()-int64(len(f.backlog)) > maxLength {
				t.Errorf("%d connections wait", waitingCount.Load())
			}
		}
		connecting.Wait()
		maxCount := int64((floodCount*time.Millisecond + maxHandshakeWait) / maxHandshakeInterval)
		require.True(t, servedCount.Load() <= maxCount && servedCount.Load()+f.shedCount.Load() == floodCount,
			"%d handshakes started without a free processor, and %d were shed", servedCount.Load(), f.shedCount.Load())
	})
}

func TestLateClientHelloKeepsItsClass(t *testing.T) {
	const helloDelay = helloTimeout / 4
	phoneHello, operatorHello := captureHello("acfl.example.com", "http/1.1"), captureHello("acfl.example.com", api.OperatorProtocol)
	synctest.Test(t, func(t *testing.T) {
		f := startQueue(t, 500, func() bool { return true })
		var connecting sync.WaitGroup
		for index := range 2000 {
			connecting.Go(func() { f.connect(phoneHello, helloDelay) })
			if index%500 == 250 {
				connecting.Go(func() {
					if isServed, wait := f.connect(operatorHello, helloDelay); !isServed || wait > 2*helloDelay+2*maxHandshakeInterval {
						t.Errorf("an operator's connection was shed, or waited for %v", wait)
					}
				})
			}
			time.Sleep(time.Millisecond)
		}
		connecting.Wait()
	})
}

// A library that dials an IP address sends neither a server name nor a protocol.
func TestSlowProbePassesPhonesWithoutExtensions(t *testing.T) {
	phoneHello, probeHello := captureHello("127.0.0.1"), captureHello("127.0.0.1", "h2", "http/1.1")
	synctest.Test(t, func(t *testing.T) {
		f := startQueue(t, 500, func() bool { return true })
		var connecting sync.WaitGroup
		for index := range 2000 {
			connecting.Go(func() { f.connect(phoneHello, 0) })
			if index%500 == 250 {
				connecting.Go(func() {
					if isServed, wait := f.connect(probeHello, 2*helloTimeout); !isServed || wait > 2*helloTimeout {
						t.Errorf("a probe's connection was shed, or waited for %v", wait)
					}
				})
			}
			time.Sleep(time.Millisecond)
		}
		connecting.Wait()
	})
}

func TestSilentConnectionsStayWithinTheLength(t *testing.T) {
	const maxLength, connectionCount = 10, 60
	synctest.Test(t, func(t *testing.T) {
		f := startQueue(t, maxLength, func() bool { return true })
		var connecting sync.WaitGroup
		for range connectionCount {
			connecting.Go(func() { f.connect(nil, 0) })
		}
		time.Sleep(maxHandshakeInterval / 2)
		require.True(t, f.shedCount.Load() == connectionCount-maxLength,
			"%d of %d connections were shed, expected all but %d", f.shedCount.Load(), connectionCount, maxLength)
		connecting.Wait()
	})
}

func TestNoHandshakeIsShedInAShortBusyPeriod(t *testing.T) {
	hello := captureHello("acfl.example.com")
	synctest.Test(t, func(t *testing.T) {
		endTime := time.Now().Add(time.Second)
		f := startQueue(t, 1000, func() bool { return time.Now().Before(endTime) })
		var connecting sync.WaitGroup
		for range 1000 {
			connecting.Go(func() {
				if isServed, wait := f.connect(hello, 0); !isServed || wait > time.Second+processorPollInterval {
					t.Errorf("a connection was shed, or waited for %v", wait)
				}
			})
		}
		connecting.Wait()
	})
}

func TestHelloClassIgnoresRandomValuesAndToleratesTruncation(t *testing.T) {
	hello := captureHello("acfl.example.com", "h2")
	class := parseHelloClass(hello)
	require.True(t, class != "" && class == parseHelloClass(captureHello("acfl.example.com", "h2")), "equal clients have different classes")
	for length := range hello {
		require.True(t, len(parseHelloClass(hello[:length])) <= len(class), "the first %d bytes have a longer class", length)
	}
}

func TestBusyServerCompletesQueuedHandshakes(t *testing.T) {
	f := startBusyTLSServer(t, 100)
	for _, helloDelay := range []time.Duration{0, 2 * helloTimeout} {
		socket := f.openConnection()
		time.Sleep(helloDelay)
		// The certificate has no host name.
		connection := tls.Client(socket.TCPConn, &tls.Config{InsecureSkipVerify: true})
		require.Value(io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		r := require.Value(readReply(http.ReadResponse(bufio.NewReader(connection), nil))) //nolint:bodyclose // readReply closes it.
		require.True(t, r.status == http.StatusOK, "got status %d after a delay of %v", r.status, helloDelay)
		socket.Close()
	}
}

// startBusyTLSServer returns a server that starts only one handshake in each maxHandshakeInterval.
func startBusyTLSServer(t *testing.T, maxConnectionCount int) *fixture {
	pair := require.Value(auth.GenerateAuthority("test"))
	certificate := require.Value(tls.X509KeyPair(pair.Certificate, pair.Key))
	return startServer(t, &fakeCoordinator{}, func(options *Options) {
		options.TLS, options.isBusy = &tls.Config{Certificates: []tls.Certificate{certificate}}, func() bool { return true }
		options.Limits.MaxConnections = maxConnectionCount
	})
}

func TestWaitingConnectionsUseTheSocketsThatServedOnesLeave(t *testing.T) {
	const connectionCount = 40
	f := startBusyTLSServer(t, connectionCount)
	errs := make(chan error, connectionCount)
	for range connectionCount {
		// The certificate has no host name.
		connection := tls.Client(f.openConnection().TCPConn, &tls.Config{InsecureSkipVerify: true})
		go func() { errs <- connection.Handshake() }()
	}
	for range connectionCount {
		require.NoError(t, <-errs)
	}
}

func TestRetryAfterGrowsWithOverloadAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay retryDelay
		// drawMaximum sheds refusalCount requests for each success, of which there are 500 a second.
		drawMaximum := func(refusalCount int) (seconds int) {
			for range 5000 {
				time.Sleep(2 * time.Millisecond)
				delay.recordSuccess()
				for range refusalCount {
					seconds = max(seconds, delay.drawSeconds(true))
				}
			}
			return seconds
		}
		moderate, extreme := drawMaximum(3), drawMaximum(50)
		require.True(t, moderate > 3*baseRetryAfterSeconds && moderate <= 4*baseRetryAfterSeconds && extreme == maxRetryAfterSeconds,
			"Retry-After reaches %d s at 4 times the capacity, and %d s at 51 times", moderate, extreme)
		time.Sleep(20 * time.Second)
		for range 20 {
			require.True(t, delay.drawSeconds(true) <= baseRetryAfterSeconds, "Retry-After stays long after the overload")
		}
	})
}

// Accepting and closing a connection takes about 1% of a small check-in's processor time. So the goodput falls with the load,
// unless the kernel drops the excess.
func TestOverloadedNodeAcceptsFewConnectionsThatItDoesNotServe(t *testing.T) {
	const overloadMultiple, maxShedMultiple = 14, 5
	hello := captureHello("acfl.example.com", "http/1.1")
	var servedCount, shedCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		f := startQueue(t, 500, func() bool { return true })
		var clients sync.WaitGroup
		for range 1500 * overloadMultiple {
			// A full backlog drops the connection.
			if len(f.backlog) < cap(f.backlog) {
				clients.Go(func() {
					if isServed, _ := f.connect(hello, 0); isServed {
						servedCount.Add(1)
					}
				})
			}
			time.Sleep(maxHandshakeInterval / overloadMultiple)
		}
		clients.Wait()
		shedCount.Store(f.shedCount.Load())
	})
	require.True(t, servedCount.Load() > 0, "no connection was served")
	require.True(xfail.Mark(t), shedCount.Load() <= maxShedMultiple*servedCount.Load(),
		"%d connections were accepted and closed, and %d served", shedCount.Load(), servedCount.Load())
}
