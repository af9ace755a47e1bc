package epoch

import (
	"context"
	"fmt"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// encodeSample uses the encoding that clients use by default.
func encodeSample(updateIndex int, signature []float32) *epochpb.Sample {
	var builder tensor.Builder
	builder.AddFloats(api.SignatureTensor, []int{len(signature)}, signature, tensor.SelectSignatureDType(tensor.I8, signature))
	return &epochpb.Sample{UpdateIndex: uint32(updateIndex), Signature: builder.Encode()}
}

func parseSignature(body []byte, size int) (tensor.Floats, error) {
	file, err := tensor.Parse(body)
	if err != nil {
		return tensor.Floats{}, err
	}
	return file.GetFloats(api.SignatureTensor, []int{size})
}

func decodeSignature(body []byte, size int) ([]float32, error) {
	signature, err := parseSignature(body, size)
	if err != nil {
		return nil, err
	}
	return signature.Decode(), nil
}

// fetchSamples asks one worker at a time. Raft's messages would queue behind simultaneous replies on the leader's link.
func (d *driver) fetchSamples(
	ctx context.Context, sealed *sealedEpoch, cut map[uint64]*updateSlice, timeout time.Duration,
) (samples []*epochpb.Sample, err error) {
	for worker, slice := range cut {
		var reply epochpb.GetSamplesReply
		request := &epochpb.GetSamplesRequest{Epoch: sealed.number, SliceDigest: slice.digest, DiscardCount: sealed.countDiscards()}
		if _, err := d.callPeers(ctx, methodGetSamples, []peerCall{{worker, request, &reply}}, d.suspectWorkers, timeout); err != nil {
			return nil, fmt.Errorf("fetch samples: %w", err)
		}
		samples = append(samples, reply.Samples...)
	}
	return samples, nil
}

func (r *Runner) handleGetSamples(ctx context.Context, _ uint64, request *epochpb.GetSamplesRequest) (*epochpb.GetSamplesReply, error) {
	sealed, slice, err := r.loadSliceSum(ctx, request.Epoch, request.DiscardCount, request.SliceDigest)
	if err != nil {
		return nil, err
	}
	r.storeSamples(sealed, slice.samples)
	return &epochpb.GetSamplesReply{Samples: slice.samples}, nil
}
