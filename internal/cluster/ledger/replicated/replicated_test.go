package replicated

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/migration/replay"
	"github.com/acfl/acfl/internal/testutil/require"
)

type getterFunc func(key []byte) ([]byte, error)

func (get getterFunc) Get(key []byte) ([]byte, error) { return get(key) }

func TestObservationOfADiscardedStoreHasNoCount(t *testing.T) {
	machine, store := newStateMachine(&replay.Machine{}), kv.NewMemory()
	counters := ledger.Counters{Accepted: 7, Applied: 7}
	create := &ledgerpb.CreateTask{Task: &ledgerpb.Task{}, Catalog: &ledgerpb.Catalog{}, Counters: counters.Encode()}
	command, err := ledger.EncodeCommand(&ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: create}})
	require.NoError(t, err)
	_, err = machine.Apply(store, command)
	require.NoError(t, err)
	machine.Commit()

	expectCount := func(reader ledger.Getter, expected uint64) {
		t.Helper()
		if observation, err := machine.observeClient(ledger.DefaultTaskNumber, reader, []byte("a")); err != nil ||
			observation.AcceptedUpdateCount != expected {
			t.Errorf("observeClient returned %v and error %v, expected a count of %d", observation, err, expected)
		}
	}
	expectCount(store, 7)
	expectCount(getterFunc(func([]byte) ([]byte, error) { return nil, machine.Load(kv.NewMemory()) }), 0)
}
