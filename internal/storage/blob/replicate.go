package blob

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/segment"
)

// A store request is a sequence of these items, with little-endian integers. Its reply is empty.
//
//	+---------+-----------+----------+------+
//	| stamp 8 | digest 32 | length 4 | blob |
//	+---------+-----------+----------+------+
var storeMethod = transport.Method{Name: "blob.store.1", Background: true, Broadcast: true}

const (
	itemHeaderBytes = 44
	// A batch is split into requests of about requestBytes, which travel on
	// parallel connections and share the receiver's syncs.
	requestBytes          = 1 << 20
	maxConcurrentRequests = 4
)

// encodeStoreRequests returns the parts of each request; they refer to blobs.
func encodeStoreRequests(stamp uint64, blobs map[Digest][]byte) (requests [][][]byte) {
	size := requestBytes
	for digest, data := range blobs {
		if size >= requestBytes {
			requests, size = append(requests, nil), 0
		}
		header := binary.LittleEndian.AppendUint64(make([]byte, 0, itemHeaderBytes), stamp)
		header = binary.LittleEndian.AppendUint32(append(header, digest[:]...), uint32(len(data)))
		requests[len(requests)-1] = append(requests[len(requests)-1], header, data)
		size += itemHeaderBytes + len(data)
	}
	return requests
}

func decodeStoreRequest(request []byte) (records []segment.Record, err error) {
	for len(request) > 0 {
		if len(request) < itemHeaderBytes || int(binary.LittleEndian.Uint32(request[40:])) > len(request)-itemHeaderBytes {
			return nil, errors.New("blob store request is truncated")
		}
		end := itemHeaderBytes + int(binary.LittleEndian.Uint32(request[40:]))
		record := segment.Record{Stamp: binary.LittleEndian.Uint64(request), Key: segment.Key(request[8:]), Body: request[itemHeaderBytes:end]}
		records, request = append(records, record), request[end:]
	}
	return records, nil
}

// newStoreHandler returns a handler that writes a blob again even if it is present, which is what makes its raised stamp durable.
// buildBlob returns the blob of an item, in memory of its own.
func (s *Store) newStoreHandler(buildBlob func(ctx context.Context, item []byte) ([]byte, error)) transport.Handler {
	return func(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
		defer bufferpool.Put(request)
		records, err := decodeStoreRequest(request)
		if err != nil {
			return nil, err
		}
		for index := range records {
			record := &records[index]
			if record.Body, err = buildBlob(ctx, record.Body); err != nil {
				return nil, err
			}
			if ComputeDigest(record.Body) != Digest(record.Key) {
				return nil, fmt.Errorf("received blob does not match its digest %s", Digest(record.Key))
			}
			s.cache.Add(Digest(record.Key), record.Body)
		}
		return nil, s.records.Put(ctx, records...)
	}
}

func copyItem(_ context.Context, item []byte) ([]byte, error) { return bytes.Clone(item), nil }

func (s *Store) sendItems(ctx context.Context, voter uint64, method transport.Method, stamp uint64, items map[Digest][]byte) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentRequests)
	for _, parts := range encodeStoreRequests(stamp, items) {
		calls.Go(func() error {
			_, err := s.transport.Call(ctx, voter, method, parts...)
			return err
		})
	}
	return calls.Wait()
}
