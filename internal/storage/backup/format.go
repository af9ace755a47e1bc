package backup

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/storage/backup/backuppb"
)

// A backup is fileHeader followed by frames. Integers are little-endian.
//
//	length (4) | checksum (8) | backuppb.Record (length)
//
// The checksum is the record's XXH3, seeded with the previous frame's checksum, so a missing frame is detected too.
// The version is the earliest ledger format that can hold the records.
const fileHeader = "acfl backup 3\n"

// checksumSeeds holds the seed of the first checksum for each readable header. From version 3 it detects a damaged version digit.
var checksumSeeds = map[string]uint64{"acfl backup 1\n": 0, "acfl backup 2\n": 0, fileHeader: 3}

// maxRecordBytes fits the largest blob, which is a task that release 0.1.x stored in one part.
const maxRecordBytes = 129 << 20

// ErrInvalid is wrapped by the errors that a damaged or foreign file causes.
var ErrInvalid = errors.New("invalid backup")

type frameHeader struct {
	Length   uint32
	Checksum uint64
}

type frameWriter struct {
	writer   io.Writer
	checksum uint64
}

func newFrameWriter(writer io.Writer) (*frameWriter, error) {
	_, err := io.WriteString(writer, fileHeader)
	return &frameWriter{writer: writer, checksum: checksumSeeds[fileHeader]}, err
}

func (w *frameWriter) writeRecord(record *backuppb.Record) error {
	data, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	w.checksum = xxh3.HashSeed(data, w.checksum)
	if err := binary.Write(w.writer, binary.LittleEndian, frameHeader{Length: uint32(len(data)), Checksum: w.checksum}); err != nil {
		return err
	}
	_, err = w.writer.Write(data)
	return err
}

type frameReader struct {
	reader      *bufio.Reader
	checksum    uint64
	recordCount int
}

func newFrameReader(reader io.Reader) (*frameReader, error) {
	buffered, header := bufio.NewReader(reader), make([]byte, len(fileHeader))
	_, err := io.ReadFull(buffered, header)
	seed, isReadable := checksumSeeds[string(header)]
	if err != nil || !isReadable {
		return nil, fmt.Errorf("%w: the file does not start with %q or an earlier version", ErrInvalid, fileHeader)
	}
	return &frameReader{reader: buffered, checksum: seed}, nil
}

func (r *frameReader) readRecord() (*backuppb.Record, error) {
	r.recordCount++
	record, err := r.decodeFrame()
	if err == nil && record.GetState() != nil {
		err = r.checkEndOfFile()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: record %d: %w", ErrInvalid, r.recordCount, err)
	}
	return record, nil
}

// checkEndOfFile refuses concatenated backups, of which a restore would load only the oldest.
func (r *frameReader) checkEndOfFile() error {
	if _, err := r.reader.ReadByte(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("data follows the last record"))
	}
	return nil
}

func (r *frameReader) decodeFrame() (*backuppb.Record, error) {
	var header frameHeader
	if err := binary.Read(r.reader, binary.LittleEndian, &header); err != nil {
		return nil, fmt.Errorf("the file is truncated: %w", err)
	}
	if header.Length > maxRecordBytes {
		return nil, fmt.Errorf("length %d exceeds %d", header.Length, maxRecordBytes)
	}
	data := make([]byte, header.Length)
	if _, err := io.ReadFull(r.reader, data); err != nil {
		return nil, fmt.Errorf("the file is truncated: %w", err)
	}
	if r.checksum = xxh3.HashSeed(data, r.checksum); r.checksum != header.Checksum {
		return nil, errors.New("checksum mismatch")
	}
	record := &backuppb.Record{}
	return record, proto.Unmarshal(data, record)
}
