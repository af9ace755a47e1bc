package description

import (
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
)

func expectDescription(t *testing.T, source string, eventType api.EventType, evidence, expected string) {
	t.Helper()
	labels := map[uint64]api.GroupLabel{1: {ID: 1, Name: "Scots"}, 2: {ID: 2}, 3: {ID: 3, ShortID: "r1.4"}}
	event := api.Event{Type: eventType, Source: source, Group: 1, Successor: 2, Child: 3, Evidence: []byte(evidence)}
	if actual := DescribeEvent(event, func(group uint64) api.GroupLabel { return labels[group] }); actual != expected {
		t.Errorf("%s with evidence %s is described as\n%s\nexpected\n%s", eventType, evidence, actual, expected)
	}
}

func TestReviewerEventsStateTheirThreshold(t *testing.T) {
	actions := map[api.EventType]string{
		api.EventSplit:  "split group r1.4 from group 1 (Scots)",
		api.EventMerge:  "merged group 1 (Scots) into group 2",
		api.EventRetire: "retired group 1 (Scots) into group 2",
	}
	const counts, indistinct = `{"client_count":18,"other_client_count":271,`, "it could not distinguish 18 sampled clients from the successor's 271: "
	for _, test := range []struct {
		eventType        api.EventType
		evidence, reason string
	}{
		{api.EventSplit, counts + `"predicted_loss_gain":0.1234,"loss_gain_bound":0.08,"cost":0.05}`,
			"18 sampled clients differed from the other 271: a separate group had a predicted loss gain of 0.123, with a lower bound of 0.08 (cost 0.05)"},
		{api.EventMerge, counts + `"predicted_loss_gain":0.1,"feature":true,"cost":0.025}`,
			"its clients shared only one of many overlapping features, such as an overused token"},
		{api.EventMerge, counts + `"predicted_loss_gain":0.1,"measured_loss_gain":0.004,"cost":0.025}`,
			"a separate group had a measured loss gain of 0.004 (cost 0.025)"},
		{api.EventMerge, counts + `"predicted_loss_gain":0,"loss_gain_bound":0,"cost":0.025}`,
			indistinct + "a separate group had a predicted loss gain of 0 (cost 0.025)"},
		{api.EventSplit, counts + `"benefit":1.4321,"threshold":1}`,
			"18 sampled clients differed from the other 271: a separate group had a benefit of 1.43 (threshold 1)"},
		{api.EventMerge, counts + `"benefit":0,"threshold":0.8}`, indistinct + "a separate group had a benefit of 0 (threshold 0.8)"},
		{api.EventMerge, `{"client_count":0,"benefit":0,"threshold":20}`,
			"none of its sampled clients differed from the successor's: a separate group had a benefit of 0 (threshold 20)"},
		{api.EventRetire, `{"reason":"clients absent","idle_s":650000,"threshold":604800}`,
			"it had no update for 7.52 days (threshold 7 days)"},
		{api.EventRetire, `{"reason":"too few distinct clients","client_count":1,"threshold":4}`,
			"it had too few active clients: 1 (threshold 4)"},
		{api.EventMerge, `{"reason":"of another cause"}`, "of another cause"},

		// Release 0.1.x stored the remaining forms.
		{api.EventSplit, counts + `"separation":5.2371,"dependence":1.21,"evidence":1234.5678}`,
			"18 sampled clients differed from the other 271: separation 5.24 (default threshold 4.4) and evidence 1235 (default threshold 16.5)"},
		{api.EventMerge, counts + `"separation":12.7,"dependence":1.05,"evidence":12.1}`,
			indistinct + "evidence 12.1 (default threshold 13)"},
		{api.EventMerge, counts + `"separation":5,"dependence":1,"evidence":20,"valley_ratio":1.5}`,
			indistinct + "valley ratio 1.5 (default threshold 1)"},
		{api.EventMerge, `{"reason":"no separation","client_count":1}`,
			"it found no boundary between 1 sampled client and the successor's"},
		{api.EventRetire, `{"reason":"clients absent","idle_s":9000}`, "it had no update for 2.5 hours"},
	} {
		expectDescription(t, "reviewer", test.eventType, test.evidence, "The reviewer "+actions[test.eventType]+" because "+test.reason+".")
	}
}

func TestOperatorEventsStateTheirEffect(t *testing.T) {
	for _, test := range []struct {
		eventType          api.EventType
		evidence, expected string
	}{
		{api.EventSplit, `{"benefit":0.2,"threshold":1}`, "An operator split group r1.4 from group 1 (Scots)."},
		{api.EventSplit, `{"separated_group":2}`, "An operator split group r1.4 from group 1 (Scots) for the former clients of group 2."},
		{api.EventSplit, `{"restored_group":2,"cause":"restore"}`, "The restore returned group 2 as group r1.4."},
		{api.EventSplit, `{"restored_group":2}`, "The rollback of group 1 (Scots) restored group 2 as group r1.4, pinned."},
		{api.EventRollback, `{"checkpoint_version":1886793201287170}`,
			"An operator rolled group 1 (Scots) back to its model of version 1886793201287170."},
		{api.EventRollback, `{"checkpoint_version":5,"entry":"0"}`,
			"An operator rolled group 1 (Scots) back to its model of version 5, which is the initial model."},
		{api.EventRollback, `{"checkpoint_version":5,"entry":"2.4.0"}`,
			"An operator rolled group 1 (Scots) back to its model of version 5, which is one of group 2."},
		{api.EventRollback, `{"withdrawing_group":2}`,
			"The rollback of group 2 also rolled back group 1 (Scots), which served one of the withdrawn models."},
		{api.EventRollback, `{"restored_group":2}`, "A rollback returned group 1 (Scots) to the model that group 2 had before the merge."},
		{api.EventDiscard, `{"discarded_update_count":3}`, "An operator discarded 3 unrecoverable updates to publish a stalled epoch."},
		{api.EventDiscard, `{"lost_vectors":["prior","slots"]}`,
			"An operator discarded the lost vectors of group 1 (Scots): prior, slots."},
		{
			api.EventDiscard,
			`{"lost_units":["candidate","buffer"],"removed_update_count":2,"dropped_update_count":3,"restored_entry":"0"}`,
			"An operator replaced the lost state of group 1 (Scots) (candidate, buffer), without 5 unserved updates, and returned it to the initial model.",
		},
		{api.EventDiscard, `{"centroid_reset":true}`, "An operator reset the lost centroid of group 1 (Scots)."},
		{api.EventDiscard, `{"removed_update_count":2}`,
			"An operator discarded the lost buffer of group 1 (Scots), with 2 unreleased updates."},
		{api.EventRestore, `{"backup_version":7}`, "An operator restored the backup of version 7."},
		{api.EventSettings, `{"reviewer_paused":true,"grouping":{"step_size":1.23456}}`,
			"An operator set grouping.step_size to 1.23456, reviewer_paused to true."},
		{api.EventSettings, `{"client_config":"` + strings.Repeat("é", 200) + `"}`,
			`An operator set client_config to "` + strings.Repeat("é", 79) + "…."},
	} {
		expectDescription(t, "operator", test.eventType, test.evidence, test.expected)
	}
}
