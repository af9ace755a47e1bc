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

// queueFixture is a handshakeQueue whose server answers each ClientHello with a byte.
type queueFixture struct {
	listener  pipeListener
	queue     *handshakeQueue
	shedCount atomic.Int64
}

func startQueue(t *testing.T, maxLength int, isBusy func() bool) *queueFixture {
	f := &queueFixture{listener: make(pipeListener)}
	f.queue = newHandshakeQueue(f.listener, func() int { return maxLength }, isBusy, func() { f.shedCount.Add(1) })
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for _, listener := range []net.Listener{f.queue, f.queue.getBypass()} {
		t.Cleanup(func() { listener.Close() })
		serving.Go(func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				require.Value(connection.Read(make([]byte, helloBytes)))
				require.Value(connection.Write([]byte{0}))
			}
		})
	}
	return f
}

func (f *queueFixture) connect(hello []byte) (isServed bool, wait time.Duration) {
	clientSide, serverSide := net.Pipe()
	startTime := time.Now()
	f.listener <- serverSide
	require.Value(clientSide.Write(hello))
	_, err := clientSide.Read(make([]byte, 1))
	return err == nil, time.Since(startTime)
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
				if isServed, wait := f.connect(phoneHello); wait > maxHandshakeWait+maxHandshakeInterval {
					t.Errorf("a connection waited for %v", wait)
				} else if isServed {
					servedCount.Add(1)
				}
			})
			if index%500 == 499 {
				connecting.Go(func() {
					if isServed, wait := f.connect(smallClassHellos[index/500%2]); !isServed || wait > 2*maxHandshakeInterval {
						t.Errorf("a connection of a small class was shed, or waited for %v", wait)
					}
				})
			}
			time.Sleep(time.Millisecond)
			synctest.Wait()
			if waitingCount.Load() > maxLength {
				t.Errorf("%d connections wait", waitingCount.Load())
			}
		}
		connecting.Wait()
		maxCount := int64((floodCount*time.Millisecond + maxHandshakeWait) / maxHandshakeInterval)
		require.True(t, servedCount.Load() <= maxCount && servedCount.Load()+f.shedCount.Load() == floodCount,
			"%d handshakes started without a free processor, and %d were shed", servedCount.Load(), f.shedCount.Load())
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
				if isServed, wait := f.connect(hello); !isServed || wait > time.Second+processorPollInterval {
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

func TestNoHandshakeStartsForAClientThatClosedItsConnection(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	shedCount := 0
	queue := newHandshakeQueue(listener, func() int { return 3 }, func() bool { return false }, func() { shedCount++ })
	defer queue.Close()
	hello := captureHello("acfl.example.com")
	var clients []*net.TCPConn
	for index := range 3 {
		client := require.Value(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
		defer client.Close()
		clients = append(clients, client)
		require.Value(client.Write(hello))
		accepted := require.Value(listener.Accept())
		queue.addConnection(classifyConnection(accepted))
		if index > 0 {
			// One client sends a FIN, and one a RST. The read waits for it.
			require.NoError(t, client.SetLinger(index-2))
			require.NoError(t, client.Close())
			require.NoError(t, accepted.SetReadDeadline(time.Time{}))
			_, err := accepted.Read(make([]byte, 1))
			require.True(t, err != nil, "the input of client %d continues after its close", index)
		}
	}
	served := require.Value(queue.Accept())
	defer served.Close()
	require.True(t, served.RemoteAddr().String() == clients[0].LocalAddr().String() && shedCount == 2,
		"the queue shed %d connections and returned that of %v, expected 2 and %v", shedCount, served.RemoteAddr(), clients[0].LocalAddr())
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

// Accepting and closing a connection takes about 2% of a small check-in's processor time. So the goodput falls with the load,
// unless the kernel drops the excess.
func TestOverloadedNodeAcceptsFewConnectionsThatItDoesNotServe(t *testing.T) {
	const overloadMultiple, maxShedMultiple = 14, 5
	hello := captureHello("acfl.example.com", "http/1.1")
	var servedCount, shedCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		f := startQueue(t, 500, func() bool { return true })
		var clients sync.WaitGroup
		for range 1500 * overloadMultiple {
			clientSide, serverSide := net.Pipe()
			// A listener that is not accepting drops the connection, like a full backlog.
			select {
			case f.listener <- serverSide:
				clients.Go(func() {
					require.Value(clientSide.Write(hello))
					if _, err := clientSide.Read(make([]byte, 1)); err == nil {
						servedCount.Add(1)
					}
				})
			default:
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
