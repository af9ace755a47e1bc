package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/acfl/acfl/internal/base/vfsutil"
)

const (
	// badChecksumFileName is an empty file that keeps the evidence of a bad checksum, since Pebble deletes the file that had it.
	badChecksumFileName = "BAD-CHECKSUM"
	// sectorBytes is the smallest unit that a power loss leaves unwritten.
	sectorBytes = 512
	// A chunk of the manifest has only the checksum, length and type of a WAL chunk's header.
	manifestHeaderBytes = 7
	manifestPrefix      = "MANIFEST-"
)

// verifyLogFiles checks the newest WAL and manifest, whose ends Pebble drops silently if they are invalid. The watermark
// misses that after a power loss. hasBadChecksum is true if an end that may have been synced is dropped now, or was
// since ClearLostCommits. journal/restart-rule-and-identity.md has the alternatives.
func verifyLogFiles(fileSystem vfs.FS, directory string) (hasBadChecksum bool, err error) {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	files := findNewestLogFiles(names)
	if len(files) == 0 {
		return false, nil
	}
	// The files of a running process could grow during the scan, and would then look damaged.
	lock, err := pebble.LockDirectory(directory, fileSystem)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	for _, file := range files {
		data, err := readFile(fileSystem, fileSystem.PathJoin(directory, file.name))
		if err != nil {
			return false, err
		}
		hasBadChecksum = hasBadChecksum || file.hasBadChecksum(data)
	}
	if !hasBadChecksum {
		return slices.Contains(names, badChecksumFileName), nil
	}
	if err := syncAndClose(fileSystem.Create(fileSystem.PathJoin(directory, badChecksumFileName),
		vfs.WriteCategoryUnspecified)); err != nil {
		return false, err
	}
	return true, vfsutil.SyncDirectory(fileSystem, directory)
}

func (s *Store) clearBadChecksum() error {
	if err := s.fs.RemoveAll(s.fs.PathJoin(s.directory, badChecksumFileName)); err != nil {
		return err
	}
	return s.syncDirectory()
}

func syncAndClose(file vfs.File, openError error) error {
	if openError != nil {
		return openError
	}
	return errors.Join(file.Sync(), file.Close())
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// logFile is a WAL or a manifest.
type logFile struct {
	name   string
	number uint64
	isWAL  bool
}

func findNewestLogFiles(names []string) []logFile {
	var newestWAL, newestManifest logFile
	for _, name := range names {
		if number, _, isWAL := wal.ParseLogFilename(name); isWAL && uint64(number) > newestWAL.number {
			newestWAL = logFile{name: name, number: uint64(number), isWAL: true}
		}
		suffix, isManifest := strings.CutPrefix(name, manifestPrefix)
		if number, err := strconv.ParseUint(suffix, 10, 64); isManifest && err == nil && number > newestManifest.number {
			newestManifest = logFile{name: name, number: number}
		}
	}
	return slices.DeleteFunc([]logFile{newestWAL, newestManifest}, func(file logFile) bool { return file.name == "" })
}

// getHeaderBytes returns the size of the header at the start of data.
func (f logFile) getHeaderBytes(data []byte) int {
	if !f.isWAL {
		return manifestHeaderBytes
	}
	if len(data) >= shortHeaderBytes && data[6] >= minChunkType && data[6] <= maxChunkType {
		return chunkHeaderBytes
	}
	return shortHeaderBytes
}

// getChunkBytes returns the size that the header at the start of data declares.
func (f logFile) getChunkBytes(data []byte) int {
	return f.getHeaderBytes(data) + int(binary.LittleEndian.Uint16(data[4:]))
}

// hasOwnHeader is false for the trailer of a closed WAL, and for the earlier content of a recycled one.
func (f logFile) hasOwnHeader(data []byte) bool {
	return len(data) >= f.getHeaderBytes(data) && (!f.isWAL || binary.LittleEndian.Uint32(data[7:]) == uint32(f.number))
}

func (f logFile) hasValidChunk(data []byte) bool {
	return f.hasOwnHeader(data) && f.getChunkBytes(data) <= len(data) &&
		binary.LittleEndian.Uint32(data) == maskChecksum(crc32.Checksum(data[6:f.getChunkBytes(data)], checksumTable))
}

// hasBadChecksum reports whether the first invalid chunk of data may have been written completely.
func (f logFile) hasBadChecksum(data []byte) bool {
	for offset := 0; offset < len(data); {
		blockEnd := (offset/walBlockBytes + 1) * walBlockBytes
		switch rest := data[offset:min(blockEnd, len(data))]; {
		case len(rest) < f.getHeaderBytes(rest), f.isWAL && len(rest) < chunkHeaderBytes && !f.hasOwnHeader(rest):
			offset = blockEnd
		case f.hasValidChunk(rest):
			offset += f.getChunkBytes(rest)
		case f.hasIntactPayload(rest):
			return true
		case !f.hasOwnHeader(rest):
			return !hasUnwrittenSector(data, offset, offset+f.getHeaderBytes(rest)) && f.containsValidChunk(data[offset:])
		default:
			end := min(offset+f.getChunkBytes(rest), blockEnd)
			return !hasUnwrittenSector(data, offset, end) && (end <= len(data) || f.containsValidChunk(rest))
		}
	}
	return false
}

// hasIntactPayload reports whether the chunk at the start of data is valid apart from its length and WAL number.
func (f logFile) hasIntactPayload(data []byte) bool {
	header := bytes.Clone(data[:f.getHeaderBytes(data)])
	if f.isWAL {
		binary.LittleEndian.PutUint32(header[7:], uint32(f.number))
	}
	checksum := crc32.Checksum(header[6:], checksumTable)
	for end := len(header); ; end++ {
		// One of the two fields must be right, or unrelated bytes would too often match at some length.
		if maskChecksum(checksum) == binary.LittleEndian.Uint32(header) && (f.hasOwnHeader(data) || end == f.getChunkBytes(data)) {
			return true
		}
		if end == len(data) {
			return false
		}
		checksum = crc32.Update(checksum, checksumTable, data[end:end+1])
	}
}

func (f logFile) containsValidChunk(data []byte) bool {
	for offset := range data {
		if f.hasValidChunk(data[offset:]) {
			return true
		}
	}
	return false
}

// hasUnwrittenSector reports whether a sector that overlaps data[start:end] has only zeros from start on.
func hasUnwrittenSector(data []byte, start, end int) bool {
	for start < min(end, len(data)) {
		sectorEnd := min((start/sectorBytes+1)*sectorBytes, len(data))
		if len(bytes.TrimLeft(data[start:sectorEnd], "\x00")) == 0 {
			return true
		}
		start = sectorEnd
	}
	return false
}
