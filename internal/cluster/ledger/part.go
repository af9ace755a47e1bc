package ledger

import (
	"bytes"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// SplitCommand returns the parts of an encoded command, each with at most partBytes. Each must be applied before the next is proposed.
func SplitCommand(commandID, encoded []byte, partBytes int) (parts []*ledgerpb.Part) {
	for data := range slices.Chunk(encoded, partBytes) {
		parts = append(parts, &ledgerpb.Part{CommandId: commandID, Index: uint32(len(parts)), Data: data})
	}
	parts[len(parts)-1].Last = true
	return parts
}

func buildPartKey(index uint32) []byte {
	return append([]byte{partPrefix}, encodeUint64(uint64(index))...)
}

// applyParts applies the command that last completes. Commands share their keys, so abandoned ones do not accumulate.
func (l *Ledger) applyParts(store kv.Store, last *ledgerpb.Part) (Result, error) {
	var encoded []byte
	for index := range last.Index {
		part := &ledgerpb.Part{}
		if err := readRecord(store, buildPartKey(index), part); err != nil {
			return Result{}, err
		}
		if !bytes.Equal(part.CommandId, last.CommandId) {
			return Result{Rejection: newRejection("part %d of the command was replaced by another command", index)}, nil
		}
		encoded = append(encoded, part.Data...)
	}
	command, err := decodeCommand(append(encoded, last.Data...))
	if err == nil {
		err = deleteParts(store)
	}
	if err != nil {
		return Result{}, err
	}
	return l.applyCommand(store, command)
}

// deleteParts writes nothing if there is no part.
func deleteParts(store kv.Store) error {
	first, err := store.Get(buildPartKey(0))
	if first != nil {
		store.DeleteRange([]byte{partPrefix}, []byte{partPrefix + 1})
	}
	return err
}
