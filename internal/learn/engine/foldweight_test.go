package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// foldSecondGroup applies the reviewer's merge or retirement of group 2 into group 1.
func (c *testTask) foldSecondGroup(eventType api.EventType) {
	c.runEpoch(nil)
	editor := NewEditor(c.State)
	if events := require.Value(editor.ApplyIntents(c.t.Context(), c.Pool, []grouping.Intent{{Type: eventType, Group: 2, Successor: 1}})); len(events) != 1 {
		c.t.Fatalf("the %s gave the events %v, expected one", eventType, events)
	}
	c.State = editor.GetState()
}

func TestFoldKeepsTheSuccessorsModel(t *testing.T) {
	for name, test := range map[string]struct {
		eventType   api.EventType
		foldedModel Values
	}{
		"retirement of an unrelated group": {api.EventRetire, Values{0, 1}},
		"retirement of a faulty group":     {api.EventRetire, Values{0, 1e6}},
		"merge of a faulty group":          {api.EventMerge, Values{0, 1e6}},
	} {
		c := newTestTask(t, Values{0, 0}, []float32{0}, []float32{9})
		c.Groups[1].setModel(Values{1, 0})
		c.Groups[2].setModel(test.foldedModel)
		c.StartAudit()
		c.foldSecondGroup(test.eventType)
		if served := c.readVector(1, ServedModel); tensor.SquaredDistance(served, Values{1, 0}) > 1e-6 || !(served[1] > 0) {
			t.Errorf("%s: the served model is %v, expected about [1 0] with a positive second value", name, served)
		}
		c.expectVector(1, ReleasedSum, 0.5, test.foldedModel[1]/2)
	}
}

func TestRetiredBufferDoesNotAmplifyLaterDeltas(t *testing.T) {
	measureCoefficient := func(bufferedCount int) float32 {
		c := newTestTask(t, Values{0, 0, 0}, []float32{0}, []float32{9})
		c.runEpoch(c.newUpdates(5, 1, c.GetBase(1), Values{1, 0, 0}))
		for _, count := range []int{10, bufferedCount} {
			updates := c.newUpdates(count, 2, c.GetBase(2), Values{0, 100, 0})
			for index := range updates {
				updates[index].DeltaNorm = 100
			}
			c.runEpoch(updates)
		}
		c.foldSecondGroup(api.EventRetire)
		c.runEpoch(c.newUpdates(1, 1, c.GetBase(1), Values{0, 0, 1}))
		return c.readWorkingModel(1)[2]
	}
	if expected, actual := measureCoefficient(0), measureCoefficient(1); actual != expected || actual == 0 {
		t.Errorf("the next delta has the coefficient %v, expected %v as after a retirement with an empty buffer", actual, expected)
	}
}
