package verify

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
)

const (
	testEpochCount = settledEpochCount + 1
	// Community c starts in group c+1. The operator merges group 3 into 2 at mergeVersion, and splits 2 a version later.
	mergeVersion = 2
	childGroup   = communityCount + 1
)

func computeTestGroup(community int, epoch uint64) uint64 {
	switch {
	case community != 2 || epoch <= mergeVersion:
		return uint64(community + 1)
	case epoch == mergeVersion+1:
		return 2
	default:
		return childGroup
	}
}

// historyBuilder plays a correct cluster. Its hooks make the cluster misbehave.
type historyBuilder struct {
	// countApplications returns how often a mark is added in an epoch, given how often it should be.
	countApplications func(mark int, epoch uint64, expected float32) float32
	chooseGroup       func(community int, epoch uint64) uint64
	// modifyServed receives the served models of a version, which are copies of the working models.
	modifyServed func(version uint64, served map[uint64][]float32)
}

func newHistoryBuilder() historyBuilder {
	return historyBuilder{
		func(_ int, _ uint64, expected float32) float32 { return expected }, computeTestGroup, func(uint64, map[uint64][]float32) {},
	}
}

func (b historyBuilder) buildHistory() *History {
	const parameterCount = 1 + testEpochCount*communityWindowSize
	h := &History{
		Events: []api.Event{
			{Sequence: 1, Type: api.EventMerge, Version: mergeVersion, Source: operatorSource, Group: 3, Successor: 2},
			{Sequence: 2, Type: api.EventSplit, Version: mergeVersion + 1, Source: operatorSource, Group: 2, Child: childGroup},
		},
		Operations:    []api.Operation{{Type: api.EventMerge, Group: 3, Successor: 2}, {Type: api.EventSplit, Group: 2}},
		LossReports:   map[uint64][]groupEpoch{21: {{2, 1}}, 22: {{2, 1}}},
		FinalModels:   map[uint64][]float32{},
		Refusals:      map[Refusal]int{{Request: RequestUpload, Status: http.StatusServiceUnavailable, HasRetryAfter: true}: 1},
		StateHashes:   []StateHash{{1, 7, "a"}, {2, 7, "a"}, {2, 8, "b"}},
		FinalStatuses: []api.Status{{AcceptedUpdateCount: parameterCount - 1, AppliedUpdateCount: parameterCount - 1}},
		Offers: []Offer{
			{Entry: "2.1.0", BodyDigest: 20, IsBinding: true}, {Entry: "2.2.0", BodyDigest: 21, IsBinding: true},
			{Client: 1, Entry: "2.1.0", BodyDigest: 20, IsBinding: true},
		},
		Reads: []Read{
			{Interval: Interval{1, 2}, Version: 1, Group: 3, BodyDigest: 10},
			{Interval: Interval{3, 8}, Version: 1, Group: 2, BodyDigest: 20},
			{Interval: Interval{4, 5}, Version: 2, Group: 2, BodyDigest: 21, RequestedGroup: 3},
			{Interval: Interval{9, 10}, Version: 3, Group: 2, BodyDigest: 21, AcknowledgedSequence: 1, LastSequence: 1},
		},
	}
	h.OperationEvents = slices.Clone(h.Events)
	digests := []uint64{computeEventDigest(h.Events[0]), computeEventDigest(h.Events[1])}
	h.EventReads = []EventRead{{Interval{1, 2}, 0, digests[:1:1]}, {Interval{3, 4}, 1, slices.Clone(digests)}}
	models, counts, latest := h.FinalModels, map[uint64]uint64{}, groupModels{}
	for community := range communityCount {
		models[uint64(community+1)] = make([]float32, parameterCount)
	}
	for epoch := range uint64(testEpochCount + 1) {
		b.applyEpoch(h, epoch, counts)
		switch epoch {
		case mergeVersion:
			for index, value := range models[3] {
				models[2][index] = 0.75*models[2][index] + 0.25*value
			}
			counts[2] += counts[3]
			delete(models, 3)
		case mergeVersion + 1:
			models[childGroup] = slices.Clone(models[2])
		}
		list := api.GroupList{Version: epoch}
		for id := range models {
			list.Groups = append(list.Groups, api.Group{
				ID: id, AppliedUpdateCount: counts[id], CreatedVersion: map[uint64]uint64{childGroup: mergeVersion + 1}[id],
				ReleasedVersion: mergeVersion, Release: api.Release{State: api.ReleaseCurrent},
			})
		}
		served := cloneModels(models)
		b.modifyServed(epoch, served)
		latest = h.addModels(list, groupModels{cloneModels(models), served}, latest)
	}
	h.Updates = append(h.Updates, &Update{Sequence: 2, Mark: noMark, IsRefused: true})
	return h
}

func cloneModels(models map[uint64][]float32) map[uint64][]float32 {
	clones := map[uint64][]float32{}
	for group, model := range models {
		clones[group] = slices.Clone(model)
	}
	return clones
}

func (b historyBuilder) applyEpoch(h *History, epoch uint64, counts map[uint64]uint64) {
	for len(h.Updates) < int(epoch)*communityWindowSize {
		index := len(h.Updates)
		community := index % communityCount
		receipt := api.Receipt{
			Sequence: 1, Group: b.chooseGroup(community, epoch), Epoch: epoch, Index: uint64(index + 1), Balance: 1 / float64(1+index%3),
		}
		duplicate := receipt
		duplicate.Duplicate = true
		h.Updates = append(h.Updates, &Update{
			Client: index, Community: community, Sequence: 1, Mark: index + 1, Receipts: []api.Receipt{duplicate, receipt},
		})
		counts[receipt.Group]++
	}
	for _, update := range h.Updates {
		var expected float32
		if update.Receipts[0].Epoch == epoch {
			expected = 1
		}
		step := float32(math.Sqrt(update.Receipts[0].Balance) / 5)
		h.FinalModels[b.chooseGroup(update.Community, epoch)][update.Mark] += step * b.countApplications(update.Mark, epoch, expected)
	}
}

func listFailedChecks(history *History) []string {
	var names []string
	for _, result := range CheckHistory(history) {
		if result.ViolationCount > 0 {
			names = append(names, result.Name)
		}
	}
	return names
}

func TestCorrectHistoryPassesEveryCheck(t *testing.T) {
	for _, result := range CheckHistory(newHistoryBuilder().buildHistory()) {
		// TestRepeatedReleaseIsToldFromMomentum has the longer history that CheckServedSteps needs.
		if result.ViolationCount > 0 || result.ObservationCount == 0 && result.Name != CheckServedSteps {
			t.Errorf("got %+v, expected observations and no violation", result)
		}
	}
}

func TestMisappliedUpdateIsFoundInParameters(t *testing.T) {
	const mark = 17
	for _, test := range []struct {
		name, expected string
		// counts holds the number of times that mark is added in each epoch.
		counts [testEpochCount + 1]float32
	}{
		{"never applied", CheckMarks, [testEpochCount + 1]float32{0, 0, 0, 0, 0}},
		{"applied late", CheckMarks, [testEpochCount + 1]float32{0, 0, 1, 0, 0}},
		{"applied in two epochs", CheckMarks, [testEpochCount + 1]float32{0, 1, 0, 1, 0}},
		{"overwritten", CheckMarks, [testEpochCount + 1]float32{0, 1, 0, -1, 0}},
		{"applied twice in its epoch", CheckMarkWeights, [testEpochCount + 1]float32{0, 2, 0, 0, 0}},
	} {
		t.Run(test.name, func(t *testing.T) {
			builder := newHistoryBuilder()
			builder.countApplications = func(candidate int, epoch uint64, expected float32) float32 {
				if candidate == mark {
					return test.counts[epoch]
				}
				return expected
			}
			if failed := listFailedChecks(builder.buildHistory()); len(failed) == 0 || failed[0] != test.expected {
				t.Errorf("failed checks are %v, expected %s", failed, test.expected)
			}
		})
	}
}

func TestDilutedGroupIsLostIfAReviewCouldSeparateIt(t *testing.T) {
	const group = communityCount
	for name, test := range map[string]struct {
		event       api.Event
		clientCount int
		isViolation bool
	}{
		"before the first review": {
			api.Event{Type: api.EventRetire, Version: testEpochCount, Group: 99, Successor: 1}, minSplitClients, false,
		},
		"after the first review": {
			api.Event{Type: api.EventRetire, Version: testEpochCount - 1, Group: 99, Successor: 1}, minSplitClients, true,
		},
		"by too few clients": {api.Event{Type: api.EventRetire, Version: 1, Group: 99, Successor: 1}, minSplitClients - 1, false},
		"by the first review": {
			api.Event{Type: api.EventMerge, Version: testEpochCount, Group: 99, Successor: group}, minSplitClients, true,
		},
	} {
		builder := newHistoryBuilder()
		builder.chooseGroup = func(community int, epoch uint64) uint64 {
			if community == 0 && epoch == testEpochCount {
				return group
			}
			return computeTestGroup(max(community, 1), epoch) // Community 0 has no group to lose.
		}
		history := builder.buildHistory()
		history.Events = append(history.Events, test.event)
		for _, update := range history.Updates {
			update.Client %= communityCount * test.clientCount
		}
		if failed := listFailedChecks(history); slices.Contains(failed, CheckCommunities) != test.isViolation {
			t.Errorf("%s: failed checks are %v; a violation of %s is expected: %t", name, failed, CheckCommunities, test.isViolation)
		}
	}
}

func TestDilutedGroupIsKeptOnlyIfTheOperatorHasDisplacedTheOtherCommunity(t *testing.T) {
	const group, otherGroup = communityCount, 1
	review := api.Event{Type: api.EventRetire, Version: 1, Group: 99, Successor: 1}
	merge := api.Event{Type: api.EventMerge, Source: operatorSource, Version: testEpochCount - 1, Group: otherGroup, Successor: 98}
	for name, test := range map[string]struct {
		events      []api.Event
		isViolation bool
	}{
		"the operator's merge": {[]api.Event{review, merge}, false},
		"no merge":             {[]api.Event{review}, true},
		"the reviewer's merge": {[]api.Event{review, {Type: api.EventMerge, Version: merge.Version, Group: otherGroup, Successor: 98}}, true},
		"a fold into the group": {
			[]api.Event{review, merge, {Type: api.EventRetire, Version: testEpochCount, Group: 97, Successor: group}}, true,
		},
	} {
		builder := newHistoryBuilder()
		builder.chooseGroup = func(community int, epoch uint64) uint64 {
			if community == 0 && epoch == testEpochCount {
				return group
			}
			return computeTestGroup(community, epoch)
		}
		history := builder.buildHistory()
		history.Events = append(history.Events, test.events...)
		var result CheckResult
		checkCommunities(history, &result)
		isLost := slices.ContainsFunc(result.Violations, func(violation string) bool {
			return strings.HasPrefix(violation, fmt.Sprint("community ", communityCount-1))
		})
		if isLost != test.isViolation {
			t.Errorf("%s: the violations are %q; one of the last community is expected: %t", name, result.Violations, test.isViolation)
		}
	}
}

func TestCommunityThatLosesItsGroupIsFound(t *testing.T) {
	const community, group = communityCount - 1, communityCount
	for _, test := range []struct {
		name                              string
		firstSharedEpoch                  uint64
		clientCount                       int
		isReviewed, isMerged, isViolation bool
	}{
		{"a settled community moves", testEpochCount, minSplitClients, false, false, true},
		{"a small community moves before the first review", testEpochCount, minSplitClients - 1, false, false, false},
		{"a small community moves after the first review", testEpochCount, minCommunityClients, true, false, true},
		{"a community too small for a group moves", testEpochCount, minCommunityClients - 1, true, false, false},
		{"an unsettled community moves", 3, minSplitClients, false, false, false},
		{"an unsettled community is merged away", 3, minSplitClients, false, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			builder := newHistoryBuilder()
			builder.chooseGroup = func(candidate int, epoch uint64) uint64 {
				if candidate == community && epoch >= test.firstSharedEpoch {
					return 1
				}
				return computeTestGroup(candidate, epoch)
			}
			history := builder.buildHistory()
			for _, update := range history.Updates {
				if update.Community == community {
					update.Client %= communityCount * test.clientCount
				}
			}
			if test.isReviewed {
				history.Events = append(history.Events, api.Event{Type: api.EventRetire, Group: 99, Successor: 1})
			}
			if test.isMerged {
				history.Events = append(history.Events, api.Event{
					Type: api.EventMerge, Version: test.firstSharedEpoch - 1, Group: group, Successor: 1,
				})
			}
			if failed := listFailedChecks(history); slices.Contains(failed, CheckCommunities) != test.isViolation {
				t.Errorf("failed checks are %v; a violation of %s is expected: %t", failed, CheckCommunities, test.isViolation)
			}
		})
	}
}

func TestBadHistoryFailsItsCheck(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		modify         func(*History)
	}{
		{"differing receipts", CheckReceipts, func(h *History) { h.Updates[0].Receipts[1].Epoch++ }},
		{"two original receipts", CheckReceipts, func(h *History) { h.Updates[0].Receipts[0].Duplicate = false }},
		{"shared index", CheckReceipts, func(h *History) { h.Updates[1].Receipts = h.Updates[0].Receipts }},
		{"group count too low", CheckCounters, func(h *History) { h.GroupLists[2].Groups[0].AppliedUpdateCount-- }},
		{"accepted count too high", CheckCounters, func(h *History) { h.FinalStatuses[0].AcceptedUpdateCount++ }},
		{"mark in another group", CheckMarks, func(h *History) { h.FinalModels[1], h.FinalModels[4] = h.FinalModels[4], h.FinalModels[1] }},
		{"mark without update", CheckMarks, func(h *History) { h.Updates[0].Mark = noMark }},
		{"served although unreleased", CheckServedMarks, func(h *History) { h.GroupLists[1].Groups[0].UnreleasedUpdateCount++ }},
		{"no like marks observed", CheckMarkWeights, func(h *History) { h.MarkChanges = nil }},
		{"no final model", CheckMarks, func(h *History) { h.FinalModels = nil }},
		{"no common log index", CheckStateHashes,
			func(h *History) { h.StateHashes, h.FinalStatuses = nil, slices.Repeat(h.FinalStatuses, 2) }},
		{"no redirect followed", CheckRedirects, func(h *History) { h.Reads = h.Reads[:2] }},
		{"no read", CheckReads, func(h *History) { h.Reads = nil }},
		{"diverged events", CheckEvents, func(h *History) { h.EventReads[1].Digests[0]++ }},
		{"shrinking events", CheckEvents, func(h *History) { h.EventReads[0].Interval = Interval{5, 6} }},
		{"lost operation", CheckEvents, func(h *History) { h.OperationEvents[0].Version++ }},
		{"repeated operation", CheckEvents, func(h *History) { h.Operations = h.Operations[1:] }},
		{"group removed without event", CheckEvents, func(h *History) { h.GroupLists[1].Groups = h.GroupLists[1].Groups[1:] }},
		{"gap in sequence", CheckEvents, func(h *History) { h.Events = append(h.Events, api.Event{Sequence: 4, Version: 9}) }},
		{"merge into ended group", CheckEvents, func(h *History) {
			h.Events = append(h.Events, api.Event{Sequence: 3, Version: 9, Group: 1, Successor: 3})
		}},
		{"reused ID", CheckEvents,
			func(h *History) { h.Events = append(h.Events, api.Event{Sequence: 3, Version: 9, Group: 1, Child: 3}) }},
		{"diverged state", CheckStateHashes, func(h *History) { h.StateHashes[1].Hash = "c" }},
		{"older version", CheckReads, func(h *History) { h.Reads[1].Start = 6 }},
		{"older last sequence", CheckReads, func(h *History) { h.Reads[3].LastSequence = 0 }},
		{"older body", CheckReads, func(h *History) { h.Reads[3].BodyDigest = 20 }},
		{"two bodies at one version", CheckReads, func(h *History) { h.Reads[1].Version = 2 }},
		{"earlier entry offered", CheckEntries, func(h *History) { h.Offers[2].Client = 0 }},
		{"entry changed", CheckEntries, func(h *History) { h.Offers[2].BodyDigest++ }},
		{"entry missing", CheckEntries, func(h *History) { h.Offers[2].Entry = "" }},
		{"merged group served", CheckRedirects, func(h *History) { h.Reads[2].Group = 3 }},
		{"redirect to another group", CheckRedirects, func(h *History) { h.Reads[2].Group = 1 }},
		{"unevaluated model released", CheckReleases, func(h *History) { delete(h.LossReports, 21) }},
		{"worse model released", CheckReleases, func(h *History) { h.Reads[2].BodyDigest = 22 }},
		{"no Retry-After", CheckRefusals, func(h *History) { h.Refusals[Refusal{Status: http.StatusServiceUnavailable}]++ }},
		{"definite refusal", CheckRefusals,
			func(h *History) { h.Refusals[Refusal{Status: http.StatusForbidden, Code: api.CodeInvalidTicket}]++ }},
		{"refused update in a model", CheckRefusedUpdates, func(h *History) { h.Updates[1].Receipts, h.Updates[1].IsRefused = nil, true }},
		{"refused update in a check-in", CheckRefusedUpdates, func(h *History) { h.Reads[3].LastSequence = 2 }},
		{"unacknowledged update", CheckRecovery, func(h *History) { h.Updates[0].Receipts = nil }},
		{"failed final step", CheckRecovery, func(h *History) { h.RecoveryFailures = []string{"timeout"} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := newHistoryBuilder().buildHistory()
			test.modify(history)
			if failed := listFailedChecks(history); !slices.Contains(failed, test.expected) {
				t.Errorf("failed checks are %v, expected %s among them", failed, test.expected)
			}
		})
	}
}

// The group serves the body 21 until version 4, then 24, and 21 again at version 8. The F32 bodies of those models are 31 and 34.
func TestReplacedModelNeverReturns(t *testing.T) {
	history := &History{LossReports: map[uint64][]groupEpoch{21: {{1, 6}}}}
	for version, digest := range map[uint64]uint64{4: 21, 5: 24, 8: 21} {
		history.Reads = append(history.Reads,
			Read{Group: 1, Version: version, BodyDigest: digest}, Read{
				Group: 1, Version: version, Kind: ModelExact, BodyDigest: digest + 10,
			})
	}
	var result CheckResult
	if checkModelBodies(history, &result); result.ViolationCount != 2 {
		t.Errorf("got %+v, expected 2 violations", result)
	}
}

func TestNodesSelectTheSameModelForOneClient(t *testing.T) {
	for client, expectedCount := range []int{1, 0} {
		history := &History{
			GroupLists: []api.GroupList{{}},
			Reads: []Read{{Group: 1, Version: 2, BodyDigest: 21}, {
				Group: 1, Version: 2, Client: client, Substitute: new(uint64(0)), BodyDigest: 10,
			}},
		}
		var result CheckResult
		if checkReads(history, &result); result.ViolationCount != expectedCount {
			t.Errorf("client %d: got %+v, expected %d violations", client, result, expectedCount)
		}
	}
}

// Group 1 has the initial model 10. Group 2 serves 20 and then 23. Group 3 is merged at version 2, with the model 32.
func TestSubstituteIsTheCurrentModelOfItsGroup(t *testing.T) {
	for _, test := range []struct {
		substitute, digest uint64
		isValid            bool
	}{{0, 10, true}, {0, 20, false}, {2, 23, true}, {2, 20, false}, {3, 32, true}, {3, 35, false}} {
		history := &History{
			GroupLists: []api.GroupList{
				{Version: 1, Groups: []api.Group{{ID: 1}, {ID: 2, ReleasedVersion: 1}, {ID: 3, ReleasedVersion: 1}}},
			},
			Events: []api.Event{{Type: api.EventMerge, Group: 3, Successor: 1, Version: 2}},
			Reads: []Read{
				{Group: 1, Version: 1, BodyDigest: 10}, {Group: 2, Version: 1, BodyDigest: 20}, {Group: 2, Version: 2, BodyDigest: 23},
				{Group: 1, Version: 2, Substitute: new(uint64(3)), BodyDigest: 32},
				{Group: 1, Version: 3, Substitute: &test.substitute, BodyDigest: test.digest}, {Version: 3},
			},
		}
		var result CheckResult
		if checkReads(history, &result); (result.ViolationCount == 0) != test.isValid {
			t.Errorf("case %+v: got %+v", test, result)
		}
	}
}

func TestGapsEndWithTheLoad(t *testing.T) {
	ackTimes := []time.Duration{250 * time.Millisecond, time.Second, 1250 * time.Millisecond, 9 * time.Second}
	longest, gaps := findGaps(ackTimes, 4*time.Second)
	if expected := []Gap{{0.25, 0.75}, {1.25, 2.75}}; longest != expected[1] || !slices.Equal(gaps, expected) {
		t.Errorf("got longest gap %v and gaps %v, expected gaps %v", longest, gaps, expected)
	}
}

func TestReleaseIsCheckedFromLaterGroupLists(t *testing.T) {
	for _, test := range []struct {
		trial                  api.Trial
		readVersion            uint64
		expectedViolationCount int
	}{
		{api.Trial{Version: 5, Verdict: "passed"}, 6, 1},
		{api.Trial{Version: 5, Verdict: "passed"}, 4, 0},
		{api.Trial{Version: 5, Verdict: "passed"}, 9, 0},
		{api.Trial{Version: 3, Verdict: "passed"}, 6, 0},
		{api.Trial{Version: 5, Verdict: "inconclusive"}, 6, 0},
	} {
		groups := []api.Group{{ID: 1, ReleasedVersion: 5, Release: api.Release{LastTrial: &test.trial}}}
		var result CheckResult
		checkReleases(&History{
			GroupLists: []api.GroupList{{Version: 7, Groups: groups}, {Version: 8, Groups: groups}},
			Reads:      []Read{{Group: 1, Version: test.readVersion, BodyDigest: 22}},
		}, &result)
		if result.ViolationCount != test.expectedViolationCount {
			t.Errorf("%+v gives %d violations", test, result.ViolationCount)
		}
	}
}
