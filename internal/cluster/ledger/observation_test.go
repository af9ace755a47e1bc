package ledger

import (
	"errors"
	"maps"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (h *harness) observeClient(client string) *ledgerpb.Observation {
	observation, err := h.GetView().ObserveClient(h.store, []byte(client))
	require.NoError(h, err)
	return observation
}

type failingGetter struct{}

func (failingGetter) Get([]byte) ([]byte, error) { return nil, errors.New("the store was read") }

func TestCurrentObservationNeedsNoRead(t *testing.T) {
	h := newHarness(t)
	receipt := h.expectDecision(h.buildAccept("known", 1, "body", 1), Accepted)
	for client, expected := range map[string]*ledgerpb.Client{"known": receipt, "unknown": {}} {
		accept := h.buildAccept(client, 2, "body", 1)
		accept.Observation = h.observeClient(client)
		encoded, err := proto.Marshal(accept)
		require.NoError(t, errors.Join(err, proto.Unmarshal(encoded, accept)))
		h.expectDecision(h.buildAccept("not "+client, 1, "body", 1), Accepted)
		if actual, err := h.findClient(failingGetter{}, accept); err != nil || !proto.Equal(actual, expected) {
			t.Errorf("client %q has record %v and error %v, expected %v", client, actual, err, expected)
		}
	}
}

// TestObservationsNeverChangeTheResult compares a ledger that gets observations of any age, and is reloaded
// at any point, with one that gets none.
func TestObservationsNeverChangeTheResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		observing, reading := newHarness(t), newHarness(t)
		clients := rapid.SampledFrom([]string{"a", "b"})
		observations := map[string]*ledgerpb.Observation{}
		t.Repeat(map[string]func(*rapid.T){
			"observe": func(t *rapid.T) {
				client := clients.Draw(t, "client")
				observations[client] = observing.observeClient(client)
			},
			"accept": func(t *rapid.T) {
				client := clients.Draw(t, "client")
				sequence := reading.observeClient(client).Client.Sequence + rapid.Uint64Range(0, 1).Draw(t, "increment")
				accept := reading.buildAccept(client, sequence, "body", 1)
				expected := reading.applyAccept(accept)
				accept.Observation = observations[client]
				// EncodeCommand would drop the receipt of the observation.
				result := require.Value(observing.Ledger.applyCommand(observing.store, proto.CloneOf(wrapAccepts(accept))))
				if actual := result.Verdicts[0]; actual.Decision != expected.Decision || !proto.Equal(actual.Client, expected.Client) {
					t.Fatalf("verdict is %v, expected %v", actual, expected)
				}
			},
			"change client": func(t *rapid.T) {
				action := ledgerpb.ChangeClient_Action(rapid.Int32Range(1, 3).Draw(t, "action"))
				command := wrapClientChange(string(rune(len(reading.log))), clients.Draw(t, "client"), action)
				observing.expectApplied(command)
				reading.expectApplied(command)
			},
			"reload": func(*rapid.T) { require.NoError(observing, observing.Load(observing.store)) },
		})
		if !maps.Equal(observing.dumpStore(), reading.dumpStore()) {
			t.Fatalf("the stores differ")
		}
	})
}

func TestObservationIsOutdatedByAnyLaterWrite(t *testing.T) {
	for _, isReloaded := range []bool{false, true} {
		for expected, write := range map[Decision]func(*harness){
			Duplicate: func(h *harness) { h.expectDecision(h.buildAccept("a", 2, "body", 1), Accepted) },
			Blocked:   func(h *harness) { h.expectApplied(wrapClientChange("1", "a", ledgerpb.ChangeClient_ACTION_BLOCK)) },
		} {
			h := newHarness(t)
			h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
			accept := h.buildAccept("a", 2, "body", 1)
			accept.Observation = h.observeClient("a")
			write(h)
			if isReloaded {
				require.NoError(t, h.Load(h.store))
			}
			h.expectDecision(accept, expected)
		}
	}
}
