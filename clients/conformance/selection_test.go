package conformance

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() {
	for name, check := range map[string]func(*staticHost){
		"candidates": checkCandidates, "device_rule": checkSelectionRule, "older_manifest": checkOlderManifest,
		"withdrawal": checkWithdrawal, "no_data": checkSelectionWithoutData, "invalid_files": checkInvalidFiles,
		"frozen_tensors": checkPublishedFrozenTensors, "other_language": checkOtherLanguage, "wrong_url": checkWrongURL,
		"other_directory": checkOtherDirectory, "damaged_state": checkDamagedSelection, "unpublished_locale": checkUnpublishedLocale,
		"local_statistics": checkSelectionWithLocalStatistics, "initial_loss": checkSelectionWithoutFiniteInitialLoss,
	} {
		suites["constant_model"].scenarios["selection_"+name] = func(_ *testing.T, d *device) { check(startStaticHost(d)) }
	}
}

// staticHost serves a published directory through the device's proxy, and never reaches a node. A model is one value, which
// is 0 in the initial one.
type staticHost struct {
	*device
	directory string
	manifest  api.Manifest
	// path is the last segment of the base URL. Every value serves directory.
	path string
}

func startStaticHost(d *device) *staticHost {
	h := &staticHost{device: d, directory: d.t.TempDir(), path: "published"}
	require.NoError(d.t, os.Mkdir(filepath.Join(h.directory, api.ModelDirectoryName), 0o700))
	h.manifest = api.Manifest{
		FormatVersion: api.ManifestFormatVersion, TaskID: "first", Initial: h.writeModel(0),
		Tensors: []api.TensorSchema{{Name: "w", DType: "F32", Shape: []int{1}, Trainable: true}},
		Groups:  []api.PublishedGroup{}, Successors: map[uint64]uint64{},
		Locales: map[string][]uint64{"": {}}, Withdrawals: []api.Withdrawal{},
	}
	files := http.FileServer(http.Dir(h.directory))
	d.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if request := fmt.Sprint(r.URL, r.Header); strings.Contains(request, "Authorization") || strings.Contains(request, "Acfl-") {
			d.t.Errorf("the request %s has a token or a header of the API", request)
		}
		path, _, _ := strings.Cut(r.URL.Path[1:], "/")
		http.StripPrefix("/"+path, files).ServeHTTP(w, r)
	})
	d.t.Cleanup(func() { d.requireMaxAttemptCount(kindCheckIn, 0) })
	return h
}

func (h *staticHost) getPath(file api.File) string {
	return filepath.Join(h.directory, api.ModelDirectoryName, file.GetName())
}

func (h *staticHost) writeFile(body []byte) api.File {
	file := api.DescribeFile(body)
	require.NoError(h.t, os.WriteFile(h.getPath(file), body, 0o600))
	return file
}

func (h *staticHost) writeModel(value float32) api.File {
	var builder tensor.Builder
	builder.AddFloats("w", []int{1}, []float32{value}, tensor.F32)
	return h.writeFile(builder.Encode())
}

// publishModels writes the next manifest. Group N has the Nth value, and the entry "eSEQUENCE". The locale "" lists all groups.
func (h *staticHost) publishModels(values ...float32) {
	h.manifest.Sequence++
	h.manifest.Groups, h.manifest.Locales[""] = []api.PublishedGroup{}, []uint64{}
	for index, value := range values {
		group := api.PublishedGroup{ID: uint64(index + 1), Entry: fmt.Sprint("e", h.manifest.Sequence), Model: h.writeModel(value)}
		h.manifest.Groups, h.manifest.Locales[""] = append(h.manifest.Groups, group), append(h.manifest.Locales[""], group.ID)
	}
	h.writeManifest(require.Value(json.Marshal(h.manifest)))
}

func (h *staticHost) writeManifest(body []byte) {
	require.NoError(h.t, os.WriteFile(filepath.Join(h.directory, api.ManifestFileName), body, 0o600))
}

func (h *staticHost) formatCommand(target string) string {
	return fmt.Sprintf("select %s/%s %s", h.URL, h.path, target)
}

// requireSelection selects the model that is nearest to target. expected is "SOURCE GROUP VALUE CALL_COUNT".
func (h *staticHost) requireSelection(target, expected string) {
	h.t.Helper()
	h.requireReply(h.formatCommand(target), "selected "+expected+" 0")
}

// requireStoredModel restarts the driver. expected is "SOURCE GROUP VALUE".
func (h *staticHost) requireStoredModel(expected string) {
	h.t.Helper()
	h.killDriver()
	count := len(h.listAttempts(kindDownload))
	h.requireReply("selected", "selected "+expected+" 0 0")
	h.requireMaxAttemptCount(kindDownload, count)
}

func checkCandidates(h *staticHost) {
	h.requireReply("selected", "selected none")
	h.publishModels()
	h.requireSelection("6", "initial 0 0.00 0")
	// The locale de-CH falls back to "de". Only the first four of its groups are tried.
	h.manifest.Locales["de"], h.manifest.Locales["d"] = []uint64{2, 3, 5, 4, 6}, []uint64{6}
	h.publishModels(1, 2, 3, 4, 5, 6)
	h.requireSelection("6", "served 5 5.00 5")
	h.requireStoredModel("incumbent 5 5.00")
	h.requireSelection("6", "incumbent 5 5.00 0")
	require.True(h.t, h.countDownloads(".safetensors") == 5, "the client has downloaded a file twice, or one of another locale")

	// The successor of its own group is a candidate although the locale lacks it.
	h.manifest.Locales, h.manifest.Successors[5] = map[string][]uint64{"de-ch": {2}, "de": {}}, 6
	h.publishModels(3, 2, 4, 5, 6, 5.5)
	h.requireSelection("6", "served 6 5.50 3")
	require.True(h.t, h.listAttempts(kindDownload)[0].Header.Get("Cache-Control") == "no-cache", "a cache may answer for the manifest")
}

// checkOtherLanguage requires that the first groups of other locales fill the slots that the locale leaves unused.
func checkOtherLanguage(h *staticHost) {
	h.manifest.Locales["de"] = []uint64{2, 5}
	h.publishModels(1, 2, 3, 4, 0.5)
	h.requireSelection("NaN", "served 2 2.00 1")
	h.requireSelection("4", "served 3 3.00 5")
	// Of those, only the device's own group has its later models tried.
	h.killDriver()
	h.publishModels(4, 2, 3.5, 4, 0.5)
	h.requireSelection("4", "served 3 3.50 3")
	h.publishModels(4.25, 2, 3.5, 4, 0.5)
	h.requireSelection("4", "incumbent 3 3.50 0")
	// A group that takes a slot later is tried then.
	h.manifest.Locales["de"] = []uint64{2}
	h.publishModels(4.25, 2, 3.5, 4, 0.5)
	h.requireSelection("4", "served 4 4.00 3")
	// One that loses its slot and regains it is not.
	for _, ids := range [][]uint64{{2, 6, 7, 8}, {2}} {
		h.manifest.Locales["de"] = ids
		h.publishModels(4.5, 2+float32(len(ids))/8, 3.75, 4, 0.5, 1, 1, 1)
		h.requireSelection("4", fmt.Sprint("incumbent 4 4.00 ", 2+len(ids)))
	}
}

// checkWrongURL requires that a status that would not change fails at once, and names the URL.
func checkWrongURL(h *staticHost) {
	h.publishModels(1)
	h.requireError(fmt.Sprintf("select %s/published/absent 1", h.URL), "/published/absent/manifest.json")
	h.requireMaxAttemptCount(kindDownload, 1)
	for _, status := range []int{http.StatusForbidden, http.StatusNotFound, http.StatusGone} {
		h.injectPersistentFault(kindDownload, sendText(status, "<Error/>"))
		h.requireError(h.formatCommand("1"), fmt.Sprint(status))
		h.requireMaxAttemptCount(kindDownload, 1)
	}
}

func checkSelectionRule(h *staticHost) {
	h.publishModels(-1)
	h.requireSelection("100", "initial 0 0.00 2")
	h.publishModels(50)
	h.requireSelection("100", "served 1 50.00 2")
	// A loss that is 0.8% higher is tolerated only from the device's own group, and only once.
	h.publishModels(50, 49.625)
	h.requireSelection("100", "incumbent 1 50.00 3")
	h.publishModels(49.6)
	h.requireSelection("100", "served 1 49.60 3")
	h.killDriver()
	h.publishModels(49.2)
	h.requireSelection("100", "incumbent 1 49.60 3")
	// The device's data has changed.
	h.publishModels(49)
	h.requireSelection("0", "initial 0 0.00 3")
	h.requireStoredModel("initial 0 0.00")
}

func checkOlderManifest(h *staticHost) {
	h.publishModels(2)
	older := require.Value(json.Marshal(h.manifest))
	h.publishModels(1)
	h.requireSelection("2", "served 1 1.00 2")
	h.killDriver()
	h.writeManifest(older)
	h.requireSelection("2", "incumbent 1 1.00 0")
	// No model of an earlier task is a candidate.
	h.manifest.TaskID = "second"
	h.publishModels(0.5)
	h.requireSelection("2", "served 1 0.50 2")
	// A cache can still hold that task's manifest.
	h.killDriver()
	h.writeManifest(older)
	h.requireSelection("2", "incumbent 1 0.50 0")
}

// checkOtherDirectory changes the base URL, first to a mirror that lags, and then to another task with a lower sequence.
func checkOtherDirectory(h *staticHost) {
	h.manifest.Sequence = 100
	h.publishModels(1)
	h.requireSelection("2", "served 1 1.00 2")
	h.path, h.manifest.Sequence = "mirror", 50
	h.publishModels(2)
	h.requireSelection("2", "incumbent 1 1.00 0")
	h.path, h.manifest.TaskID = "second", "second"
	h.publishModels(0.5)
	h.requireSelection("2", "served 1 0.50 2")
	h.requireStoredModel("incumbent 1 0.50")
}

// checkDamagedSelection raises the stored sequence by one bit, and requires that a withdrawal still takes effect.
func checkDamagedSelection(h *staticHost) {
	h.manifest.Sequence = 1234566
	h.publishModels(2)
	h.requireSelection("2", "served 1 2.00 2")
	h.killDriver()
	damagedCount := 0
	require.NoError(h.t, filepath.WalkDir(h.stateDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content := string(require.Value(os.ReadFile(path)))
		damagedCount += strings.Count(content, "1234567")
		return os.WriteFile(path, []byte(strings.ReplaceAll(content, "1234567", "3234567")), 0o600)
	}))
	require.True(h.t, damagedCount > 0, "no file has the sequence")
	h.manifest.Withdrawals = []api.Withdrawal{{After: "e", Last: h.manifest.Groups[0].Entry}}
	h.publishModels(1)
	h.requireSelection("2", "served 1 1.00 2")
}

func checkWithdrawal(h *staticHost) {
	h.publishModels(2)
	h.requireSelection("2", "served 1 2.00 2")
	h.manifest.Withdrawals = []api.Withdrawal{{After: "e1", Last: "e2"}}
	h.publishModels(1)
	h.requireSelection("2", "incumbent 1 2.00 3")
	// The withdrawal outlasts a failed download.
	h.manifest.Withdrawals[0] = api.Withdrawal{After: "e0", Last: "e1"}
	h.publishModels(1)
	require.NoError(h.t, os.Remove(h.getPath(h.manifest.Groups[0].Model)))
	h.requireError(h.formatCommand("2"), "404")
	h.requireStoredModel("initial 0 0.00")
	h.writeModel(1)
	h.requireSelection("2", "served 1 1.00 2")
}

// checkSelectionWithoutData requires that the unchecked model is checked once the device has data.
func checkSelectionWithoutData(h *staticHost) {
	h.publishModels(3)
	h.requireSelection("NaN", "served 1 3.00 1")
	h.requireSelection("NaN", "incumbent 1 3.00 2")
	h.requireSelection("1", "initial 0 0.00 2")
	require.True(h.t, h.countDownloads(".safetensors") == 2, "the client has downloaded its incumbent again")
}

// checkUnpublishedLocale requires that only a device with data takes another language's model.
func checkUnpublishedLocale(h *staticHost) {
	h.manifest.Locales["de"] = []uint64{2}
	h.publishModels(1, 2)
	h.requireSelection("NaN", "served 2 2.00 1")
	// Its group has split, and the child is unpublished.
	h.manifest.UnpublishedLocales = []string{"de"}
	h.publishModels(1, 3)
	h.requireSelection("NaN", "incumbent 2 2.00 2")
	h.manifest.Locales["de"] = []uint64{}
	h.publishModels(1, 3)
	h.requireSelection("NaN", "initial 0 0.00 2")
	h.requireStoredModel("initial 0 0.00")
	h.requireSelection("NaN", "initial 0 0.00 1")
	h.requireSelection("1", "served 1 1.00 3")
}

// checkSelectionWithLocalStatistics requires that a device without data has only a model that it has evaluated.
func checkSelectionWithLocalStatistics(h *staticHost) {
	// The publisher of release 0.4.0 did not set the field.
	h.publishModels(1)
	h.requireSelection("NaN", "served 1 1.00 1")
	h.manifest.NeedsLocalStatistics = true
	h.publishModels(1)
	h.requireSelection("NaN", "initial 0 0.00 2")
	h.requireStoredModel("initial 0 0.00")
	h.requireSelection("1", "served 1 1.00 2")
	h.publishModels(2)
	for range 2 {
		h.requireSelection("NaN", "incumbent 1 1.00 2")
	}
	h.requireSelection("2", "served 1 2.00 3")
}

// checkSelectionWithoutFiniteInitialLoss requires that such a device does not count as one without data.
func checkSelectionWithoutFiniteInitialLoss(h *staticHost) {
	h.publishModels(9, 2)
	// No model is worse than the initial one. The unchecked model's loss then shows that the device has data.
	h.requireSelection("2 Infinity", "served 1 9.00 1")
	h.requireSelection("2 Infinity", "served 2 2.00 3")
	for index, factor := range []string{"Infinity", "NaN"} {
		h.publishModels(float32(10+index), 2)
		h.requireSelection("2 "+factor, "incumbent 2 2.00 3")
	}
	// No model has a finite loss, which must not repeat the downloads.
	h.publishModels(12, 13)
	h.requireSelection("Infinity", "served 1 12.00 2")
	downloadCount := h.countDownloads(".safetensors")
	h.requireSelection("Infinity", "incumbent 1 12.00 2")
	require.True(h.t, h.countDownloads(".safetensors") == downloadCount, "the client has downloaded a model again")
}

func checkInvalidFiles(h *staticHost) {
	h.publishModels(1)
	h.requireSelection("2", "served 1 1.00 2")
	other := require.Value(os.ReadFile(h.getPath(h.writeModel(2.5))))
	h.publishModels(2)
	require.NoError(h.t, os.WriteFile(h.getPath(h.manifest.Groups[0].Model), other, 0o600))
	h.requireError(h.formatCommand("2"), "SHA-256")
	valid := string(require.Value(json.Marshal(h.manifest)))
	for expectedText, body := range map[string]string{
		"":               "<html>a captive portal</html>",
		"format_version": strings.Replace(valid, `"format_version":1`, `"format_version":2`, 1),
		"sha256":         strings.Replace(valid, h.manifest.Groups[0].Model.SHA256, "../manifest.json#", 1),
	} {
		h.writeManifest([]byte(body))
		h.requireError(h.formatCommand("2"), expectedText)
	}
	h.requireStoredModel("incumbent 1 1.00")

	// The files of earlier models do not accumulate.
	countFiles := func() (count int) {
		require.NoError(h.t, fs.WalkDir(os.DirFS(h.stateDirectory), ".", func(_ string, _ fs.DirEntry, err error) error {
			count++
			return err
		}))
		return count
	}
	fileCount := countFiles()
	h.publishModels(2, 3, 4)
	h.requireSelection("2", "served 1 2.00 5")
	h.requireStoredModel("incumbent 1 2.00")
	require.True(h.t, countFiles() <= fileCount, "the state has %d files, expected at most %d", countFiles(), fileCount)
}

func checkPublishedFrozenTensors(h *staticHost) {
	var builder tensor.Builder
	builder.AddBytes("vocabulary", []byte(frozenData))
	h.manifest.Frozen = new(h.writeFile(builder.Encode()))
	h.manifest.Tensors = append(h.manifest.Tensors,
		api.TensorSchema{Name: "vocabulary", DType: "U8", Shape: []int{len(frozenData)}},
		api.TensorSchema{Name: "base", DType: "U8", Shape: []int{len(baseData)}, SHA256: api.ComputeSHA256([]byte(baseData))})
	h.publishModels(1)
	h.shipTensor("base", newByteTensor(strings.ToUpper(baseData)))
	h.requireError(h.formatCommand("1"), "another base model")
	h.shipTensor("base", newByteTensor(baseData))
	byteSum := sumBytes(baseData + frozenData)
	h.requireReply(h.formatCommand("1"), fmt.Sprint("selected served 1 1.00 2 ", byteSum))
	h.requireReply("selected", fmt.Sprint("selected incumbent 1 1.00 0 ", byteSum))
	h.requireNoStoredCopy(baseData)
}
