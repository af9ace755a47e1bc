package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
)

// walMarkerPrefix and a number are the name of an empty file, which shows that the WAL of that number was created.
// Pebble opens a store whose newest WAL is missing without an error, and without that WAL's records.
const walMarkerPrefix = "NEWEST-WAL-"

const optionsPrefix = "OPTIONS-"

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

// verifyWALMarker returns an error if an unflushed WAL that is known to have been created is missing, and not followed by another.
// Release 0.3.0 creates WALs without moving the marker, so Pebble's own files are evidence too.
//
// An intact store lacks an unflushed WAL only after an interrupted pebble.Open. That call flushes into
// a new manifest, deletes the flushed WALs, creates the next, and then writes a new options file.
func verifyWALMarker(fileSystem vfs.FS, directory string) (isExistingStore bool, _ error) {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if len(names) == 0 {
		return false, nil
	}
	var createdNumber, optionsNumber, newestNumber uint64
	for _, name := range names {
		createdNumber = max(createdNumber, parseFileNumber(name, walMarkerPrefix))
		optionsNumber = max(optionsNumber, parseFileNumber(name, optionsPrefix))
	}
	for _, file := range findNewestLogFiles(names) {
		if file.isWAL {
			newestNumber = file.number
		}
	}
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return false, err
	}
	unflushedNumber, err := readMinUnflushedWALNumber(fileSystem, description)
	if err != nil {
		return false, err
	}
	manifestNumber := parseFileNumber(fileSystem.PathBase(description.ManifestFilename), manifestPrefix)
	// All files are numbered from one counter.
	if optionsNumber > unflushedNumber || manifestNumber < unflushedNumber {
		createdNumber = max(createdNumber, unflushedNumber, 1)
	}
	if createdNumber > newestNumber && createdNumber >= unflushedNumber {
		return true, fmt.Errorf("the write-ahead log %06d.log or a later one is missing", createdNumber)
	}
	return max(createdNumber, newestNumber) > 0, nil
}

// readMinUnflushedWALNumber reads the current manifest, whose decoder Pebble does not export.
// A record starts with the optional comparer's name, and then the optional number, each after its tag.
func readMinUnflushedWALNumber(fileSystem vfs.FS, description *pebble.DBDesc) (number uint64, _ error) {
	const comparerTag, numberTag = "\x01", "\x02"
	if !description.Exists {
		return 0, nil
	}
	manifest, err := readFile(fileSystem, description.ManifestFilename)
	if err != nil {
		return 0, err
	}
	for records := record.NewReader(bytes.NewReader(manifest), 0); ; {
		var edit []byte
		reader, err := records.Next()
		if err == nil {
			edit, err = io.ReadAll(reader)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return number, nil
		} else if err != nil {
			return 0, err
		}
		if rest, found := bytes.CutPrefix(edit, []byte(comparerTag)); found {
			_, length := protowire.ConsumeBytes(rest)
			edit = rest[max(length, 0):]
		}
		if rest, found := bytes.CutPrefix(edit, []byte(numberTag)); found {
			number, _ = binary.Uvarint(rest)
		}
	}
}

// parseFileNumber returns the number that follows prefix in name, or 0.
func parseFileNumber(name, prefix string) uint64 {
	suffix, hasPrefix := strings.CutPrefix(name, prefix)
	if number, err := strconv.ParseUint(suffix, 10, 64); hasPrefix && err == nil {
		return number
	}
	return 0
}
