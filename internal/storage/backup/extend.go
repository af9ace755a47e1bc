package backup

import (
	"crypto/rand"
	"errors"
	"io"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// AddSyntheticClients copies a backup, and adds each of keys that it lacks as a client with one
// applied update. The models do not change. It is for benchmarks, where sending millions of real
// updates would take longer than the measurement.
func AddSyntheticClients(input io.Reader, output io.Writer, keys iter.Seq[[]byte]) error {
	reader, err := newFrameReader(input)
	if err != nil {
		return err
	}
	writer, err := newFrameWriter(output, reader.frames.GetVersion())
	if err != nil {
		return err
	}
	isKnown := map[string]bool{}
	var template *ledgerpb.Client
	for {
		record, err := reader.readRecord()
		if err != nil {
			return err
		}
		for _, entry := range record.GetEntries().GetClients() {
			isKnown[string(entry.Key)], template = true, entry.Client
		}
		counters := record.GetState().GetCounters()
		if counters != nil {
			if err := writeSyntheticClients(writer, keys, isKnown, template, counters); err != nil {
				return err
			}
		}
		if err := writer.writeRecord(record); err != nil || counters != nil {
			return err
		}
	}
}

// writeSyntheticClients gives each record a digest of its own, so that the table is no more compressible than a real one.
func writeSyntheticClients(
	writer *frameWriter, keys iter.Seq[[]byte], isKnown map[string]bool, template *ledgerpb.Client, counters *ledgerpb.Counters,
) error {
	if template == nil {
		return errors.New("the backup holds no client whose record could be copied")
	}
	w := &entryWriter{writer: writer, entries: &ledgerpb.Import{}}
	for key := range keys {
		if isKnown[string(key)] {
			continue
		}
		counters.AcceptedUpdateCount++
		counters.AppliedUpdateCount++
		counters.ClientCount++
		client := proto.CloneOf(template)
		client.Sequence, client.Index = 1, counters.AcceptedUpdateCount
		rand.Read(client.BodyDigest)
		w.entries.Clients = append(w.entries.Clients, &ledgerpb.ClientEntry{Key: key, Client: client})
		if !w.flushIfFull() {
			break
		}
	}
	return w.flushEntries()
}
