package node

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// tryReplace calls interleave, if it is set, once node 1 has read all of backup but its last byte.
func (c *testCluster) tryReplace(backup []byte, interleave func()) (api.Event, error) {
	if interleave == nil {
		return c.nodes[1].ReplaceTask(c.ctx, c.taskName, bytes.NewReader(backup))
	}
	lastIndex := len(backup) - 1
	pause := readerFunc(func([]byte) (int, error) {
		interleave()
		return 0, io.EOF
	})
	return c.nodes[1].ReplaceTask(c.ctx, c.taskName,
		io.MultiReader(bytes.NewReader(backup[:lastIndex]), pause, bytes.NewReader(backup[lastIndex:])))
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func (c *testCluster) replaceTask(backup []byte, expectedRemovedCount int) api.Event {
	c.Helper()
	event, err := c.tryReplace(backup, nil)
	require.NoError(c, err)
	var evidence map[string]any
	require.NoError(c, json.Unmarshal(event.Evidence, &evidence))
	require.True(c, evidence["removed_update_count"] == float64(expectedRemovedCount),
		"the evidence is %s, expected %d removed updates", event.Evidence, expectedRemovedCount)
	return event
}

func (c *testCluster) expectBlock(clientID string, isExpected bool) {
	c.Helper()
	_, err := c.getCoordinator(2).CheckIn(c.ctx, api.CheckInRequest{ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32})
	if isExpected {
		c.expectCode(err, api.CodeClientBlocked)
	} else {
		require.NoError(c, err)
	}
}

func TestReplaceRestoresGroupsAndKeepsClientsAndEvents(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		kept, merged := c.releaseSixUpdates(0), c.contributeUpdate(1, 1, 6).Group
		c.applyOperation(api.Operation{Type: api.EventRename, Group: merged, Name: "dialect"})
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "unblocked", true))
		backup, keptModel := c.writeBackupBytes(), c.readServedModel(kept)

		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: merged, Successor: kept})
		c.releaseSixUpdates(7)
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"quota":{"max_updates_per_second":999}}`)})
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "unblocked", false))
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, "blocked", true))
		unpublished, late := c.prepareUpload(1, 0, 13), c.prepareUpload(1, 0, 14)
		c.sendUpload(2, unpublished)
		incumbent, events := c.checkInWithIncumbent("").Entry, c.readPublishedContent().Events

		event := c.replaceTask(backup, 7)
		c.stopNodes()
		c.startNodes()
		actualEvents := c.readPublishedContent().Events
		require.True(c, len(actualEvents) == len(events)+1 &&
			actualEvents[merge.Sequence-1].Type == api.EventMerge && event.Version > merge.Version,
			"the events are %+v, expected the %d earlier ones and one restore", actualEvents, len(events))
		require.True(c, slices.Equal(c.readServedModel(kept), keptModel), "group %d does not serve the backup's model", kept)
		returned := require.Value(c.getCoordinator(2).GetGroupHistory(c.ctx, merged)).RestoredAs
		require.True(c, returned.Name == "dialect" && returned.ShortID == "r1.1" && c.findLiveGroup(kept).Name == "",
			"the merged group returned as %+v", returned)
		c.expectMarkers(1, returned.ID, 6)
		require.True(c, require.Value(c.getCoordinator(3).GetSettings(c.ctx)).Quota == api.Quota{}, "the settings are not the backup's")
		c.expectBlock("blocked", true)
		c.expectBlock("unblocked", false)

		offer := c.checkInWithIncumbent(incumbent)
		require.True(c, offer.IsIncumbentWithdrawn && !c.checkInWithIncumbent(offer.Entry).IsIncumbentWithdrawn,
			"the offer for entry %q is %+v", incumbent, offer)
		require.True(c, c.sendUpload(3, unpublished).Duplicate, "a removed update was accepted again")
		c.sendUpload(3, late)
		c.contributeUpdate(1, 0, 15)
		c.expectMarkers(2, kept, 0, 1, 2, 3, 4, 5, 14, 15)
		model := c.readWorkingModel(kept)
		require.True(c, model[14] < model[15]/1000,
			"an update from a withdrawn model has the coefficient %v, and a fresh one %v", model[14], model[15])

		// The group that returned is not in the backup under its new ID.
		c.replaceTask(backup, 2)
		successor := require.Value(c.getCoordinator(2).GetGroupModel(c.ctx, returned.ID, api.EncodingF32)).Group
		require.True(c, successor != returned.ID && c.findLiveGroup(successor).Name == "dialect",
			"group %d is redirected to %d", returned.ID, successor)
	})
}

func TestReplaceDoesNotRestartAnEndedAudit(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.releaseSixUpdates(0)
		backup := c.writeBackupBytes()
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"audit":false}`)})
		c.replaceTask(backup, 0)
		require.True(c, !require.Value(c.getCoordinator(2).GetSettings(c.ctx)).Audit, "the task has working models again")
	})
}

func TestReplaceIsUndoneByALaterBackupWhoseCheckpointsWork(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.releaseSixUpdates(0)
		earlier, checkpointModel := c.writeBackupBytes(), c.readServedModel(group)
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: group%2 + 1, Successor: group})
		c.releaseSixUpdates(6)
		later := c.writeBackupBytes()
		c.replaceTask(earlier, 6)
		c.contributeUpdate(1, 0, 12)
		c.replaceTask(later, 1)
		c.expectMarkers(1, group, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
		incumbent := c.checkInWithIncumbent("").Entry
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: merge.Version})
		require.True(c, slices.Equal(c.readServedModel(group), checkpointModel), "the rollback did not restore the checkpoint's model")
		require.True(c, c.checkInWithIncumbent(incumbent).IsIncumbentWithdrawn, "the rollback did not withdraw entry %q", incumbent)
	})
}

func TestReplaceRepeatsErasures(t *testing.T) {
	for _, isConcurrent := range []bool{false, true} {
		runWithCluster(t, func(c *testCluster) {
			_, signature := c.uploadDistinctSignature()
			patterns := [][]byte{signature, binary.LittleEndian.AppendUint64(nil, grouping.ComputeClientKey("alice").GetContributorID())}
			backup := c.writeBackupBytes()
			if isConcurrent {
				// A restore reads the clock before it scans the clients for erasures, and again before each proposal.
				readCount := 0
				c.getCoordinator(1).Now = func() time.Time {
					if readCount++; readCount == 2 {
						c.proposeErasure("alice")
					}
					return time.Now()
				}
			} else {
				require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "alice"))
			}
			c.replaceTask(backup, 0)
			// A backup would first publish an epoch, which carries out a pending erasure too.
			state := require.Value(c.getCoordinator(1).Catalog.Load(c.ctx, c.getCoordinator(1).Ledger.GetView()))
			stored := require.Value(proto.Marshal(state.View.Catalog))
			for _, seed := range state.Pool.ListSeeds() {
				stored = append(stored, tensor.EncodeFloats(seed.Centroid)...)
			}
			for _, pattern := range patterns {
				require.True(c, bytes.Contains(backup, pattern) && !bytes.Contains(stored, pattern),
					"the restore has brought back %x", pattern)
			}
		})
	}
}

func TestReplaceEndsAStall(t *testing.T) {
	for _, losesCentroid := range []bool{false, true} {
		runWithCluster(t, func(c *testCluster) {
			c.contributeUpdate(1, 0, 20)
			backup := c.writeBackupBytes()
			if losesCentroid {
				// The group gets a new ID, so the second restore needs its successor.
				group := c.contributeUpdate(1, 0, 21).Group
				c.applyOperation(api.Operation{Type: api.EventRetire, Group: group})
				c.replaceTask(backup, 1)
				c.restartWithoutCentroid()
			} else {
				c.stallByLostBuffer()
			}
			operationErrors := make(chan error)
			go func() { operationErrors <- c.tryOperation(api.Operation{Type: api.EventPause}) }()
			time.Sleep(time.Second)
			c.replaceTask(backup, 2)
			require.ErrorContains(c, <-operationErrors, "a restore has replaced")
			c.expectMarkers(2, c.contributeUpdate(3, 0, 22).Group, 20, 22)
		})
	}
}

func TestReplaceTakesTheBackupOfAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := startCluster(t)
		origin.createTask("w")
		firstBackup, resent := origin.writeBackupBytes(), origin.prepareUpload(1, 0, 20)
		origin.sendUpload(1, resent)
		require.NoError(t, origin.nodes[1].SetClientBlocked(origin.ctx, "blocked", true))
		require.Value(origin.getCoordinator(1).Flush(origin.ctx, api.FlushRequest{AdvanceSeconds: 3600}))
		backup, version := origin.writeBackupBytes(), origin.getCoordinator(1).GetStatus().Version
		other := origin.selectTask("other")
		other.createTask("v")
		otherBackup := other.writeBackupBytes()
		origin.stopNodes()

		// A task that was created again has another ID, so the tickets of the backup's clients are invalid.
		recreated := startCluster(t)
		recreated.createTask("w")
		recreated.replaceTask(backup, 0)
		recreated.expectBlock("blocked", true)
		recreated.expectCode(recreated.serveUpload(2, resent), api.CodeInvalidTicket)
		recreated.expectMarkers(3, recreated.contributeUpdate(1, 0, 21).Group, 20, 21)
		recreated.stopNodes()

		c := startCluster(t)
		require.Value(c.getCoordinator(1).Restore(c.ctx, bytes.NewReader(firstBackup)))
		c.task = origin.task
		c.contributeUpdate(1, 1, 0)
		_, err := c.tryReplace(otherBackup, nil)
		c.expectCode(err, api.CodeTaskConflict)
		_, err = c.tryReplace(backup[:len(backup)-1], nil)
		c.expectCode(err, api.CodeMalformedBody)
		c.expectBlock("blocked", false)

		event := c.replaceTask(backup, 1)
		require.True(t, event.Version > version && event.TaskTimeSeconds >= 3600,
			"the event is %+v, expected it after the backup's version and time", event)
		c.expectBlock("blocked", true)
		require.True(t, c.sendUpload(2, resent).Duplicate, "an update of the backup was accepted again")
		c.expectMarkers(3, c.contributeUpdate(1, 0, 21).Group, 20, 21)
	})
}

func TestReplaceRetiresNoGroupForTheTimeSinceTheBackup(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.releaseSixUpdates(0)
		backup, expected := c.writeBackupBytes(), c.findLiveGroup(group)
		require.Value(c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: 100 * 24 * 3600}))
		c.replaceTask(backup, 0)
		c.flushEpoch(1)
		actual := c.findLiveGroup(group)
		require.True(c, actual.IdleSeconds < 60 && actual.Support > 0.99*expected.Support,
			"the group is %+v, expected %+v", actual, expected)
	})
}

func TestPrivateReplaceKeepsSpentWindows(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		group := require.Value(c.uploadWithSequence(1, 0, 1)).Group
		backup := c.writeBackupBytes()
		c.closeWindows(5)
		require.Value(c.uploadWithSequence(1, 1, 1))
		expected := *c.getCoordinator(1).GetStatus().Privacy
		c.replaceTask(backup, 1)
		c.flushEpoch(1)
		actual := *c.getCoordinator(1).GetStatus().Privacy
		require.True(c, actual.Window == expected.Window && actual.SpentEpsilon == expected.SpentEpsilon,
			"the budget is %+v, expected %+v", actual, expected)
		// The open sum has the update of client 0 again.
		for marker := range 2 {
			_, err := c.uploadWithSequence(2, marker, 2)
			c.expectCode(err, api.CodeWindowExhausted)
		}
		c.closeWindows(1)
		require.Value(c.uploadWithSequence(2, 2, 1))
		c.expectMarkers(1, group, 0, 2)
	})
}

// While a restore stores its blobs, epochs continue and collect theirs. Its own are garbage only after a failure.
func TestReplaceRetainsItsBlobsUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parameterCount = 100_000
		c := startCluster(t)
		require.NoError(t, c.tryCreateDenseTask(parameterCount))
		var sequence uint64
		trainModel := func(releaseCount int) {
			for range releaseCount {
				sequence++
				for marker := range 6 {
					request := c.prepareUpload(1, 0, marker)
					var builder tensor.Builder
					builder.AddFloats(api.SignatureTensor, []int{testSignatureSize},
						slices.Repeat([]float32{1}, testSignatureSize), tensor.F32)
					builder.AddFloats("w", []int{parameterCount},
						tensor.DrawNormal(rand.New(rand.NewPCG(sequence, uint64(marker))), parameterCount, 1), tensor.F32)
					request.Sequence, request.Body = sequence, builder.Encode()
					c.sendUpload(1, request)
				}
				c.flushEpoch(2)
			}
			time.Sleep(30 * time.Second)
		}
		countBlobBytes := func() int64 { return c.getCoordinator(2).Capacity.Blobs.GetSpace().LiveBytes }
		trainModel(2)
		backup, expected := c.writeBackupBytes(), c.getCoordinator(1).Ledger.GetView().Catalog.Seeds
		trainModel(4)
		idleBytes := countBlobBytes()
		var pausedBytes int64
		_, err := c.tryReplace(append(slices.Clip(backup), 0), func() {
			time.Sleep(time.Second)
			pausedBytes = countBlobBytes()
		})
		c.expectCode(err, api.CodeMalformedBody)
		time.Sleep(30 * time.Second)
		require.True(t, countBlobBytes() == idleBytes && pausedBytes > idleBytes,
			"the blobs take %d bytes, %d during the failed restore and %d before", countBlobBytes(), pausedBytes, idleBytes)

		require.Value(c.tryReplace(backup, func() {
			_, err := c.nodes[2].ReplaceTask(c.ctx, c.taskName, bytes.NewReader(backup))
			require.ErrorContains(t, err, "node 1 is already restoring")
			trainModel(8)
		}))
		c.stopNodes()
		c.startNodes()
		require.NoError(t, c.tryBackup())
		for _, seed := range expected {
			actual := c.getCoordinator(1).Ledger.GetView().FindSeed(seed.Id)
			require.True(t, seed.AppliedUpdateCount == 0 || bytes.Equal(actual.GetServedModel(), seed.ServedModel),
				"group %d has another model", seed.Id)
		}
	})
}

func TestReplaceIsRefusedUnlessBothStatesFit(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		task := c.selectTask("large")
		require.NoError(c, task.tryCreateDenseTask(1_000_000))
		backup := task.writeBackupBytes()
		task.contributeDenseUpdate(0, 1_000_000)
		plan, groupCount := task.getPlan()
		c.setPlannedBytes(task, plan.CountNodeBytes(groupCount)+int64(len(backup))/2)
		_, err := task.tryReplace(backup, nil)
		require.ErrorContains(c, err, capacity.ErrDiskTooSmall.Error())
		task.flushEpoch(1)
		c.setPlannedBytes(task, plan.CountNodeBytes(groupCount)+2*int64(len(backup)))
		task.replaceTask(backup, 1)
	})
}

func TestBackupOfEveryReleaseReplacesItsTask(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, directory string, manifest fixtureManifest) {
		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join(directory, fixtureDataFile))
		c.startNodes()
		require.Value(c.tryReplace(require.Value(os.ReadFile(filepath.Join(directory, fixtureBackupFile))), nil))
		c.flushEpoch(2)
		describeGroups := func(content publishedContent) (descriptions []string) {
			for _, group := range content.Groups {
				descriptions = append(descriptions, fmt.Sprint(group.ID, group.AppliedUpdateCount,
					slices.Sorted(maps.Keys(group.WorkingModel)), len(group.Checkpoints)))
			}
			return descriptions
		}
		actual, expected := describeGroups(c.readPublishedContent()), describeGroups(manifest.Content)
		require.True(t, slices.Equal(actual, expected), "the groups are %q, expected %q", actual, expected)
	})
}
