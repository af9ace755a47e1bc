package backup

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

func skipLostWindows(state *ledgerpb.CreateTask, taskName string, now time.Time) (uint64, error) {
	catalog := proto.CloneOf(state.Catalog)
	removedUpdateCount, err := original_skipLostWindows(state, taskName, now)
	if isPlanted("restore keeps the unreleased sums") {
		state.Catalog = catalog
	}
	return removedUpdateCount, err
}
