package replay

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/testutil/require"
)

// transition is one command that the ledger of release 0.3.1 applied in its tests. Never regenerate the file.
type transition struct {
	// Records are the keys and values before the command.
	Records [][2][]byte
	Command []byte
	// StateDigest is computeStateDigest after the command.
	StateDigest []byte
}

func computeStateDigest(t *testing.T, store kv.Reader) []byte {
	digest := sha256.New()
	require.NoError(t, store.Scan(nil, nil, func(key, value []byte) bool {
		fmt.Fprintf(digest, "%x=%x\n", key, value)
		return true
	}))
	return digest.Sum(nil)
}

func TestReplayWritesTheBytesOfTheEarlierRelease(t *testing.T) {
	content := require.Value(os.ReadFile("testdata/transitions.json.gz"))
	var transitions []transition
	require.NoError(t, json.NewDecoder(require.Value(gzip.NewReader(bytes.NewReader(content)))).Decode(&transitions))
	require.True(t, len(transitions) > 0, "the file has no transition")
	for index, expected := range transitions {
		store, machine := kv.NewMemory(), &Machine{}
		for _, record := range expected.Records {
			store.Set(record[0], record[1])
		}
		require.NoError(t, machine.Load(store))
		require.Value(machine.Apply(store, expected.Command))
		if !bytes.Equal(computeStateDigest(t, store), expected.StateDigest) {
			t.Errorf("transition %d has another result; its command is %x", index, expected.Command)
		}
	}
}
