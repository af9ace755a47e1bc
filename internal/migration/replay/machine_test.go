package replay

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/testutil/require"
)

type testMachine struct {
	*testing.T
	Machine
	store *kv.Memory
	// maxPersonalSampleVersion is that of the migrated task.
	maxPersonalSampleVersion uint64
}

// newTestMachine returns a replica whose voters this release has stored, as after the loss of its unsynced state.
func newTestMachine(t *testing.T) *testMachine {
	m := &testMachine{T: t, store: kv.NewMemory()}
	require.NoError(t, ledger.NewSet().ApplyVoters(m.store, []uint64{1, 2, 3}))
	require.NoError(t, m.Load(m.store))
	return m
}

func (m *testMachine) applyOldCommand(formatVersion uint32, command *format4pb.Command) {
	command.FormatVersion = formatVersion
	require.Value(m.Apply(m.store, format4pb.Encode(command)))
}

// publishOldEpoch creates a task with group 1, and publishes an epoch whose sample has a loss.
func (m *testMachine) publishOldEpoch(formatVersion uint32) {
	seeds := []*format4pb.Seed{{Id: 1}}
	create := &format4pb.CreateTask{
		Generation: 1, Task: &format4pb.Task{Id: "task"}, Catalog: &format4pb.Catalog{Seeds: seeds, NextSeedId: 2},
	}
	samples := []*format4pb.GroupSample{{Group: 1, Support: 7, ServedLoss: new(2.5)}}
	publish := &format4pb.Publish{Epoch: 1, Generation: 1, Seeds: seeds, NextSeedId: 2, Samples: samples}
	m.applyOldCommand(formatVersion, &format4pb.Command{Kind: &format4pb.Command_CreateTask{CreateTask: create}})
	m.applyOldCommand(format1, &format4pb.Command{
		Kind: &format4pb.Command_Seal{Seal: &format4pb.Seal{Epoch: 1, ElapsedMilliseconds: 10_000}},
	})
	m.applyOldCommand(formatVersion, &format4pb.Command{Kind: &format4pb.Command_Publish{Publish: publish}})
}

// buildParts returns a migration that only copies the records, in several parts.
func (m *testMachine) buildParts(commandID string) []*ledgerpb.Part {
	view := m.old.GetLedger(DefaultTaskNumber).GetView()
	task := &ledgerpb.MigratedTask{
		Control: format4pb.Transcode[ledgerpb.Control](view.Control), Catalog: format4pb.Transcode[ledgerpb.Catalog](view.Catalog),
	}
	task.Control.FormatVersion, task.Control.Task.MaxPersonalSampleVersion = ledger.BaseFormatVersion, m.maxPersonalSampleVersion
	command := &ledgerpb.Migration{Generation: view.Control.Generation, Tasks: []*ledgerpb.MigratedTask{task}}
	return ledger.SplitCommand([]byte(commandID), format4pb.Encode(command), 8)
}

// applyParts returns the rejection of the last part.
func (m *testMachine) applyParts(parts []*ledgerpb.Part) (rejection error) {
	for _, part := range parts {
		encoded := require.Value(ledger.EncodeCommand(&ledgerpb.Command{Kind: &ledgerpb.Command_MigrationPart{MigrationPart: part}}))
		rejection = require.Value(m.Apply(m.store, encoded)).Rejection
	}
	return rejection
}

// expectPending also checks that a restart finds the same.
func (m *testMachine) expectPending(expected bool) {
	m.Helper()
	for range 2 {
		list, _ := m.GetPendingTasks()
		require.True(m, (list != nil) == expected, "the pending tasks are %v, expected a list: %t", list, expected)
		require.NoError(m, m.Load(m.store))
	}
}

func (m *testMachine) loadMigratedView() *ledger.View {
	migrated := ledger.NewSet()
	require.NoError(m, migrated.Load(m.store))
	return migrated.GetLedger(ledger.DefaultTaskNumber).GetView()
}

func TestOnlyStoredRecordsNeedMigration(t *testing.T) {
	m := newTestMachine(t)
	m.expectPending(false)
	m.applyOldCommand(format1, &format4pb.Command{Kind: &format4pb.Command_Seal{Seal: &format4pb.Seal{Epoch: 9}}})
	m.expectPending(false)
	m.publishOldEpoch(format4)
	m.expectPending(true)
	require.NoError(t, m.applyParts(m.buildParts("a")))
	m.expectPending(false)
}

func TestCurrentCommandChangesNothingBeforeMigration(t *testing.T) {
	m := newTestMachine(t)
	m.publishOldEpoch(format4)
	before := computeStateDigest(t, m.store)
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_AddTask{AddTask: &ledgerpb.NamedTask{Number: 1, Name: "emoji"}}}
	require.ErrorIs(t, require.Value(m.Apply(m.store, require.Value(ledger.EncodeCommand(command)))).Rejection, ledger.ErrRejected)
	require.True(t, bytes.Equal(computeStateDigest(t, m.store), before), "the rejected command changed the state")
}

func TestMigrationIsRejectedAfterChangeOfVotersOrParts(t *testing.T) {
	m := newTestMachine(t)
	m.publishOldEpoch(format4)
	parts := m.buildParts("a")
	require.ErrorContains(t, m.applyParts(slices.Insert(slices.Clone(parts), 1, m.buildParts("b")[0])), "another leader")
	require.NoError(t, m.ApplyVoters(m.store, []uint64{1, 2}))
	require.ErrorContains(t, m.applyParts(parts), "the voters have changed")
	m.expectPending(true)
	require.NoError(t, m.applyParts(m.buildParts("c")))
	require.True(t, slices.Equal(m.loadMigratedView().Control.Voters, []uint64{1, 2}), "the migration reverted the voters")
}

func TestMigrationDeletesLossesThatItLeavesToNoErasure(t *testing.T) {
	for _, maxPersonalSampleVersion := range []uint64{0, 1} {
		m := newTestMachine(t)
		m.publishOldEpoch(format3)
		m.maxPersonalSampleVersion = maxPersonalSampleVersion
		require.NoError(t, m.applyParts(m.buildParts("a")))
		samples, _, err := m.loadMigratedView().ReadHistory(m.store, 1)
		require.NoError(t, err)
		require.True(t, len(samples) == 1 && samples[0].Support == 7 && (samples[0].ServedLoss != nil) == (maxPersonalSampleVersion != 0),
			"with MaxPersonalSampleVersion %d, the history is %v", maxPersonalSampleVersion, samples)
	}
}

func TestStatisticsOfVersion1AreConverted(t *testing.T) {
	expected := grouping.Update{Outcome: grouping.Outcome{Winner: 1 << 50, Rival: 300}, BaseGroup: 3, BaseMass: 2.5, ExampleCount: 9}
	current, old := expected.MarshalStatistics(), []byte{1}
	for _, id := range []uint64{expected.Winner, expected.Rival, expected.BaseGroup} {
		old = binary.LittleEndian.AppendUint64(old, id)
	}
	update := &format4pb.Update{Statistics: append(old, current[len(current)-32:]...)}
	for range 2 {
		require.NoError(t, convertUpdate(update))
		require.True(t, bytes.Equal(update.Statistics, current), "the statistics are %x, expected %x", update.Statistics, current)
	}
}
