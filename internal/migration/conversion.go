package migration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// conversion is the state of one task between the steps. The old fields are in format 4, and no step modifies them.
// The others start as their copies by field number, so a deleted field or a new one with a zero default needs no step.
type conversion struct {
	ctx        context.Context
	blobs      blobStore
	definition *task.Task
	layout     engine.Layout

	oldCatalog *format4pb.Catalog
	// didReleasesNeedSeveralClients is set if min_release_clients has always been above 1.
	didReleasesNeedSeveralClients bool
	// splits is keyed by the child.
	splits map[uint64]split

	task    *ledgerpb.Task
	catalog *ledgerpb.Catalog
	// settings is the JSON object of catalog.Settings, and replaces it after the last step.
	settings map[string]json.RawMessage
	// seeds has the order of catalog.Seeds.
	seeds []*seedConversion
}

// seedConversion is one seed of a conversion. After the last step, state and check are encoded into record.
type seedConversion struct {
	oldRecord *format4pb.Seed
	oldState  *format4pb.SeedState
	oldCheck  *format4pb.CheckState

	record *ledgerpb.Seed
	state  *grouping.SeedState
	check  *check.State
}

// readVector returns a copy of a vector's values, or nil for an empty digest. It fails with errLost if every copy is lost.
func (c *conversion) readVector(digest []byte) ([]float32, error) {
	if len(digest) == 0 {
		return nil, nil
	}
	return c.blobs.readVector(c.ctx, digest)
}

// addVector stores values durably, and returns their digest.
func (c *conversion) addVector(values []float32) ([]byte, error) {
	return c.blobs.writeVector(c.ctx, values)
}

// oldTask is a task of a data directory or of a backup.
type oldTask struct {
	formatVersion uint32
	record        *format4pb.Task
	catalog       *format4pb.Catalog
	// hasChangedMinReleaseClients is set if any event satisfies setsMinReleaseClients.
	hasChangedMinReleaseClients bool
	// hasErasedClient is set if any client satisfies wasErased.
	hasErasedClient bool
	// splits holds the results of addSplit for all events.
	splits map[uint64]split
}

// convertTask modifies old.catalog.
func convertTask(ctx context.Context, blobs blobStore, old oldTask) (*ledgerpb.Task, *ledgerpb.Catalog, error) {
	c := &conversion{ctx: ctx, blobs: blobs, oldCatalog: old.catalog, task: format4pb.Transcode[ledgerpb.Task](old.record)}
	c.didReleasesNeedSeveralClients = !old.hasChangedMinReleaseClients && decodeMinReleaseClients(old.catalog.Settings) != 1
	c.splits, c.task.MaxPersonalSampleVersion = old.splits, old.getMaxPersonalSampleVersion()
	var err error
	if c.definition, err = blobs.readDefinition(ctx, c.task); errors.Is(err, errLost) {
		// No release can load this task, which must not keep the others from running.
		return c.task, format4pb.Transcode[ledgerpb.Catalog](old.catalog), nil
	} else if err != nil {
		return nil, nil, err
	}
	c.layout = engine.GetLayout(c.definition)
	if err := c.copyRecords(); err != nil {
		return nil, nil, err
	}
	for _, convert := range steps {
		if err := convert(c); err != nil {
			return nil, nil, err
		}
	}
	for _, seed := range c.seeds {
		if seed.record.State = format4pb.Encode(seed.state); !seed.record.Spare {
			seed.record.Check = check.MarshalState(seed.check)
		}
	}
	c.catalog.Settings, err = json.Marshal(c.settings)
	return c.task, c.catalog, err
}

// copyRecords raises the old records to format 4, and sets the new ones to their copies.
func (c *conversion) copyRecords() error {
	for _, record := range c.oldCatalog.Seeds {
		seed := &seedConversion{oldRecord: record}
		if err := c.raiseSeed(seed); err != nil {
			return fmt.Errorf("convert seed %d: %w", record.Id, err)
		}
		seed.state, seed.check = format4pb.Transcode[grouping.SeedState](seed.oldState), format4pb.Transcode[check.State](seed.oldCheck)
		c.seeds = append(c.seeds, seed)
	}
	c.catalog = format4pb.Transcode[ledgerpb.Catalog](c.oldCatalog)
	for index, seed := range c.seeds {
		seed.record = c.catalog.Seeds[index]
	}
	return json.Unmarshal(c.catalog.Settings, &c.settings)
}
