// Package description turns an event into the sentence that says what it did and why.
// A stored event never changes, so the package understands the evidence of every release.
package description

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/registry"
)

// maxDescribedSettingLength bounds one value in the description of a settings event. The evidence has the whole value.
const maxDescribedSettingLength = 80

// describer describes one event. Its methods return whole sentences.
type describer struct {
	event    api.Event
	evidence eventEvidence
	getLabel func(group uint64) api.GroupLabel
	group    api.GroupLabel
}

// DescribeEvent returns the sentence for event. getLabel returns a group's label before the event.
func DescribeEvent(event api.Event, getLabel func(group uint64) api.GroupLabel) string {
	d := describer{event: event, getLabel: getLabel, group: getLabel(event.Group)}
	// Evidence is optional, and a field that does not decode only drops its clause.
	_ = json.Unmarshal(event.Evidence, &d.evidence)
	switch event.Type {
	case api.EventMerge:
		return d.formatAction("merged group %s into group %s", d.group, getLabel(event.Successor))
	case api.EventRetire:
		return d.formatAction("retired group %s into group %s", d.group, getLabel(event.Successor))
	case api.EventSplit:
		return d.describeSplit()
	case api.EventPin:
		return d.formatAction("pinned group %s, so the reviewer does not merge, split or retire it", d.group)
	case api.EventUnpin:
		return d.formatAction("unpinned group %s", d.group)
	case api.EventPause, api.EventResume, api.EventApprove:
		return d.describeReleaseControl()
	case api.EventReset:
		return fmt.Sprintf(
			"The release check reset the candidate of group %s, which had diverged in a trial of %s, and so dropped %s.",
			d.group, formatCount(d.evidence.ClientCount, "client"), formatCount(d.evidence.DroppedUpdateCount, "update"))
	case api.EventRollback:
		return d.describeRollback()
	case api.EventRename:
		return d.describeRename()
	case api.EventSettings:
		if assignments := listAssignments("", event.Evidence); len(assignments) > 0 {
			return d.formatAction("set %s", strings.Join(assignments, ", "))
		}
		return d.formatAction("changed no setting")
	case api.EventDiscard:
		return d.describeDiscard()
	case api.EventInherit:
		return d.formatAction("created this task with a new base model and %s of task %q",
			formatCount(d.evidence.GroupCount, "group"), d.evidence.Predecessor)
	case api.EventRestore:
		return d.describeRestore()
	default:
		return d.formatAction("caused an event of type %s", event.Type)
	}
}

func (d describer) isByOperator() bool { return d.event.Source == "operator" }

func (d describer) getSubject() string {
	if d.isByOperator() {
		return "An operator"
	}
	return "The " + d.event.Source
}

// formatAction returns the sentence in which the event's source does the formatted action.
func (d describer) formatAction(format string, arguments ...any) string {
	return d.buildSentence(d.getSubject(), fmt.Sprintf(format, arguments...))
}

func (d describer) buildSentence(subject, action string) string {
	if reason := d.evidence.describeReason(d.event.Type); reason != "" && !d.isByOperator() {
		action += " because " + reason
	}
	return subject + " " + action + "."
}

func (d describer) describeSplit() string {
	child, restored := d.getLabel(d.event.Child), d.evidence.RestoredGroup
	switch {
	case d.evidence.Cause == api.EventRestore && restored == 0:
		return fmt.Sprintf("The restore added a group of another task as group %s.", child)
	case d.evidence.Cause == api.EventRestore:
		return fmt.Sprintf("The restore returned group %s as group %s.", d.getLabel(restored), child)
	case restored != 0 && d.evidence.IsPinned != nil && !*d.evidence.IsPinned:
		return fmt.Sprintf("The rollback of group %s restored the redundant initial group %s as group %s.",
			d.group, d.getLabel(restored), child)
	case restored != 0:
		return fmt.Sprintf("The rollback of group %s restored group %s as group %s, pinned.",
			d.group, d.getLabel(restored), child)
	case d.evidence.SeparatedGroup != 0:
		return d.formatAction("split group %s from group %s for the former clients of group %s",
			child, d.group, d.getLabel(d.evidence.SeparatedGroup))
	default:
		return d.formatAction("split group %s from group %s", child, d.group)
	}
}

func (d describer) describeRollback() string {
	if d.evidence.WithdrawingGroup != 0 {
		return fmt.Sprintf("The rollback of group %s also rolled back group %s, which served one of the withdrawn models.",
			d.getLabel(d.evidence.WithdrawingGroup), d.group)
	}
	if d.evidence.RestoredGroup != 0 {
		return fmt.Sprintf("A rollback returned group %s to the model that group %s had before the merge.",
			d.group, d.getLabel(d.evidence.RestoredGroup))
	}
	// The rollback of another group can have replaced the checkpoint's entry.
	var origin string
	if publisher := registry.ParseID(d.evidence.Entry).Group; d.evidence.Entry == api.InitialEntry {
		origin = ", which is the initial model"
	} else if publisher != 0 && publisher != d.event.Group {
		origin = fmt.Sprintf(", which is one of group %s", d.getLabel(publisher))
	}
	return d.formatAction("rolled group %s back to its model of version %d%s", d.group, d.evidence.CheckpointVersion, origin)
}

func (d describer) describeRename() string {
	subject, action := d.getSubject(), fmt.Sprintf(`gave group %s the name "%s"`, d.group, d.event.Name)
	if d.event.Name == "" {
		action = fmt.Sprintf("removed the name of group %s", d.group)
	}
	if d.evidence.Cause != "" {
		subject = "The " + string(d.evidence.Cause)
	}
	return d.buildSentence(subject, action)
}

func (d describer) describeDiscard() string {
	subject, action, e := d.getSubject(), "", d.evidence
	switch {
	case len(e.LostUnits) > 0:
		subject = strings.Replace(subject, "The reviewer", "The cluster", 1)
		action = fmt.Sprintf("replaced the lost state of group %s (%s), without %s", d.group, strings.Join(e.LostUnits, ", "),
			formatCount(int(e.RemovedUpdateCount)+e.DroppedUpdateCount, "unserved update"))
	// Only releases before 0.4.0 stored the evidence of the next three cases.
	case e.IsCentroidReset:
		action = fmt.Sprintf("reset the lost centroid of group %s", d.group)
	case len(e.LostVectors) > 0:
		action = fmt.Sprintf("discarded the lost vectors of group %s: %s", d.group, strings.Join(e.LostVectors, ", "))
	case e.RemovedUpdateCount > 0:
		action = fmt.Sprintf("discarded the lost buffer of group %s, with %s",
			d.group, formatCount(int(e.RemovedUpdateCount), "unreleased update"))
	default:
		action = "discarded " + formatCount(e.DiscardedUpdateCount, "unrecoverable update") + " to publish a stalled epoch"
	}
	if e.RestoredEntry == api.InitialEntry {
		action += ", and returned it to the initial model"
	} else if e.RestoredEntry != "" {
		action += ", and returned it to its earlier entry " + e.RestoredEntry
	}
	return d.buildSentence(subject, action)
}

func (d describer) describeRestore() string {
	var effect string
	if replaced, removedCount := d.evidence.ReplacedVersion, d.evidence.RemovedUpdateCount; replaced != nil {
		effect = fmt.Sprintf(" over version %d, which removed %s", *replaced, formatCount(int(removedCount), "update"))
	} else if removedCount > 0 {
		effect = fmt.Sprintf(", without the private task's unreleased updates (%d)", removedCount)
	}
	return d.formatAction("restored the backup of version %d%s", d.evidence.BackupVersion, effect)
}

// describeReleaseControl describes a pause, a resumption or an approval. Its group has ID 0 if it applied to all groups.
func (d describer) describeReleaseControl() string {
	target := fmt.Sprintf("group %s", d.group)
	if d.group.ID == 0 {
		target = formatCount(d.evidence.GroupCount, "group")
	}
	switch {
	case d.event.Type == api.EventPause:
		return d.formatAction("paused the releases of %s", target)
	case d.event.Type == api.EventResume:
		return d.formatAction("resumed the releases of %s", target)
	case d.evidence.IsForced:
		return d.formatAction("released the latest candidate of %s without a check", target)
	default:
		return d.formatAction("approved the waiting release of %s", target)
	}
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
