package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// A group's history is a set of ring buffers of GroupSample records. Ring 0 has its last releases. Each further ring has
// the first epoch of each of its last sampling periods. A new record overwrites a slot, so publishing reads nothing.
const (
	historyRingLength = 64
	// maxEndedHistories is the number of merged or retired groups that keep their history.
	maxEndedHistories = 256
)

// samplingPeriodSeconds are in task time. The rings span 10 minutes, 2 hours, 32 hours, 16 days and 320 days.
var samplingPeriodSeconds = []uint64{10, 120, 1800, 6 * 3600, 5 * 24 * 3600}

func (v *View) buildHistoryPrefix(group uint64) []byte {
	return buildKey(historyPrefix, v.getNamespace(), encodeUint64(group))
}

func writeSample(store kv.Store, namespace uint32, sample *ledgerpb.GroupSample) {
	writeRecord(store, buildKey(historyPrefix, namespace, binary.BigEndian.AppendUint32(encodeUint64(sample.Group), sample.Slot)), sample)
}

// assignReleaseCounts sets the release count of each seed.
func (l *Ledger) assignReleaseCounts(publish *ledgerpb.Publish) {
	for _, seed := range publish.Seeds {
		seed.ReleaseCount = l.view.FindSeed(seed.Id).GetReleaseCount()
		if seed.ReleasedVersion == publish.Epoch {
			seed.ReleaseCount++
		}
	}
}

// recordHistory stores the samples of the catalog that was just installed. previous is the view before it.
func (l *Ledger) recordHistory(store kv.Store, previous *View, samples []*ledgerpb.GroupSample) {
	catalog := l.view.Catalog
	for _, sample := range samples {
		seed := l.view.FindSeed(sample.Group)
		sample.Version, sample.TaskTimeMilliseconds = catalog.Version, catalog.TaskTimeMilliseconds
		sample.AppliedUpdateCount, sample.ReleaseCount = seed.GetAppliedUpdateCount(), seed.GetReleaseCount()
		writeToRing := func(ring int, position uint64) {
			sample.Slot = uint32(ring*historyRingLength) + uint32(position%historyRingLength)
			writeSample(store, l.view.getNamespace(), sample)
		}
		if seed.GetReleasedVersion() == catalog.Version || l.view.Control.Task.GetReplacedVersion() == catalog.Version {
			writeToRing(0, sample.ReleaseCount)
		}
		for index, seconds := range samplingPeriodSeconds {
			if period := catalog.TaskTimeMilliseconds / 1000 / seconds; period != previous.Catalog.TaskTimeMilliseconds/1000/seconds {
				writeToRing(1+index, period)
			}
		}
	}
	countExpired := func(view *View) int { return max(0, len(view.endedGroups)-maxEndedHistories) }
	for _, group := range l.view.endedGroups[countExpired(previous):countExpired(&l.view)] {
		store.DeleteRange(l.view.buildHistoryPrefix(group), l.view.buildHistoryPrefix(group+1))
	}
}

// ReadHistory returns all samples of a group, and those of its last releases. Both are in order of version.
func (v *View) ReadHistory(reader kv.Reader, group uint64) (samples, releases []*ledgerpb.GroupSample, err error) {
	err = scanRecords(reader, v.buildHistoryPrefix(group), nil, func(_ []byte, sample *ledgerpb.GroupSample) bool {
		samples = append(samples, sample)
		return true
	})
	// The sort is stable and ring 0 is scanned first, so a release is the copy of its version that remains.
	slices.SortStableFunc(samples, func(left, right *ledgerpb.GroupSample) int { return cmp.Compare(left.Version, right.Version) })
	samples = slices.CompactFunc(samples, func(left, right *ledgerpb.GroupSample) bool { return left.Version == right.Version })
	releases = slices.DeleteFunc(slices.Clone(samples), func(sample *ledgerpb.GroupSample) bool { return sample.Slot >= historyRingLength })
	return samples, releases, err
}

// ScanSamples visits the samples of every group up to the view's version, until visit returns false.
func (v *View) ScanSamples(reader kv.Reader, visit func(*ledgerpb.GroupSample) bool) error {
	return scanRecords(reader, buildKey(historyPrefix, v.getNamespace(), nil), nil, func(_ []byte, sample *ledgerpb.GroupSample) bool {
		return sample.Version > v.Catalog.Version || visit(sample)
	})
}
