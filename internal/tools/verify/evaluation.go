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
		switch {
		// The head has the same loss as when it is the offer. Judged by its digest, a head that has passed could never be beaten.
		case url == checkIn.header.Get(api.HeaderHeadURL):
			loss = *report.ServedLoss
		case isBetterModel(digest):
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
		kind: RequestEvaluation, method: http.MethodPost,
		path: "/v1/clients/" + client.id + "/evaluations", token: client.token, body: requestBody{body},
	})
	return err
}

// readModelDigest downloads each immutable model once for all clients.
func (r *Run) readModelDigest(endpointIndex int, client *simulatedClient, url string) (uint64, error) {
	if digest, found := r.modelDigests.Load(url); found {
		return digest.(uint64), nil
	}
	received, err := r.sendRequest(r.runContext, endpointIndex,
		request{kind: RequestEvaluation, method: http.MethodGet, path: url, token: client.token})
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

// indexServedDigests returns the body digest of each group's served model, at each version at which it was read.
func (h *History) indexServedDigests() map[groupEpoch]uint64 {
	digests := map[groupEpoch]uint64{}
	for _, read := range h.Reads {
		if read.Kind == ModelServed {
			digests[groupEpoch{read.getModelGroup(), read.Version}] = read.BodyDigest
		}
	}
	return digests
}

// checkReleases verifies that each model that a checked group begins to serve is, bit for bit, one that clients reported as better.
// Faults leave most versions without a group list, so a later one that names the release's trial counts too.
func checkReleases(history *History, result *CheckResult) {
	servedDigests, groups := history.indexServedDigests(), history.buildLineage()
	wasChecked, isObserved := map[groupEpoch]bool{}, map[groupEpoch]bool{}
	for _, list := range history.GroupLists {
		for _, group := range list.Groups {
			wasChecked[groupEpoch{group.ID, list.Version}] = isChecked(group)
			release, trial := groupEpoch{group.ID, group.ReleasedVersion}, group.Release.LastTrial
			isFromTrial := trial != nil && trial.Version == release.epoch && trial.Verdict == "passed"
			if !isFromTrial && (!wasChecked[release] || !wasChecked[groupEpoch{group.ID, release.epoch - 1}]) {
				continue
			}
			// The versions between two generations do not exist, and a rollback needs no trial.
			if groups.getGeneration(release.epoch) != groups.getGeneration(list.Version) ||
				groups.isRolledBack(group.ID, release.epoch, release.epoch) {
				continue
			}
			for version := release.epoch; version <= list.Version && !isObserved[release]; version++ {
				digest, isRead := servedDigests[groupEpoch{group.ID, version}]
				if isObserved[release] = isRead; !isRead {
					continue
				}
				result.ObservationCount++
				if reportCount := len(history.LossReports[digest]); reportCount == 0 || !isBetterModel(digest) {
					result.addViolation("group %d released a model at version %d that no client reported as better, and %d as worse",
						group.ID, release.epoch, reportCount)
				}
			}
		}
	}
}
