package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// harness is a ledger with groups 1 to 3 and spare seed 4.
type harness struct {
	require.TestingT
	*Ledger
	set          *Set
	store        *kv.Memory
	attemptCount int
	// formatVersion is that of the commands.
	formatVersion uint32
	// log holds every applied command.
	log [][]byte
}

func newHarness(t require.TestingT) *harness { return newHarnessWithFormat(t, FormatVersion) }

func newHarnessWithFormat(t require.TestingT, formatVersion uint32) *harness {
	h := newEmptyHarness(t)
	h.formatVersion = formatVersion
	seeds := []*ledgerpb.Seed{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4, Spare: true}}
	create := &ledgerpb.CreateTask{Generation: 1, Task: &ledgerpb.Task{Id: "task"}, Catalog: &ledgerpb.Catalog{Seeds: seeds, NextSeedId: 5}}
	h.expectApplied(&ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: create}})
	return h
}

func newEmptyHarness(t require.TestingT) *harness {
	set := NewSet()
	h := &harness{TestingT: t, Ledger: set.defaultLedger, set: set, store: kv.NewMemory()}
	require.NoError(h, h.ApplyVoters(h.store, []uint64{1, 2, 3}))
	return h
}

func (h *harness) applyEncoded(encoded []byte) Result {
	h.Helper()
	result, err := h.set.Apply(h.store, encoded)
	require.NoError(h, err)
	h.log = append(h.log, encoded)
	return result.(Result)
}

func (h *harness) applyCommand(command *ledgerpb.Command) Result {
	h.Helper()
	command.FormatVersion = h.formatVersion
	encoded, err := EncodeCommand(command)
	require.NoError(h, err)
	return h.applyEncoded(encoded)
}

func (h *harness) expectApplied(command *ledgerpb.Command) {
	h.Helper()
	require.NoError(h, h.applyCommand(command).Rejection)
}

func (h *harness) expectRejected(command *ledgerpb.Command) {
	h.Helper()
	before := h.dumpStore()
	if rejection := h.applyCommand(command).Rejection; !errors.Is(rejection, ErrRejected) {
		h.Fatalf("command %v was not rejected", command)
	}
	if !maps.Equal(before, h.dumpStore()) {
		h.Fatalf("rejected command %v changed the store", command)
	}
}

func (h *harness) dumpStore() map[string]string {
	records := map[string]string{}
	require.NoError(h, h.store.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	}))
	return records
}

func (h *harness) buildAccept(client string, sequence uint64, body string, group uint64) *ledgerpb.Accept {
	h.attemptCount++
	view := h.GetView()
	unblockCount := require.Value(view.ReadClient(h.store, []byte(client))).UnblockCount
	return &ledgerpb.Accept{Sequence: sequence, UnblockCount: unblockCount, Generation: view.Control.Generation, ValidatedVersion: view.Catalog.Version, Update: &ledgerpb.Update{
		Client: []byte(client), BodyDigest: []byte(body), Group: group,
		Attempt: fmt.Append(nil, h.attemptCount), Stamp: view.GetOpenEpoch(),
	}}
}

func (h *harness) applyAccept(accept *ledgerpb.Accept) Verdict {
	batch := &ledgerpb.AcceptBatch{Accepts: []*ledgerpb.Accept{accept}}
	return h.applyCommand(&ledgerpb.Command{Kind: &ledgerpb.Command_AcceptBatch{AcceptBatch: batch}}).Verdicts[0]
}

func (h *harness) expectDecision(accept *ledgerpb.Accept, expected Decision) *ledgerpb.Client {
	h.Helper()
	verdict := h.applyAccept(accept)
	if verdict.Decision != expected {
		h.Fatalf("decision on %v is %d, expected %d", accept, verdict.Decision, expected)
	}
	return verdict.Client
}

func (h *harness) buildSeal() *ledgerpb.Command {
	return &ledgerpb.Command{
		Kind: &ledgerpb.Command_Seal{Seal: &ledgerpb.Seal{Epoch: h.GetView().GetOpenEpoch(), ElapsedMilliseconds: 1000}},
	}
}

// buildPublish returns a valid Publish of the sealed epoch, with the seeds that follow from events.
func (h *harness) buildPublish(events ...*ledgerpb.Event) *ledgerpb.Publish {
	view := h.GetView()
	publish := &ledgerpb.Publish{
		Epoch: view.Catalog.Version + 1, Generation: view.Control.Generation, Events: events,
		Seeds: proto.CloneOf(view.Catalog).Seeds, NextSeedId: view.Catalog.NextSeedId,
	}
	tallies := map[uint64]*ledgerpb.Tally{}
	for _, update := range view.SealedUpdates {
		group := view.ResolveGroup(update.Group).Id
		if tallies[group] == nil {
			tallies[group] = &ledgerpb.Tally{Group: group}
			publish.Tallies = append(publish.Tallies, tallies[group])
		}
		tallies[group].AppliedCount++
		tallies[group].Checksum += HashUpdate(update.Attempt, update.BodyDigest)
	}
	counts := map[uint64]uint64{}
	for _, seed := range publish.Seeds {
		counts[seed.Id] = seed.AppliedUpdateCount + tallies[seed.Id].GetAppliedCount()
	}
	for _, event := range events {
		if event.Successor != 0 {
			counts[event.Successor] += counts[event.Group]
			publish.Seeds = slices.DeleteFunc(publish.Seeds, func(seed *ledgerpb.Seed) bool { return seed.Id == event.Group })
		}
		if event.Child != 0 {
			publish.Seeds, publish.NextSeedId = append(publish.Seeds, &ledgerpb.Seed{Id: event.Child}), event.Child+1
		}
	}
	for _, seed := range publish.Seeds {
		seed.ReleasedUpdateCount = counts[seed.Id]
	}
	return publish
}

func wrapPublish(publish *ledgerpb.Publish) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: publish}}
}

func (h *harness) runEpoch() {
	h.Helper()
	h.expectApplied(h.buildSeal())
	h.expectApplied(wrapPublish(h.buildPublish()))
}

func buildMerge(group, successor uint64) *ledgerpb.Event {
	return &ledgerpb.Event{Type: "merge", Group: group, Successor: successor}
}
