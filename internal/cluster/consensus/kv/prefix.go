package kv

import "slices"

// Prefix selects the part of a key space whose keys start with it. Its last byte is below 0xff.
// The empty Prefix selects the whole key space, at no cost.
type Prefix []byte

// GetRange returns the range [start, end) of the keys with a non-empty prefix.
func (p Prefix) GetRange() (start, end []byte) {
	end = slices.Clone(p)
	end[len(end)-1]++
	return p, end
}

// ExtendKey returns the full form of key.
func (p Prefix) ExtendKey(key []byte) []byte {
	if len(p) == 0 {
		return key
	}
	return slices.Concat(p, key)
}

// WrapReader returns the selected part of reader, with the prefix removed from its keys.
func (p Prefix) WrapReader(reader Reader) Reader {
	if len(p) == 0 {
		return reader
	}
	return prefixedReader{p, reader}
}

// WrapStore is WrapReader for a Store.
func (p Prefix) WrapStore(store Store) Store {
	if len(p) == 0 {
		return store
	}
	return prefixedStore{prefixedReader{p, store}, store}
}

type prefixedReader struct {
	prefix Prefix
	reader Reader
}

func (r prefixedReader) Get(key []byte) ([]byte, error) { return r.reader.Get(r.prefix.ExtendKey(key)) }

func (r prefixedReader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	_, upperBound := r.prefix.GetRange()
	if end != nil {
		upperBound = r.prefix.ExtendKey(end)
	}
	return r.reader.Scan(r.prefix.ExtendKey(start), upperBound, func(key, value []byte) bool { return visit(key[len(r.prefix):], value) })
}

type prefixedStore struct {
	prefixedReader
	store Store
}

func (s prefixedStore) Set(key, value []byte) { s.store.Set(s.prefix.ExtendKey(key), value) }

func (s prefixedStore) Delete(key []byte) { s.store.Delete(s.prefix.ExtendKey(key)) }

func (s prefixedStore) DeleteRange(start, end []byte) {
	s.store.DeleteRange(s.prefix.ExtendKey(start), s.prefix.ExtendKey(end))
}
