package verify

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// historyCase modifies a correct history. expectedCheck is empty if the result is correct too.
type historyCase struct {
	name, expectedCheck string
	modify              func(*History)
}

func runHistoryCases(t *testing.T, buildHistory func() *History, cases []historyCase) {
	for _, test := range append(cases, historyCase{"unchanged", "", func(*History) {}}) {
		t.Run(test.name, func(t *testing.T) {
			history := buildHistory()
			test.modify(history)
			failed := listFailedChecks(history)
			require.True(t, test.expectedCheck == "" && len(failed) == 0 || slices.Contains(failed, test.expectedCheck),
				"failed checks are %v, expected %q", failed, test.expectedCheck)
		})
	}
}

func appendOperatorEvent(h *History, event api.Event) {
	event.Sequence, event.Source = uint64(len(h.Events)+1), operatorSource
	h.Events = append(h.Events, event)
}

// appendRollback requests a rollback of group to its first entry.
func appendRollback(h *History, group, version uint64) {
	evidence := fmt.Appendf(nil, `{"entry":"%d.1.0"}`, group)
	appendOperatorEvent(h, api.Event{Type: api.EventRollback, Version: version, Group: group, Evidence: evidence})
	h.Operations = append(h.Operations, api.Operation{Type: api.EventRollback, Group: group})
}

func TestAsksResumptionsAndErasuresAreChecked(t *testing.T) {
	runHistoryCases(t, func() *History {
		h := newHistoryBuilder().buildHistory()
		h.RequestedChecks = map[string]bool{CheckInvitations: true, CheckResumptions: true, CheckErasures: true}
		h.Asks = []Ask{{Group: 3, MinVersion: mergeVersion - 1, IsInvited: true}, {Group: 2, MinVersion: mergeVersion, IsDeferred: true}}
		h.Erasures = []*Erasure{{Client: 0, AcknowledgedSequence: 1, LaterReceipt: &api.Receipt{Sequence: 1}}}
		h.Updates[0].HasErasedReceipt, h.ResumedUploadCount = true, 1
		return h
	}, []historyCase{
		{"ask names a merged group", CheckInvitations, func(h *History) { h.Asks[0].MinVersion++ }},
		{"ask has no verdict", CheckInvitations, func(h *History) { h.Asks[1].IsDeferred = false }},
		{"nobody is invited", CheckInvitations, func(h *History) { h.Asks = h.Asks[1:] }},
		{"no upload is resumed", CheckResumptions, func(h *History) { h.ResumedUploadCount = 0 }},
		{"erasure keeps the group", CheckErasures, func(h *History) { h.Erasures[0].LaterReceipt.Group = 1 }},
		{"erasure drops the sequence", CheckErasures, func(h *History) { h.Erasures[0].LaterReceipt.Sequence = 0 }},
		{"another client is erased", CheckErasures, func(h *History) { h.Updates[1].HasErasedReceipt = true }},
		{"no erasure succeeds", CheckErasures, func(h *History) { h.Erasures[0].LaterReceipt = nil }},
		{"update follows the erasure", "", func(h *History) { h.Erasures[0].LaterReceipt = &api.Receipt{Sequence: 2, Group: 1} }},
		{"only the erased receipt arrives", "", func(h *History) { h.Updates[0].Receipts = nil }},
	})
}

// Group 2 returns to its entry 2.1.0. The first update of the history is in group 1, and the second in group 2.
func TestRollbacksAreChecked(t *testing.T) {
	const version = testEpochCount - 1
	runHistoryCases(t, func() *History {
		h := newHistoryBuilder().buildHistory()
		h.RequestedChecks = map[string]bool{CheckRollbacks: true}
		appendRollback(h, 2, version)
		h.Offers = append(h.Offers, Offer{
			Entry: "2.1.0", BodyDigest: 20, IsBinding: true, Version: version, Incumbent: "2.2.0", WithdrawsIncumbent: true,
		})
		return h
	}, []historyCase{
		{"withdrawn entry offered", CheckRollbacks, func(h *History) { h.Offers[1].Version = version }},
		{"incumbent stays", CheckRollbacks, func(h *History) { h.Offers[3].WithdrawsIncumbent = false }},
		{"earlier entry before the rollback", CheckEntries, func(h *History) { h.Offers[3].Version-- }},
		{"held update outlasts it", CheckRollbacks, func(h *History) {
			h.MarkChanges[1].PreviousVersion, h.MarkChanges[1].Version = version, version+1
		}},
		{"update of the group is removed", "", func(h *History) { h.FinalModels[2][h.Updates[1].Mark] = 0 }},
		{"update of another group is removed", CheckMarks, func(h *History) { h.FinalModels[1][h.Updates[0].Mark] = 0 }},
		{"update was lost before it", CheckMarks, func(h *History) { h.MarkChanges = slices.Delete(h.MarkChanges, 1, 2) }},
		{"later update is removed", CheckMarks, func(h *History) { h.FinalModels[2][h.Updates[version*communityWindowSize+1].Mark] = 0 }},
	})
}

// Each case passes its check if group 1 is rolled back at version, and fails it if another group is.
func TestRollbackExemptsOnlyItsOwnGroup(t *testing.T) {
	const version, firstMark = testEpochCount, 1
	const lastMark = firstMark + (version-1)*communityWindowSize
	applyMark := func(changedMark int, counts [version + 1]float32) func() *History {
		builder := newHistoryBuilder()
		builder.countApplications = func(mark int, epoch uint64, expected float32) float32 {
			if mark == changedMark {
				return counts[epoch]
			}
			return expected
		}
		return builder.buildHistory
	}
	modifyHistory := func(modify func(*History)) func() *History {
		return func() *History {
			h := newHistoryBuilder().buildHistory()
			modify(h)
			return h
		}
	}
	sharingBuilder := newHistoryBuilder()
	sharingBuilder.modifyServed = func(servedVersion uint64, served map[uint64][]float32) {
		if servedVersion == version {
			served[4][lastMark] = 1
		}
	}
	for _, test := range []struct {
		name, expectedCheck string
		buildHistory        func() *History
	}{
		{"mark rises again", CheckMarks, applyMark(firstMark, [...]float32{1: 1, version: 1})},
		{"mark first rises late", CheckMarks, applyMark(firstMark, [...]float32{version: 1})},
		{"mark has twice its weight", CheckMarkWeights, applyMark(lastMark+3*communityCount, [...]float32{version: 2})},
		{"two groups get a new mark", CheckServedMarks, sharingBuilder.buildHistory},
		{"earlier entry is offered", CheckEntries, modifyHistory(func(h *History) {
			h.Offers = append(h.Offers, Offer{Entry: "1.2.0", Version: 2}, Offer{Entry: "1.1.0", Version: version, IsBinding: true})
		})},
		{"replaced body returns", CheckReads, modifyHistory(func(h *History) {
			for readVersion, digest := range map[uint64]uint64{0: 41, 1: 42, version: 41} {
				h.Reads = append(h.Reads, Read{Group: 1, RequestedGroup: 1, Version: readVersion, Kind: ModelExact, BodyDigest: digest,
					Interval: Interval{0, 100}})
			}
		})},
		{"unevaluated model is served", CheckReleases, modifyHistory(func(h *History) {
			groups := h.GroupLists[version].Groups
			groups[slices.IndexFunc(groups, func(group api.Group) bool { return group.ID == 1 })].ReleasedVersion = version
			h.Reads = append(h.Reads, Read{Group: 1, RequestedGroup: 1, Version: version, BodyDigest: 43, Interval: Interval{0, 100}})
		})},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, group := range []uint64{1, 5} {
				history := test.buildHistory()
				appendRollback(history, group, version)
				failed := listFailedChecks(history)
				require.True(t, slices.Contains(failed, test.expectedCheck) == (group != 1),
					"after a rollback of group %d the failed checks are %v", group, failed)
			}
		})
	}
}

// Group 3 was merged into group 2, which has the child childGroup.
func TestEveryOperatorEventNeedsItsRequest(t *testing.T) {
	const version = testEpochCount + 1
	withdrawal := api.Event{Type: api.EventRollback, Version: version, Group: childGroup, Evidence: []byte(`{"withdrawing_group":2}`)}
	restoration := api.Event{Type: api.EventSplit, Version: version, Group: 2, Child: 99, Evidence: []byte(`{"restored_group":3}`)}
	appendEvents := func(rolledBackGroup uint64, events ...api.Event) func(*History) {
		return func(h *History) {
			if rolledBackGroup != 0 {
				appendRollback(h, rolledBackGroup, version)
			}
			for _, event := range events {
				appendOperatorEvent(h, event)
			}
		}
	}
	unrelated, late, unmerged := withdrawal, withdrawal, restoration
	unrelated.Group, late.Version, unmerged.Evidence = 1, version+1, []byte(`{"restored_group":4}`)
	runHistoryCases(t, newHistoryBuilder().buildHistory, []historyCase{
		{"rollback with its consequences", "", appendEvents(2, restoration, withdrawal)},
		{"withdrawal without a rollback", CheckEvents, appendEvents(0, withdrawal)},
		{"restoration without a rollback", CheckEvents, appendEvents(0, restoration)},
		{"withdrawal after another group's rollback", CheckEvents, appendEvents(1, withdrawal)},
		{"restoration after another group's rollback", CheckEvents, appendEvents(1, restoration)},
		{"withdrawal in an unrelated group", CheckEvents, appendEvents(2, unrelated)},
		{"withdrawal in a later version", CheckEvents, appendEvents(2, late)},
		{"repeated withdrawal", CheckEvents, appendEvents(2, withdrawal, withdrawal)},
		{"restoration of a group that was not merged", CheckEvents, appendEvents(2, unmerged)},
		{"discard without a loss", CheckEvents, appendEvents(0, api.Event{Type: api.EventDiscard, Version: version})},
		{"event in place of a failed operation", CheckEvents, func(h *History) {
			h.Operations = append(h.Operations, api.Operation{Type: api.EventSplit, Group: 1})
			appendOperatorEvent(h, api.Event{Type: api.EventPin, Version: version, Group: 1})
		}},
	})
}

func TestDiscardsAreChecked(t *testing.T) {
	const lostIndex = communityWindowSize
	formatEvidence := func(count int) []byte { return fmt.Appendf(nil, `{"discarded_update_count":%d}`, count) }
	runHistoryCases(t, func() *History {
		builder := newHistoryBuilder()
		builder.countApplications = func(mark int, _ uint64, expected float32) float32 {
			if mark == lostIndex+1 {
				return 0
			}
			return expected
		}
		h := builder.buildHistory()
		h.PayloadLosses = []PayloadLoss{
			{EarlierGroups: h.GroupLists[1], UpdateCount: lostIndex + 1, FirstDiscardEpoch: 2, LastDiscardEpoch: testEpochCount},
		}
		appendOperatorEvent(h, api.Event{Type: api.EventDiscard, Version: testEpochCount, Evidence: formatEvidence(1)})
		h.FinalStatuses[0].DiscardedUpdateCount = 1
		return h
	}, []historyCase{
		{"update began after the loss", CheckMarks, func(h *History) { h.PayloadLosses[0].UpdateCount-- }},
		{"update was applied before the loss", CheckMarks, func(h *History) { h.PayloadLosses[0].EarlierGroups = h.GroupLists[2] }},
		{"second event in one epoch", CheckEvents, func(h *History) { appendOperatorEvent(h, h.Events[2]) }},
		{"event of a group", CheckEvents, func(h *History) { h.Events[2].Group = 1 }},
		{"event before the request", CheckEvents, func(h *History) { h.PayloadLosses[0].FirstDiscardEpoch = testEpochCount + 1 }},
		{"event after the procedure", CheckEvents, func(h *History) { h.Events[2].Version++ }},
		{"event counts too few", CheckDiscards, func(h *History) {
			h.Events[2].Evidence, h.FinalStatuses[0].DiscardedUpdateCount = formatEvidence(0), 0
		}},
		{"event counts too many", CheckDiscards, func(h *History) {
			h.Events[2].Evidence, h.FinalStatuses[0].DiscardedUpdateCount = formatEvidence(2), 2
		}},
		{"node counts another number", CheckDiscards, func(h *History) { h.FinalStatuses[0].DiscardedUpdateCount++ }},
	})
}
