package migration

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// split is the event that created a group with the served model of parent.
type split struct{ parent, version uint64 }

// addSplit records event if it is a split. A group that a rollback has returned starts with its own model.
func (o *oldTask) addSplit(event *ledgerpb.Event) {
	if event.Child == 0 || bytes.Contains(event.Evidence, []byte(`"restored_group"`)) {
		return
	}
	if o.splits == nil {
		o.splits = map[uint64]split{}
	}
	o.splits[event.Child] = split{event.Group, event.Version}
}

// attributeInheritedHeads makes the head of each child that has released nothing an entry of the ancestor that released it.
// A rollback finds the children of a withdrawn model by that ID.
func attributeInheritedHeads(c *conversion) error {
	for index, seed := range c.seeds {
		child, publisherID := seed.record, seed.record.Id
		// A parent has a lower ID than its child.
		for event := c.splits[publisherID]; event.version >= child.ReleasedVersion && event.parent < publisherID && event.parent != 0; {
			publisherID, event = event.parent, c.splits[event.parent]
		}
		publisherIndex := slices.IndexFunc(c.seeds, func(other *seedConversion) bool { return other.record.Id == publisherID })
		if child.Head == nil || publisherIndex < 0 || publisherIndex == index {
			continue
		}
		publisher := c.seeds[publisherIndex].record
		if entry := findEntry(publisher, child.ServedModel); entry != nil {
			child.Head = proto.CloneOf(entry)
		} else {
			// The index is above those of the publisher's entries, and of its other children's.
			entryIndex := uint32(len(publisher.Checkpoints) + 1 + index)
			child.Head.Id = &ledgerpb.EntryID{Group: publisherID, Version: child.ReleasedVersion, Index: entryIndex}
		}
	}
	return nil
}

// findEntry returns the earliest entry of the checkpoints and the head of group that has the model of digest, or nil.
func findEntry(group *ledgerpb.Seed, digest []byte) *ledgerpb.Entry {
	for _, checkpoint := range group.Checkpoints {
		if bytes.Equal(checkpoint.ServedModel, digest) {
			return checkpoint.Entry
		}
	}
	if bytes.Equal(group.ServedModel, digest) {
		return group.Head
	}
	return nil
}
