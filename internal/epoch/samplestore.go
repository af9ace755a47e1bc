package epoch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/review"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/sample/samplepb"
)

const (
	// sampleSaveInterval bounds the samples that a power loss discards, and the time for which a running
	// node stores the signature of an erased client.
	sampleSaveInterval = time.Minute
	// restoreInterval is the delay before the nodes that failed are asked again.
	restoreInterval = time.Second
	restoreTimeout  = 15 * time.Second
)

// storeSamples keeps a worker's copy of the samples that it sends to the leader.
func (r *Runner) storeSamples(sealed *sealedEpoch, samples []*epochpb.Sample) {
	records, now := make([]*samplepb.Record, len(samples)), catalog.ConvertToSeconds(sealed.view.GetSealedTaskTime())
	for index, sample := range samples {
		update := sealed.updates[sample.UpdateIndex]
		records[index] = &samplepb.Record{
			Client: slices.Clone(update.Client[:]), Signature: sample.Signature, Group: update.Group, SeenAt: now, Epoch: sealed.number,
		}
		if update.Balance == grouping.BalanceOne {
			records[index].ArrivedAt = now
		}
	}
	r.Samples.AddRecords(records, review.MinSampleBytes/max(len(sealed.view.Control.Voters), 1))
}

// MaintainSamples removes the erased and the absent clients from the stored samples and saves them, periodically and when ctx ends.
// The ledger records each erasure, so a node that was down or partitioned at the time carries it out too.
func (r *Runner) MaintainSamples(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = syncutil.Sleep(ctx, sampleSaveInterval)
		state := r.Catalog.GetLoaded()
		if state == nil {
			continue
		}
		for _, record := range r.Samples.ListRecords() {
			if client, err := r.findSampledClient(state, record); client == nil && err == nil {
				r.Samples.RemoveClient(record.Client)
			}
		}
		if err := r.Samples.Save(); err != nil {
			r.Logger.Warn("cannot save the reviewer's samples", "error", err)
		}
	}
}

// findSampledClient returns nil if the client was erased after the record's update, or has been absent for so long that
// its group may have retired.
func (r *Runner) findSampledClient(state *catalog.State, record *samplepb.Record) (*ledgerpb.Client, error) {
	client, err := state.View.ReadClient(r.Ledger.Replica, record.Client)
	// An erasure clears Index until the next update, and ErasedEpoch outlasts that.
	isErased := client.Index == 0 || client.ErasedEpoch != 0 && record.Epoch <= client.ErasedEpoch
	if err != nil || isErased || state.GetTaskTime()-record.SeenAt > state.Settings.Grouping.RetireAfterSeconds {
		return nil, err
	}
	return client, nil
}

func (r *Runner) handleListStoredSamples(context.Context, uint64, *emptypb.Empty) (*samplepb.RecordList, error) {
	return &samplepb.RecordList{Records: r.Samples.ListRecords()}, nil
}

func (r *Runner) fetchStoredSamples(ctx context.Context, node uint64) ([]*samplepb.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	var reply samplepb.RecordList
	err := transport.CallProto(ctx, r.Transport, node, methodListStoredSamples, &emptypb.Empty{}, &reply)
	return reply.Records, err
}

// restoreSamples gives a new leader's reviewer the stored samples of every voter, as each becomes reachable.
func (d *driver) restoreSamples(ctx context.Context) {
	fetchRecords := func(node uint64) (_ []*samplepb.Record, isFinal bool) {
		records, err := d.fetchStoredSamples(ctx, node)
		return records, err == nil || !slices.Contains(d.Ledger.GetView().Control.Voters, node)
	}
	collectRecords(ctx, d.Ledger.GetView().Control.Voters, fetchRecords, func(records []*samplepb.Record) error {
		err := d.observeRecords(ctx, records)
		if err != nil && ctx.Err() == nil {
			d.Logger.Warn("cannot restore the reviewer's samples", "error", err)
		}
		return err
	})
}

// collectRecords repeats fetchRecords for each node until its result is final, and observeRecords until it has accepted each record.
func collectRecords(
	ctx context.Context, nodes []uint64, fetchRecords func(node uint64) (_ []*samplepb.Record, isFinal bool), observeRecords func([]*samplepb.Record) error,
) {
	pending := slices.Clone(nodes)
	var records []*samplepb.Record
	for {
		pending = slices.DeleteFunc(pending, func(node uint64) bool {
			fetched, isFinal := fetchRecords(node)
			records = append(records, fetched...)
			return isFinal
		})
		if observeRecords(records) == nil {
			records = nil
		}
		if len(pending) == 0 && len(records) == 0 || !syncutil.Sleep(ctx, restoreInterval) {
			return
		}
	}
}

// observeRecords fails only before it has observed a record, or if ctx has ended.
func (d *driver) observeRecords(ctx context.Context, records []*samplepb.Record) error {
	if len(records) == 0 {
		return nil
	}
	state, err := d.Catalog.Load(ctx, d.Ledger.GetView())
	if err != nil {
		return err
	}
	slices.SortStableFunc(records, func(a, b *samplepb.Record) int { return cmp.Compare(a.SeenAt, b.SeenAt) })
	// The mutex orders each check of the ledger, and its Restore, before the Forget of a concurrent erasure.
	d.reviewer.mutex.Lock()
	defer d.reviewer.mutex.Unlock()
	for _, record := range records {
		if err := ctx.Err(); err != nil {
			return err
		}
		signature, err := decodeSignature(record.Signature, state.Task.SignatureSize)
		if err != nil {
			d.Logger.Warn("skipping an invalid stored sample", "error", err)
			continue
		}
		// A client whose record cannot be read may be erased.
		if client, _ := d.findSampledClient(state, record); client != nil {
			formerGroup := state.View.ResolveFormerGroup(client.FormerGroup)
			d.reviewer.reviewer.Restore(state.Pool, grouping.ClientKey(record.Client),
				formerGroup, signature, record.ArrivedAt, record.SeenAt)
		}
	}
	d.reviewer.hasRestoredSamples.Store(true)
	return nil
}
