package engine

import (
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestSplitNamesTheMergeThatItUndoes(t *testing.T) {
	for name, test := range map[string]struct {
		parent, child []float32
		expectedGroup uint64
	}{
		"the merged clients split off":   {[]float32{0.2, 0}, []float32{9.7, 0.3}, 2},
		"the original clients split off": {[]float32{9.7, 0.3}, []float32{0.2, 0}, 2},
		"a distant community splits off": {[]float32{5, 0}, []float32{0, -40}, 0},
	} {
		c, _ := newMergedTask(t)
		split := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, test.parent, test.child)[0]
		if split.RestoredGroup != test.expectedGroup || strings.Contains(string(split.Evidence), `"separated_group":2`) != (test.expectedGroup == 2) {
			t.Errorf("%s: RestoredGroup is %d with the evidence %s, expected %d", name, split.RestoredGroup, split.Evidence, test.expectedGroup)
		}
	}
}
