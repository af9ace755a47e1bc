package node

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/migration/replay"
	"github.com/acfl/acfl/internal/testutil/require"
)

var migrationCrashCount = flag.Int("migration-crash-count", 4, "crash points of each fixture's migration; 0 selects every sync")

func readManifest(release string) (manifest fixtureManifest) {
	if err := json.Unmarshal(require.Value(os.ReadFile(filepath.Join("testdata", release, fixtureManifestFile))), &manifest); err != nil {
		panic(err)
	}
	return manifest
}

// newFixtureCluster returns stopped nodes with the data directories of release, on disks that can crash.
func newFixtureCluster(t *testing.T, release string) *testCluster {
	c := newCluster(t, fixtureNodeCount)
	c.configureNodes(func(options *Options) { options.FS, options.TicketLifetime = vfs.NewCrashableMem(), time.Hour })
	c.extractDataDirectories(filepath.Join("testdata", release, fixtureDataFile))
	return c
}

func (c *testCluster) replaceDisk(id uint64, disk vfs.FS) {
	c.configureNode(id, func(options *Options) { options.FS = disk })
}

func (c *testCluster) startSomeNodes(ids ...uint64) {
	for _, id := range ids {
		c.startNode(id)
	}
	time.Sleep(2 * startupDuration)
}

func (c *testCluster) dumpLedger(id uint64) map[string]string {
	snapshot, records := require.Value(c.nodes[id].ledger.Replica.NewSnapshot()), map[string]string{}
	defer snapshot.Close()
	require.NoError(c, snapshot.Scan(nil, nil, func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	}))
	return records
}

// The last node of a fixture stopped at a lower log index than the others.
func TestNodeThatReturnsAfterMigrationReachesTheSameState(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.1"} {
		for _, lateID := range []uint64{4, fixtureNodeCount} {
			synctest.Test(t, func(t *testing.T) {
				c := newFixtureCluster(t, release)
				c.startSomeNodes(1, 2, 3, 4+fixtureNodeCount-lateID)
				c.expectFixture(readManifest(release))
				c.startSomeNodes(lateID)
				for id := range c.nodes {
					require.True(c, maps.Equal(c.dumpLedger(id), c.dumpLedger(1)),
						"%s: the state of node %d differs from that of node 1", release, id)
				}
				c.contributeUpdate(lateID, 0, 21)
				c.flushEpoch(lateID)
			})
		}
	}
}

// recordCrashImages migrates a fixture, and returns what a power loss of all nodes would leave before each sync.
func recordCrashImages(t *testing.T, release string) (images []map[uint64]*vfs.MemFS) {
	synctest.Test(t, func(t *testing.T) {
		c, disks := newFixtureCluster(t, release), map[uint64]*vfs.MemFS{}
		var mutex sync.Mutex
		isRecording := false
		for id, options := range c.options {
			disks[id] = options.FS.(*vfs.MemFS)
			c.replaceDisk(id, errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				if isRecording && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
					image := map[uint64]*vfs.MemFS{}
					for id, disk := range disks {
						image[id] = disk.CrashClone(vfs.CrashCloneCfg{})
					}
					images = append(images, image)
				}
				return nil
			})))
			c.startNode(id)
		}
		for _, isRecorded := range []bool{true, false} {
			mutex.Lock()
			isRecording = isRecorded
			mutex.Unlock()
			time.Sleep(startupDuration)
		}
		require.True(c, !c.nodes[1].ledger.IsMigrating(), "the migration has not finished")
	})
	return images
}

func TestMigrationResumesAfterPowerLoss(t *testing.T) {
	for _, release := range []string{"0.1.1", "0.3.1"} {
		images, stride := recordCrashImages(t, release), 1
		require.True(t, len(images) >= *migrationCrashCount, "%s: the migration has only %d syncs", release, len(images))
		if *migrationCrashCount > 0 {
			stride = len(images) / *migrationCrashCount
		}
		for index := len(images) - 1; index >= 0; index -= stride {
			t.Run(fmt.Sprintf("%s/sync %d", release, index), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := newCluster(t, fixtureNodeCount)
					for id, disk := range images[index] {
						c.replaceDisk(id, disk)
					}
					c.startNodes()
					c.expectFixture(readManifest(release))
				})
			})
		}
	}
}

// readOldView returns the stored state of the default task of the stopped cluster, which must not be migrated.
func (c *testCluster) readOldView() *replay.View {
	c.startNode(1)
	defer c.stopNode(1)
	time.Sleep(startupDuration)
	snapshot := require.Value(c.nodes[1].ledger.Replica.NewSnapshot())
	defer snapshot.Close()
	return require.Value(replay.LoadOldState(snapshot)).GetLedger(replay.DefaultTaskNumber).GetView()
}

func TestMigrationWaitsForVoterThatMayHaveMissingBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, manifest := newFixtureCluster(t, "0.3.1"), readManifest("0.3.1")
		directory := c.options[1].FS.PathJoin(c.options[1].DataDirectory, tasksDirectory)
		for _, name := range require.Value(c.options[1].FS.List(directory)) {
			for _, options := range c.options {
				if strings.HasSuffix(name, checkedTaskName) {
					require.NoError(c, options.FS.RemoveAll(options.FS.PathJoin(directory, name, blobDirectory)))
				}
			}
		}
		c.startSomeNodes(1, 2, 3, 4)
		before := c.dumpLedger(1)
		time.Sleep(80 * time.Second)
		require.ErrorContains(c, c.nodes[1].CheckReady(), "migrate")
		require.True(c, maps.Equal(c.dumpLedger(1), before), "the state has changed although the migration waits")

		c.startSomeNodes(fixtureNodeCount)
		manifest.NamedTasks = nil
		c.expectFixture(manifest)
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, checkedTaskName))
	})
}

// startWithoutVector starts the fixture of release after the loss of a vector of the group that has a buffered update.
func startWithoutVector(t *testing.T, release, name string) (_ *testCluster, group uint64) {
	c, group, isLost := newFixtureCluster(t, release), readManifest(release).PublishedReceipts[20].Group, false
	for _, seed := range c.readOldView().Catalog.Seeds {
		for _, vector := range seed.Vectors {
			if seed.Id == group && vector.Name == name {
				c.corruptDispersedBlob(vector.Digest)
				isLost = true
			}
		}
	}
	require.True(t, isLost, "group %d of release %s has no vector %q", group, release, name)
	c.startNodes()
	c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
	return c, group
}

func TestTaskWithLostBufferRecoversAfterMigration(t *testing.T) {
	for _, release := range []string{"0.2.0", "0.3.1"} {
		synctest.Test(t, func(t *testing.T) {
			c, group := startWithoutVector(t, release, "buffer")
			require.True(c, c.tryFlush(api.FlushRequest{}) != nil, "%s: an epoch was published without the buffer", release)
			require.NoError(c, c.discardNextEpoch())
			c.contributeUpdate(1, 1, 21)
			require.NoError(c, c.tryFlush(api.FlushRequest{}))
			require.NoError(c, c.tryBackup())
			removedCount := c.getCoordinator(1).Ledger.GetView().FindSeed(group).RemovedUpdateCount
			require.True(c, removedCount == 1,
				"%s: the group has %d removed updates, expected the one of its buffer", release, removedCount)
		})
	}
}

func TestMigrationKeepsBufferWhoseRowSumsAreLost(t *testing.T) {
	for _, name := range []string{"squares", "slots"} {
		synctest.Test(t, func(t *testing.T) {
			c, group := startWithoutVector(t, "0.3.1", name)
			require.NoError(c, c.tryFlush(api.FlushRequest{}))
			require.NoError(c, c.tryBackup())
			require.True(c, c.readAppliedUpdates(group)[20] > 0, "without %q, the buffered update is missing", name)
		})
	}
}

func TestMigratedCheckpointsSurviveRollbackErasureAndRestore(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, directory string, manifest fixtureManifest) {
		c := newFixtureCluster(t, filepath.Base(directory))
		c.startNodes()
		c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
		require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, "client0"))
		merge := manifest.Content.Events[slices.IndexFunc(manifest.Content.Events, func(event api.Event) bool { return event.Type == api.EventMerge })]
		checkpoints := c.findLiveGroup(merge.Successor).Checkpoints
		version := checkpoints[slices.IndexFunc(checkpoints, func(checkpoint api.Checkpoint) bool { return checkpoint.MergedGroup == merge.Group })].Version
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: merge.Successor, Version: version})

		restored := c.selectTask("copy")
		require.Value(c.nodes[1].RestoreTask(c.ctx, restored.taskName, bytes.NewReader(c.writeBackupBytes())))
		restored.task = require.Value(restored.getCoordinator(1).GetTask(c.ctx))
		// The merged group had the clients of community 0, and had released the even updates below 10.
		group := restored.contributeUpdate(1, 0, 21).Group
		model := restored.readServedModel(group)
		require.True(c, group != merge.Successor && model[2] > 0 && model[1] == 0,
			"community 0 has group %d with the model %v", group, model)
	})
}
