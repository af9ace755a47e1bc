package ledger

import (
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestAcceptDeduplicatesAcrossAttemptsAndEpochs(t *testing.T) {
	h := newHarness(t)
	receipt := h.expectDecision(h.buildAccept("a", 5, "body", 1), Accepted)
	h.runEpoch()
	if repeated := h.expectDecision(h.buildAccept("a", 5, "body", 2), Duplicate); !proto.Equal(receipt, repeated) {
		t.Errorf("duplicate has receipt %v, expected %v", repeated, receipt)
	}
	h.expectDecision(h.buildAccept("a", 5, "other", 1), Conflict)
	h.expectDecision(h.buildAccept("a", 4, "body", 1), Superseded)
	h.expectDecision(h.buildAccept("a", 9, "body", 1), Accepted)
	if expected := (Counters{Accepted: 2, Applied: 1, Clients: 1}); h.GetView().Counters != expected {
		t.Errorf("counters are %+v, expected %+v", h.GetView().Counters, expected)
	}
}

func TestAcceptIsFencedByStampAndGeneration(t *testing.T) {
	h := newHarness(t)
	lastValid, expired := h.buildAccept("a", 1, "body", 1), h.buildAccept("b", 1, "body", 1)
	for range StampWindow {
		h.runEpoch()
	}
	h.expectDecision(lastValid, Accepted)
	h.expectApplied(h.buildSeal())
	h.expectDecision(expired, Fenced)

	oldGeneration := h.buildAccept("c", 1, "body", 1)
	require.NoError(h, h.ApplyVoters(h.store, []uint64{1, 2, 3, 4}))
	h.expectDecision(oldGeneration, Fenced)
	h.expectDecision(h.buildAccept("c", 1, "body", 4), Fenced)
}

func TestFrequentClientGetsLowerBalance(t *testing.T) {
	h := newHarness(t)
	for client := range byte(20) {
		h.expectDecision(h.buildAccept(string(client), 1, "body", 1), Accepted)
	}
	frequent := h.expectDecision(h.buildAccept(string(byte(19)), 2, "body", 1), Accepted)
	rare := h.expectDecision(h.buildAccept(string(byte(0)), 2, "body", 1), Accepted)
	if frequent.Balance == 0 || frequent.Balance >= rare.Balance {
		t.Errorf("balances are %d for the frequent client and %d for the rare one", frequent.Balance, rare.Balance)
	}
}

func TestUpdateOfMergedGroupIsAppliedToFinalSuccessor(t *testing.T) {
	h := newHarness(t)
	h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
	h.expectApplied(h.buildSeal())
	h.expectDecision(h.buildAccept("b", 1, "body", 1), Accepted)
	h.expectApplied(wrapPublish(h.buildPublish(buildMerge(1, 2), buildMerge(2, 3))))
	if receipt := h.expectDecision(h.buildAccept("c", 1, "body", 1), Accepted); receipt.Group != 3 {
		t.Errorf("receipt names group %d, expected 3", receipt.Group)
	}
	h.runEpoch()
	if group := h.GetView().ResolveGroup(1); group.Id != 3 || group.AppliedUpdateCount != 3 {
		t.Errorf("group 1 resolves to %v, expected group 3 with 3 updates", group)
	}
}

func TestInvalidPublishIsRejected(t *testing.T) {
	for name, corrupt := range map[string]func(*ledgerpb.Publish){
		"later epoch":        func(p *ledgerpb.Publish) { p.Epoch++ },
		"old generation":     func(p *ledgerpb.Publish) { p.Generation-- },
		"missing tally":      func(p *ledgerpb.Publish) { p.Tallies = nil },
		"repeated tally":     func(p *ledgerpb.Publish) { p.Tallies = append(p.Tallies, p.Tallies[0]) },
		"wrong count":        func(p *ledgerpb.Publish) { p.Tallies[0].AppliedCount++ },
		"wrong checksum":     func(p *ledgerpb.Publish) { p.Tallies[0].Checksum++ },
		"unapproved discard": func(p *ledgerpb.Publish) { p.Tallies[0].AppliedCount, p.Tallies[0].DiscardedCount = 0, 1 },
		"vanished group":     func(p *ledgerpb.Publish) { p.Seeds = p.Seeds[1:] },
		"group without event": func(p *ledgerpb.Publish) {
			p.Seeds, p.NextSeedId = append(p.Seeds, &ledgerpb.Seed{Id: 5}), 6
		},
		"merged group kept":  func(p *ledgerpb.Publish) { p.Events = append(p.Events, buildMerge(1, 2)) },
		"merge into itself":  func(p *ledgerpb.Publish) { p.Events, p.Seeds = append(p.Events, buildMerge(1, 1)), p.Seeds[1:] },
		"merge into a spare": func(p *ledgerpb.Publish) { p.Events, p.Seeds = append(p.Events, buildMerge(1, 4)), p.Seeds[1:] },
		"ID reused by a spare": func(p *ledgerpb.Publish) {
			p.Events, p.Seeds[0].Spare = append(p.Events, buildMerge(1, 2)), true
		},
		"ID reused by a child": func(p *ledgerpb.Publish) {
			p.Events, p.Seeds[3].Spare = append(p.Events, &ledgerpb.Event{Group: 1, Child: 4}), false
		},
		"unknown outcome": func(p *ledgerpb.Publish) { p.Outcomes = []*ledgerpb.Outcome{{OperationId: []byte("id")}} },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
			h.expectApplied(h.buildSeal())
			publish := h.buildPublish()
			corrupt(publish)
			h.expectRejected(wrapPublish(publish))
			h.expectApplied(wrapPublish(h.buildPublish()))
		})
	}
}

func TestSecondPublishOfAnEpochIsRejected(t *testing.T) {
	h := newHarness(t)
	h.expectApplied(h.buildSeal())
	h.expectRejected(h.buildSeal())
	fromDeposedLeader := h.buildPublish(buildMerge(2, 1))
	h.expectApplied(wrapPublish(h.buildPublish(buildMerge(1, 2))))
	h.expectApplied(h.buildSeal())
	h.expectRejected(wrapPublish(fromDeposedLeader))
}

func TestDiscardNeedsAnOperationForItsEpoch(t *testing.T) {
	h := newHarness(t)
	h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
	h.expectApplied(h.buildSeal())
	publish := h.buildPublish()
	publish.Tallies[0].AppliedCount, publish.Tallies[0].DiscardedCount, publish.Seeds[0].ReleasedUpdateCount = 0, 1, 0
	h.expectApplied(wrapOperation(&ledgerpb.Operation{Id: []byte("other epoch"), DiscardEpoch: 2}))
	h.expectRejected(wrapPublish(publish))
	h.expectApplied(wrapOperation(&ledgerpb.Operation{Id: []byte("this epoch"), DiscardEpoch: 1}))
	h.expectApplied(wrapPublish(publish))
	if counters := h.GetView().Counters; counters.Discarded != 1 || counters.Applied != 0 {
		t.Errorf("counters are %+v, expected one discarded update", counters)
	}
}

func wrapOperation(operation *ledgerpb.Operation) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_SubmitOperation{SubmitOperation: operation}}
}

func wrapClientChange(id, client string, action ledgerpb.ChangeClient_Action) *ledgerpb.Command {
	change := &ledgerpb.ChangeClient{OperationId: []byte(id), Client: []byte(client), Action: action}
	return &ledgerpb.Command{Kind: &ledgerpb.Command_ChangeClient{ChangeClient: change}}
}

func TestBlockAndEraseKeepDeduplication(t *testing.T) {
	h := newHarness(t)
	h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
	h.expectApplied(wrapClientChange("1", "a", ledgerpb.ChangeClient_ACTION_BLOCK))
	h.expectApplied(wrapClientChange("2", "a", ledgerpb.ChangeClient_ACTION_ERASE))
	if client := h.expectDecision(h.buildAccept("a", 1, "body", 1), Duplicate); client.Group != 0 || client.Index != 0 {
		t.Errorf("erased client has record %v", client)
	}
	h.expectDecision(h.buildAccept("a", 2, "body", 1), Blocked)
	h.expectApplied(wrapClientChange("3", "a", ledgerpb.ChangeClient_ACTION_UNBLOCK))
	h.expectDecision(h.buildAccept("a", 2, "body", 1), Accepted)
	if clientCount := h.GetView().Counters.Clients; clientCount != 1 {
		t.Errorf("client count is %d, expected 1", clientCount)
	}
}

// TestRandomHistory checks three properties of any log: a command that is applied again changes nothing,
// reloading at any point changes nothing, and the groups' counts add up to the applied count.
func TestRandomHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t)
		client := rapid.SampledFrom([]string{"a", "b", "c"})
		t.Repeat(map[string]func(*rapid.T){
			"accept": func(t *rapid.T) {
				accept := h.buildAccept(client.Draw(t, "client"), rapid.Uint64Range(1, 9).Draw(t, "sequence"),
					"body", rapid.Uint64Range(1, 3).Draw(t, "group"))
				if h.applyAccept(accept).Decision == Blocked {
					// A refused upload may succeed later, like a resend.
					h.log = h.log[:len(h.log)-1]
				}
			},
			"change client": func(t *rapid.T) {
				action := ledgerpb.ChangeClient_Action(rapid.Int32Range(1, 3).Draw(t, "action"))
				h.expectApplied(wrapClientChange(string(rune(len(h.log))), client.Draw(t, "client"), action))
			},
			"advance epoch": func(t *rapid.T) { advanceRandomEpoch(t, h) },
			"repeat command": func(t *rapid.T) {
				before := h.dumpStore()
				h.applyEncoded(rapid.SampledFrom(h.log).Draw(t, "command"))
				if !maps.Equal(before, h.dumpStore()) {
					t.Fatalf("a repeated command changed the store")
				}
			},
			"reload": func(*rapid.T) { require.NoError(h, h.Load(h.store)) },
		})
		uninterrupted := newEmptyHarness(t)
		for _, command := range h.log {
			uninterrupted.applyEncoded(command)
		}
		if !maps.Equal(uninterrupted.dumpStore(), h.dumpStore()) {
			t.Fatalf("the reloaded ledger differs from one that was never reloaded")
		}
		var appliedCount uint64
		for _, seed := range h.GetView().Catalog.Seeds {
			appliedCount += seed.AppliedUpdateCount
		}
		if counters := h.GetView().Counters; appliedCount != counters.Applied {
			t.Fatalf("groups hold %d updates, and the counters are %+v", appliedCount, counters)
		}
	})
}

func advanceRandomEpoch(t *rapid.T, h *harness) {
	view := h.GetView()
	if view.Control.Sealed == nil {
		h.expectApplied(h.buildSeal())
		return
	}
	groups := slices.DeleteFunc(slices.Clone(view.Catalog.Seeds), (*ledgerpb.Seed).GetSpare)
	first, second := rapid.SampledFrom(groups).Draw(t, "first").Id, rapid.SampledFrom(groups).Draw(t, "second").Id
	event := buildMerge(first, second)
	if first == second {
		event = &ledgerpb.Event{Type: "split", Group: first, Child: view.Catalog.NextSeedId}
	}
	h.expectApplied(wrapPublish(h.buildPublish(event)))
}
