package epoch

import (
	"bytes"
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/ledger"
	"github.com/acfl/acfl/internal/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/payload"
	"github.com/acfl/acfl/internal/review"
	"github.com/acfl/acfl/internal/tensor"
)

// ComputeBodyDigest returns the digest by which the ledger knows the body of an update.
func ComputeBodyDigest(body []byte) []byte {
	digest := xxh3.Hash128(body).Bytes()
	return digest[:]
}

// GetPayloadKey returns the key under which the body of update is stored.
func GetPayloadKey(update *ledgerpb.Update) payload.Key {
	return payload.Key{Stamp: update.Stamp, Attempt: [16]byte(update.Attempt)}
}

// seedSum accumulates the updates of one seed. A vector is nil until an update touches it.
type seedSum struct {
	tally           *ledgerpb.Tally
	model, centroid []float32
}

type seedSums map[uint64]*seedSum

func (s seedSums) getSum(seed uint64) *seedSum {
	if s[seed] == nil {
		s[seed] = &seedSum{tally: &ledgerpb.Tally{Group: seed}}
	}
	return s[seed]
}

// allocateVector returns *vector, after setting it to zeros if it was nil.
func allocateVector(vector *[]float32, length int) []float32 {
	if *vector == nil {
		*vector = make([]float32, length)
	}
	return *vector
}

// sliceSum is the result of one slice.
type sliceSum struct {
	seeds   seedSums
	samples []*epochpb.Sample
}

func (r *Runner) handleSumSlice(ctx context.Context, _ uint64, request *epochpb.SliceRequest) (*epochpb.SumSliceReply, error) {
	sealed, err := r.loadSealedEpoch(ctx, request.Epoch)
	if err != nil {
		return nil, err
	}
	if sealed.getSliceSum(request.Ingress) == nil {
		sum, err := r.sumSlice(ctx, sealed, sealed.slices[request.Ingress])
		if err != nil {
			return nil, fmt.Errorf("sum the updates of node %d: %w", request.Ingress, err)
		}
		sealed.mutex.Lock()
		sealed.sums[request.Ingress] = sum
		sealed.mutex.Unlock()
	}
	return &epochpb.SumSliceReply{}, nil
}

func (e *sealedEpoch) getSliceSum(ingress uint64) *sliceSum {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.sums[ingress]
}

func (r *Runner) sumSlice(ctx context.Context, sealed *sealedEpoch, updateIndexes []int) (*sliceSum, error) {
	keys := make([]payload.Key, len(updateIndexes))
	for keyIndex, updateIndex := range updateIndexes {
		keys[keyIndex] = GetPayloadKey(sealed.view.SealedUpdates[updateIndex])
	}
	sum := &sliceSum{seeds: seedSums{}}
	isSampled := review.SelectSamples(sealed.state.Pool, sealed.updates)
	view := r.Ledger.GetView()
	var corrupt []int
	missing, err := r.Payloads.Read(ctx, keys, view.Control.Voters, func(keyIndex int, body []byte) error {
		updateIndex := updateIndexes[keyIndex]
		if !bytes.Equal(ComputeBodyDigest(body), sealed.view.SealedUpdates[updateIndex].BodyDigest) {
			corrupt = append(corrupt, keyIndex)
			return nil
		}
		return sum.addUpdate(sealed, updateIndex, body, isSampled[updateIndex])
	})
	if err != nil {
		return nil, err
	}
	if len(missing)+len(corrupt) > 0 && !view.IsDiscardAllowed() {
		return nil, fmt.Errorf("%d payloads are missing and %d are corrupt", len(missing), len(corrupt))
	}
	for _, keyIndex := range append(missing, corrupt...) {
		sum.countUpdate(sealed, updateIndexes[keyIndex]).DiscardedCount++
	}
	return sum, nil
}

func (s *sliceSum) countUpdate(sealed *sealedEpoch, updateIndex int) *ledgerpb.Tally {
	record := sealed.view.SealedUpdates[updateIndex]
	tally := s.seeds.getSum(sealed.plan.Steps[updateIndex].Group).tally
	tally.Checksum += ledger.HashUpdate(record.Attempt, record.BodyDigest)
	return tally
}

func (s *sliceSum) addUpdate(sealed *sealedEpoch, updateIndex int, body []byte, isSampled bool) error {
	task, step := sealed.state.Task, sealed.plan.Steps[updateIndex]
	update, err := task.ParseUpdate(body)
	if err != nil {
		return fmt.Errorf("parse accepted update %d: %w", updateIndex, err)
	}
	update.AddTo(allocateVector(&s.seeds.getSum(step.Group).model, task.ParameterCount), step.Model)
	s.countUpdate(sealed, updateIndex).AppliedCount++
	if step.Winner != 0 {
		tensor.Axpy(step.Pull, update.Signature, allocateVector(&s.seeds.getSum(step.Winner).centroid, task.SignatureSize))
	}
	if step.Rival != 0 {
		tensor.Axpy(step.Push, update.Signature, allocateVector(&s.seeds.getSum(step.Rival).centroid, task.SignatureSize))
	}
	// The reviewer would drop further samples, and they could take the reply beyond the transport's limit.
	if isSampled && len(s.samples) < sealed.getSampleLimit() {
		s.samples = append(s.samples, encodeSample(updateIndex, update.Signature))
	}
	return nil
}

// loadSliceSum returns the result of a slice that this node has summed.
func (r *Runner) loadSliceSum(ctx context.Context, number, ingress uint64) (*sliceSum, error) {
	sealed, err := r.loadSealedEpoch(ctx, number)
	if err != nil {
		return nil, err
	}
	slice := sealed.getSliceSum(ingress)
	if slice == nil {
		return nil, fmt.Errorf("node %d has not summed the updates of node %d in epoch %d", r.NodeID, ingress, number)
	}
	return slice, nil
}

func (r *Runner) handleGetPartialSums(ctx context.Context, _ uint64, request *epochpb.GetPartialSumsRequest) (*epochpb.GetPartialSumsReply, error) {
	slice, err := r.loadSliceSum(ctx, request.Epoch, request.Ingress)
	if err != nil {
		return nil, err
	}
	reply := &epochpb.GetPartialSumsReply{}
	for _, seed := range request.Seeds {
		if sum := slice.seeds[seed]; sum != nil {
			reply.Sums = append(reply.Sums, &epochpb.PartialSum{
				Tally:    sum.tally,
				Model:    tensor.EncodeFloats(sum.model),
				Centroid: tensor.EncodeFloats(sum.centroid),
			})
		}
	}
	return reply, nil
}
