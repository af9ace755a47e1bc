package node

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func runInBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

// contributeAs uploads an update of clientID, and returns its group.
func (c *testCluster) contributeAs(clientID string, community int, sequence uint64) uint64 {
	reply := require.Value(c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
		ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(community, -1),
	}))
	return c.sendUpload(1, api.UploadRequest{
		ClientID: clientID, Sequence: sequence, Ticket: reply.Ticket, ExampleCount: 1, Body: encodeBody(community, 0),
	}).Group
}

func TestReplacementCountsTheRemovedUpdatesOfAnyHistory(t *testing.T) {
	for seed := range uint64(4) {
		runInBubble(t, fmt.Sprint("seed=", seed), func(t *testing.T) {
			c, random := startCluster(t), rand.New(rand.NewPCG(seed, 1))
			c.createTask("w")
			// Each update has the number of its step.
			applied := map[int]bool{}
			backups, backedUp := [][]byte{c.writeBackupBytes()}, []map[int]bool{{}}
			for step := range 60 {
				time.Sleep(2 * time.Second)
				switch index, action := max(0, len(backups)-1-random.IntN(4)), random.IntN(12); {
				case action < 5:
					c.contributeAs(fmt.Sprint("client", step%3), 0, uint64(1+step))
					applied[step] = true
				case action < 7:
					backups, backedUp = append(backups, c.writeBackupBytes()), append(backedUp, maps.Clone(applied))
				case action < 9:
					c, applied = c.replaceFromBackup(backups[index]), maps.Clone(backedUp[index])
				default:
					maps.DeleteFunc(applied, func(update int, _ bool) bool { return backedUp[index][update] })
					c.replaceTask(backups[index], len(applied))
					applied = maps.Clone(backedUp[index])
				}
			}
		})
	}
}

func TestBackupOfAnotherPastLetsEachClientCountOnce(t *testing.T) {
	for name, test := range map[string]struct {
		backupCounts, liveCounts [2]int
		hasOtherID               bool
	}{
		"clients that only the backup has":    {[2]int{9, 7}, [2]int{6, 2}, false},
		"clients that only the live task has": {[2]int{6, 2}, [2]int{6, 12}, false},
		"another task":                        {[2]int{9, 2}, [2]int{3, 12}, true},
	} {
		runInBubble(t, name, func(t *testing.T) {
			var groups [2]uint64
			train := func(c *testCluster, counts [2]int, sequence uint64) {
				for community, count := range counts {
					for index := range count {
						groups[community] = c.contributeAs(fmt.Sprint(community, "-", index), community, sequence)
					}
				}
				c.flushEpoch(1)
			}
			startTask := func() *testCluster {
				c := startCluster(t)
				c.createTask("w")
				c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
				return c
			}
			c := startTask()
			train(c, [2]int{1, 1}, 1)
			earlierBackup := c.writeBackupBytes()
			train(c, test.backupCounts, 3)
			laterBackup := c.writeBackupBytes()
			if test.hasOtherID {
				c.stopNodes()
				c = startTask()
			} else {
				c = c.replaceFromBackup(earlierBackup)
			}
			train(c, test.liveCounts, 2)
			require.Value(c.tryReplace(laterBackup, nil))
			expected := [2]int{max(test.backupCounts[0], test.liveCounts[0]), max(test.backupCounts[1], test.liveCounts[1])}
			train(c, expected, 4)
			train(c, expected, 5)
			state := require.Value(c.getCoordinator(1).Catalog.Load(c.ctx, c.getCoordinator(1).Ledger.GetView()))
			for community, group := range groups {
				if size := state.Pool.GetSeed(group).GetSize(); math.Abs(size-float64(expected[community])) > 0.01 {
					t.Errorf("community %d has the size %.2f, expected %d", community, size, expected[community])
				}
			}
		})
	}
}
