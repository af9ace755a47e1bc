package epoch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/review"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// seedSum accumulates the updates of one seed.
type seedSum struct {
	tally   *ledgerpb.Tally
	vectors engine.Sums
	// deferredUpdates are the indexes of the updates whose deltas are in neither vectors nor tally.
	deferredUpdates []int
	deferredBytes   int
}

// addDelta is the only way in which an update becomes applied.
func (s *seedSum) addDelta(sealed *sealedEpoch, updateIndex int, update *task.Update) {
	sealed.plan.AddDelta(s.vectors, updateIndex, update)
	s.countUpdate(sealed, updateIndex).AppliedCount++
}

func (s *seedSum) countUpdate(sealed *sealedEpoch, updateIndex int) *ledgerpb.Tally {
	record := sealed.view.SealedUpdates[updateIndex]
	s.tally.Checksum += ledger.HashUpdate(record.Attempt, record.BodyDigest)
	return s.tally
}

type seedSums map[uint64]*seedSum

func (s seedSums) getSum(seed uint64) *seedSum {
	if s[seed] == nil {
		s[seed] = &seedSum{tally: &ledgerpb.Tally{Group: seed}, vectors: engine.Sums{}}
	}
	return s[seed]
}

func (s seedSums) getVectors(seed uint64) engine.Sums { return s.getSum(seed).vectors }

// sliceSum is the result of one slice, or of a part of it.
type sliceSum struct {
	digest  uint64
	seeds   seedSums
	samples []*epochpb.Sample
}

// addPart takes over the vectors of part.
func (s *sliceSum) addPart(part *sliceSum) {
	s.samples = append(s.samples, part.samples...)
	for seed, added := range part.seeds {
		sum := s.seeds.getSum(seed)
		sum.addTally(added.tally)
		sum.deferredUpdates, sum.deferredBytes = append(sum.deferredUpdates, added.deferredUpdates...), sum.deferredBytes+added.deferredBytes
		for name, values := range added.vectors {
			if sum.vectors[name] == nil {
				sum.vectors[name] = values
			} else {
				tensor.Axpy(1, values, sum.vectors.AllocateVector(name, len(values))[:len(values)])
			}
		}
	}
}

func (s *seedSum) addTally(tally *ledgerpb.Tally) {
	s.tally.AppliedCount += tally.GetAppliedCount()
	s.tally.DiscardedCount += tally.GetDiscardedCount()
	s.tally.Checksum += tally.GetChecksum()
}

// listSummedGroups returns the groups whose deltas the worker of slice should sum at once, the largest first: those that it
// owns and rebuilds, and those whose payloads are no smaller than their sum. It reads the others' payloads again when their owner asks.
func (e *sealedEpoch) listSummedGroups(slice *updateSlice) []uint64 {
	bodyBytes := slice.bodyBytes
	groups := slices.SortedFunc(maps.Keys(bodyBytes), func(left, right uint64) int {
		return cmp.Or(bodyBytes[right]-bodyBytes[left], cmp.Compare(left, right))
	})
	return slices.DeleteFunc(groups, func(group uint64) bool {
		return bodyBytes[group] < e.sumBytes && !slice.isRebuiltByOwner[group]
	})
}

func (r *Runner) handleSumSlice(ctx context.Context, request *epochpb.SumSliceRequest) (*epochpb.SumSliceReply, error) {
	sealed, err := r.loadSealedEpoch(ctx, request.Epoch, request.DiscardCount)
	if err != nil {
		return nil, err
	}
	r.recordAssignment(sealed, request.Assignment)
	if slice := sealed.cutSlices(request.Assignment)[r.NodeID]; slice != nil && sealed.findSliceSum(slice.digest) == nil {
		sealed.setSliceSum(nil)
		sum, err := r.sumSlice(ctx, sealed, slice)
		// A cancelled attempt must not replace the sum of the next one.
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, fmt.Errorf("sum %d updates: %w", len(slice.updateIndexes), err)
		}
		sealed.setSliceSum(sum)
	}
	return &epochpb.SumSliceReply{}, nil
}

func (e *sealedEpoch) setSliceSum(sum *sliceSum) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sum = sum
}

func (e *sealedEpoch) findSliceSum(digest uint64) *sliceSum {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sum == nil || e.sum.digest != digest {
		return nil
	}
	return e.sum
}

// A slice is summed in parts of at least minPartBytes, and partsPerCore of them even out the work of the cores.
const (
	minPartBytes = 16 << 20
	partsPerCore = 3
)

func (r *Runner) sumSlice(ctx context.Context, sealed *sealedEpoch, slice *updateSlice) (*sliceSum, error) {
	sum, updateIndexes := &sliceSum{digest: slice.digest, seeds: seedSums{}}, slice.updateIndexes
	isSampled, summedGroups := sealed.selectSamples(updateIndexes), sealed.listSummedGroups(slice)
	summedGroups = summedGroups[:r.Memory.reserveSums(r, len(summedGroups), sealed.sumBytes)]
	// Consecutive updates of one group find its sum in the processor's cache. The busiest groups take longest, and are first.
	bodyBytes, totalBytes := slice.bodyBytes, 0
	updateIndexes = slices.SortedStableFunc(slices.Values(updateIndexes), func(left, right int) int {
		leftGroup, rightGroup := sealed.updates[left].Group, sealed.updates[right].Group
		return cmp.Or(bodyBytes[rightGroup]-bodyBytes[leftGroup], cmp.Compare(leftGroup, rightGroup))
	})
	for _, byteCount := range bodyBytes {
		totalBytes += byteCount
	}
	partCount := max(1, min(totalBytes/minPartBytes, partsPerCore*int(r.coreCount)))
	var mutex sync.Mutex
	var missing, corrupt []int
	parts, partContext := errgroup.WithContext(ctx)
	parts.SetLimit(int(r.coreCount))
	for partIndexes := range slices.Chunk(updateIndexes, len(updateIndexes)/partCount+1) {
		parts.Go(func() error {
			part := &sliceSum{seeds: seedSums{}}
			partMissing, partCorrupt, err := r.newUpdateReader(partContext, sealed)(partIndexes, func(updateIndex int, data []byte) error {
				defer r.recordWork(sealed, workUnit{kind: workSummedUpdate, id: uint64(updateIndex)})
				isSummed := slices.Contains(summedGroups, sealed.updates[updateIndex].Group)
				if !isSummed {
					r.Payloads.CachePayload(catalog.GetPayloadKey(sealed.view.SealedUpdates[updateIndex]), data)
				}
				return part.addUpdate(sealed, updateIndex, data, isSummed, isSampled[updateIndex])
			})
			mutex.Lock()
			defer mutex.Unlock()
			sum.addPart(part)
			missing, corrupt = append(missing, partMissing...), append(corrupt, partCorrupt...)
			return err
		})
	}
	err := parts.Wait()
	if err == nil && !sealed.isDiscardAllowed() {
		err = checkPayloads(missing, corrupt)
	}
	if err == nil && len(missing) > 0 {
		err = r.Payloads.ConfirmLoss(ctx, sealed.listPayloadKeys(missing), r.Ledger.GetView().Control.Voters)
	}
	if err != nil {
		return nil, err
	}
	for _, updateIndex := range append(missing, corrupt...) {
		sum.seeds.getSum(sealed.updates[updateIndex].Group).countUpdate(sealed, updateIndex).DiscardedCount++
	}
	return sum, nil
}

// selectSamples returns the set of those updateIndexes whose signatures go to the reviewer.
func (e *sealedEpoch) selectSamples(updateIndexes []int) map[int]bool {
	elapsedSeconds := catalog.ConvertToSeconds(e.view.Control.Sealed.ElapsedMilliseconds)
	isNeeded, isSampled := review.SelectSamples(e.updates, elapsedSeconds), map[int]bool{}
	for _, updateIndex := range updateIndexes {
		// Further samples could take the reply beyond the transport's limit.
		if isNeeded[updateIndex] && len(isSampled) < e.getSampleLimit() &&
			!slices.Contains(e.erasedClients, e.updates[updateIndex].Client) {
			isSampled[updateIndex] = true
		}
	}
	return isSampled
}

func (s *sliceSum) addUpdate(sealed *sealedEpoch, updateIndex int, data []byte, isSummed, isSampled bool) error {
	return sealed.visitUpdate(updateIndex, data, func(update *task.Update) {
		sum := s.seeds.getSum(sealed.updates[updateIndex].Group)
		if isSummed {
			sum.addDelta(sealed, updateIndex, update)
		} else {
			sum.deferredUpdates = append(sum.deferredUpdates, updateIndex)
			sum.deferredBytes += len(data)
		}
		sealed.plan.AddSignature(s.seeds.getVectors, updateIndex, update.Signature)
		if isSampled {
			s.samples = append(s.samples, encodeSample(updateIndex, update.Signature))
		}
	})
}

// needsSummation reports whether the payloads of the deferred updates are no smaller than their sum. s may be nil.
func (s *seedSum) needsSummation(sealed *sealedEpoch) bool {
	return s != nil && s.deferredBytes >= sealed.sumBytes
}

// encodePartialSum includes the deferred updates as payloads or as their sum, whichever is smaller. It does not modify s.
func (s *seedSum) encodePartialSum(sealed *sealedEpoch, readUpdates updateReader) (*epochpb.PartialSum, error) {
	total := &seedSum{tally: proto.CloneOf(s.tally), vectors: maps.Clone(s.vectors)}
	partial := &epochpb.PartialSum{Tally: total.tally, Vectors: map[string][]byte{}, Payloads: map[uint32][]byte{}}
	if len(s.deferredUpdates) > 0 {
		missing, corrupt, err := readUpdates(s.deferredUpdates, func(updateIndex int, data []byte) error {
			if !s.needsSummation(sealed) {
				partial.Payloads[uint32(updateIndex)] = data // The owner verifies it.
				return nil
			}
			return sealed.visitUpdate(updateIndex, data, func(update *task.Update) { total.addDelta(sealed, updateIndex, update) })
		})
		if err := cmp.Or(err, checkPayloads(missing, corrupt)); err != nil {
			return nil, err
		}
	}
	for name, values := range total.vectors {
		partial.Vectors[name] = tensor.AliasFloats(values)
	}
	return partial, nil
}

// loadSliceSum returns the result of a slice that this node has summed.
func (r *Runner) loadSliceSum(ctx context.Context, number, discardCount, digest uint64) (*sealedEpoch, *sliceSum, error) {
	sealed, err := r.loadSealedEpoch(ctx, number, discardCount)
	if err != nil {
		return nil, nil, err
	}
	slice := sealed.findSliceSum(digest)
	if slice == nil {
		return nil, nil, fmt.Errorf("node %d has not summed slice %x of epoch %d", r.NodeID, digest, number)
	}
	return sealed, slice, nil
}

func (r *Runner) handleGetPartialSums(
	ctx context.Context, _ uint64, request *epochpb.GetPartialSumsRequest,
) (*epochpb.GetPartialSumsReply, error) {
	sealed, slice, err := r.loadSliceSum(ctx, request.Epoch, request.DiscardCount, request.SliceDigest)
	if err != nil {
		return nil, err
	}
	// A reply that is ready, or only forwards payloads, does not wait behind a summation.
	if slices.ContainsFunc(request.Seeds, func(seed uint64) bool { return slice.seeds[seed].needsSummation(sealed) }) {
		if err := r.summing.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.summing.Release(1)
	}
	return slice.encodePartialSums(sealed, request, r.newUpdateReader(ctx, sealed))
}

func (s *sliceSum) encodePartialSums(
	sealed *sealedEpoch, request *epochpb.GetPartialSumsRequest, readUpdates updateReader,
) (*epochpb.GetPartialSumsReply, error) {
	reply := &epochpb.GetPartialSumsReply{}
	for _, seed := range request.Seeds {
		sum := s.seeds[seed]
		if sum == nil {
			continue
		}
		partial, err := sum.encodePartialSum(sealed, readUpdates)
		if errors.As(err, new(unreadablePayloadsError)) {
			// The next attempt sums the slice again, and discards these payloads if an operator has allowed it.
			sealed.setSliceSum(nil)
		}
		if err != nil {
			return nil, fmt.Errorf("sum the updates of group %d: %w", seed, err)
		}
		reply.Sums = append(reply.Sums, partial)
	}
	return reply, nil
}
