package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
)

var (
	echoMethod     = transport.Method{Name: "echo"}
	bulkEchoMethod = transport.Method{Name: "bulk-echo", Bulk: true}
	blockMethod    = transport.Method{Name: "block", Bulk: true}
	addresses      = map[uint64]string{1: "node1", 2: "node2"}
)

func echoRequest(_ context.Context, _ uint64, request []byte) ([]byte, error) { return request, nil }

func startNode(t *testing.T, network *memnet.Network, id uint64, configure ...func(*transport.Options)) *transport.Transport {
	t.Helper()
	options := transport.Options{ClusterID: "test", NodeID: id, ListenAddress: addresses[id], Network: network.GetHost(addresses[id])}
	for _, apply := range configure {
		apply(&options)
	}
	node, err := transport.New(options)
	require.NoError(t, err)
	node.Handle(echoMethod, echoRequest)
	node.Handle(bulkEchoMethod, echoRequest)
	require.NoError(t, node.Start())
	node.SetPeers(addresses)
	t.Cleanup(func() { node.Close() })
	return node
}

func runWithPair(t *testing.T, test func(t *testing.T, network *memnet.Network, first, second *transport.Transport)) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		network.SetDelay(time.Millisecond, 3*time.Millisecond)
		first, second := startNode(t, network, 1), startNode(t, network, 2)
		time.Sleep(200 * time.Millisecond)
		test(t, network, first, second)
	})
}

// handleBlocking registers a handler that signals the end of its context.
func handleBlocking(node *transport.Transport) <-chan struct{} {
	canceled := make(chan struct{})
	node.Handle(blockMethod, func(ctx context.Context, _ uint64, _ []byte) ([]byte, error) {
		<-ctx.Done()
		close(canceled)
		return nil, ctx.Err()
	})
	return canceled
}

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, _ *transport.Transport) {
		var calls sync.WaitGroup
		for index := range 200 {
			calls.Go(func() {
				body := bytes.Repeat([]byte{byte(index)}, index*3000)
				method := []transport.Method{echoMethod, bulkEchoMethod}[index%2]
				reply, err := first.Call(t.Context(), uint64(1+min(index%5, 1)), method, body[:index], body[index:])
				if err != nil || !bytes.Equal(reply, body) {
					t.Errorf("call %d returned %d bytes and error %v", index, len(reply), err)
				}
			})
		}
		calls.Wait()
	})
}

func TestBodySizeLimits(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, _ *transport.Transport) {
		body := make([]byte, 40<<20) // Larger than the send queue.
		if reply, err := first.Call(t.Context(), 2, bulkEchoMethod, body); err != nil || len(reply) != len(body) {
			t.Fatalf("reply has %d bytes, error %v", len(reply), err)
		}
		_, err := first.Call(t.Context(), 2, bulkEchoMethod, body, body, body, body, body, body, body)
		if err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
			t.Fatalf("oversized call returned %v", err)
		}
	})
}

func TestProtoCallsAndRemoteErrors(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, second *transport.Transport) {
		method := transport.Method{Name: "format"}
		transport.HandleProto(second, method, func(_ context.Context, from uint64, request *wrapperspb.Int64Value) (*wrapperspb.StringValue, error) {
			if request.Value < 0 {
				return nil, errors.New("negative value")
			}
			return wrapperspb.String(fmt.Sprint(from, request.Value)), nil
		})
		var reply wrapperspb.StringValue
		if err := transport.CallProto(t.Context(), first, 2, method, wrapperspb.Int64(7), &reply); err != nil || reply.Value != "1 7" {
			t.Fatalf("reply %q, error %v", reply.Value, err)
		}
		var remote *transport.RemoteError
		if err := transport.CallProto(t.Context(), first, 2, method, wrapperspb.Int64(-1),
			&reply); !errors.As(err, &remote) || remote.Message != "negative value" {
			t.Fatalf("error is %v", err)
		}
		if _, err := first.Call(t.Context(), 2, transport.Method{Name: "absent"}); !errors.As(err, &remote) {
			t.Fatalf("error of an unknown method is %v", err)
		}
	})
}

func TestMessagesArriveInOrderAndTheQueueIsBounded(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *memnet.Network, first, second *transport.Transport) {
		method := transport.Method{Name: "message"}
		received := make(chan byte, 100)
		second.HandleMessage(method, func(_ uint64, message []byte) { received <- message[0] })
		network.Isolate("node2")
		sentCount := 0
		for first.Send(2, method, bytes.Repeat([]byte{byte(sentCount)}, 1<<20)) {
			if sentCount++; sentCount == cap(received) {
				t.Fatal("Send queued 100 MiB for a blocked peer")
			}
		}
		network.Heal()
		for expected := range sentCount {
			if actual := <-received; int(actual) != expected {
				t.Fatalf("received message %d, expected %d", actual, expected)
			}
		}
	})
}

func TestCancellationReachesTheHandler(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, second *transport.Transport) {
		canceled := handleBlocking(second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // Longer than the idle timeout.
		defer cancel()
		if _, err := first.Call(ctx, 2, blockMethod); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error is %v", err)
		}
		<-canceled
	})
}

func TestPartitionFailsPendingCallsAndHeals(t *testing.T) {
	one, two := []string{"node1"}, []string{"node2"}
	for name, partition := range map[string]func(*memnet.Network){
		"both":     func(n *memnet.Network) { n.Partition(one, two) },
		"requests": func(n *memnet.Network) { n.PartitionOneWay(one, two) },
		"replies":  func(n *memnet.Network) { n.PartitionOneWay(two, one) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, func(t *testing.T, network *memnet.Network, first, second *transport.Transport) {
				canceled := handleBlocking(second)
				start := time.Now()
				time.AfterFunc(50*time.Millisecond, func() { partition(network) })
				_, err := first.Call(t.Context(), 2, blockMethod)
				if !errors.Is(err, transport.ErrUnreachable) || time.Since(start) > 1200*time.Millisecond || first.IsReachable(2) {
					t.Fatalf("error after %v is %v", time.Since(start), err)
				}
				start = time.Now()
				if _, err := first.Call(t.Context(), 2, echoMethod); !errors.Is(err, transport.ErrUnreachable) || time.Since(start) != 0 {
					t.Fatalf("call to an unreachable peer returned %v after %v", err, time.Since(start))
				}
				<-canceled
				network.Heal()
				time.Sleep(300 * time.Millisecond)
				if _, err := first.Call(t.Context(), 2, bulkEchoMethod); err != nil || !first.IsReachable(2) {
					t.Fatalf("call after healing returned %v", err)
				}
			})
		})
	}
}

func TestDelayAndResetsDoNotChangeReachability(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *memnet.Network, first, _ *transport.Transport) {
		for step := range 2000 {
			if step == 1000 {
				network.SetDelay(100*time.Millisecond, 350*time.Millisecond)
			} else if step < 900 && step%50 == 0 {
				network.ResetConnections("node2")
			}
			if time.Sleep(10 * time.Millisecond); !first.IsReachable(2) {
				t.Fatalf("peer is unreachable at step %d", step)
			}
		}
	})
}

func TestRestartAndRemovalOfPeer(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *memnet.Network, first, second *transport.Transport) {
		second.Close()
		if time.Sleep(150 * time.Millisecond); first.IsReachable(2) {
			t.Fatal("a closed peer is reachable")
		}
		startNode(t, network, 2)
		if time.Sleep(150 * time.Millisecond); !first.IsReachable(2) {
			t.Fatal("a restarted peer is unreachable")
		}
		first.SetPeers(nil)
		if _, err := first.Call(t.Context(), 2, echoMethod); !errors.Is(err, transport.ErrUnreachable) {
			t.Fatalf("call to a removed peer returned %v", err)
		}
	})
}
