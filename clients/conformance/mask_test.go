package conformance

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["own_task"].scenarios["masked_tensor"] = checkMaskedTensor
	suites["own_task"].scenarios["decayed_mask"] = checkDecayedMask
}

// checkDecayedMask requires that the initial model defines the masks. Release 0.4.0 has moved them in the served ones.
func checkDecayedMask(t *testing.T, d *device) {
	values := slices.Clone(d.cluster.task.InitialParameters)
	values[0] = -1e4
	d.createOwnTaskFrom(require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": values}, Options: api.TaskOptions{SignatureSize: 64},
	})))
	values[0] = -900
	var served tensor.Builder
	served.AddFloats("w", []int{len(values)}, values, tensor.F32)
	d.injectPersistentFault(kindCheckIn, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		r.Header.Del(api.HeaderDecide)
		reply := recordReply(r, node)
		reply.Body = bytes.NewBuffer(served.Encode())
		reply.Header().Del("Content-Length")
		replayReply(reply)(w, r, node)
	})
	d.requireReply("round 0.25", "round 1 0")
	delta, _ := require.Value(tensor.Parse(d.listAttempts(kindUpload)[0].body)).FindTensor("w")
	require.True(t, delta.DType == tensor.F32, "the delta has the dtype %s, expected F32", delta.DType)
}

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
