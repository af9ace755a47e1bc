package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/storage/blob"
)

// maxDefinitionPartBytes makes each part one chunk.
const maxDefinitionPartBytes = blob.ChunkBytes

// AddTask adds the blobs of the non-empty definition, which it does not copy, and returns the task's record.
func (b *Batch) AddTask(id string, definition []byte) *ledgerpb.Task {
	var digests [][]byte
	for part := range slices.Chunk(definition, maxDefinitionPartBytes) {
		digests = append(digests, b.Add(part))
	}
	return &ledgerpb.Task{Id: id, Definition: digests[0], FurtherDefinitionParts: digests[1:]}
}

// GetDefinitionID returns the ID that task.Parse derives from the definition of record.
func GetDefinitionID(record *ledgerpb.Task) string { return cmp.Or(record.DefinitionId, record.Id) }

// BindTask makes record, which is new or from a backup, that of the task called name.
//
// A task keeps its ID only if it is restored under the same name.
func BindTask(record *ledgerpb.Task, name string) {
	switch name {
	case cmp.Or(record.Name, api.DefaultTaskName):
	case api.DefaultTaskName:
		record.Id, record.Name, record.DefinitionId = GetDefinitionID(record), "", ""
	default:
		AssignRandomID(record)
		record.Name = name
	}
}

// AssignRandomID gives record an ID that no other task with the same definition has.
// Tickets, model URLs and the stored state of clients, with its highest version, are bound to that ID.
func AssignRandomID(record *ledgerpb.Task) {
	record.DefinitionId = GetDefinitionID(record)
	id := make([]byte, hex.DecodedLen(len(record.DefinitionId)))
	rand.Read(id)
	record.Id = hex.EncodeToString(id)
}

func listDefinitionParts(record *ledgerpb.Task) [][]byte {
	return append([][]byte{record.GetDefinition()}, record.GetFurtherDefinitionParts()...)
}

// ReadTask returns the definition of the task that record describes.
func (s *Store) ReadTask(ctx context.Context, record *ledgerpb.Task) (*task.Task, error) {
	digests := listDefinitionParts(record)
	var definition []byte
	for index, digest := range digests {
		part, err := s.ReadBlob(ctx, digest)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			definition = make([]byte, 0, len(digests)*len(part))
		}
		definition = append(definition, part...)
	}
	parsed, err := task.Parse(definition)
	if err == nil && record.DefinitionId != "" {
		parsed.ID = record.Id
	}
	return parsed, err
}
