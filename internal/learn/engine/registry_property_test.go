package engine

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

var registryHistoryCount = flag.Uint64("registry-histories", 12, "number of random histories of the registry")

// registryHistory is a random sequence of epochs and operations, with devices that keep their state between check-ins.
type registryHistory struct {
	*routedTraining
	devices []*historyDevice
	// entries has a deep copy of every entry so far, from its first appearance.
	entries   map[registry.ID]*registry.Entry
	withdrawn map[registry.ID]bool
	// origins has the entry of another group that preceded each group's first own one.
	origins map[uint64][]registry.ID
	// separatedChildren has the child of the split that has undone the fold of each group.
	separatedChildren map[uint64]uint64
	// returns has, for each group that has undone a fold, the folded group and the version.
	returns map[uint64][2]uint64
	// voteDifferences has, by group and trial, each vote's loss at each point minus that of its offer.
	voteDifferences map[[2]uint64][][]float32
	// eventCounts shows that the histories reach each case of the properties.
	eventCounts map[string]int
}

type historyDevice struct {
	*community
	client registry.Client
	// latestIDs has the latest entry that the device has received of each group, since the last rollback.
	latestIDs map[uint64]registry.ID
}

func TestRandomHistoriesKeepTheInvariantsOfTheRegistry(t *testing.T) {
	eventCounts := map[string]int{}
	for randomSeed := range *registryHistoryCount {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			h := newRegistryHistory(t, randomSeed, eventCounts)
			for range 60 {
				h.runRandomEpoch()
				for range drawChoice(h.random, 0, 0, 0, 1, 1, 3) {
					h.applyRandomEdit()
				}
				h.checkOffers()
			}
		})
	}
	t.Log(eventCounts)
	for _, name := range []string{
		"superseded", "trial with another offer", "child of another entry", "restored group", "shared withdrawal", "barred offer",
		"paused follower", "kept inherited model", "checkpoint of a returned group",
	} {
		require.True(t, eventCounts[name] > 0, "no history has the case %q", name)
	}
}

func newRegistryHistory(t *testing.T, randomSeed uint64, eventCounts map[string]int) *registryHistory {
	h := &registryHistory{
		routedTraining: newRoutedTraining(t, []float32{10, 0}, []float32{10, 2}, []float32{0, 10}, []float32{-10, 0}),
		entries:        map[registry.ID]*registry.Entry{}, withdrawn: map[registry.ID]bool{},
		origins: map[uint64][]registry.ID{}, separatedChildren: map[uint64]uint64{}, returns: map[uint64][2]uint64{},
		voteDifferences: map[[2]uint64][][]float32{}, eventCounts: eventCounts,
	}
	h.random = rand.New(rand.NewPCG(randomSeed, 1))
	for _, seed := range h.Pool.ListGroups() {
		h.addCommunity(seed.ID, 0, nil, seed.GetCentroid()...)
	}
	for index := range 12 {
		member := *h.communities[index%len(h.communities)]
		h.devices = append(h.devices, &historyDevice{community: &member, client: registry.Client{Decides: index%3 > 0}, latestIDs: map[uint64]registry.ID{}})
	}
	return h
}

func (h *registryHistory) drawGroup(state *State) uint64 {
	return drawChoice(h.random, slices.Sorted(maps.Keys(state.Groups))...)
}

// indexEntries returns the entries of the registry of state.
func indexEntries(state *State) map[registry.ID]*registry.Entry {
	entries := map[registry.ID]*registry.Entry{}
	for _, group := range state.Groups {
		for _, entry := range group.ListEntries() {
			entries[entry.ID] = entry
		}
	}
	return entries
}

func (h *registryHistory) runRandomEpoch() {
	var updates []testUpdate
	var reports []check.Report
	for communityIndex, m := range h.communities {
		if m.group = h.Pool.Compete(m.signature).Group; h.random.IntN(8) == 0 {
			m.group = h.drawGroup(h.State)
		}
		// The last community reports no losses.
		for index := range drawChoice(h.random, 0, 3, 8) {
			update, report := h.runRound(m, grouping.ClientKey{byte(communityIndex), byte(index), byte(h.Version)})
			if update.IsEvaluator = communityIndex < len(h.communities)-1; update.IsEvaluator {
				reports = append(reports, report)
				h.recordVote(report)
			}
			updates = append(updates, update)
		}
	}
	before := h.State
	h.TaskTime += drawChoice[float64](h.random, 300, 300, 4000, 4000, 10*secondsPerDay)
	h.runEpoch(updates, reports...)
	h.recordOrigins(before)
	h.checkPausedOffers(before, 0)
	h.checkEntriesAreImmutable()
	h.checkStepRemovesOnlySupersededEntries(before)
	h.checkEvidence(before)
}

// recordOrigins records the inherited heads that groups have replaced by their own, or with which they have ended, since before.
func (h *registryHistory) recordOrigins(before *State) {
	for id, former := range before.Groups {
		if group := h.Groups[id]; former.Head.ID.Group != id && (group == nil || group.Head.ID.Group == id) {
			h.origins[id] = append(h.origins[id], former.Head.ID)
		}
	}
}

// checkPausedOffers verifies that no paused group but approvedID has changed the model of a client without the device rule.
// Nor has a group with KeepsInheritedModel, while it has that head.
func (h *registryHistory) checkPausedOffers(before *State, approvedID uint64) {
	getModel := func(state *State, id uint64) Vector {
		return require.Value(state.NewRouter(h.t.Context())).SelectModel(id, registry.Client{}).Offer.Model
	}
	for id, former := range before.Groups {
		group := h.Groups[id]
		keepsModel := group != nil && former.Check.KeepsInheritedModel && group.Head.ID == former.Head.ID
		if publisher := h.Groups[former.Head.ID.Group]; keepsModel && !group.Check.Paused && publisher != nil && group.Head.ID.Precedes(publisher.Head.ID) {
			h.eventCounts["kept inherited model"]++
		}
		if keepsModel || group != nil && group.Check.Paused && id != approvedID {
			require.True(h.t, reflect.DeepEqual(getModel(before, id), getModel(h.State, id)),
				"the offer of the paused group %d has changed at version %d", id, h.Version)
			if former.Head.ID.Precedes(group.getPausedEntry()) {
				h.eventCounts["paused follower"]++
			}
		}
	}
}

func (h *registryHistory) recordVote(report check.Report) {
	if report.Trial != 0 {
		differences := slices.Clone(report.Losses[:len(check.Fractions)])
		for index := range differences {
			differences[index] -= report.ServedLoss
		}
		key := [2]uint64{report.Group, report.Trial}
		h.voteDifferences[key] = append(h.voteDifferences[key], differences)
		if report.IncludesHead {
			h.eventCounts["trial with another offer"]++
		}
	}
}

// checkEntriesAreImmutable compares every entry of a group or a checkpoint with the first one that had its ID.
func (h *registryHistory) checkEntriesAreImmutable() {
	for _, group := range h.Groups {
		entries := group.ListEntries()
		for _, checkpoint := range group.Checkpoints {
			if entries = append(entries, checkpoint.Entry); checkpoint.Fold != nil {
				if entries = append(entries, checkpoint.Fold.Entry); checkpoint.Fold.Checkpoint != nil {
					entries = append(entries, checkpoint.Fold.Checkpoint.Entry)
				}
			}
		}
		for _, entry := range entries {
			if h.entries[entry.ID] == nil {
				first := new(*entry)
				first.Model = slices.Clone(entry.Model.(Values))
				if region, hasRegion := entry.Coverage.Region.(Values); hasRegion {
					first.Coverage.Region = slices.Clone(region)
				}
				h.entries[entry.ID] = first
			}
			require.True(h.t, reflect.DeepEqual(entry, h.entries[entry.ID]), "entry %v has changed at version %d", entry.ID, h.Version)
			require.True(h.t, !h.withdrawn[entry.ID], "the withdrawn entry %v is stored at version %d", entry.ID, h.Version)
		}
	}
}

func measureSimilarity(entry *registry.Entry, signature []float32) float32 {
	region, _ := entry.Coverage.Region.(Values)
	if region == nil {
		return 0
	}
	return tensor.Dot(signature, region[len(region)/2:])
}

// checkStepRemovesOnlySupersededEntries holds however much time has passed. No history reaches the limit of max_groups.
func (h *registryHistory) checkStepRemovesOnlySupersededEntries(before *State) {
	formerEntries, entries := indexEntries(before), indexEntries(h.State)
	known := slices.Concat(slices.Collect(maps.Values(formerEntries)), slices.Collect(maps.Values(entries)))
	for id, removed := range formerEntries {
		region, hasRegion := removed.Coverage.Region.(Values)
		if entries[id] != nil || !hasRegion {
			continue
		}
		h.eventCounts["superseded"]++
		require.True(h.t, slices.ContainsFunc(known, func(later *registry.Entry) bool {
			isEligible := id.Compare(later.ID) < 0 && (later.ID.Group == id.Group || later.Mass >= removed.Mass)
			return isEligible && measureSimilarity(later, region[:len(region)/2]) >= 0.8
		}), "entry %v left at version %d without a successor", id, h.Version)
	}
}

// checkEvidence verifies that the voters of a trial that has released an entry prefer it to their offers, on average.
func (h *registryHistory) checkEvidence(before *State) {
	for id, group := range h.Groups {
		result := group.Check.LastResult
		if group.Head.ID == before.Groups[id].Head.ID || !group.Head.IsChecked {
			continue
		}
		require.True(h.t, result.GetVersion() == h.Version && result.Verdict == check.Result_VERDICT_PASSED, "no trial has passed entry %v", group.Head.ID)
		var differences []float64
		// The latest votes can still await the median latency.
		for _, vote := range h.voteDifferences[[2]uint64{id, result.TrialVersion}][:result.ClientCount] {
			differences = append(differences, float64(vote[slices.Index(check.Fractions[:], result.Fraction)]))
		}
		// The estimate may exclude a quarter of the votes as outliers.
		slices.Sort(differences)
		var sum float64
		for _, difference := range differences[:len(differences)-len(differences)/4] {
			sum += difference
		}
		require.True(h.t, sum < 0, "entry %v has passed with the losses %v above its voters' offers", group.Head.ID, differences)
	}
}

func (h *registryHistory) applyRandomEdit() {
	before, editor := h.State, NewEditor(h.State)
	operation := api.Operation{
		Type: drawChoice(h.random, api.EventSplit, api.EventSplit, api.EventMerge, api.EventRetire, api.EventRollback,
			api.EventPause, api.EventResume, api.EventResume, api.EventApprove),
		Group: h.drawGroup(before), Successor: h.drawGroup(before), IsForced: h.random.IntN(2) == 0,
	}
	if checkpoints := before.Groups[operation.Group].Checkpoints; len(checkpoints) > 0 {
		operation.Version = drawChoice(h.random, checkpoints...).Version
	}
	childCentroid := drawChoice(h.random, h.communities...).signature
	events, err := editor.ApplyOperation(h.t.Context(), operation, func(pool *grouping.Pool, group uint64) (grouping.Intent, error) {
		return newSplitIntent(pool.GetSeed(group), pool.GetSeed(group).GetCentroid(), childCentroid), nil
	})
	if errors.As(err, &RejectionError{}) {
		return
	}
	require.NoError(h.t, err)
	if h.State = editor.GetState(); operation.Type != api.EventRollback {
		h.recordOrigins(before)
		h.checkPausedOffers(before, map[api.EventType]uint64{api.EventApprove: operation.Group}[operation.Type])
	}
	for _, event := range events {
		if event.RestoredGroup != 0 {
			h.returns[event.Child] = [2]uint64{event.RestoredGroup, h.Version}
		}
	}
	switch operation.Type {
	case api.EventSplit:
		h.separatedChildren[events[0].RestoredGroup] = events[0].Child
		loaded, childCentroid := require.Value(before.loadRegistry(h.t.Context())), h.Pool.GetSeed(events[0].Child).GetCentroid()
		parentHead := before.Groups[operation.Group].Head
		offer := before.selectOffer(loaded, parentHead, registry.Client{Signature: childCentroid, Decides: true})
		expectedHead, actual := offer.ID, h.Groups[events[0].Child].Head.ID
		isHead := before.Groups[offer.ID.Group] != nil && before.Groups[offer.ID.Group].Head.ID == offer.ID
		if !offer.IsChecked && isHead && !slices.Contains([]uint64{operation.Group, parentHead.ID.Group}, offer.ID.Group) {
			expectedHead = registry.ID{}
		}
		for _, checkpoint := range before.Groups[operation.Group].Checkpoints {
			// The child of a split that undoes a fold can get the folded group's head back.
			if fold := checkpoint.Fold; fold != nil && fold.Seed.ID == events[0].RestoredGroup && actual == fold.Entry.ID {
				expectedHead = fold.Entry.ID
			}
		}
		require.True(h.t, actual == expectedHead, "the child has the head %v, expected the offer %v", actual, expectedHead)
		if actual != before.Groups[operation.Group].Head.ID {
			h.eventCounts["child of another entry"]++
		}
	case api.EventRollback:
		h.checkRollback(before, operation, events)
	}
	h.checkEntriesAreImmutable()
	entries := indexEntries(h.State)
	for id := range indexEntries(before) {
		require.True(h.t, entries[id] != nil || id.IsInitial() || h.withdrawn[id], "the %s at version %d removed entry %v", operation.Type, h.Version, id)
	}
}

// checkRollback also records the withdrawn entries.
func (h *registryHistory) checkRollback(before *State, operation api.Operation, events []Event) {
	checkpoints := before.Groups[operation.Group].Checkpoints
	checkpoints = checkpoints[slices.IndexFunc(checkpoints, func(checkpoint *Checkpoint) bool { return checkpoint.Version == operation.Version }):]
	restored := checkpoints[0].Entry.ID
	// A checkpoint from before the group's return is that of the group that it continues.
	groups := []uint64{operation.Group}
	for last := h.returns[operation.Group]; checkpoints[0].Fold == nil && last[0] != 0 && operation.Version <= last[1]; last = h.returns[last[0]] {
		groups = append(groups, last[0])
		h.eventCounts["checkpoint of a returned group"]++
	}
	var isWithdrawn func(id registry.ID) bool
	isWithdrawn = func(id registry.ID) bool {
		return slices.Contains(groups, id.Group) && (restored.Group != id.Group || restored.Precedes(id)) ||
			before.Groups[id.Group] == nil && slices.ContainsFunc(h.origins[id.Group], isWithdrawn)
	}
	for id := range h.entries {
		h.withdrawn[id] = h.withdrawn[id] || isWithdrawn(id)
	}
	expectHead := func(group uint64, expected registry.ID) {
		if h.withdrawn[expected] {
			expected = restored
			h.eventCounts["shared withdrawal"]++
		}
		actual := h.Groups[group].Head.ID
		require.True(h.t, actual == expected, "group %d has the head %v after the rollback %+v, expected %v", group, actual, operation, expected)
		if former := before.Groups[group]; h.Groups[group].Check.Paused && (former == nil || former.Head.ID != actual) {
			offer := h.selectModel(group, registry.Client{}).Offer
			require.True(h.t, reflect.DeepEqual(offer.Model, h.Groups[group].Head.Model), "the paused group %d offers %v, not its head", group, offer.ID)
		}
	}
	for id, group := range before.Groups {
		if id != operation.Group {
			expectHead(id, group.Head.ID)
		}
	}
	expectHead(operation.Group, restored)
	h.expectVector(operation.Group, CandidateModel, h.entries[restored].Model.(Values)...)
	for _, checkpoint := range checkpoints {
		if fold := checkpoint.Fold; fold != nil {
			index := slices.IndexFunc(events, func(event Event) bool { return event.RestoredGroup == fold.Seed.ID })
			if index < 0 && h.separatedChildren[fold.Seed.ID] != 0 {
				h.eventCounts["separated group"]++
				continue
			}
			require.True(h.t, index >= 0, "the rollback %+v does not restore group %d", operation, fold.Seed.ID)
			expectHead(events[index].Child, fold.Entry.ID)
			h.eventCounts["restored group"]++
		}
	}
	for _, device := range h.devices {
		clear(device.latestIDs)
	}
}

// checkOffers checks each device in, with a signature and a group that can both change.
func (h *registryHistory) checkOffers() {
	for _, device := range h.devices {
		if h.random.IntN(4) == 0 {
			device.signature = slices.Clone(drawChoice(h.random, h.communities...).signature)
			tensor.Axpy(1, tensor.DrawNormal(h.random, 2, 2), device.signature)
		}
		group := drawChoice(h.random, h.Pool.Compete(device.signature).Group, h.drawGroup(h.State))
		device.client.Signature = drawChoice(h.random, device.signature, device.signature, device.signature, nil)
		deployment := h.selectModel(group, device.client)
		offer := deployment.Offer.ID
		require.True(h.t, deployment.IsIncumbentWithdrawn == h.withdrawn[device.client.Incumbent],
			"IsIncumbentWithdrawn is %t for entry %v", deployment.IsIncumbentWithdrawn, device.client.Incumbent)
		h.checkOfferIsPure(group, device.client, deployment)
		if latest := device.latestIDs[offer.Group]; !offer.Precedes(latest) {
			device.latestIDs[offer.Group] = offer
		} else {
			h.t.Fatalf("a client of group %d is offered entry %v at version %d after it has received %v", group, offer, h.Version, latest)
		}
		token := cmp.Or(deployment.Received, device.client.Received.String())
		if !device.client.Decides {
			// An application can change from the separate steps to rounds.
			device.client = registry.NewDecidingClient("", token)
			device.client.Decides = slices.Index(h.devices, device)%6 == 0 && h.Version%8 == 0
			continue
		}
		if h.selectModel(group, registry.Client{Signature: device.client.Signature, Decides: true}).Offer.ID != offer {
			h.eventCounts["barred offer"]++
		}
		incumbent := drawChoice(h.random, offer, offer, deployment.Head.ID, device.client.Incumbent)
		device.client = registry.NewDecidingClient(incumbent.String(), token)
		if slices.Index(h.devices, device)%6 == 0 {
			device.client.Decides, device.client.Incumbent = false, registry.ID{}
		}
	}
}

// checkOfferIsPure repeats a check-in in a state that has only the same entries, head, pause and folds, all stored in one group.
func (h *registryHistory) checkOfferIsPure(id uint64, client registry.Client, expected Deployment) {
	state := NewState(h.Pool.GetConfig(), h.Layout, h.InitialModel, 0)
	for _, group := range state.Groups {
		group.Head, group.Check.Paused = h.Groups[id].Head, h.Groups[id].Check.Paused
	}
	state.Groups[2].FormerEntries = slices.Collect(maps.Values(indexEntries(h.State)))
	router := require.Value(state.NewRouter(h.t.Context()))
	router.foldedEntries[1] = h.listFoldedEntries()[id]
	router.pausedEntries = map[uint64]registry.ID{1: h.listPausedEntries()[id]}
	actual := router.SelectModel(1, client)
	// The ID of a paused group's inherited head names that group.
	require.True(h.t, actual.Offer.ID == expected.Offer.ID || h.entries[expected.Offer.ID] == nil && reflect.DeepEqual(actual.Offer.Model, expected.Offer.Model),
		"the same registry and head give the offers %v and %v", expected.Offer.ID, actual.Offer.ID)
}
