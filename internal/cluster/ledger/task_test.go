package ledger

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

func buildImport(namespace uint32) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Import{Import: &ledgerpb.Import{
		Namespace: namespace,
		Clients:   []*ledgerpb.ClientEntry{{Key: []byte("a"), Client: &ledgerpb.Client{Sequence: 9}}},
		Events:    []*ledgerpb.Event{{Sequence: 1}},
	}}}
}

// beginImport returns the stamp of a new creation, which has imported its records.
func (h *harness) beginImport(namespace uint32) (stamp uint64) {
	h.expectApplied(buildAddRetention(namespace, false))
	h.expectApplied(buildImport(namespace))
	return h.GetView().FindRetention(namespace).Stamp
}

func buildCreateTask(namespace uint32) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_CreateTask{CreateTask: &ledgerpb.CreateTask{
		Generation: 1, Task: &ledgerpb.Task{Id: "task", Namespace: namespace}, Catalog: &ledgerpb.Catalog{},
	}}}
}

func (h *harness) expectImported(namespace uint32, isExpected bool) {
	h.Helper()
	for _, key := range [][]byte{buildKey(clientPrefix, namespace, []byte("a")), buildKey(eventPrefix, namespace, encodeUint64(1))} {
		if _, isStored := h.dumpStore()[string(key)]; isStored != isExpected {
			h.Fatalf("the presence of key %x is %v, expected %v", key, isStored, isExpected)
		}
	}
}

func TestImportOfAbortedRestoreIsInvisible(t *testing.T) {
	h := newEmptyHarness(t)
	h.beginImport(7)
	h.applyEncoded(newHarness(t).log[0])
	h.expectDecision(h.buildAccept("a", 1, "body", 1), Accepted)
	h.expectRejected(buildImport(7))
}

// The delayed commands of a restore can be applied after its abort.
func TestAbortDeletesAndClosesOnlyItsNamespace(t *testing.T) {
	h := newEmptyHarness(t)
	creations := map[uint32]*ledgerpb.Command{}
	for _, namespace := range []uint32{6, 7, 8} {
		creations[namespace] = buildCreateTask(namespace)
		creations[namespace].GetCreateTask().Stamp = h.beginImport(namespace)
	}
	h.expectApplied(buildDeleteRetention(7))
	h.expectRejected(buildImport(7))
	h.expectRejected(creations[7])
	for _, namespace := range []uint32{6, 7, 8} {
		h.expectImported(namespace, namespace != 7)
	}
	h.expectApplied(creations[8])
}

func TestCreateTaskKeepsOnlyItsNamespace(t *testing.T) {
	namespaces := []uint32{0, 6, 7, 8, math.MaxUint32}
	for _, created := range namespaces {
		h := newEmptyHarness(t)
		for _, namespace := range namespaces {
			h.beginImport(namespace)
		}
		h.expectApplied(buildCreateTask(created))
		h.expectApplied(buildDeleteRetention(created))
		for _, namespace := range namespaces {
			h.expectImported(namespace, namespace == created)
		}
	}
}
