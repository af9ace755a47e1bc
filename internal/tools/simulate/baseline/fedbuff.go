package baseline

import (
	"context"
	"math"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/tools/simulate"
)

const fedBuffBufferSize = 10

// fedBuff trains one model. Each full buffer gives one step on the mean of its deltas, each weighted by
// 1 / sqrt(1 + the buffers applied since its base model).
type fedBuff struct {
	queue                    uploadQueue
	applyStep                func(meanDelta, parameters []float32)
	served, buffer           []float32
	bufferSize, appliedCount uint64
}

func newBufferedBackend(initial []float32, bufferSize uint64, applyStep func(meanDelta, parameters []float32)) *fedBuff {
	return &fedBuff{applyStep: applyStep, served: initial, buffer: make([]float32, len(initial)), bufferSize: bufferSize}
}

func newFedBuff(initial []float32, serverRate float32) *fedBuff {
	return newBufferedBackend(initial, fedBuffBufferSize, func(meanDelta, parameters []float32) {
		tensor.Axpy(serverRate, meanDelta, parameters)
	})
}

func (f *fedBuff) getVersion() uint64 { return f.appliedCount / f.bufferSize }

func (f *fedBuff) CheckIn(context.Context, simulate.CheckIn) (simulate.Assignment, error) {
	return simulate.Assignment{Group: 1, Parameters: f.served, Ticket: f.getVersion()}, nil
}

func (f *fedBuff) Upload(_ context.Context, upload simulate.Upload) error {
	f.queue.addUpload(upload)
	return nil
}

func (f *fedBuff) Flush(context.Context, float64) error {
	f.served = slices.Clone(f.served)
	for _, upload := range f.queue.takeUploads() {
		staleness := float64(f.getVersion() - upload.Ticket.(uint64))
		tensor.Axpy(float32(1/float64(f.bufferSize)/math.Sqrt(1+staleness)), upload.Delta, f.buffer)
		if f.appliedCount++; f.appliedCount%f.bufferSize == 0 {
			f.applyStep(f.buffer, f.served)
			clear(f.buffer)
		}
	}
	return nil
}

func (f *fedBuff) ListGroups(context.Context) (api.GroupList, error) {
	return api.GroupList{Version: f.getVersion(), Groups: []api.Group{{ID: 1, AppliedUpdateCount: f.appliedCount}}}, nil
}

func (f *fedBuff) ListEvents(context.Context) ([]api.Event, error) { return nil, nil }
