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
// Tickets, model URLs and the stored state of clients are bound to the task's ID. So a named task gets a random one,
// which no other task with the same definition has. It keeps that ID only if it is restored under the same name.
func BindTask(record *ledgerpb.Task, name string) {
	switch definitionID := GetDefinitionID(record); name {
	case record.Name:
	case api.DefaultTaskName:
		record.Id, record.Name, record.DefinitionId = definitionID, "", ""
	default:
		id := make([]byte, hex.DecodedLen(len(definitionID)))
		rand.Read(id)
		record.Id, record.Name, record.DefinitionId = hex.EncodeToString(id), name, definitionID
	}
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
	if err == nil && record.Name != "" {
		parsed.ID = record.Id
	}
	return parsed, err
}
