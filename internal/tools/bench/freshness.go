package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
)

// GroupFreshness holds the times from the receipts of one group's updates to the candidate that holds them.
type GroupFreshness struct {
	Lag Histogram `json:"lag"`
	// UnreleasedCount updates were still waiting when the load ended. Lag has their times so far.
	UnreleasedCount uint64 `json:"unreleased_count"`
}

// waitingUpdate is an acknowledged update that no candidate holds yet.
type waitingUpdate struct {
	receiptTime time.Time
	// group is the receipt's, which can be gone.
	group, epoch uint64
	// earlierCount is the group's applied count before epoch, and position the first higher one, or 0 until then.
	// A group applies all its accepted updates at once, and releases them in that order.
	earlierCount, position uint64
}

// pollGroups reads the groups once for each version, which is all that the freshness needs.
func (s *shard) pollGroups(ctx context.Context) (version uint64, _ error) {
	list, err := s.admin.ListGroups(ctx)
	if err != nil {
		return 0, err
	}
	for _, id := range s.recorder.recordGroups(list, time.Now()) {
		history, err := s.admin.GetGroupHistory(ctx, id)
		if err != nil {
			return 0, err
		}
		s.recorder.recordSuccessor(id, history.Successor.ID)
	}
	return list.Version, nil
}

// addWaitingUpdate requires r.mutex.
func (r *recorder) addWaitingUpdate(receipt api.Receipt, receiptTime time.Time) {
	update := waitingUpdate{receiptTime: receiptTime, group: receipt.Group, epoch: receipt.Epoch}
	if r.listedVersion < receipt.Epoch {
		update.earlierCount = r.listedGroups[receipt.Group].AppliedUpdateCount
	}
	r.waitingUpdates[receipt.Group] = append(r.waitingUpdates[receipt.Group], update)
}

// recordGroups ends the wait of the updates that list shows as released. It returns the groups that have waiting
// updates and are not in list.
func (r *recorder) recordGroups(list api.GroupList, now time.Time) (missingIDs []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.countHeadChanges(list, now)
	r.listedVersion, r.listedGroups = list.Version, map[uint64]api.Group{}
	for _, group := range list.Groups {
		r.listedGroups[group.ID] = group
	}
	for id, updates := range r.waitingUpdates {
		group, isLive := r.listedGroups[id]
		if !isLive {
			missingIDs = append(missingIDs, id)
			continue
		}
		for index := range updates {
			if update := &updates[index]; list.Version < update.epoch {
				update.earlierCount = group.AppliedUpdateCount
			} else if update.position == 0 && group.AppliedUpdateCount > update.earlierCount {
				update.position = group.AppliedUpdateCount
			}
		}
		r.waitingUpdates[id] = slices.DeleteFunc(updates, func(update waitingUpdate) bool {
			isReleased := update.position != 0 && update.position+group.UnreleasedUpdateCount <= group.AppliedUpdateCount
			if isReleased {
				r.measurements.getFreshness(update.group).Lag.recordDuration(now.Sub(update.receiptTime))
			}
			return isReleased
		})
	}
	return missingIDs
}

// countHeadChanges requires r.mutex. The models that a run encodes and downloads anew depend on that count.
func (r *recorder) countHeadChanges(list api.GroupList, now time.Time) {
	config := r.measurements.Config
	if seconds := now.Sub(r.startTime).Seconds() - float64(config.WarmUpSeconds); seconds < 0 || seconds > float64(config.DurationSeconds) {
		return
	}
	for _, group := range list.Groups {
		if previous, isKnown := r.listedGroups[group.ID]; isKnown && group.ReleasedVersion > previous.ReleasedVersion {
			r.measurements.HeadChangeCount++
		}
	}
}

// recordSuccessor moves the waiting updates of id behind those of successor. That is 0 if id is newer than the list.
func (r *recorder) recordSuccessor(id, successor uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if successor == 0 {
		return
	}
	for _, update := range r.waitingUpdates[id] {
		update.earlierCount, update.position = 0, 0
		r.waitingUpdates[successor] = append(r.waitingUpdates[successor], update)
	}
	delete(r.waitingUpdates, id)
}

// recordUnreleased ends the measurement of the freshness.
func (r *recorder) recordUnreleased(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, updates := range r.waitingUpdates {
		for _, update := range updates {
			freshness := r.measurements.getFreshness(update.group)
			freshness.Lag.recordDuration(now.Sub(update.receiptTime))
			freshness.UnreleasedCount++
		}
	}
	clear(r.waitingUpdates)
}

func (m *Measurements) getFreshness(group uint64) *GroupFreshness {
	if m.Freshness == nil {
		m.Freshness = map[uint64]*GroupFreshness{}
	}
	if m.Freshness[group] == nil {
		m.Freshness[group] = &GroupFreshness{}
	}
	return m.Freshness[group]
}

func (f *GroupFreshness) addFreshness(other *GroupFreshness) {
	f.Lag.addHistogram(other.Lag)
	f.UnreleasedCount += other.UnreleasedCount
}

// FreshnessSummary describes the times from a receipt to the group's candidate, in seconds.
// With unreleased updates, they are lower bounds.
type FreshnessSummary struct {
	Group           uint64  `json:"group,omitempty"`
	UpdateCount     int64   `json:"update_count"`
	UnreleasedCount uint64  `json:"unreleased_count"`
	P50             float64 `json:"p50_s"`
	P99             float64 `json:"p99_s"`
	Max             float64 `json:"max_s"`
}

// FreshnessReport covers the updates that were due after the warm-up.
type FreshnessReport struct {
	FreshnessSummary
	// Groups are in descending order of P99, so the first is the worst.
	Groups []FreshnessSummary `json:"groups"`
}

func (f *GroupFreshness) computeSummary(group uint64) FreshnessSummary {
	getSeconds := func(percentile float64) float64 { return f.Lag.getMilliseconds(percentile) / 1000 }
	return FreshnessSummary{group, f.Lag.countValues(), f.UnreleasedCount, getSeconds(50), getSeconds(99), getSeconds(100)}
}

func (m *Measurements) computeFreshnessReport() FreshnessReport {
	var total GroupFreshness
	groups := []FreshnessSummary{}
	for id, freshness := range m.Freshness {
		total.addFreshness(freshness)
		groups = append(groups, freshness.computeSummary(id))
	}
	slices.SortFunc(groups, func(a, b FreshnessSummary) int {
		return cmp.Or(cmp.Compare(b.P99, a.P99), cmp.Compare(a.Group, b.Group))
	})
	return FreshnessReport{total.computeSummary(0), groups}
}
