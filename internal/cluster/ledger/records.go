package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// The stored keys. Integers are big-endian, and each value is the named ledgerpb message.
//
//	"K"                                    Control
//	"G"                                    Catalog
//	"g" | version (8)                      Catalog, a former one
//	"N"                                    Counters
//	"u" | index of the last update (8)     UpdateBatch
//	"u" | index at a seal (8) | group (8)  UpdateBatch that a seal has divided by group
//	"r" | epoch (8) | client key (16)      Report
//	"o" | operation ID (16)                Outcome
//	"p" | index (8)                        Part
//	"c" | namespace (4) | client key (16)  Client
//	"e" | namespace (4) | sequence (8)     Event
//	"h" | namespace (4) | group (8) | slot (4)  GroupSample
//	"T"                                    TaskList
//	"t" | task number (8) | "/" | key      the keys above, of a named task
var (
	taskListKey = []byte("T")
	controlKey  = []byte("K")
	catalogKey  = []byte("G")
	countersKey = []byte("N")
)

const (
	updateBatchPrefix   = 'u'
	reportPrefix        = 'r'
	outcomePrefix       = 'o'
	partPrefix          = 'p'
	clientPrefix        = 'c'
	eventPrefix         = 'e'
	historyPrefix       = 'h'
	formerCatalogPrefix = 'g'
	taskPrefix          = 't'
)

// Getter is the part of kv.Reader that point reads need.
type Getter interface {
	Get(key []byte) ([]byte, error)
}

func buildKey(prefix byte, namespace uint32, suffix []byte) []byte {
	key := make([]byte, 0, 5+len(suffix))
	return append(binary.BigEndian.AppendUint32(append(key, prefix), namespace), suffix...)
}

func encodeUint64(value uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, value)
}

func buildOutcomeKey(operationID []byte) []byte {
	return append([]byte{outcomePrefix}, operationID...)
}

// readRecord leaves record unchanged if key is absent.
func readRecord(reader Getter, key []byte, record proto.Message) error {
	value, err := reader.Get(key)
	if err == nil && value != nil {
		err = proto.Unmarshal(value, record)
	}
	if err != nil {
		return fmt.Errorf("read ledger key %x: %w", key, err)
	}
	return nil
}

func writeRecord(store kv.Store, key []byte, record proto.Message) {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	if err != nil {
		// Only invalid UTF-8 fails to encode, and decoding the command has already excluded it.
		panic(fmt.Sprintf("encode ledger key %x: %v", key, err))
	}
	store.Set(key, value)
}

// scanRecords visits the records whose key is prefix followed by firstSuffix or a greater suffix.
func scanRecords[Record any, Pointer interface {
	*Record
	proto.Message
}](reader kv.Reader, prefix, firstSuffix []byte, visit func(key []byte, record Pointer) bool) error {
	const maxSuffixLength = 16
	end := slices.Concat(prefix, slices.Repeat([]byte{0xff}, maxSuffixLength+1))
	var decodeErr error
	scanErr := reader.Scan(slices.Concat(prefix, firstSuffix), end, func(key, value []byte) bool {
		record := Pointer(new(Record))
		decodeErr = proto.Unmarshal(value, record)
		return decodeErr == nil && visit(key, record)
	})
	if err := errors.Join(scanErr, decodeErr); err != nil {
		return fmt.Errorf("scan ledger prefix %x: %w", prefix, err)
	}
	return nil
}

// ReadCounters returns the counters that reader holds.
func ReadCounters(reader Getter) (Counters, error) {
	var record ledgerpb.Counters
	err := readRecord(reader, countersKey, &record)
	return DecodeCounters(&record), err
}

// ReadOutcome returns the outcome of an operation. Its OperationId is empty if it was never submitted.
func ReadOutcome(reader Getter, operationID []byte) (*ledgerpb.Outcome, error) {
	outcome := &ledgerpb.Outcome{}
	return outcome, readRecord(reader, buildOutcomeKey(operationID), outcome)
}

// ScanUnpublishedUpdates visits the updates of the sealed epoch and of the open one.
func ScanUnpublishedUpdates(reader kv.Reader, visit func(epoch uint64, update *ledgerpb.Update)) error {
	return scanRecords(reader, []byte{updateBatchPrefix}, nil, func(_ []byte, batch *ledgerpb.UpdateBatch) bool {
		for _, update := range batch.Updates {
			visit(batch.Epoch, update)
		}
		return true
	})
}

// ReadClient returns the record of a client; an unknown client has an empty one.
func (v *View) ReadClient(reader Getter, client []byte) (*ledgerpb.Client, error) {
	record := &ledgerpb.Client{}
	return record, readRecord(reader, buildKey(clientPrefix, v.getNamespace(), client), record)
}

// ScanClients visits every client until visit returns false.
func (v *View) ScanClients(reader kv.Reader, visit func(*ledgerpb.ClientEntry) bool) error {
	prefix := buildKey(clientPrefix, v.getNamespace(), nil)
	return scanRecords(reader, prefix, nil, func(key []byte, client *ledgerpb.Client) bool {
		return visit(&ledgerpb.ClientEntry{Key: slices.Clone(key[len(prefix):]), Client: client})
	})
}

// ScanEvents visits, in order, the view's events whose sequence number exceeds after, until visit returns false.
// It fails if reader is older than the view, as that of a replica which has reopened its store can be.
func (v *View) ScanEvents(reader kv.Reader, after uint64, visit func(*ledgerpb.Event) bool) error {
	if after >= v.Catalog.EventCount {
		return nil
	}
	prefix := buildKey(eventPrefix, v.getNamespace(), nil)
	isComplete := false
	err := scanRecords(reader, prefix, encodeUint64(after+1), func(_ []byte, event *ledgerpb.Event) bool {
		isComplete = event.Sequence > v.Catalog.EventCount || !visit(event) || event.Sequence == v.Catalog.EventCount
		return !isComplete
	})
	if err == nil && !isComplete {
		return fmt.Errorf("the local store lacks event %d of version %d", v.Catalog.EventCount, v.Catalog.Version)
	}
	return err
}

func writeEvent(store kv.Store, namespace uint32, event *ledgerpb.Event) {
	writeRecord(store, buildKey(eventPrefix, namespace, encodeUint64(event.Sequence)), event)
}

func writeClient(store kv.Store, namespace uint32, key []byte, client *ledgerpb.Client) {
	writeRecord(store, buildKey(clientPrefix, namespace, key), client)
}
