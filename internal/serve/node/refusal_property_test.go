package node

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/serve/server"
	"github.com/acfl/acfl/internal/testutil/require"
)

var propertyScheduleCount = flag.Uint64("property-schedules", 2, "the number of random fault schedules of each property test")

// runRandomSchedules calls test once for each random seed.
func runRandomSchedules(t *testing.T, test func(*testing.T, *rand.Rand)) {
	for seed := range *propertyScheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// isRefusal reports whether err promises that its request had no effect.
func isRefusal(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Code != api.CodeOutcomeUnknown && problem.Code != api.CodeInternal
}

// checkedWrite is a request whose effect differs from that of every other one.
type checkedWrite struct {
	name      string
	send      func(ctx context.Context, node *Node) error
	hasEffect func() bool
}

// prepareWrites returns a write of each kind. index is below 16.
func (c *testCluster) prepareWrites(index int) []checkedWrite {
	useTask := func(use func(context.Context, server.Coordinator) error) func(context.Context, *Node) error {
		return func(ctx context.Context, node *Node) error { return node.UseTask(ctx, c.taskName, use) }
	}
	hasNoReceipt := func(clientID string) bool {
		receipt, _ := c.getCoordinator(1).GetLatestReceipt(c.ctx, clientID)
		return receipt.Group == 0
	}
	upload, erased, blockedID := c.prepareUpload(1, 0, index), c.prepareUpload(1, 0, 16+index), fmt.Sprint("blocked", index)
	group, groupName := c.sendUpload(1, erased).Group, fmt.Sprintf("name%02d", index)
	advance := time.Hour << index
	return []checkedWrite{
		{"upload", useTask(buildUploadCall(upload)), func() bool { return !hasNoReceipt(upload.ClientID) }},
		{"erasure", func(ctx context.Context, node *Node) error { return node.EraseClient(ctx, erased.ClientID) },
			func() bool { return hasNoReceipt(erased.ClientID) }},
		{"block", func(ctx context.Context, node *Node) error { return node.SetClientBlocked(ctx, blockedID, true) }, func() bool {
			_, err := c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
				ClientID: blockedID, TaskID: c.task.TaskID, Encoding: api.EncodingF32,
			})
			return client.HasCode(err, api.CodeClientBlocked)
		}},
		{"operation", useTask(func(ctx context.Context, coordinator server.Coordinator) error {
			_, err := coordinator.Operate(ctx, api.Operation{Type: api.EventRename, Group: group, Name: groupName})
			return err
		}), func() bool {
			events := require.Value(c.getCoordinator(1).ListEvents(c.ctx, api.EventQuery{Limit: 100})).Events
			return slices.ContainsFunc(events, func(event api.Event) bool { return event.Name == groupName })
		}},
		{"advance", useTask(func(ctx context.Context, coordinator server.Coordinator) error {
			_, err := coordinator.Flush(ctx, api.FlushRequest{AdvanceSeconds: advance.Seconds()})
			return err
		}), func() bool {
			taskTime := time.Duration(c.getCoordinator(1).Ledger.GetView().Catalog.TaskTimeMilliseconds) * time.Millisecond
			return taskTime/advance%2 == 1
		}},
	}
}

// Writes of every kind race with partitions, a backup and the deletion of their task. The restore shows their effects.
func TestRefusedWriteHasNoEffect(t *testing.T) {
	const scheduleDuration = time.Second
	runRandomSchedules(t, func(t *testing.T, random *rand.Rand) {
		runWithCluster(t, func(c *testCluster) {
			named := c.addNamedTask("emoji")
			named.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"retire_after_s":1e7}}`)})
			var writes []checkedWrite
			for index := range 6 {
				writes = append(writes, named.prepareWrites(index)...)
			}
			c.network.SetDelay(time.Millisecond, 20*time.Millisecond)
			var requests sync.WaitGroup
			errs := make([]error, len(writes))
			for index, write := range writes {
				node, delay := c.nodes[1+random.Uint64N(testNodeCount)], drawDuration(random, scheduleDuration)
				requests.Go(func() {
					syncutil.Sleep(c.ctx, delay)
					errs[index] = write.send(c.ctx, node)
				})
			}
			time.Sleep(drawDuration(random, scheduleDuration/2))
			// The requests of an isolated node can be committed without its knowledge.
			isolatedID := 1 + random.Uint64N(testNodeCount)
			otherID := isolatedID%testNodeCount + 1
			c.network.Isolate(fmt.Sprint("host", isolatedID))
			var backup bytes.Buffer
			require.WaitUntil(c, time.Minute, "a backup is written", func() bool {
				backup.Reset()
				return named.getCoordinator(otherID).WriteBackup(c.ctx, &backup) == nil
			})
			require.NoError(c, c.nodes[otherID].DeleteTask(c.ctx, named.taskName))
			c.network.Heal()
			requests.Wait()
			time.Sleep(startupDuration)
			require.Value(c.nodes[1].RestoreTask(c.ctx, named.taskName, &backup))
			named.task = require.Value(named.getCoordinator(1).GetTask(c.ctx))
			effectCount := 0
			for index, write := range writes {
				if write.hasEffect() {
					effectCount++
					require.True(c, !isRefusal(errs[index]), "%s %d had an effect, and was refused with %v", write.name, index, errs[index])
				}
			}
			c.Logf("%d of %d writes had an effect", effectCount, len(writes))
		})
	})
}
