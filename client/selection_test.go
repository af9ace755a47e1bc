package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// fakeHost is a published directory in memory. Each model has one parameter, which is also its loss.
type fakeHost struct {
	manifest api.Manifest
	files    map[string][]byte
	// maxBodyBytes, unless it is 0, interrupts each model's transfer after that many bytes.
	maxBodyBytes  int64
	downloadCount int
	options       SelectOptions
}

func newFakeHost(stateDirectory string) *fakeHost {
	h := &fakeHost{files: map[string][]byte{}}
	h.options = SelectOptions{
		BaseURL: "https://cdn.test/keyboard/", StateDirectory: stateDirectory, Locale: "de_CH_1996", HTTPClient: &http.Client{Transport: h},
	}
	h.manifest = api.Manifest{
		FormatVersion: api.ManifestFormatVersion, TaskID: "task", Sequence: 1, Initial: h.addModel(10),
		Tensors: []api.TensorSchema{{Name: "loss", DType: "F32", Shape: []int{1}, Trainable: true}},
		Locales: map[string][]uint64{"": {9}, "de": {3}, "de-ch": {1, 2}},
	}
	return h
}

func (h *fakeHost) addModel(loss float32) api.File {
	var builder tensor.Builder
	builder.AddFloats("loss", []int{1}, []float32{loss}, tensor.F32)
	file := api.DescribeFile(builder.Encode())
	h.files[file.GetName()] = builder.Encode()
	return file
}

func (h *fakeHost) publishModel(id uint64, loss float32) {
	h.manifest.Sequence++
	if h.manifest.FindGroup(id) == nil {
		h.manifest.Groups = append(h.manifest.Groups, api.PublishedGroup{ID: id})
	}
	entry := fmt.Sprintf("%d.%04d", id, h.manifest.Sequence)
	*h.manifest.FindGroup(id) = api.PublishedGroup{ID: id, Version: h.manifest.Sequence, Entry: entry, Model: h.addModel(loss)}
}

func (h *fakeHost) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, name := httptest.NewRecorder(), path.Base(request.URL.Path)
	if request.URL.Path == "/keyboard/manifest.json" {
		err := json.NewEncoder(recorder).Encode(h.manifest)
		return recorder.Result(), err
	}
	if h.downloadCount++; h.files[name] == nil {
		http.NotFound(recorder, request)
		return recorder.Result(), nil
	}
	recorder.Header().Set("ETag", `"`+name+`"`)
	http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(h.files[name]))
	reply := recorder.Result()
	if h.maxBodyBytes > 0 && reply.ContentLength > h.maxBodyBytes {
		reply.Body = io.NopCloser(io.MultiReader(io.LimitReader(reply.Body, h.maxBodyBytes), iotest.ErrReader(errConnectionReset)))
	}
	return reply, nil
}

func getModelLoss(model *Model) (float64, error) { return float64(model.Parameters["loss"][0]), nil }

// requireSelection also checks the stored model, and the number of files that the call downloads.
func (h *fakeHost) requireSelection(t *testing.T, computeLoss LossFunc, source ModelSource, group uint64, downloadCount int) {
	t.Helper()
	h.downloadCount = 0
	selection := require.Value(SelectModel(t.Context(), h.options, computeLoss))
	if selection.Source != source || selection.Group != group || h.downloadCount != downloadCount {
		t.Fatalf("selected the %s model of group %d with %d downloads, expected the %s model of group %d with %d",
			selection.Source, selection.Group, h.downloadCount, source, group, downloadCount)
	}
	if stored := require.Value(LoadSelectedModel(h.options)); stored.Parameters["loss"][0] != selection.Parameters["loss"][0] {
		t.Fatalf("the stored model is %v, expected %v", stored.Parameters, selection.Parameters)
	}
}

func TestSelectModelFollowsTheManifest(t *testing.T) {
	h := newFakeHost(t.TempDir())
	if selection := require.Value(LoadSelectedModel(h.options)); selection != nil {
		t.Fatalf("an empty directory has the model %v", selection)
	}
	h.requireSelection(t, getModelLoss, SourceInitial, 0, 1)
	h.publishModel(1, 6)
	h.publishModel(2, 5)
	h.publishModel(3, 1)
	h.requireSelection(t, getModelLoss, SourceServed, 2, 2)
	h.requireSelection(t, func(*Model) (float64, error) { panic("no model is new") }, SourceIncumbent, 2, 0)

	h.publishModel(1, 5.01) // The tolerance applies only to the device's own group.
	h.requireSelection(t, getModelLoss, SourceIncumbent, 2, 1)
	h.publishModel(2, 5.02)
	h.requireSelection(t, getModelLoss, SourceServed, 2, 1)

	current := h.manifest.Sequence
	h.publishModel(1, 2)
	h.manifest.Sequence = current - 1
	h.requireSelection(t, getModelLoss, SourceIncumbent, 2, 0)

	h.manifest.Sequence, h.manifest.Successors = current+1, map[uint64]uint64{2: 3}
	h.requireSelection(t, getModelLoss, SourceServed, 3, 2)
	if entries := require.Value(os.ReadDir(h.options.StateDirectory)); len(entries) != 4 {
		t.Errorf("the state directory has %v, expected the state, its lock and two models", entries)
	}
	h.manifest.Sequence, h.manifest.TaskID, h.manifest.Groups = current+2, "other", nil
	h.requireSelection(t, getModelLoss, SourceInitial, 0, 0)
}

func TestSelectModelWithoutDataTakesTheFirstCandidateAndChecksItLater(t *testing.T) {
	h, computeNoLoss := newFakeHost(t.TempDir()), func(*Model) (float64, error) { return math.NaN(), nil }
	h.publishModel(1, 20)
	h.requireSelection(t, computeNoLoss, SourceServed, 1, 2)
	h.requireSelection(t, computeNoLoss, SourceIncumbent, 1, 0)
	h.requireSelection(t, getModelLoss, SourceInitial, 0, 0)
}

func TestWithdrawalOutlastsFailedDownload(t *testing.T) {
	h := newFakeHost(t.TempDir())
	h.publishModel(1, 2)
	h.requireSelection(t, getModelLoss, SourceServed, 1, 2)
	h.manifest.Withdrawals = []api.Withdrawal{{After: "1.0000", Last: h.manifest.Groups[0].Entry}}
	h.publishModel(1, 7)
	name := h.manifest.Groups[0].Model.GetName()
	body := h.files[name]
	for expected, content := range map[string][]byte{"404": nil, "SHA-256": make([]byte, len(body)), "exceeds": append(body, 0)} {
		h.files[name] = content
		_, err := SelectModel(t.Context(), h.options, getModelLoss)
		require.ErrorContains(t, err, expected)
		if stored := require.Value(LoadSelectedModel(h.options)); stored.Source != SourceInitial {
			t.Fatalf("the stored model is the %s one, expected the initial one", stored.Source)
		}
	}
	h.files[name], h.maxBodyBytes = body, int64(len(body)+2)/3
	h.requireSelection(t, getModelLoss, SourceServed, 1, 3)
}

func TestSelectModelReplacesDamagedFiles(t *testing.T) {
	h := newFakeHost(t.TempDir())
	h.publishModel(1, 2)
	h.requireSelection(t, getModelLoss, SourceServed, 1, 2)
	for _, name := range []string{selectionFileName, h.manifest.Groups[0].Model.GetName()} {
		require.NoError(t, os.WriteFile(filepath.Join(h.options.StateDirectory, name), []byte("{"), 0o600))
		h.requireSelection(t, getModelLoss, SourceServed, 1, 1)
	}
}

func TestSelectModelRefusesInvalidManifest(t *testing.T) {
	for expected, change := range map[string]func(*api.Manifest){
		"format_version is 2":  func(m *api.Manifest) { m.FormatVersion = 2 },
		"64 lowercase":         func(m *api.Manifest) { m.Initial.SHA256 = "../state" },
		`frozen tensor "base"`: func(m *api.Manifest) { m.Tensors = append(m.Tensors, api.TensorSchema{Name: "base"}) },
		`external tensor "base" is missing`: func(m *api.Manifest) {
			m.Tensors = append(m.Tensors, api.TensorSchema{Name: "base", SHA256: "00"})
		},
	} {
		h := newFakeHost(t.TempDir())
		change(&h.manifest)
		_, err := SelectModel(t.Context(), h.options, getModelLoss)
		require.ErrorContains(t, err, expected)
	}
}

func TestExternalTensorIsFoundUnderItsAlias(t *testing.T) {
	h, base := newFakeHost(t.TempDir()), newVector(1, 2)
	h.manifest.Tensors = append(h.manifest.Tensors, api.TensorSchema{
		Name: "embedding", DType: base.DType, Shape: base.Shape, Aliases: []string{"head", "output"}, SHA256: api.ComputeSHA256(base.Data),
	})
	h.options.ExternalTensors = map[string]Tensor{"head": base}
	if frozen := require.Value(SelectModel(t.Context(), h.options,
		getModelLoss)).Frozen; !bytes.Equal(frozen["embedding"].Data, base.Data) {
		t.Errorf("the frozen tensors are %v", frozen)
	}
}

func TestSelectedModelStaysWithinOnePercentOfEveryEarlierOne(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		h, lowestLoss := newFakeHost(t.TempDir()), 10.0
		for range 6 {
			h.publishModel(rapid.Uint64Range(1, 2).Draw(property, "group"), float32(rapid.IntRange(980, 1020).Draw(property, "loss"))/100)
			loss, _ := getModelLoss(require.Value(SelectModel(t.Context(), h.options, getModelLoss)).Model)
			if lowestLoss = min(lowestLoss, loss); loss > lowestLoss*api.MaxLossRatio*(1+1e-9) {
				property.Fatalf("the selected model has the loss %v, and an earlier one had %v", loss, lowestLoss)
			}
		}
	})
}

func TestSelectionWithoutChecksumOpensWhole(t *testing.T) {
	// Release 0.4.0 wrote this file.
	state := require.Value(selectionStore{"testdata/0.4.0"}.loadState())
	require.True(t, state.TaskID == "task" && state.Sequence == 2 && state.Incumbent.ID == 1 && len(state.Tried) > 0,
		"the state is %+v, expected group 1 at sequence 2", state)
}

func TestEveryBitFlipInSelectionIsDetected(t *testing.T) {
	store := selectionStore{t.TempDir()}
	require.NoError(t, store.saveState(selectionState{TaskID: "task", Sequence: 17, Tried: []string{"3"}}))
	require.True(t, require.Value(store.loadState()).Sequence == 17, "the stored sequence differs")
	path := filepath.Join(store.directory, selectionFileName)
	content := require.Value(os.ReadFile(path))
	for offset := range content {
		content[offset] ^= 2
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.True(t, require.Value(store.loadState()).TaskID == "", "a bit flip at offset %d was not detected", offset)
		content[offset] ^= 2
	}
}
