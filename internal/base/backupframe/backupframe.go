// Package backupframe reads and writes the frames of a backup, without decoding their records.
//
// A backup is a line with its version, followed by frames. Integers are little-endian.
//
//	length (4) | checksum (8) | backuppb.Record (length)
//
// The checksum is the record's XXH3, seeded with the previous frame's checksum, so a missing frame is detected too.
// The output of a failed backup can end with a frame of failureTag and the text of the error.
package backupframe

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

const (
	// LatestVersion is the highest version that is read. The version of a backup is the ledger format of its records.
	LatestVersion = 6
	// firstSeededVersion is the first version that seeds the first checksum, which detects a damaged version digit.
	firstSeededVersion = 3
	// maxRecordBytes fits the largest blob, which is a task in one part.
	maxRecordBytes = 129 << 20
	// lastRecordTag is the first byte of the last record: the protobuf tag of Record.state.
	lastRecordTag = 3<<3 | 2
	// failureTag is no valid protobuf tag, so every release refuses to restore such a frame.
	failureTag = 0
)

func formatHeader(version uint32) string { return fmt.Sprintf("acfl backup %d\n", version) }

func getChecksumSeed(version uint32) uint64 {
	if version < firstSeededVersion {
		return 0
	}
	return uint64(version)
}

// ErrInvalid is wrapped by the errors that a damaged or foreign file causes.
var ErrInvalid = errors.New("invalid backup")

type frameHeader struct {
	Length   uint32
	Checksum uint64
}

// Writer writes a backup.
type Writer struct {
	writer   io.Writer
	checksum uint64
}

// NewWriter writes the header of the file.
func NewWriter(writer io.Writer, version uint32) (*Writer, error) {
	_, err := io.WriteString(writer, formatHeader(version))
	return &Writer{writer: writer, checksum: getChecksumSeed(version)}, err
}

// WriteFrame writes one encoded record.
func (w *Writer) WriteFrame(record []byte) error {
	w.checksum = xxh3.HashSeed(record, w.checksum)
	if err := binary.Write(w.writer, binary.LittleEndian, frameHeader{Length: uint32(len(record)), Checksum: w.checksum}); err != nil {
		return err
	}
	_, err := w.writer.Write(record)
	return err
}

// WriteFailure ends an incomplete backup with the text of cause, which ReadFrame reports.
func (w *Writer) WriteFailure(cause error) error {
	return w.WriteFrame(append([]byte{failureTag}, cause.Error()...))
}

// Reader reads a backup.
type Reader struct {
	reader      *bufio.Reader
	version     uint32
	checksum    uint64
	recordCount int
	isComplete  bool
}

// NewReader reads the header of the file.
func NewReader(reader io.Reader) (*Reader, error) {
	buffered, header := bufio.NewReader(reader), make([]byte, len(formatHeader(LatestVersion)))
	_, err := io.ReadFull(buffered, header)
	for version := uint32(1); version <= LatestVersion; version++ {
		if string(header) == formatHeader(version) {
			return &Reader{reader: buffered, version: version, checksum: getChecksumSeed(version)}, nil
		}
	}
	if err != nil && !isEndOfFile(err) {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil, fmt.Errorf("%w: the file does not start with %q or an earlier version", ErrInvalid, formatHeader(LatestVersion))
}

// GetVersion returns the version in the file's header.
func (r *Reader) GetVersion() uint32 { return r.version }

// VerifyStream reads reader to its end, and fails unless that is one whole, undamaged backup.
func VerifyStream(reader io.Reader) error {
	frames, err := NewReader(reader)
	for err == nil && !frames.isComplete {
		err = frames.ReadFrame(func([]byte) error { return nil })
	}
	return err
}

// ReadFrame passes the next encoded record to decode.
func (r *Reader) ReadFrame(decode func(record []byte) error) error {
	r.recordCount++
	record, err := r.readRecord()
	if err == nil && len(record) > 0 && record[0] == failureTag {
		err = fmt.Errorf("the node that wrote it failed: %q", record[1:])
	}
	if err == nil {
		err = decode(record)
	}
	if err == nil && len(record) > 0 && record[0] == lastRecordTag {
		r.isComplete, err = true, r.checkEndOfFile()
	}
	if isEndOfFile(err) {
		err = fmt.Errorf("the file is truncated: %w", err)
	}
	if err != nil {
		return fmt.Errorf("%w: record %d: %w", ErrInvalid, r.recordCount, err)
	}
	return nil
}

func isEndOfFile(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// checkEndOfFile refuses concatenated backups, of which a restore would load only the oldest.
func (r *Reader) checkEndOfFile() error {
	if _, err := r.reader.ReadByte(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("data follows the last record"))
	}
	return nil
}

func (r *Reader) readRecord() ([]byte, error) {
	var header frameHeader
	if err := binary.Read(r.reader, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	if header.Length > maxRecordBytes {
		return nil, fmt.Errorf("length %d exceeds %d", header.Length, maxRecordBytes)
	}
	record := make([]byte, header.Length)
	if _, err := io.ReadFull(r.reader, record); err != nil {
		return nil, err
	}
	if r.checksum = xxh3.HashSeed(record, r.checksum); r.checksum != header.Checksum {
		return nil, errors.New("checksum mismatch")
	}
	return record, nil
}
