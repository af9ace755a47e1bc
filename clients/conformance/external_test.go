package conformance

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/onnxtest"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	suites["own_task"].scenarios["external_tensors"] = checkExternalTensors
	suites["own_task"].scenarios["replaced_base"] = checkReplacedBase
	suites["own_task"].scenarios["graph"] = checkGraph
}

const baseData = "the base that the app ships"

func newByteTensor(data string) client.Tensor {
	return client.Tensor{DType: "U8", Shape: []int{len(data)}, Data: []byte(data)}
}

func sumBytes(data string) (sum int) {
	for _, value := range []byte(data) {
		sum += int(value)
	}
	return sum
}

// shipTensor restarts the driver with one external tensor, and one that no task has.
func (d *device) shipTensor(name string, source client.Tensor) {
	var builder tensor.Builder
	builder.AddTensor(tensor.Tensor{Name: name, DType: tensor.DType(source.DType), Shape: source.Shape, Data: source.Data})
	builder.AddBytes("unused", []byte{1})
	path := filepath.Join(d.t.TempDir(), "base.safetensors")
	require.NoError(d.t, os.WriteFile(path, builder.Encode(), 0o600))
	d.killDriver()
	d.environment = []string{"EXTERNAL_TENSORS=" + path}
}

// replaceOwnTask gives spec the parameter "w".
func (d *device) replaceOwnTask(admin *client.Admin, spec client.TaskSpec) {
	spec.Parameters = client.Parameters{"w": {1, 2, 3}}
	require.NoError(d.t, admin.DeleteTask(d.t.Context(), d.taskName))
	require.Value(admin.CreateTask(d.t.Context(), require.Value(client.EncodeTask(spec))))
}

func (d *device) countDownloads(pathSuffix string) int {
	return len(slices.DeleteFunc(d.listAttempts(kindDownload), func(a attempt) bool { return !strings.HasSuffix(a.URL.Path, pathSuffix) }))
}

func (d *device) requireNoStoredCopy(data string) {
	d.t.Helper()
	require.NoError(d.t, filepath.WalkDir(d.stateDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && bytes.Contains(require.Value(os.ReadFile(path)), []byte(data)) {
			d.t.Errorf("%s holds a copy of the external tensor", path)
		}
		return err
	}))
}

// checkExternalTensors requires that a wrong base is refused before any check-in, also with a stored task.
func checkExternalTensors(_ *testing.T, d *device) {
	base := newByteTensor(baseData)
	d.replaceOwnTask(d.createOwnTask(), client.TaskSpec{
		Frozen: map[string]client.Tensor{"vocabulary": newByteTensor(frozenData)}, External: map[string]client.Tensor{"base": base},
	})
	for sequence := 1; sequence <= 2; sequence++ {
		d.clearAttempts()
		for expectedText, wrong := range map[string]client.Tensor{
			"another base model": newByteTensor(strings.ToUpper(baseData)),
			"is I8":              {DType: "I8", Shape: base.Shape, Data: base.Data},
			"expected U8 [27]":   {DType: "U8", Shape: []int{3, 9}, Data: base.Data},
		} {
			d.shipTensor("base", wrong)
			d.requireError("round", expectedText)
		}
		d.shipTensor("other", base)
		d.requireError("round", "is missing")
		d.requireMaxAttemptCount(kindCheckIn, 0)

		d.shipTensor("base", base)
		d.requireReply("round", fmt.Sprint("round ", sequence, " 0"))
		d.requireReply("frozen", fmt.Sprint("frozen ", sumBytes(baseData+frozenData)))
		d.requireNoStoredCopy(baseData)
	}
}

// checkReplacedBase updates the app and its task together, and then has nothing frozen to download.
func checkReplacedBase(t *testing.T, d *device) {
	admin := d.createOwnTask()
	for index, data := range []string{baseData, strings.ToUpper(baseData)} {
		d.replaceOwnTask(admin, client.TaskSpec{External: map[string]client.Tensor{"base": newByteTensor(data)}})
		d.shipTensor("base", newByteTensor(data))
		d.requireReply("round", fmt.Sprint("round ", index+1, " 0"))
		d.requireReply("frozen", fmt.Sprint("frozen ", sumBytes(data)))
	}
	if count := d.countDownloads("/frozen"); count > 0 {
		t.Errorf("the client made %d requests for frozen tensors, expected none", count)
	}
}

// checkGraph requires one intact download, and none for a client that does not ask.
func checkGraph(t *testing.T, d *device) {
	admin := d.createOwnTask()
	d.requireError("graph", "no graph")
	d.killDriver()
	graph := onnxtest.NewGraph(map[string][]int{"w": {3}}).Encode()
	d.replaceOwnTask(admin, client.TaskSpec{Graph: graph})
	d.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		reply := recordReply(r, node)
		if strings.HasSuffix(r.URL.Path, "/graph") && d.countDownloads("/graph") == 1 {
			reply.Body.Bytes()[0]++
		}
		replayReply(reply)(w, r, node)
	})
	d.requireReply("round", "round 1 0")
	require.True(t, d.countDownloads("/graph") == 0, "a round without a graph learner has downloaded the graph")
	for range 2 {
		d.requireReply("graph", fmt.Sprint("graph ", sumBytes(string(graph))))
		d.killDriver()
	}
	if count := d.countDownloads("/graph"); count != 2 {
		t.Errorf("the client made %d requests for the graph, expected 2", count)
	}
}
