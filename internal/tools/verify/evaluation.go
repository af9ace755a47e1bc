package verify

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/api"
)

// evaluatingCommunities report losses, so their groups' releases are checked. The operator merges one checked pair and one unchecked pair.
var evaluatingCommunities = []int{1, 2, 5}

// lossChange is relative to the served model's loss. It is far too small to reset a candidate, which would drop marks.
const lossChange = 1e-4

// isBetterModel is every client's verdict on a model. With three models in a trial, about one trial in three releases none.
func isBetterModel(bodyDigest uint64) bool { return bodyDigest%3 == 0 }

// reportLosses answers the evaluation that checkIn asks for. Like a real client, it gives up after a failure.
func (r *Run) reportLosses(endpointIndex int, client *simulatedClient, checkIn reply) error {
	report := api.EvaluationReport{Ticket: checkIn.header.Get(api.HeaderEvaluationTicket), ServedLoss: new(1.0)}
	var digests []uint64
	for url := range strings.FieldsSeq(checkIn.header.Get(api.HeaderEvaluationURLs)) {
		digest, err := r.readModelDigest(endpointIndex, client, url)
		if err != nil {
			return err
		}
		loss := 1 + lossChange
		if isBetterModel(digest) {
			loss = 1 - lossChange
		}
		report.Losses, digests = append(report.Losses, &loss), append(digests, digest)
	}
	body, err := json.Marshal(report)
	if err != nil {
		return err
	}
	origin := groupEpoch{checkIn.parseHeader(api.HeaderGroup), checkIn.parseHeader(api.HeaderVersion)}
	r.recordHistory(func(history *History) {
		for _, digest := range digests {
			history.LossReports[digest] = append(history.LossReports[digest], origin)
		}
	})
	_, err = r.sendRequest(r.runContext, endpointIndex, request{
		kind: RequestEvaluation, method: http.MethodPost, path: "/v1/clients/" + client.id + "/evaluations", token: client.token, body: requestBody{body},
	})
	return err
}

// readModelDigest downloads each immutable model once for all clients.
func (r *Run) readModelDigest(endpointIndex int, client *simulatedClient, url string) (uint64, error) {
	if digest, found := r.modelDigests.Load(url); found {
		return digest.(uint64), nil
	}
	received, err := r.sendRequest(r.runContext, endpointIndex, request{kind: RequestEvaluation, method: http.MethodGet, path: url, token: client.token})
	if err != nil {
		return 0, err
	}
	digest := xxh3.Hash(received.body)
	r.modelDigests.Store(url, digest)
	return digest, nil
}

// hasUnservedCandidate reports whether the optimizer's model of the group can differ from its served model.
func hasUnservedCandidate(group api.Group) bool {
	return slices.Contains([]api.ReleaseState{api.ReleaseEvaluating, api.ReleaseHeld, api.ReleasePaused}, group.Release.State)
}

func isChecked(group api.Group) bool {
	return hasUnservedCandidate(group) || group.Release.State == api.ReleaseCurrent
}

// maxReportDelay is the usual number of versions from a check-in to the release that its report causes.
const maxReportDelay = 2

// isReturnRequested reports whether clients chose the model with digest, which a group had served until lastVersion and serves again
// in read. previous is the group's last read of another model. Only the group's own reports count, unless it is untrained:
// it then serves whichever model the clients of a near group have chosen.
func (h *History) isReturnRequested(digest, lastVersion uint64, previous, read Read) bool {
	followsOtherGroups := isUntrained(h.findGroup(read.Group, previous.Version))
	return isBetterModel(digest) && slices.ContainsFunc(h.LossReports[digest], func(origin groupEpoch) bool {
		isRecent := origin.group == read.Group && origin.epoch > lastVersion || followsOtherGroups && origin.epoch+maxReportDelay > lastVersion
		return isRecent && origin.epoch < read.Version
	})
}

// findGroup returns group id from the last group list up to version, or a zero value.
func (h *History) findGroup(id, version uint64) api.Group {
	for _, list := range slices.Backward(h.GroupLists) {
		if index := slices.IndexFunc(list.Groups, func(group api.Group) bool { return group.ID == id }); index >= 0 && list.Version <= version {
			return list.Groups[index]
		}
	}
	return api.Group{}
}

// isUntrained reports whether group is an initial one that has released no update.
func isUntrained(group api.Group) bool {
	return group.ID != 0 && group.CreatedVersion == 0 && group.UnreleasedUpdateCount == group.AppliedUpdateCount
}

// isAdoption reports whether group id may take the model with digest from another group at version.
// An untrained group takes one that a near group has served. A group without any release takes that of a group
// that is merged into it, which can be from the same epoch and so was never read.
func (h *History) isAdoption(id, version, digest uint64) bool {
	group := h.findGroup(id, version-1)
	isMerge := func(event api.Event) bool { return event.Successor == id && event.Version == version }
	isEarlierRead := func(read Read) bool {
		return read.Kind == ModelServed && read.BodyDigest == digest && read.Group != id && read.Version < version
	}
	return group.ReleasedVersion == 0 && slices.ContainsFunc(h.Events, isMerge) || isUntrained(group) && slices.ContainsFunc(h.Reads, isEarlierRead)
}

// indexServedDigests returns the body digest of each group's served model, at each version at which it was read.
func (h *History) indexServedDigests() map[groupEpoch]uint64 {
	digests := map[groupEpoch]uint64{}
	for _, read := range h.Reads {
		if read.Kind == ModelServed {
			digests[groupEpoch{read.Group, read.Version}] = read.BodyDigest
		}
	}
	return digests
}

// indexReportedDigests maps the body digest of a served model, in either encoding, to the digest under which clients report its loss.
func (h *History) indexReportedDigests() map[uint64]uint64 {
	servedDigests, reportedDigests := h.indexServedDigests(), map[uint64]uint64{}
	for _, read := range h.Reads {
		if digest, isRead := servedDigests[groupEpoch{read.Group, read.Version}]; isRead && (read.Kind == ModelServed || read.Kind == ModelExact) {
			reportedDigests[read.BodyDigest] = digest
		}
	}
	return reportedDigests
}

// checkReleases verifies that each model that a checked group begins to serve is, bit for bit, one that clients reported as better, or an adopted one.
func checkReleases(history *History, result *CheckResult) {
	servedDigests := history.indexServedDigests()
	wasChecked := map[groupEpoch]bool{}
	for _, list := range history.GroupLists {
		for _, group := range list.Groups {
			wasChecked[groupEpoch{group.ID, list.Version}] = isChecked(group)
			digest, isRead := servedDigests[groupEpoch{group.ID, list.Version}]
			if !isRead || group.ReleasedVersion != list.Version || !isChecked(group) || !wasChecked[groupEpoch{group.ID, list.Version - 1}] {
				continue
			}
			if history.isAdoption(group.ID, list.Version, digest) {
				continue
			}
			result.ObservationCount++
			if reportCount := len(history.LossReports[digest]); reportCount == 0 || !isBetterModel(digest) {
				result.addViolation("group %d released a model at version %d that no client reported as better, and %d as worse", group.ID, list.Version, reportCount)
			}
		}
	}
}
