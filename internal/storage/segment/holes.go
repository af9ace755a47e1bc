package segment

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A record of at least minAlignedBytes shares no block with another, so it can be erased without a copy.
	minAlignedBytes = 32 << 10
	// A segment whose live records take less than 1/maxSparseFactor of its length is compacted.
	// That bounds the number of files, and the holes that Open reads.
	maxSparseFactor = 8
)

// An extent is a range of a file.
type extent struct{ start, end int64 }

// expandToBlocks returns the blocks that hold the record.
func (l location) expandToBlocks() extent {
	return extent{l.offset &^ (blockBytes - 1), (l.offset + l.size + blockBytes - 1) &^ (blockBytes - 1)}
}

// keyedLocation is a live record, or a deleted one if isDeleted.
type keyedLocation struct {
	location
	key       Key
	isDeleted bool
}

// canKeepFile reports whether holes would erase all garbage of g, and leave enough. The caller holds the store's mutex.
func (g *segment) canKeepFile() bool {
	var deletedBytes int64
	for _, deleted := range g.deleted {
		deletedBytes += deleted.size
	}
	return deletedBytes == g.garbageBytes && g.staleTime.IsZero() && maxSparseFactor*g.liveBytes >= g.fileBytes+g.holeBytes
}

// planHoles returns the blocks that hold the deleted ones of records, and the live records that must leave those
// blocks first. It sorts records. Records that are chained by shared blocks are erased together.
func planHoles(records []keyedLocation) (holes []extent, displaced []Key) {
	slices.SortFunc(records, func(a, b keyedLocation) int { return cmp.Compare(a.offset, b.offset) })
	for len(records) > 0 {
		blocks, length := records[0].expandToBlocks(), 1
		for ; length < len(records) && records[length].offset < blocks.end; length++ {
			blocks.end = records[length].expandToBlocks().end
		}
		chain := records[:length]
		if records = records[length:]; !slices.ContainsFunc(chain, func(record keyedLocation) bool { return record.isDeleted }) {
			continue
		}
		for _, record := range chain {
			if !record.isDeleted {
				displaced = append(displaced, record.key)
			}
		}
		if last := len(holes) - 1; last >= 0 && holes[last].end == blocks.start {
			holes[last].end = blocks.end
		} else {
			holes = append(holes, blocks)
		}
	}
	return holes, displaced
}

func overlapsHole(holes []extent, l location) bool {
	index, _ := slices.BinarySearchFunc(holes, l.offset+1, func(hole extent, end int64) int { return cmp.Compare(hole.end, end) })
	return index < len(holes) && holes[index].start < l.offset+l.size
}

// punchHoles erases the deleted records of the sealed segment g in place; see journal/segment-holes.md.
// live has at least its live records.
// It needs no sync: like any deleted record, one that reappears after a power loss is collected again.
func (s *Store) punchHoles(g *segment, live []keyedLocation, compactor *writer) error {
	s.mutex.Lock()
	records := slices.DeleteFunc(slices.Clone(live), func(record keyedLocation) bool {
		return s.index[record.key].location != record.location
	})
	for _, deleted := range g.deleted {
		records = append(records, keyedLocation{location: deleted, isDeleted: true})
	}
	planTime := time.Now()
	s.mutex.Unlock()
	holes, displaced := planHoles(records)
	if err := s.copyRecords(g, displaced, compactor); err != nil {
		return err
	}
	if slices.ContainsFunc(displaced, func(key Key) bool { e, _ := s.getEntry(key); return e.segment == g }) {
		return errors.New("a record that shares a block with a deleted one is unreadable")
	}
	file, err := s.options.FS.OpenReadWrite(s.getPath(g), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	var holeBytes int64
	for _, hole := range holes {
		if err := s.options.punchHole(file, hole); err != nil {
			return err
		}
		holeBytes += hole.end - hole.start
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g.deleted = slices.DeleteFunc(g.deleted, func(deleted location) bool {
		isErased := overlapsHole(holes, deleted)
		if isErased {
			g.garbageBytes -= deleted.size
		}
		return isErased
	})
	g.garbageTime, g.recyclableBytes = planTime, 0
	g.fileBytes, g.holeBytes = g.fileBytes-holeBytes, g.holeBytes+holeBytes
	return nil
}
