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
	h.OperationCount++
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
		appendOperatorEvent(h, api.Event{Type: api.EventRollback, Version: version, Group: 2, Evidence: []byte(`{"entry":"2.1.0"}`)})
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
		{"later update is removed", CheckMarks, func(h *History) { h.FinalModels[2][h.Updates[version*communityWindowSize+1].Mark] = 0 }},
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
		h.PayloadLosses = []PayloadLoss{{EarlierGroups: h.GroupLists[1], UpdateCount: lostIndex + 1}}
		appendOperatorEvent(h, api.Event{Type: api.EventDiscard, Version: testEpochCount, Evidence: formatEvidence(1)})
		h.FinalStatuses[0].DiscardedUpdateCount = 1
		return h
	}, []historyCase{
		{"update began after the loss", CheckMarks, func(h *History) { h.PayloadLosses[0].UpdateCount-- }},
		{"update was applied before the loss", CheckMarks, func(h *History) { h.PayloadLosses[0].EarlierGroups = h.GroupLists[2] }},
		{"event counts too few", CheckDiscards, func(h *History) {
			h.Events[2].Evidence, h.FinalStatuses[0].DiscardedUpdateCount = formatEvidence(0), 0
		}},
		{"event counts too many", CheckDiscards, func(h *History) {
			h.Events[2].Evidence, h.FinalStatuses[0].DiscardedUpdateCount = formatEvidence(2), 2
		}},
		{"node counts another number", CheckDiscards, func(h *History) { h.FinalStatuses[0].DiscardedUpdateCount++ }},
	})
}
