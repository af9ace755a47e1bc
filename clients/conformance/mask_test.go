package conformance

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() { suites["own_task"].scenarios["masked_tensor"] = checkMaskedTensor }

// checkMaskedTensor requires that the delta of a mask sets no scale of an upload, and that a constant mask costs no bytes.
func checkMaskedTensor(t *testing.T, d *device) {
	values := slices.Clone(d.cluster.task.InitialParameters)
	values[0] = -1e4
	d.encoding = api.EncodingI8
	d.createOwnTaskFrom(require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": values}, Options: api.TaskOptions{SignatureSize: 64},
	})))
	for index, step := range []string{"0.25", "0"} {
		d.requireReply("round "+step, fmt.Sprintf("round %d 0", index+1))
		uploads := d.listAttempts(kindUpload)
		delta, _ := require.Value(tensor.Parse(uploads[len(uploads)-1].body)).FindTensor("w")
		require.True(t, (delta.DType == tensor.F32) == (index == 0), "with the step %s the delta has the dtype %s", step, delta.DType)
	}
}
