package backup

import (
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
)

// ErrInvalid is wrapped by the errors that a damaged or foreign file causes.
var ErrInvalid = backupframe.ErrInvalid

type frameWriter struct{ frames *backupframe.Writer }

func newFrameWriter(writer io.Writer, version uint32) (*frameWriter, error) {
	frames, err := backupframe.NewWriter(writer, version)
	return &frameWriter{frames}, err
}

func (w *frameWriter) writeRecord(record *backuppb.Record) error {
	data, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	return w.frames.WriteFrame(data)
}

type frameReader struct{ frames *backupframe.Reader }

func newFrameReader(reader io.Reader) (*frameReader, error) {
	frames, err := backupframe.NewReader(reader)
	return &frameReader{frames}, err
}

func (r *frameReader) readRecord() (*backuppb.Record, error) {
	record := &backuppb.Record{}
	return record, r.frames.ReadFrame(func(data []byte) error { return proto.Unmarshal(data, record) })
}
