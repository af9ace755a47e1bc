package node

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

// decodedBackup has the records of a backup. group is the seed of state that has updates.
type decodedBackup struct {
	entries *ledgerpb.Import
	chunks  [][]byte
	state   *ledgerpb.CreateTask
	group   *ledgerpb.Seed
}

func decodeBackup(data []byte) *decodedBackup {
	reader, b := require.Value(backupframe.NewReader(bytes.NewReader(data))), &decodedBackup{entries: &ledgerpb.Import{}}
	for b.state == nil {
		record := &backuppb.Record{}
		require.Value(0, reader.ReadFrame(func(data []byte) error { return proto.Unmarshal(data, record) }))
		if proto.Merge(b.entries, record.GetEntries()); record.GetBlob() != nil {
			b.chunks = append(b.chunks, record.GetBlob())
		}
		b.state = record.GetState()
	}
	seeds := b.state.Catalog.Seeds
	b.group = seeds[slices.IndexFunc(seeds, func(seed *ledgerpb.Seed) bool { return seed.AppliedUpdateCount > 0 })]
	return b
}

func (b *decodedBackup) encodeRecords() *bytes.Buffer {
	records := []*backuppb.Record{{Kind: &backuppb.Record_Entries{Entries: b.entries}}}
	for _, chunk := range b.chunks {
		records = append(records, &backuppb.Record{Kind: &backuppb.Record_Blob{Blob: chunk}})
	}
	var output bytes.Buffer
	writer := require.Value(backupframe.NewWriter(&output, ledger.FormatVersion))
	for _, record := range append(records, &backuppb.Record{Kind: &backuppb.Record_State{State: b.state}}) {
		require.Value(0, writer.WriteFrame(require.Value(proto.Marshal(record))))
	}
	return &output
}

func (b *decodedBackup) addEvents(events ...*ledgerpb.Event) {
	for _, event := range events {
		b.state.Catalog.EventCount++
		event.Sequence, b.entries.Events = b.state.Catalog.EventCount, append(b.entries.Events, event)
	}
}

// setShortVector gives the group a vector of one value, which is shorter than any that the task needs.
func (b *decodedBackup) setShortVector(name string) {
	chunk := []byte("vec\x01\x00\x00\x80\x3f")
	b.chunks = append(b.chunks, chunk)
	b.group.Vectors = append(b.group.Vectors, &ledgerpb.NamedVector{Name: name, Digest: new(catalog.Batch).AddChunk(chunk)})
}

// writeTrainedBackup returns a backup whose group has released some updates, and buffers another.
func (c *testCluster) writeTrainedBackup() []byte {
	for marker := range 11 {
		if c.contributeUpdate(1, 0, marker); marker == 9 {
			c.flushEpoch(1)
		}
	}
	var backup bytes.Buffer
	require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
	return backup.Bytes()
}

func TestInconsistentBackupIsRefusedByRestoreAndReplace(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		original := c.writeTrainedBackup()
		edits := map[string]func(*decodedBackup){
			"own successor": func(b *decodedBackup) { b.addEvents(&ledgerpb.Event{Group: b.group.Id, Successor: b.group.Id}) },
			"live group with a successor": func(b *decodedBackup) {
				b.addEvents(&ledgerpb.Event{Group: b.state.Catalog.Seeds[0].Id, Successor: b.state.Catalog.Seeds[1].Id})
			},
			"cycle of ended groups": func(b *decodedBackup) {
				b.addEvents(&ledgerpb.Event{Group: 50, Successor: 51}, &ledgerpb.Event{Group: 51, Successor: 50})
			},
			"cycle of an undone merge": func(b *decodedBackup) {
				b.addEvents(&ledgerpb.Event{Group: 50, Successor: b.group.Id}, &ledgerpb.Event{Child: 50, Evidence: []byte(`{"restored_group":50}`)})
			},
			"unknown successor":    func(b *decodedBackup) { b.addEvents(&ledgerpb.Event{Group: 50, Successor: 51}) },
			"unused ended ID":      func(b *decodedBackup) { b.addEvents(&ledgerpb.Event{Group: 500, Successor: b.group.Id}) },
			"repeated event":       func(b *decodedBackup) { b.entries.Events = append(b.entries.Events, b.entries.Events[0]) },
			"short client key":     func(b *decodedBackup) { b.entries.Clients[0].Key = []byte{1} },
			"unordered seeds":      func(b *decodedBackup) { slices.Reverse(b.state.Catalog.Seeds) },
			"no seed":              func(b *decodedBackup) { b.state.Catalog.Seeds = nil },
			"applied count":        func(b *decodedBackup) { b.group.AppliedUpdateCount++ },
			"released count":       func(b *decodedBackup) { b.group.AppliedUpdateCount++; b.group.ReleasedUpdateCount++ },
			"accepted count":       func(b *decodedBackup) { b.state.Counters.AcceptedUpdateCount++ },
			"false spare":          func(b *decodedBackup) { b.group.Spare = true },
			"empty windows":        func(b *decodedBackup) { b.state.Task.Windows = &ledgerpb.Windows{} },
			"false privacy":        func(b *decodedBackup) { b.state.Task.Windows = &ledgerpb.Windows{DurationMilliseconds: 1} },
			"short candidate":      func(b *decodedBackup) { b.setShortVector(engine.CandidateModel) },
			"long head":            func(b *decodedBackup) { b.group.ServedModel = b.group.Centroid },
			"no head":              func(b *decodedBackup) { b.group.ServedModel = nil },
			"short centroid":       func(b *decodedBackup) { b.group.Centroid = b.group.ServedModel },
			"part beyond its blob": func(b *decodedBackup) { b.group.Vectors[0].Offset = 1 << 40 },
			"long checkpoint": func(b *decodedBackup) {
				b.group.Checkpoints = append(b.group.Checkpoints, &ledgerpb.Checkpoint{ServedModel: b.group.Centroid})
			},
		}
		for index := range decodeBackup(original).chunks {
			edits[fmt.Sprint("missing chunk ", index)] = func(b *decodedBackup) { b.chunks = slices.Delete(b.chunks, index, index+1) }
		}
		restore := func(name string, edit func(*decodedBackup)) error {
			b := decodeBackup(original)
			b.state.Catalog.NextSeedId = 100
			edit(b)
			_, err := c.nodes[1].ReplaceTask(c.ctx, name, b.encodeRecords())
			return err
		}
		for _, taskName := range []string{"copy", api.DefaultTaskName} {
			for name, edit := range edits {
				c.Log(name)
				c.expectCode(restore(taskName, edit), api.CodeMalformedBody)
			}
			require.NoError(c, restore(taskName, func(b *decodedBackup) { b.addEvents(&ledgerpb.Event{Group: 50, Successor: b.group.Id}) }))
		}
	})
}

// An earlier release can have restored such a state. A panic would end the whole test.
func TestPanicInAStepStopsNoNode(t *testing.T) {
	var original []byte
	runWithCluster(t, func(c *testCluster) { original = c.writeTrainedBackup() })
	for _, name := range []string{engine.CandidateModel, engine.ReleasedSum, "moments", "trailing"} {
		synctest.Test(t, func(t *testing.T) {
			c, b := startCluster(t), decodeBackup(original)
			b.setShortVector(name)
			b.state.Catalog.EventCount = 0
			coordinator, batch := c.getCoordinator(1), &catalog.Batch{}
			retention := require.Value(coordinator.Ledger.AddRetention(c.ctx, 1, false))
			for _, chunk := range b.chunks {
				batch.AddChunk(chunk)
			}
			control := coordinator.Ledger.GetView().Control
			b.state.Generation, b.state.Stamp = control.Generation, retention.Stamp
			require.NoError(c, coordinator.Catalog.Replicate(c.ctx, batch, retention.Stamp, control.Voters))
			require.Value(coordinator.Ledger.Propose(c.ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: b.state}}))
			retention.Close(c.ctx)
			time.Sleep(time.Second)

			c.task = require.Value(coordinator.GetTask(c.ctx))
			for marker := 11; marker < 31; marker++ {
				c.contributeUpdate(1, 0, marker)
			}
			c.flushEpoch(1)
			status := coordinator.GetStatus()
			require.True(c, status.AppliedUpdateCount == 31, "%s: %d updates are applied, expected 31", name, status.AppliedUpdateCount)
			other := b.group.Id%8 + 1
			_, err := coordinator.Operate(c.ctx, api.Operation{Type: api.EventMerge, Group: other, Successor: b.group.Id})
			if err != nil {
				c.expectCode(err, api.CodeOperationRejected)
			}
			c.flushEpoch(1)
		})
	}
}
