package verify

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestLoadCanSendPackedUpdates(t *testing.T) {
	options := Options{
		Rate: 1, Duration: time.Minute, ParameterCount: 1024, SignatureSize: 1, Encoding: api.EncodingI8, RecoveryTimeout: time.Minute,
	}
	require.NoError(t, options.Validate())
	options.Encoding = api.EncodingPacked
	require.NoError(t, options.Validate())
}

func TestPackedUpdateHasPackedTensor(t *testing.T) {
	const parameterCount, mark = 2500, 1700
	w := newWorkload(Options{ParameterCount: parameterCount, SignatureSize: 4, Encoding: api.EncodingPacked})
	body := require.Value(tensor.Parse(bytes.Join(w.encodeUpdate(w.encodeSignature(&w.clients[0]), mark), nil)))
	for _, name := range []string{api.SignatureTensor, api.PackedPrefix + weightsTensor} {
		require.True(t, slices.ContainsFunc(body.Tensors, func(part tensor.Tensor) bool { return part.Name == name }),
			"the update lacks the tensor %s", name)
	}
}
