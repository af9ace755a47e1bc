// Package kv defines the ordered key-value interface between a replicated
// state machine and the storage engine that holds its state.
package kv

import (
	"bytes"
	"maps"
	"slices"
)

// Reader reads an ordered key space.
type Reader interface {
	// Get returns a copy of the value of key, or nil if key is absent. A
	// present key with an empty value gives an empty, non-nil slice.
	Get(key []byte) (value []byte, err error)
	// Scan visits the keys in [start, end) in ascending order until visit
	// returns false. A nil end means no upper bound. The slices are valid only
	// during the call to visit. Writes made by visit are not seen by this scan.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
}

// Store is a Reader whose reads see its earlier writes. A write does not
// retain its arguments.
type Store interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the keys in [start, end), at a cost that does not depend on their count.
	DeleteRange(start, end []byte)
}

// Memory is a Store for tests. It is not safe for concurrent use.
type Memory struct {
	values map[string][]byte
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	return &Memory{values: map[string][]byte{}}
}

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, error) {
	return bytes.Clone(m.values[string(key)]), nil
}

// Scan implements Reader.
func (m *Memory) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	type pair struct{ key, value []byte }
	var pairs []pair
	for key, value := range m.values {
		if key >= string(start) && (end == nil || key < string(end)) {
			pairs = append(pairs, pair{[]byte(key), value})
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return bytes.Compare(a.key, b.key) })
	for _, p := range pairs {
		if !visit(p.key, p.value) {
			break
		}
	}
	return nil
}

// Set implements Store.
func (m *Memory) Set(key, value []byte) {
	m.values[string(key)] = append([]byte{}, value...)
}

// Delete implements Store.
func (m *Memory) Delete(key []byte) {
	delete(m.values, string(key))
}

// DeleteRange implements Store.
func (m *Memory) DeleteRange(start, end []byte) {
	maps.DeleteFunc(m.values, func(key string, _ []byte) bool { return key >= string(start) && key < string(end) })
}
