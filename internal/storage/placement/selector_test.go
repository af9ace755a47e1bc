package placement

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

var nodes = []uint64{1, 2, 3, 4}

// runWithSelector gives node 1 a selector whose calls take latency nanoseconds, and fail on node 4.
func runWithSelector(t *testing.T, test func(t *testing.T, s *Selector, latency *atomic.Int64)) {
	synctest.Test(t, func(t *testing.T) {
		method := transport.Method{Name: "test"}
		var latency atomic.Int64
		c := storetest.StartCluster(t, uint64(len(nodes)), func(node *storetest.Node[*transport.Transport]) (*transport.Transport, error) {
			node.Transport.Handle(method, func(context.Context, uint64, []byte) ([]byte, error) {
				if time.Sleep(time.Duration(latency.Load())); node.ID == 4 {
					return nil, errors.New("disk failed")
				}
				return []byte{byte(node.ID)}, nil
			})
			return node.Transport, nil
		})
		test(t, NewSelector(c.Nodes[1].Transport, 1, method), &latency)
	})
}

func TestPenaltiesOrderNodesAndExpire(t *testing.T) {
	runWithSelector(t, func(t *testing.T, s *Selector, _ *atomic.Int64) {
		s.MarkUnhealthy(2, time.Second)
		s.MarkSlow(3)
		ranking := s.RankNodes([]uint64{9, 2, 3, 4, 1})
		if !slices.Equal(ranking.Nodes, []uint64{1, 4, 3, 2, 9}) || ranking.HealthyCount != 3 || ranking.ReachableCount != 4 {
			t.Fatalf("ranking is %+v", ranking)
		}
		time.Sleep(penaltyDuration)
		if ranking := s.RankNodes(nodes); ranking.HealthyCount != 4 {
			t.Fatalf("ranking after the penalty is %+v", ranking)
		}
	})
}

// Otherwise an overload lowers the payload store's data shard count, which adds load.
func TestStalledNodeIsHealthyOnceAllNodesAreSlow(t *testing.T) {
	runWithSelector(t, func(t *testing.T, s *Selector, latency *atomic.Int64) {
		s.MarkUnhealthy(2, 60*time.Millisecond)
		latency.Store(int64(30 * time.Millisecond))
		for _, node := range append(slices.Repeat([]uint64{3}, 30), 4) {
			if _, err := s.Call(t.Context(), node); (err != nil) != (node == 4) {
				t.Fatalf("call to node %d returned %v", node, err)
			}
		}
		if ranking := s.RankNodes(nodes); ranking.HealthyCount != 3 || ranking.Nodes[3] != 4 {
			t.Fatalf("ranking is %+v, expected only the failing node 4 to be unhealthy", ranking)
		}
	})
}

func TestGatherAsksEachNodeOnceAndReportsExhaustion(t *testing.T) {
	runWithSelector(t, func(t *testing.T, s *Selector, latency *atomic.Int64) {
		latency.Store(int64(time.Second))
		var replies []byte
		start := time.Now()
		err := s.GatherReplies(t.Context(), nodes, func(reply []byte) int {
			replies = append(replies, reply...)
			return 1
		})
		if !errors.Is(err, ErrExhausted) || !slices.Equal(replies, []byte{1, 2, 3}) || time.Since(start) >= 2*time.Second {
			t.Fatalf("after %v of simulated time, the replies are %v and the error is %v", time.Since(start), replies, err)
		}
	})
}

func TestBusyNodeIsTheLastHealthyChoice(t *testing.T) {
	runWithSelector(t, func(t *testing.T, s *Selector, _ *atomic.Int64) {
		s.GetBusyNode = func() uint64 { return 2 }
		s.MarkSlow(3)
		s.MarkUnhealthy(4, time.Second)
		if ranking := s.RankNodes(nodes); !slices.Equal(ranking.Nodes, []uint64{1, 3, 2, 4}) || ranking.HealthyCount != 3 {
			t.Fatalf("ranking is %+v", ranking)
		}
	})
}
