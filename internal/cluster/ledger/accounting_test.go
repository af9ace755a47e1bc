package ledger

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// outcomeCounts are the numbers of buffered, released and removed updates.
type outcomeCounts [3]uint64

func (h *harness) buildPublishWithCounts(counts map[uint64]outcomeCounts, events ...*ledgerpb.Event) *ledgerpb.Command {
	publish := h.buildPublish(events...)
	for _, seed := range publish.Seeds {
		seed.BufferedUpdateCount, seed.ReleasedUpdateCount, seed.RemovedUpdateCount = counts[seed.Id][0], counts[seed.Id][1], counts[seed.Id][2]
	}
	return wrapPublish(publish)
}

// Group 1 has one buffered and one released update, and the tested epoch applies a third.
func TestPublishMustAccountForEveryUpdate(t *testing.T) {
	type counts = map[uint64]outcomeCounts
	type events = []*ledgerpb.Event
	rollback, split := &ledgerpb.Event{Type: "rollback", Group: 1}, &ledgerpb.Event{Type: "split", Group: 1, Child: 5}
	for name, test := range map[string]struct {
		counts  counts
		events  events
		isValid bool
	}{
		"buffered":                    {counts{1: {2, 1, 0}}, nil, true},
		"released":                    {counts{1: {0, 3, 0}}, nil, true},
		"dropped":                     {counts{1: {1, 1, 0}}, nil, false},
		"released and still buffered": {counts{1: {2, 3, 0}}, nil, false},
		"buffered again":              {counts{1: {3, 0, 0}}, nil, false},
		"wrapped around":              {counts{1: {4, math.MaxUint64, 0}}, nil, false},
		"removed by a rollback":       {counts{1: {0, 1, 2}}, events{rollback}, true},
		"removed without an event":    {counts{1: {0, 1, 2}}, nil, false},
		"removed by another rollback": {counts{1: {0, 1, 2}}, events{{Type: "rollback", Group: 2}}, false},
		"merged":                      {counts{2: {2, 1, 0}}, events{buildMerge(1, 2)}, true},
		"rolled back and merged":      {counts{2: {0, 1, 2}}, events{rollback, buildMerge(1, 2)}, true},
		"dropped by a merge":          {counts{2: {0, 1, 0}}, events{buildMerge(1, 2)}, false},
		"kept by a split's parent":    {counts{1: {2, 1, 0}}, events{split}, true},
		"copied to a split's child":   {counts{1: {2, 1, 0}, 5: {2, 0, 0}}, events{split}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
			h.expectDecision(h.buildAccept("b", 1, "body", 1), Accepted)
			h.expectApplied(h.buildSeal())
			h.expectApplied(h.buildPublishWithCounts(counts{1: {1, 1, 0}}))
			h.expectDecision(h.buildAccept("c", 1, "body", 1), Accepted)
			h.expectApplied(h.buildSeal())
			if publish := h.buildPublishWithCounts(test.counts, test.events...); test.isValid {
				h.expectApplied(publish)
			} else {
				h.expectRejected(publish)
			}
		})
	}
}
