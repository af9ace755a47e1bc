package coordinator

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/registry"
)

// maxDescribedSettingLength bounds one value in the description of a settings event. The evidence has the whole value.
const maxDescribedSettingLength = 80

// eventEvidence has the fields of an event's evidence that its description uses.
type eventEvidence struct {
	Reason           string   `json:"reason"`
	ClientCount      int      `json:"client_count"`
	OtherClientCount int      `json:"other_client_count"`
	IdleSeconds      float64  `json:"idle_s"`
	Benefit          *float64 `json:"benefit"`
	// Threshold is the limit that Benefit, ClientCount or IdleSeconds was compared with. Release 0.1.x did not store it.
	Threshold *float64 `json:"threshold"`
	// Cost is what the loss gains were compared with. Releases before 0.3.0 stored none of the four.
	Cost              *float64 `json:"cost"`
	PredictedLossGain float64  `json:"predicted_loss_gain"`
	LossGainBound     float64  `json:"loss_gain_bound"`
	MeasuredLossGain  *float64 `json:"measured_loss_gain"`
	IsFeature         bool     `json:"feature"`

	Cause                api.EventType `json:"cause"`
	RestoredGroup        uint64        `json:"restored_group"`
	WithdrawingGroup     uint64        `json:"withdrawing_group"`
	Entry                string        `json:"entry"`
	SeparatedGroup       uint64        `json:"separated_group"`
	CheckpointVersion    uint64        `json:"checkpoint_version"`
	BackupVersion        uint64        `json:"backup_version"`
	ReplacedVersion      *uint64       `json:"replaced_version"`
	RemovedUpdateCount   uint64        `json:"removed_update_count"`
	DiscardedUpdateCount int           `json:"discarded_update_count"`
	DroppedUpdateCount   int           `json:"dropped_update_count"`
	GroupCount           int           `json:"group_count"`
	IsCentroidReset      bool          `json:"centroid_reset"`
	RestoredEntry        string        `json:"restored_entry"`
	LostUnits            []string      `json:"lost_units"`
	LostVectors          []string      `json:"lost_vectors"`
	IsForced             bool          `json:"force"`
	Predecessor          string        `json:"predecessor"`

	// The remaining fields decided the splits and merges of release 0.1.x.
	Separation     float64  `json:"separation"`
	Dependence     float64  `json:"dependence"`
	Strength       *float64 `json:"evidence"`
	EffectSize     float64  `json:"effect_size"`
	ValleyRatio    float64  `json:"valley_ratio"`
	SelectionRatio float64  `json:"selection_ratio"`
}

// describeEvent returns the sentence that says what an event did and why. getLabel returns a group's label before the event.
func describeEvent(event api.Event, getLabel func(group uint64) api.GroupLabel) string {
	var evidence eventEvidence
	// Evidence is optional, and a field that does not decode only drops its clause.
	_ = json.Unmarshal(event.Evidence, &evidence)
	group, successor, child := getLabel(event.Group), getLabel(event.Successor), getLabel(event.Child)
	subject, reason := "An operator", ""
	if event.Source != "operator" {
		subject = "The " + event.Source
		if clause := evidence.describeReason(event.Type); clause != "" {
			reason = " because " + clause
		}
	}
	var action string
	switch event.Type {
	case api.EventMerge:
		action = fmt.Sprintf("merged group %s into group %s", group, successor)
	case api.EventRetire:
		action = fmt.Sprintf("retired group %s into group %s", group, successor)
	case api.EventSplit:
		action = fmt.Sprintf("split group %s from group %s", child, group)
		if evidence.SeparatedGroup != 0 {
			action += fmt.Sprintf(" for the former clients of group %s", getLabel(evidence.SeparatedGroup))
		}
		if evidence.Cause == api.EventRestore {
			return fmt.Sprintf("The restore returned group %s as group %s.", getLabel(evidence.RestoredGroup), child)
		}
		if evidence.RestoredGroup != 0 {
			return fmt.Sprintf("The rollback of group %s restored group %s as group %s, pinned.", group, getLabel(evidence.RestoredGroup), child)
		}
	case api.EventPin:
		action = fmt.Sprintf("pinned group %s, so the reviewer does not merge, split or retire it", group)
	case api.EventUnpin:
		action = fmt.Sprintf("unpinned group %s", group)
	case api.EventPause, api.EventResume, api.EventApprove:
		action = evidence.describeReleaseControl(event.Type, group)
	case api.EventReset:
		return fmt.Sprintf("The release check reset the candidate of group %s, which had diverged in a trial of %s, and so dropped %s.",
			group, formatCount(evidence.ClientCount, "client"), formatCount(evidence.DroppedUpdateCount, "update"))
	case api.EventRollback:
		action = fmt.Sprintf("rolled group %s back to its model of version %d", group, evidence.CheckpointVersion)
		// The rollback of another group can have replaced the checkpoint's entry.
		if publisher := registry.ParseID(evidence.Entry).Group; evidence.Entry == api.InitialEntry {
			action += ", which is the initial model"
		} else if publisher != 0 && publisher != event.Group {
			action += fmt.Sprintf(", which is one of group %s", getLabel(publisher))
		}
		if evidence.WithdrawingGroup != 0 {
			return fmt.Sprintf("The rollback of group %s also rolled back group %s, which served one of the withdrawn models.", getLabel(evidence.WithdrawingGroup), group)
		}
		if evidence.RestoredGroup != 0 {
			return fmt.Sprintf("A rollback returned group %s to the model that group %s had before the merge.", group, getLabel(evidence.RestoredGroup))
		}
	case api.EventRename:
		action = fmt.Sprintf(`gave group %s the name "%s"`, group, event.Name)
		if event.Name == "" {
			action = fmt.Sprintf("removed the name of group %s", group)
		}
		if evidence.Cause != "" {
			subject = "The " + string(evidence.Cause)
		}
	case api.EventSettings:
		action = "changed no setting"
		if assignments := listAssignments("", event.Evidence); len(assignments) > 0 {
			action = "set " + strings.Join(assignments, ", ")
		}
	case api.EventDiscard:
		action = "discarded " + formatCount(evidence.DiscardedUpdateCount, "unrecoverable update") + " to publish a stalled epoch"
		if evidence.RemovedUpdateCount > 0 {
			action = fmt.Sprintf("discarded the lost buffer of group %s, with %s", group, formatCount(int(evidence.RemovedUpdateCount), "unreleased update"))
		}
		if len(evidence.LostVectors) > 0 {
			action = fmt.Sprintf("discarded the lost vectors of group %s: %s", group, strings.Join(evidence.LostVectors, ", "))
		}
		if evidence.IsCentroidReset {
			action = fmt.Sprintf("reset the lost centroid of group %s", group)
		}
		if len(evidence.LostUnits) > 0 {
			subject = strings.Replace(subject, "The reviewer", "The cluster", 1)
			action = fmt.Sprintf("replaced the lost state of group %s (%s), without %s", group, strings.Join(evidence.LostUnits, ", "),
				formatCount(int(evidence.RemovedUpdateCount)+evidence.DroppedUpdateCount, "unserved update"))
		}
		if evidence.RestoredEntry == api.InitialEntry {
			action += ", and returned it to the initial model"
		} else if evidence.RestoredEntry != "" {
			action += ", and returned it to its earlier entry " + evidence.RestoredEntry
		}
	case api.EventInherit:
		action = fmt.Sprintf("created this task with a new base model and %s of task %q", formatCount(evidence.GroupCount, "group"), evidence.Predecessor)
	case api.EventRestore:
		action = fmt.Sprintf("restored the backup of version %d", evidence.BackupVersion)
		if evidence.ReplacedVersion != nil {
			action += fmt.Sprintf(" over version %d, which removed %s", *evidence.ReplacedVersion, formatCount(int(evidence.RemovedUpdateCount), "update"))
		} else if evidence.RemovedUpdateCount > 0 {
			action += fmt.Sprintf(", without the private task's unreleased updates (%d)", evidence.RemovedUpdateCount)
		}
	default:
		action = fmt.Sprintf("caused an event of type %s", event.Type)
	}
	return subject + " " + action + reason + "."
}

// describeReleaseControl returns the action of a pause, a resumption or an approval. group has ID 0 if that applied to all groups.
func (e eventEvidence) describeReleaseControl(eventType api.EventType, group api.GroupLabel) string {
	target := fmt.Sprintf("group %s", group)
	if group.ID == 0 {
		target = formatCount(e.GroupCount, "group")
	}
	switch {
	case eventType == api.EventPause:
		return "paused the releases of " + target
	case eventType == api.EventResume:
		return "resumed the releases of " + target
	case e.IsForced:
		return "released the latest candidate of " + target + " without a check"
	default:
		return "approved the waiting release of " + target
	}
}

// describeReason returns the clause that follows "because" for a decision of the reviewer, or "".
func (e eventEvidence) describeReason(eventType api.EventType) string {
	describeThreshold := func(format func(float64) string) string {
		if e.Threshold == nil {
			return ""
		}
		return " (threshold " + format(*e.Threshold) + ")"
	}
	clients := formatCount(e.ClientCount, "sampled client")
	comparison := fmt.Sprintf("it could not distinguish %s from the successor's %d", clients, e.OtherClientCount)
	if eventType == api.EventSplit {
		comparison = fmt.Sprintf("%s differed from the other %d", clients, e.OtherClientCount)
	} else if e.ClientCount == 0 {
		comparison = "none of its sampled clients differed from the successor's"
	}
	switch {
	case e.Reason == "clients absent":
		return "it had no update for " + formatDuration(e.IdleSeconds) + describeThreshold(formatDuration)
	case e.Reason == "too few distinct clients":
		return fmt.Sprintf("it had too few active clients: %d%s", e.ClientCount, describeThreshold(formatStatistic))
	case e.Reason == "no separation":
		return "it found no boundary between " + clients + " and the successor's"
	case e.Reason != "":
		return e.Reason
	case e.IsFeature:
		return "its clients shared only one of many overlapping features, such as an overused token"
	case e.Cost != nil && (eventType == api.EventSplit || e.PredictedLossGain == 0):
		return comparison + ": " + e.describeLossGain()
	case e.Cost != nil:
		return e.describeLossGain()
	case e.Benefit != nil:
		return comparison + ": a separate group had a benefit of " + formatStatistic(*e.Benefit) + describeThreshold(formatStatistic)
	case e.Strength != nil:
		return comparison + ": " + e.describeSeparationTests(eventType)
	}
	return ""
}

func (e eventEvidence) describeLossGain() string {
	source, gain := "predicted", formatStatistic(e.PredictedLossGain)
	if e.MeasuredLossGain != nil {
		source, gain = "measured", formatStatistic(*e.MeasuredLossGain)
	} else if e.LossGainBound < e.PredictedLossGain {
		gain += ", with a lower bound of " + formatStatistic(e.LossGainBound)
	}
	return fmt.Sprintf("a separate group had a %s loss gain of %s (cost %s)", source, gain, formatStatistic(*e.Cost))
}

// describeSeparationTests compares evidence of release 0.1.x with that release's default thresholds.
// For a merge it returns the first test that failed.
func (e eventEvidence) describeSeparationTests(eventType api.EventType) string {
	type test struct {
		name             string
		value, threshold float64
		isUpperLimit     bool
	}
	describeTest := func(t test) string {
		return fmt.Sprintf("%s %s (default threshold %s)", t.name, formatStatistic(t.value), formatStatistic(t.threshold))
	}
	separation, strength := test{"separation", e.Separation, 4 * math.Sqrt(e.Dependence), false}, test{"evidence", *e.Strength, 16.5, false}
	if eventType == api.EventMerge {
		// The first two apply to an established group. A new group had to pass the tests of a split.
		for _, t := range []test{
			{"separation", e.Separation, 3.4 * math.Sqrt(e.Dependence), false}, {"evidence", *e.Strength, 13, false}, separation, strength,
			{"valley ratio", e.ValleyRatio, 1, true}, {"selection ratio", e.SelectionRatio, 0.85, false}, {"effect size", e.EffectSize, 0.25, false},
		} {
			if (t.value >= t.threshold) == t.isUpperLimit {
				return describeTest(t)
			}
		}
	}
	return describeTest(separation) + " and " + describeTest(strength)
}

// listAssignments returns "KEY to VALUE" for each field of a partial api.Settings, with the keys of "acfl settings set".
func listAssignments(prefix string, object json.RawMessage) (assignments []string) {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(object, &fields) // The operation was validated before it became an event.
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if key == "grouping" || key == "pacing" {
			assignments = append(assignments, listAssignments(key+".", fields[key])...)
			continue
		}
		value := string(fields[key])
		if utf8.RuneCountInString(value) > maxDescribedSettingLength {
			value = fmt.Sprintf("%.*s…", maxDescribedSettingLength, value)
		}
		assignments = append(assignments, prefix+key+" to "+value)
	}
	return assignments
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

// formatStatistic rounds to three significant digits, or to an integer if that has more.
func formatStatistic(value float64) string {
	if magnitude := math.Abs(value); magnitude >= 100 && magnitude < 1e9 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.3g", value)
}

func formatDuration(seconds float64) string {
	for _, unit := range []struct {
		name    string
		seconds float64
	}{{"days", 24 * 3600}, {"hours", 3600}, {"minutes", 60}} {
		if seconds >= 2*unit.seconds {
			return formatStatistic(seconds/unit.seconds) + " " + unit.name
		}
	}
	return formatStatistic(seconds) + " s"
}
