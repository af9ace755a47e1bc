package main

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

var (
	tableClientCount = flag.Uint64("table-clients", 20_000_000, "client count of BenchmarkClientTable")
	tableUpdateRate  = flag.Float64("table-rate", 30_000, "highest update rate of BenchmarkClientTable, a second")
)

// The shape of the log of 12 nodes at 7,000 check-ins a second.
const (
	nodeCount         = 12
	updatesPerEntry   = 8
	entriesPerAppend  = 6
	appendsPerEpoch   = 875
	appendsInFlight   = 15
	retainedLogLength = 50_000
)

// BenchmarkClientTable measures what one of 12 nodes spends on its log and its ledger for each update
// of the cluster, compactions included. 20% of the clients send 70% of the updates.
func BenchmarkClientTable(b *testing.B) {
	r := newTableReplica(b)
	var inFlight []*ledgerpb.Accept
	var readDuration time.Duration
	startTime, startCPU, updateCount := time.Now(), storetest.ReadCPUTime(b), 0
	for ; b.Loop(); updateCount++ {
		accept := r.buildAccept()
		if updateCount%nodeCount == 0 {
			// The ingress reads the record for the check-in, and again for the upload.
			readTime := time.Now()
			for range 2 {
				_, err := r.ledger.GetLedger(ledger.DefaultTaskNumber).GetView().ReadClient(r.store, accept.Update.Client)
				require.NoError(b, err)
			}
			readDuration += time.Since(readTime)
		}
		const updatesPerAppend = updatesPerEntry * entriesPerAppend
		if inFlight = append(inFlight, accept); len(inFlight) == appendsInFlight*updatesPerAppend {
			r.applyAccepts(inFlight[:updatesPerAppend])
			inFlight = inFlight[updatesPerAppend:]
			time.Sleep(time.Duration(float64(updateCount) / *tableUpdateRate * float64(time.Second)) - time.Since(startTime))
		}
		if (updateCount+1)%(appendsPerEpoch*updatesPerAppend) == 0 {
			r.publishEpoch()
		}
	}
	for unit, duration := range map[string]time.Duration{
		"cpu": storetest.ReadCPUTime(b) - startCPU, "apply": r.applyDuration, "ingress-read": readDuration,
	} {
		b.ReportMetric(float64(duration.Microseconds())/float64(updateCount), unit+"-µs/update")
	}
}

// tableReplica is a ledger on a consensus store, without Raft.
type tableReplica struct {
	*testing.B
	store         *store.Store
	ledger        *ledger.Set
	applied       *wire.Applied
	random        *rand.Rand
	applyDuration time.Duration
}

// formatClientKey returns keys that look like hashes, and ascend with index.
func formatClientKey(index uint64) []byte {
	hash, stride := xxh3.Hash128(binary.BigEndian.AppendUint64(nil, index)), math.MaxUint64 / *tableClientCount
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), index*stride+hash.Hi%stride), hash.Lo)
}

func (r *tableReplica) generateBytes(count int) []byte {
	data := make([]byte, 0, count+8)
	for len(data) < count {
		data = binary.BigEndian.AppendUint64(data, r.random.Uint64())
	}
	return data[:count]
}

func (r *tableReplica) generateClient() *ledgerpb.Client {
	return &ledgerpb.Client{
		Sequence: 1, BodyDigest: r.generateBytes(16), Group: 1 + r.random.Uint64N(200), Epoch: r.random.Uint64N(10_000),
		Index: 1 + r.random.Uint64N(*tableClientCount), Balance: r.random.Uint32N(grouping.BalanceOne),
	}
}

// newTableReplica installs the clients as a snapshot, in a namespace of their own as a restore does.
func newTableReplica(b *testing.B) *tableReplica {
	s, _, err := store.Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(s.Close)
	r := &tableReplica{B: b, store: s, ledger: ledger.NewSet(), random: rand.New(rand.NewPCG(1, 2))}
	r.applied = &wire.Applied{Position: &wire.Position{Term: 1, Index: 1}}
	staging, err := s.NewStaging()
	require.NoError(b, err)
	defer staging.Discard()
	var page []byte
	for index := range *tableClientCount {
		value, err := proto.Marshal(r.generateClient())
		page = protowire.AppendBytes(protowire.AppendBytes(page, append([]byte("c\x00\x00\x00\x01"), formatClientKey(index)...)), value)
		if err == nil && (len(page) >= 1<<20 || index+1 == *tableClientCount) {
			err, page = staging.AddPage(page), page[:0]
		}
		require.NoError(b, err)
	}
	require.NoError(b, s.Install(staging, &raftpb.Message{}, r.applied, &wire.Membership{}))
	r.applyCommands(&ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: &ledgerpb.CreateTask{
		Task:     &ledgerpb.Task{Id: "task", Namespace: 1},
		Catalog:  &ledgerpb.Catalog{Seeds: []*ledgerpb.Seed{{Id: 1}}, NextSeedId: 2},
		Counters: ledger.Counters{Accepted: *tableClientCount, Clients: *tableClientCount}.Encode(),
	}}})
	r.applyDuration = 0
	return r
}

// buildAccept makes up the observation, because reading it is another node's work.
func (r *tableReplica) buildAccept() *ledgerpb.Accept {
	index := r.random.Uint64N(*tableClientCount/5) * 5
	if r.random.Float64() >= 0.7 {
		index += 1 + r.random.Uint64N(4)
	}
	view := r.ledger.GetLedger(ledger.DefaultTaskNumber).GetView()
	return &ledgerpb.Accept{
		Sequence:    view.Counters.Accepted + 2,
		Observation: &ledgerpb.Observation{Client: r.generateClient(), AcceptedUpdateCount: view.Counters.Accepted},
		Update: &ledgerpb.Update{
			Client: formatClientKey(index), Attempt: r.generateBytes(16), BodyDigest: r.generateBytes(16),
			Stamp: view.GetOpenEpoch(), Ingress: 1, Group: 1, Statistics: r.generateBytes(40),
		},
	}
}

func (r *tableReplica) applyAccepts(accepts []*ledgerpb.Accept) {
	var commands []*ledgerpb.Command
	for ; len(accepts) > 0; accepts = accepts[updatesPerEntry:] {
		batch := &ledgerpb.AcceptBatch{Accepts: accepts[:updatesPerEntry]}
		commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_AcceptBatch{AcceptBatch: batch}})
	}
	r.applyCommands(commands...)
}

func (r *tableReplica) applyCommands(commands ...*ledgerpb.Command) {
	message, position := &raftpb.Message{}, proto.CloneOf(r.applied.Position)
	for _, command := range commands {
		data, err := ledger.EncodeCommand(command)
		require.NoError(r, err)
		position.Index++
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &position.Term, Index: new(position.Index), Data: data})
	}
	require.NoError(r, r.store.Append([]*raftpb.Message{message}))
	startTime, batch := time.Now(), r.store.NewBatch(r.applied)
	for _, entry := range message.Entries {
		if result, err := r.ledger.Apply(batch, entry.Data); err != nil || result.(ledger.Result).Rejection != nil {
			r.Fatalf("Apply returned %v, %v", result, err)
		}
	}
	var err error
	r.applied, err = batch.Commit(position)
	r.applyDuration += time.Since(startTime)
	require.NoError(r, err)
}

// publishEpoch also compacts the log.
func (r *tableReplica) publishEpoch() {
	epoch, tally := r.ledger.GetLedger(ledger.DefaultTaskNumber).GetView().GetOpenEpoch(), &ledgerpb.Tally{Group: 1}
	r.applyCommands(&ledgerpb.Command{Kind: &ledgerpb.Command_Seal{Seal: &ledgerpb.Seal{Epoch: epoch}}})
	for _, update := range r.ledger.GetLedger(ledger.DefaultTaskNumber).GetView().SealedUpdates {
		tally.AppliedCount++
		tally.Checksum += ledger.HashUpdate(update.Attempt, update.BodyDigest)
	}
	seed := &ledgerpb.Seed{
		Id: 1, ReleasedUpdateCount: r.ledger.GetLedger(ledger.DefaultTaskNumber).GetView().Counters.Accepted - *tableClientCount,
	}
	publish := &ledgerpb.Publish{Epoch: epoch, Seeds: []*ledgerpb.Seed{seed}, NextSeedId: 2, Tallies: []*ledgerpb.Tally{tally}}
	r.applyCommands(&ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: publish}})
	if index := r.applied.Position.Index; index > retainedLogLength+1 {
		require.NoError(r, r.store.Log.Compact(index-retainedLogLength))
		require.NoError(r, r.store.DeleteEntries(&wire.Position{Term: 1, Index: index - retainedLogLength}))
	}
}
