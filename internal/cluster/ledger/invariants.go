package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// checksInvariants is set by the build tag "invariants", by the race detector and by the tests of this package.
// It is off otherwise, since the checks load the whole ledger again at each Seal and Publish.
var checksInvariants bool

// runChecked calls change. With checksInvariants it then panics if a ledger violates an invariant.
func (s *Set) runChecked(store kv.Store, change func() error) error {
	if !checksInvariants {
		return change()
	}
	previous := map[uint64]*View{DefaultTaskNumber: s.defaultLedger.GetView()}
	for taskNumber, l := range s.named {
		previous[taskNumber] = l.GetView()
	}
	if err := change(); err != nil {
		return err
	}
	for taskNumber, view := range previous {
		l := s.GetLedger(taskNumber)
		if l == nil {
			continue
		}
		// A reload after each Accept would take quadratic time. The next Seal covers its writes.
		stored := l
		if l.view.Control != view.Control {
			stored = New()
			if err := stored.Load(GetKeyPrefix(taskNumber).WrapReader(store)); err != nil {
				return err
			}
		}
		if err := l.checkInvariants(view, stored); err != nil {
			panic(fmt.Sprintf("the ledger of task %d violates an invariant: %v", taskNumber, err))
		}
	}
	return nil
}

// checkInvariants takes the view before the last command, and the ledger that a restart would load, which may be l.
func (l *Ledger) checkInvariants(previous *View, stored *Ledger) error {
	v := &l.view
	// The other checks follow the lineage, and would not return from a cycle.
	if err := v.checkGroups(); err != nil {
		return err
	}
	err := errors.Join(v.checkControl(), v.checkUpdateCounts(), v.checkProgress(previous))
	if stored != l {
		err = errors.Join(err, v.checkUnpublishedUpdates(), l.checkCache(stored))
	}
	return err
}

func (v *View) checkGroups() error {
	var previousID uint64
	for _, seed := range v.Catalog.Seeds {
		if seed.Id <= previousID || seed.Id >= v.Catalog.NextSeedId || v.successors[seed.Id] != 0 {
			return fmt.Errorf("seed %d follows seed %d, with the next ID %d and the successor %d",
				seed.Id, previousID, v.Catalog.NextSeedId, v.successors[seed.Id])
		}
		previousID = seed.Id
	}
	// A group ends after those that it succeeds.
	leadsToGroup := map[uint64]bool{}
	for _, group := range slices.Backward(v.endedGroups) {
		successor := v.FindSeed(v.successors[group])
		if leadsToGroup[group] = leadsToGroup[v.successors[group]] || successor != nil && !successor.Spare; !leadsToGroup[group] {
			return fmt.Errorf("the successor %d of group %d leads to no live group", v.successors[group], group)
		}
	}
	return nil
}

func (v *View) checkControl() error {
	control, version := v.Control, v.Catalog.Version
	lacksCatalog := func(retention *ledgerpb.Retention) bool {
		return retention.Backup && !IsAwaitingCatalog(retention) && v.FindCatalog(retention.Version) == nil
	}
	compareEpochs := func(left, right *ledgerpb.Erasure) int { return cmp.Compare(left.Epoch, right.Epoch) }
	switch erasures := control.PendingErasures; {
	case control.Sealed != nil && control.Sealed.Epoch != version+1:
		return fmt.Errorf("epoch %d is sealed at version %d", control.Sealed.Epoch, version)
	case control.Sealed == nil && len(v.SealedUpdates)+len(v.SealedReports)+len(control.DeferredOperations) > 0:
		return errors.New("there are sealed updates, sealed reports or deferred operations without a sealed epoch")
	case control.Sealed == nil && control.FirstHeldEpoch != v.findFirstHeldEpoch(), v.hasUnsealedUpdate(v.GetAppliedEpoch()):
		return fmt.Errorf("the first held epoch is %d, expected %d", control.FirstHeldEpoch, v.findFirstHeldEpoch())
	case !slices.IsSortedFunc(erasures, compareEpochs), len(erasures) > 0 && erasures[len(erasures)-1].Epoch > v.GetOpenEpoch():
		return fmt.Errorf("the erasures %v are out of order, or follow the open epoch %d", erasures, v.GetOpenEpoch())
	case slices.ContainsFunc(control.Retentions, lacksCatalog):
		return fmt.Errorf("the catalog of one of the backups %v is not retained", control.Retentions)
	}
	return nil
}

func (v *View) checkUpdateCounts() error {
	storedCount := uint64(len(v.SealedUpdates))
	for _, batch := range v.UnsealedBatches {
		storedCount += uint64(len(batch.Updates))
	}
	if storedCount != v.CountUnpublishedUpdates() {
		return fmt.Errorf("%d updates are unpublished, but the counters are %+v", storedCount, v.Counters)
	}
	return nil
}

// checkUnpublishedUpdates verifies the rules of hold.go.
func (v *View) checkUnpublishedUpdates() error {
	for _, update := range v.SealedUpdates {
		if group := v.ResolveGroup(update.Group); group == nil || v.IsHeld(group.Id) {
			return fmt.Errorf("group %d of a sealed update is unknown or held", update.Group)
		}
	}
	isErased := map[string]bool{}
	for _, erasure := range v.ListSealedErasures() {
		isErased[string(erasure.Client)] = true
	}
	var previousEpoch uint64
	for _, batch := range v.UnsealedBatches {
		if batch.Epoch < previousEpoch || batch.Epoch > v.GetOpenEpoch() {
			return fmt.Errorf("a batch of epoch %d follows one of %d, with the open epoch %d", batch.Epoch, previousEpoch, v.GetOpenEpoch())
		}
		previousEpoch = batch.Epoch
		for _, update := range batch.Updates {
			switch group, isHeld := v.ResolveGroup(update.Group), batch.Epoch < v.GetOpenEpoch(); {
			case group == nil:
				return fmt.Errorf("group %d of an update of epoch %d is unknown", update.Group, batch.Epoch)
			case isHeld && group != v.ResolveGroup(batch.Updates[0].Group):
				return fmt.Errorf("a held batch of epoch %d has several groups", batch.Epoch)
			case isHeld && isErased[string(update.Client)]:
				return fmt.Errorf("the sealed epoch erases a client whose update of epoch %d is held", batch.Epoch)
			}
		}
	}
	return nil
}

// checkProgress verifies the numbers that the fences and the promises need never to fall.
func (v *View) checkProgress(previous *View) (err error) {
	if !previous.HasTask() {
		return nil
	}
	earlier := previous.listMonotonicValues()
	for name, value := range v.listMonotonicValues() {
		if value < earlier[name] {
			err = errors.Join(err, fmt.Errorf("the %s fell from %d to %d", name, earlier[name], value))
		}
	}
	return err
}

func (v *View) listMonotonicValues() map[string]uint64 {
	return map[string]uint64{
		"version": v.Catalog.Version, "open epoch": v.GetOpenEpoch(), "applied epoch": v.GetAppliedEpoch(),
		"task time": v.GetSealedTaskTime(), "next seed ID": v.Catalog.NextSeedId, "event count": v.Catalog.EventCount,
		"accepted count": v.Counters.Accepted, "applied count": v.Counters.Applied, "discarded count": v.Counters.Discarded,
		"generation": v.Control.Generation, "format version": uint64(v.Control.FormatVersion),
		"settled stamp": v.GetSettledStamp(), "minimum validated version": v.GetMinValidatedVersion(),
	}
}

// checkCache verifies that a replica which restarts continues like one which does not.
func (l *Ledger) checkCache(stored *Ledger) (err error) {
	cached, loaded := &l.view, &stored.view
	areEqualKeys := func(left, right [][]byte) bool { return slices.EqualFunc(left, right, slices.Equal) }
	for name, isEqual := range map[string]bool{
		"control record":   proto.Equal(cached.Control, loaded.Control),
		"catalog":          proto.Equal(cached.Catalog, loaded.Catalog),
		"counters":         cached.Counters == loaded.Counters,
		"former catalogs":  areEqualRecords(cached.FormerCatalogs, loaded.FormerCatalogs),
		"sealed updates":   areEqualRecords(cached.SealedUpdates, loaded.SealedUpdates),
		"unsealed batches": areEqualRecords(cached.UnsealedBatches, loaded.UnsealedBatches),
		"sealed reports":   areEqualRecords(cached.SealedReports, loaded.SealedReports),
		"batch keys":       areEqualKeys(l.sealedKeys, stored.sealedKeys) && areEqualKeys(l.openKeys, stored.openKeys),
		"lineage":          maps.Equal(cached.successors, loaded.successors) && maps.Equal(cached.shortIDs, loaded.shortIDs),
	} {
		if !isEqual {
			err = errors.Join(err, fmt.Errorf("the cache and the store differ in the %s", name))
		}
	}
	return err
}

func areEqualRecords[Record proto.Message](left, right []Record) bool {
	return slices.EqualFunc(left, right, func(a, b Record) bool { return proto.Equal(a, b) })
}
