package faulttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/coordinator"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	contendingClientCount = 4
	contentionFaultCount  = 12
	contentionVectorSize  = 64
)

// contention is a load of few clients, each of which sends two different bodies under each sequence number
// to every node at once, while it is blocked and unblocked. So most Accepts carry an outdated client record.
type contention struct {
	*cluster
	t      *testing.T
	taskID string

	mutex sync.Mutex
	// accepted is keyed by client ID and sequence number.
	accepted     map[string]acceptedUpdate
	receiptCount int
}

type acceptedUpdate struct {
	variant int
	receipt api.Receipt
}

func TestContendingAttemptsAreAcceptedOnce(t *testing.T) {
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		c := &contention{cluster: startNodes(t, nodeCount, seed), t: t, accepted: map[string]acceptedUpdate{}}
		body := require.Value(client.EncodeTask(client.TaskSpec{
			Parameters: client.Parameters{"w": make([]float32, contentionVectorSize)},
			Options:    api.TaskOptions{SignatureSize: contentionVectorSize},
		}))
		c.callUntilSuccess(func(node *coordinator.Coordinator) error {
			task, _, err := node.CreateTask(t.Context(), body)
			c.taskID = task.TaskID
			return err
		})
		ctx, stopLoad := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for index := range contendingClientCount {
			clients.Go(func() { c.runClient(ctx, fmt.Sprint("client", index), index%2 == 0) })
		}
		random := rand.New(rand.NewPCG(seed, 0))
		for range contentionFaultCount {
			c.injectFault(random)
		}
		stopLoad()
		clients.Wait()
		c.checkCounts()
	})
}

func (c *contention) injectFault(random *rand.Rand) {
	m := c.founders[random.IntN(len(c.founders))]
	switch random.IntN(5) {
	case 0:
		require.NoError(c.t, c.Restart(m.nodeID))
	case 1:
		for _, founder := range c.founders {
			require.NoError(c.t, c.Kill(founder.nodeID))
		}
		for _, founder := range c.founders {
			require.NoError(c.t, c.Restart(founder.nodeID))
		}
	case 2:
		c.stopMachine(m.nodeID)
		m.disk = vfs.NewCrashableMem()
		require.NoError(c.t, m.startProcess())
	case 3:
		c.network.Isolate(formatHost(m.nodeID))
	default:
		leader, others := c.listSides([]uint64{m.process.Load().node.Coordinator.GetStatus().LeaderID})
		c.network.PartitionOneWay(others, leader)
	}
	time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
	c.network.Heal()
	for _, founder := range c.founders {
		c.callUntilSuccess(func(*coordinator.Coordinator) error { return founder.process.Load().node.Coordinator.CheckReady() })
	}
	time.Sleep(time.Second)
}

// callNode discards the result of a process that has lost power.
func (m *machine) callNode(call func(*coordinator.Coordinator) error) error {
	p := m.process.Load()
	if !p.isStarted.Load() {
		return fmt.Errorf("node %d is starting", m.nodeID)
	}
	err := call(p.node.Coordinator)
	if !p.hasPower.Load() {
		return fmt.Errorf("node %d has no power", m.nodeID)
	}
	return err
}

func (c *contention) callUntilSuccess(call func(*coordinator.Coordinator) error) {
	for startTime := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err := c.founders[rand.N(len(c.founders))].callNode(call)
		if err == nil {
			return
		}
		if time.Since(startTime) > recoveryTimeout {
			c.t.Errorf("no call succeeded within %v; the last returned %v", recoveryTimeout, err)
			return
		}
	}
}

// encodeVariant returns a signature, and with variant > 0 a delta that depends on variant.
func encodeVariant(variant int) []byte {
	var builder tensor.Builder
	values := make([]float32, contentionVectorSize)
	values[0] = 1
	builder.AddFloats(api.SignatureTensor, []int{len(values)}, values, tensor.F32)
	if variant > 0 {
		delta := make([]float32, contentionVectorSize)
		delta[variant] = 1
		builder.AddFloats("w", []int{len(delta)}, delta, tensor.F32)
	}
	return builder.Encode()
}

// runClient starts a sequence number as soon as the previous one has a receipt, while its other attempts continue.
func (c *contention) runClient(ctx context.Context, clientID string, isBlockedAtTimes bool) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for sequence := uint64(1); ctx.Err() == nil && !c.t.Failed(); sequence++ {
		request := api.UploadRequest{ClientID: clientID, Sequence: sequence, ExampleCount: 1}
		var reply api.CheckInReply
		c.callUnblocked(clientID, func(node *coordinator.Coordinator) (err error) {
			reply, err = node.CheckIn(c.t.Context(), api.CheckInRequest{
				ClientID: clientID, TaskID: c.taskID, Encoding: api.EncodingF32, Body: encodeVariant(0),
			})
			return err
		})
		if request.Ticket = reply.Ticket; reply.LastSequence != sequence-1 {
			c.t.Errorf("the check-in of %s has last sequence %d, expected %d", clientID, reply.LastSequence, sequence-1)
		}
		if isBlockedAtTimes && sequence%3 == 0 {
			c.callUntilSuccess(func(node *coordinator.Coordinator) error { return node.SetClientBlocked(c.t.Context(), clientID, true) })
		}
		for _, founder := range c.founders {
			attempts.Go(func() {
				time.Sleep(rand.N(15 * time.Millisecond))
				_ = c.sendAttempt(founder, request, 1+rand.N(2))
			})
		}
		c.callUnblocked(clientID, func(*coordinator.Coordinator) error {
			return c.sendAttempt(c.founders[rand.N(len(c.founders))], request, 1+rand.N(2))
		})
		syncutil.Sleep(ctx, time.Duration(rand.N(2))*100*time.Millisecond)
	}
}

// callUnblocked is callUntilSuccess, and lifts a block. One whose call failed can still take effect later.
func (c *contention) callUnblocked(clientID string, call func(*coordinator.Coordinator) error) {
	c.callUntilSuccess(func(node *coordinator.Coordinator) error {
		err := call(node)
		if client.HasCode(err, api.CodeClientBlocked) {
			_ = node.SetClientBlocked(c.t.Context(), clientID, false)
		}
		return err
	})
}

// sendAttempt fails the test if its receipt or variant differs from that of an earlier attempt.
func (c *contention) sendAttempt(m *machine, request api.UploadRequest, variant int) error {
	request.Body = encodeVariant(variant)
	update := acceptedUpdate{variant: variant}
	if err := m.callNode(func(node *coordinator.Coordinator) (err error) {
		update.receipt, err = node.Upload(c.t.Context(), request)
		return err
	}); err != nil {
		return err
	}
	update.receipt.Duplicate = false
	key := fmt.Sprint(request.ClientID, "/", request.Sequence)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if earlier, exists := c.accepted[key]; exists && earlier != update {
		c.t.Errorf("update %s was acknowledged as %+v and as %+v", key, earlier, update)
	}
	c.accepted[key] = update
	c.receiptCount++
	return nil
}

// checkCounts expects every node to have accepted and applied exactly the acknowledged updates.
func (c *contention) checkCounts() {
	c.callUntilSuccess(func(node *coordinator.Coordinator) error {
		_, err := node.Flush(c.t.Context(), api.FlushRequest{})
		return err
	})
	time.Sleep(3 * time.Second) // A diverged node stops within that time.
	indexes := map[uint64]bool{}
	for _, update := range c.accepted {
		indexes[update.receipt.Index] = true
	}
	c.t.Logf("%d updates have %d receipts", len(c.accepted), c.receiptCount)
	if len(indexes) != len(c.accepted) {
		c.t.Errorf("%d updates have %d distinct indexes", len(c.accepted), len(indexes))
	}
	for _, founder := range c.founders {
		status, expectedCount := founder.process.Load().node.Coordinator.GetStatus(), uint64(len(c.accepted))
		if status.State != "serving" || len(status.Alarms) > 0 ||
			status.AcceptedUpdateCount != expectedCount || status.AppliedUpdateCount != expectedCount {
			c.t.Errorf("status is %+v, expected %d accepted and applied updates, and no alarm", status, expectedCount)
		}
	}
}
