package erasure

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func newAssembler() *Assembler {
	return &Assembler{IsExpected: func(id ID, data []byte) bool { return id == sha256.Sum256(data) }}
}

func encodeFragments(t rapid.TB, selected Code, data []byte) (fragments [][]byte) {
	e := Encoding{Code: selected, DataBytes: len(data), ID: sha256.Sum256(data)}
	shards, scratch, err := e.EncodeShards(data)
	require.NoError(t, err)
	for index, shard := range shards {
		fragments = append(fragments, append(e.AppendHeader(nil, index), shard...))
	}
	bufferpool.Put(scratch) // Later encodings get a buffer that is not zeroed.
	return fragments
}

func TestAnyDataShardCountOfFragmentsGivesThePayload(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dataShardCount := rapid.IntRange(1, MaxDataShards).Draw(t, "dataShardCount")
		selected := Code{DataShardCount: dataShardCount, ShardCount: dataShardCount + rapid.IntRange(1, 20).Draw(t, "parityShardCount")}
		data := storetest.GenerateBytes(1, rapid.IntRange(0, 20_000).Draw(t, "payloadBytes"))
		a := newAssembler()
		for count, encoded := range rapid.Permutation(encodeFragments(t, selected, data)).Draw(t, "order")[:dataShardCount] {
			// A repeated fragment must not count twice.
			if neededCount := a.AddFragments(slices.Concat(encoded, encoded)); neededCount != dataShardCount-count-1 {
				t.Fatalf("after %d fragments, %d more are needed", count+1, neededCount)
			}
		}
		if !bytes.Equal(a.Data, data) {
			t.Fatal("the decoded payload differs")
		}
	})
}

func TestWrongShardIsDetectedAndReplaced(t *testing.T) {
	data := storetest.GenerateBytes(1, 1000)
	fragments := encodeFragments(t, Code{DataShardCount: 2, ShardCount: 4}, data)
	fragments[0][HeaderBytes] ^= 1
	a := newAssembler()
	if a.AddFragments(slices.Concat(fragments[:2]...)) == 0 {
		t.Fatal("a payload with a wrong shard was accepted")
	}
	if a.AddFragments(slices.Concat(fragments[2:]...)) != 0 || !bytes.Equal(a.Data, data) {
		t.Fatal("the intact shards did not give the payload")
	}
}

// A library upgrade that changed the matrix would make stored fragments undecodable.
func TestParityBytesAreStable(t *testing.T) {
	fragments := encodeFragments(t, Code{DataShardCount: 5, ShardCount: 12}, storetest.GenerateBytes(1, 320))
	const expected = "040174bf62fccba14fc446e12dc5f382"
	if actual := hex.EncodeToString(fragments[11][HeaderBytes:][:16]); actual != expected {
		t.Fatalf("the last shard starts with %s, expected %s", actual, expected)
	}
}

func FuzzAddFragments(f *testing.F) {
	for _, selected := range []Code{{DataShardCount: 1, ShardCount: 3}, {DataShardCount: 3, ShardCount: 5}} {
		f.Add(slices.Concat(encodeFragments(f, selected, []byte("payload"))[2:]...))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		fragments, err := ParseFragments(message)
		var encoded []byte
		for _, f := range fragments {
			encoded = append(f.AppendHeader(encoded, f.ShardIndex), f.Encoded[HeaderBytes:]...)
		}
		if err == nil && !bytes.Equal(encoded, message) {
			t.Fatalf("message %x encodes back to %x", message, encoded)
		}
		a := newAssembler()
		if a.AddFragments(message) == 0 && !slices.ContainsFunc(fragments, func(f Fragment) bool { return f.ID == sha256.Sum256(a.Data) }) {
			t.Fatalf("data %x matches no fragment's ID", a.Data)
		}
	})
}
