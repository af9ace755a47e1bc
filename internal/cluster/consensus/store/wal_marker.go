package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// walMarkerPrefix and a number are the name of an empty file, which shows that the WAL of that number was created.
// Pebble opens a store whose newest WAL is missing without an error, and without that WAL's records.
const walMarkerPrefix = "NEWEST-WAL-"

// moveWALMarker runs after the WAL's directory entry is durable, and before its first record.
func (s *Store) moveWALMarker(info pebble.WALCreateInfo) error {
	if info.Err != nil {
		return nil // Pebble reports it.
	}
	names, err := s.fs.List(s.directory)
	if err != nil {
		return err
	}
	path := s.fs.PathJoin(s.directory, walMarkerPrefix+info.FileNum.String())
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, walMarkerPrefix) }); index >= 0 {
		err = s.fs.Rename(s.fs.PathJoin(s.directory, names[index]), path)
	} else {
		err = syncAndClose(s.fs.Create(path, vfs.WriteCategoryUnspecified))
	}
	return errors.Join(err, syncAndClose(s.fs.OpenDir(s.directory)))
}

// consumeWALMarker returns an error if the newest WAL precedes the marker. It can follow it, since release 0.3.0 does not move the marker.
// It then removes the marker, because pebble.Open deletes the WALs that it has flushed before it creates the next.
func consumeWALMarker(fileSystem vfs.FS, directory string) (hasWAL bool, _ error) {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	var newestNumber uint64
	for _, file := range findNewestLogFiles(names) {
		if file.isWAL {
			newestNumber = file.number
		}
	}
	for _, name := range names {
		suffix, isMarker := strings.CutPrefix(name, walMarkerPrefix)
		if !isMarker {
			continue
		}
		if number, err := strconv.ParseUint(suffix, 10, 64); err == nil && number > newestNumber {
			return false, fmt.Errorf("the write-ahead log %s.log is missing", suffix)
		}
		if err := errors.Join(fileSystem.Remove(fileSystem.PathJoin(directory, name)), syncAndClose(fileSystem.OpenDir(directory))); err != nil {
			return false, err
		}
	}
	return newestNumber > 0, nil
}
