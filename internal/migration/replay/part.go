package replay

import (
	"bytes"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

func buildPartKey(index uint32) []byte {
	return append([]byte{partPrefix}, encodeUint64(uint64(index))...)
}

// applyParts applies the command that last completes. Commands share their keys, so abandoned ones do not accumulate.
func (l *Ledger) applyParts(store kv.Store, last *format4pb.Part) error {
	var encoded []byte
	for index := range last.Index {
		part := &format4pb.Part{}
		if err := readRecord(store, buildPartKey(index), part); err != nil {
			return err
		}
		if !bytes.Equal(part.CommandId, last.CommandId) {
			return nil // Another command has replaced the part.
		}
		encoded = append(encoded, part.Data...)
	}
	command, err := decodeCommand(append(encoded, last.Data...))
	if err == nil {
		err = deleteParts(store)
	}
	if err != nil {
		return err
	}
	return l.applyCommand(store, command)
}

// deleteParts writes nothing if there is no part, as before format4.
func deleteParts(store kv.Store) error {
	first, err := store.Get(buildPartKey(0))
	if first != nil {
		store.DeleteRange([]byte{partPrefix}, []byte{partPrefix + 1})
	}
	return err
}
