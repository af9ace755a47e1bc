package verify

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/acfl/acfl/api"
)

// The names of the checks.
const (
	CheckReceipts       = "receipts"
	CheckCounters       = "counters"
	CheckMarks          = "marks"
	CheckMarkWeights    = "mark_weights"
	CheckServedMarks    = "served_marks"
	CheckServedSteps    = "served_steps"
	CheckNoisyMarks     = "noisy_marks"
	CheckWindows        = "windows"
	CheckEvents         = "events"
	CheckStateHashes    = "state_hashes"
	CheckReads          = "reads"
	CheckEntries        = "entries"
	CheckRedirects      = "redirects"
	CheckReleases       = "releases"
	CheckCommunities    = "communities"
	CheckRefusals       = "refusals"
	CheckRefusedUpdates = "refused_updates"
	CheckRecovery       = "recovery"
	CheckInvitations    = "invitations"
	CheckResumptions    = "resumptions"
	CheckErasures       = "erasures"
	CheckRollbacks      = "rollbacks"
	CheckDiscards       = "discards"
)

const maxReportedViolations = 10

// CheckResult is the outcome of one checker.
type CheckResult struct {
	Name    string `json:"name"`
	Promise string `json:"promise"`
	// ObservationCount counts the facts that were tested. A check with none has shown nothing, and fails if it applies to the run.
	ObservationCount int `json:"observation_count"`
	ViolationCount   int `json:"violation_count"`
	// Violations describes the first few.
	Violations []string `json:"violations,omitempty"`
}

func (r *CheckResult) addViolation(format string, arguments ...any) {
	r.ViolationCount++
	if len(r.Violations) < maxReportedViolations {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

// CheckHistory runs every checker.
func CheckHistory(history *History) []CheckResult {
	checkers := []struct {
		name, promise string
		check         func(*History, *CheckResult)
		isApplicable  func(*History) bool
	}{
		{CheckReceipts, "P1: all attempts of an update get the same receipt", checkReceipts, isAlwaysApplicable},
		{CheckCounters, "P1: each group counts exactly its acknowledged updates", checkCounters, isAlwaysApplicable},
		{CheckMarks, "P1: a marked update enters its group's parameters once, and stays", checkMarks, isAlwaysApplicable},
		{CheckMarkWeights, "P1: like updates of an epoch have like weights", checkMarkWeights, (*History).hasLikeMarks},
		{CheckServedMarks, "P1: a marked update is released by its own group, and stays served",
			checkServedMarks, (*History).hasReleasableMarks},
		{CheckServedSteps, "P1: later releases do not apply a released update again", checkServedSteps, (*History).hasManyReleases},
		{CheckNoisyMarks, "P1: a marked update moves its group's model most at its release", checkNoisyMarks, (*History).hasNoisyReleases},
		{CheckWindows, "a client has one update in a window, within its budget", checkWindows, (*History).hasNoisyReleases},
		{CheckEvents, "P2: all nodes have one event history, which explains the groups", checkEvents, isAlwaysApplicable},
		{CheckStateHashes, "P2: replicas have the same state at the same index", checkStateHashes, (*History).hasSeveralNodes},
		{CheckReads, "P3: no reply is older than an earlier one", checkReads, isAlwaysApplicable},
		{CheckEntries, "P3: no client is offered an earlier entry of a group", checkEntries, isAlwaysApplicable},
		{CheckRedirects, "P3: every redirect ends at the live successor", checkRedirects, (*History).hasEndedGroup},
		{CheckReleases, "a checked group serves only models that its clients preferred", checkReleases, (*History).hasPreferredModels},
		{CheckCommunities, "no community loses its group", checkCommunities, (*History).hasSettledCommunities},
		{CheckRefusals, "P4: every refusal of a valid request has a Retry-After", checkRefusals, isOptional},
		{CheckRefusedUpdates, "P4: a refused update is never applied", checkRefusedUpdates, isOptional},
		{CheckRecovery, "the cluster serves again once the faults end", checkRecovery, isAlwaysApplicable},
		{CheckInvitations, "P3: an ask is invited or deferred, from the latest state", checkInvitations, isAlwaysApplicable},
		{CheckResumptions, "an interrupted upload continues at its offset", countResumptions, isAlwaysApplicable},
		{CheckErasures, "P1: an erasure keeps only the client's sequence number", checkErasures, isAlwaysApplicable},
		{CheckRollbacks, "P6: a rollback withdraws the later entries and updates", checkRollbacks, isAlwaysApplicable},
		{CheckDiscards, "P1: a discard drops only lost updates, and counts them", checkDiscards, isAlwaysApplicable},
	}
	omittedNames := []string{CheckNoisyMarks, CheckWindows}
	if history.IsPrivate {
		omittedNames = []string{CheckServedMarks, CheckServedSteps, CheckReleases}
	}
	if history.OmitsAudit {
		omittedNames = append(omittedNames, CheckMarks, CheckMarkWeights)
	}
	for _, name := range []string{CheckInvitations, CheckResumptions, CheckErasures, CheckRollbacks} {
		if !history.RequestedChecks[name] {
			omittedNames = append(omittedNames, name)
		}
	}
	if len(history.PayloadLosses) == 0 {
		omittedNames = append(omittedNames, CheckDiscards)
	}
	history = history.markDiscardedUpdates()
	var results []CheckResult
	generations := history.splitGenerations()
	for _, checker := range checkers {
		if slices.Contains(omittedNames, checker.name) {
			continue
		}
		result := CheckResult{Name: checker.name, Promise: checker.promise}
		checker.check(history, &result)
		if result.ObservationCount+result.ViolationCount == 0 && slices.ContainsFunc(generations, checker.isApplicable) {
			result.addViolation("the check applies to this run, but has no observation")
		}
		results = append(results, result)
	}
	return results
}

// isPermitted reports whether a valid request may get this reply.
func (r Refusal) isPermitted() bool {
	switch {
	case r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable:
		return r.HasRetryAfter
	case r.Code == api.CodeOperationRejected:
		// The reviewer may remove a group before the operation that names it is carried out.
		return r.Request == RequestOperation
	case r.Code == api.CodeModelNotFound:
		// A trial may end before its models are downloaded.
		return r.Request == RequestEvaluation
	default:
		// A node that was paused in mid-body finds its read deadline expired. The client resends.
		return r.Code == api.CodeBodyTimeout
	}
}

func checkRefusals(history *History, result *CheckResult) {
	for refusal, count := range history.Refusals {
		result.ObservationCount += count
		if isPrivacyRefusal := history.IsPrivate &&
			slices.Contains(privacyRefusals, refusal.Code); !refusal.isPermitted() && !isPrivacyRefusal {
			result.addViolation("%d valid requests got %+v", count, refusal)
		}
	}
}

func checkRecovery(history *History, result *CheckResult) {
	result.ObservationCount = len(history.FinalStatuses)
	for _, failure := range history.RecoveryFailures {
		result.addViolation("%s", failure)
	}
	acknowledgedCount, unresolvedCount := len(history.listAcknowledged()), history.countUnresolved()
	for _, update := range history.Updates {
		if (update.IsExpired || update.HasErasedReceipt || update.IsDiscarded) && !update.IsRefused && len(update.Receipts) == 0 {
			unresolvedCount--
		}
	}
	if acknowledgedCount == 0 || unresolvedCount > 0 {
		result.addViolation("%d of %d uploaded updates were acknowledged", acknowledgedCount, acknowledgedCount+unresolvedCount)
	}
}
