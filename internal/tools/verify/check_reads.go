package verify

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/api"
)

// visitRegressions calls visit for each item whose value is below that of an item that precedes it.
// For a value that only grows, that is exactly a violation of linearizability between reads.
func visitRegressions[Item any](items []Item, describe func(Item) (Interval, uint64), visit func(earlier, later Item)) {
	type entry struct {
		Interval
		value uint64
		index int
	}
	byStart := make([]entry, len(items))
	for index, item := range items {
		interval, value := describe(item)
		byStart[index] = entry{interval, value, index}
	}
	byEnd := slices.Clone(byStart)
	slices.SortFunc(byStart, func(a, b entry) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(byEnd, func(a, b entry) int { return cmp.Compare(a.End, b.End) })
	var highest entry
	for _, later := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].End < later.Start; byEnd = byEnd[1:] {
			if byEnd[0].value > highest.value {
				highest = byEnd[0]
			}
		}
		if later.value < highest.value {
			visit(items[highest.index], items[later.index])
		}
	}
}

// checkReads orders the replies of all clients, which is stricter than P3's order for one client.
func checkReads(history *History, result *CheckResult) {
	result.ObservationCount = len(history.Reads)
	visitRegressions(history.Reads,
		func(read Read) (Interval, uint64) { return read.Interval, read.Version },
		func(earlier, later Read) {
			result.addViolation("endpoint %d served version %d after endpoint %d had served version %d",
				later.EndpointIndex, later.Version, earlier.EndpointIndex, earlier.Version)
		})
	for _, read := range history.Reads {
		if read.LastSequence < read.AcknowledgedSequence {
			result.addViolation("endpoint %d reported last sequence %d after %d was acknowledged",
				read.EndpointIndex, read.LastSequence, read.AcknowledgedSequence)
		}
	}
	checkModelBodies(history, result)
	checkRoutes(history, result)
	checkFinalSubstitutes(history, result)
}

// checkRoutes verifies that all nodes select the same model for a client of a group at one version. A client's signature never changes.
func checkRoutes(history *History, result *CheckResult) {
	type checkIn struct {
		groupEpoch
		client int
	}
	firstReads := map[checkIn]Read{}
	for _, read := range history.Reads {
		if read.RequestedGroup != 0 {
			continue
		}
		key := checkIn{groupEpoch{read.Group, read.Version}, read.Client}
		if first, found := firstReads[key]; !found {
			firstReads[key] = read
		} else if first.getModelGroup() != read.getModelGroup() {
			result.addViolation("endpoints %d and %d gave client %d the models of groups %d and %d at version %d",
				first.EndpointIndex, read.EndpointIndex, read.Client, first.getModelGroup(), read.getModelGroup(), read.Version)
		}
	}
}

// checkFinalSubstitutes verifies the substitutes that no live group serves: the initial model is that of
// a group without a release, and the model of a group that is gone never changes.
func checkFinalSubstitutes(history *History, result *CheckResult) {
	groups, servedDigests, finalDigests := history.buildLineage(), history.indexServedDigests(), map[groupEpoch]uint64{}
	for _, list := range history.GroupLists {
		for _, group := range list.Groups {
			if digest, isRead := servedDigests[groupEpoch{group.ID, list.Version}]; isRead && group.ReleasedVersion == 0 {
				finalDigests[groupEpoch{}] = digest
			}
		}
	}
	for _, read := range history.Reads {
		id := read.getModelGroup()
		if read.Substitute == nil || id != 0 && groups.resolveGroup(id, read.Version) == id {
			continue
		}
		key := groupEpoch{group: id}
		if id != 0 {
			key.epoch = uint64(groups.countReversions(id, read.Version))
		}
		if finalDigests[key] = cmp.Or(finalDigests[key], read.BodyDigest); finalDigests[key] != read.BodyDigest {
			result.addViolation("endpoint %d served a changed model for %s %d at version %d",
				read.EndpointIndex, api.HeaderModelGroup, id, read.Version)
		}
	}
}

// checkModelBodies detects old bytes under a new version number: a group has one body at each version,
// and a body that was replaced returns only by a restore or a rollback.
func checkModelBodies(history *History, result *CheckResult) {
	type model struct {
		group      uint64
		kind       ModelKind
		generation int
	}
	type modelBody struct {
		model
		digest uint64
	}
	latest, isReplaced := map[model]Read{}, map[modelBody]bool{}
	byVersion, reversions := slices.Clone(history.Reads), history.listReversions()
	slices.SortStableFunc(byVersion, func(a, b Read) int { return cmp.Compare(a.Version, b.Version) })
	for _, read := range byVersion {
		// A reply without a model would have the key of the initial model.
		if read.Group == 0 {
			continue
		}
		key := model{read.getModelGroup(), read.Kind, reversions.countReversions(read.getModelGroup(), read.Version)}
		previous, found := latest[key]
		switch {
		case !found || read.BodyDigest == previous.BodyDigest:
			latest[key] = read
		case read.Version == previous.Version:
			result.addViolation("endpoints %d and %d served different models of group %d at version %d",
				previous.EndpointIndex, read.EndpointIndex, key.group, read.Version)
		case isReplaced[modelBody{key, read.BodyDigest}]:
			result.addViolation("endpoint %d served a replaced model of group %d at version %d",
				read.EndpointIndex, key.group, read.Version)
		default:
			isReplaced[modelBody{key, previous.BodyDigest}] = true
			latest[key] = read
		}
	}
}

func checkRedirects(history *History, result *CheckResult) {
	groups := history.buildLineage()
	for _, read := range history.Reads {
		if read.Group == 0 {
			continue
		}
		requested := cmp.Or(read.RequestedGroup, read.Group)
		if requested != read.Group {
			result.ObservationCount++
		}
		if expected := groups.resolveGroup(requested, read.Version); read.Group != expected {
			result.addViolation("endpoint %d served group %d for group %d at version %d, expected %d",
				read.EndpointIndex, read.Group, requested, read.Version, expected)
		}
	}
}
