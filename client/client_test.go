package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
)

func assertNear(t *testing.T, actual, expected []float32, tolerance float64) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b float32) bool { return math.Abs(float64(a-b)) <= tolerance }) {
		t.Errorf("values = %v, expected %v within %v", actual, expected, tolerance)
	}
}

func TestSignatureMatchesVector(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		assertNear(h.T, h.newUpdate().Signature, readFloatVectors("signature.safetensors")[api.SignatureTensor], 1e-5)
	})
}

func TestTrainedModelArrivesInEveryEncoding(t *testing.T) {
	for encoding, tolerance := range map[api.Encoding]float64{"f32": 1e-6, "f16": 0.004, "bf16": 0.03, "i8": 0.04} {
		runWithHarness(t, Options{Encoding: encoding}, func(h *harness) {
			c, update := h.newClient(nil), h.newUpdate()
			assignment := h.checkIn(c)
			trained := assignment.Parameters.Clone()
			for name, delta := range update.Delta {
				tensor.Axpy(1, delta, trained[name])
			}
			update.Delta, update.Trained = nil, trained
			require.Value(c.Upload(h.Context(), assignment, update))
			served := h.checkIn(c)
			for name, expected := range trained {
				assertNear(h.T, served.Parameters[name], expected, tolerance)
			}
			if stepCount := served.Frozen["step_count"]; stepCount.DType != "I64" || stepCount.Data[0] != 7 {
				h.Errorf("frozen tensor = %+v", stepCount)
			}
			h.fake.AccessState(func(state *fakecluster.State) {
				if !strings.Contains(string(state.Uploads["user/1 é"].Body), `"`+strings.ToUpper(string(encoding))+`"`) {
					h.Errorf("the upload has no %s tensor", encoding)
				}
			})
		})
	}
}

func TestSignatureIsQuantizedUnlessOutliersSetItsScale(t *testing.T) {
	for name, test := range map[string]struct {
		encoding               api.Encoding
		firstValue, otherValue float32
		expected               tensor.DType
	}{
		"default": {"", 100, -1, tensor.I8},
		"sparse":  {"", 100, 0, tensor.I8},
		"zero":    {"", 0, 0, tensor.I8},
		"outlier": {"", -300, 1, tensor.F32},
		"f32":     {api.EncodingF32, 100, -1, tensor.F32},
	} {
		runWithHarness(t, Options{Encoding: test.encoding}, func(h *harness) {
			c, update := h.newClient(nil), h.newUpdate()
			update.Signature = slices.Repeat([]float32{test.otherValue}, len(update.Signature))
			update.Signature[0] = test.firstValue
			var dtypes []tensor.DType
			h.setFault("/clients/", -1, func(w http.ResponseWriter, r *http.Request) error {
				body := require.Value(io.ReadAll(r.Body))
				signature, _ := require.Value(tensor.Parse(body)).FindTensor(api.SignatureTensor)
				dtypes, r.Body = append(dtypes, signature.DType), io.NopCloser(bytes.NewReader(body))
				return h.serve(w, r)
			})
			require.Value(c.Upload(h.Context(), require.Value(c.CheckIn(h.Context(), update.Signature)), update))
			if !slices.Equal(dtypes, []tensor.DType{test.expected, test.expected}) {
				h.Errorf("%s: signature dtypes of the check-in and the upload = %v, expected %s", name, dtypes, test.expected)
			}
		})
	}
}

func TestClientsShareModelsAndSkipKnownDownloads(t *testing.T) {
	runWithHarness(t, Options{ShareModels: true}, func(h *harness) {
		c := h.newClient(nil)
		first, second, other := h.checkIn(c), h.checkIn(c), h.checkIn(h.newClient(nil))
		if first.Model != second.Model || first.Model != other.Model {
			h.Error("equal models are not shared")
		}
		if requests := h.findRequests("checkins"); requests[1].Header.Get(api.HeaderHave) == "" ||
			requests[2].Header.Get(api.HeaderHave) != "" {
			h.Error("expected Acfl-Have on the second check-in only")
		}
		update := Update{Trained: first.Parameters, Signature: h.newUpdate().Signature, ExampleCount: 1}
		if _, err := c.Upload(h.Context(), first, update); err == nil || !strings.Contains(err.Error(), "Clone") {
			h.Errorf("error = %v, expected a refusal of the shared parameters", err)
		}
	})
}

func TestCrashBeforeReceiptContributesOnce(t *testing.T) {
	for _, wasReceived := range []bool{true, false} {
		runWithHarness(t, Options{}, func(h *harness) {
			store := FileStore{filepath.Join(h.TempDir(), "new", "state.json")}
			c := h.newClient(store)
			assignment := h.checkIn(c)
			h.setFault("/updates/", -1, map[bool]fault{true: h.dropReply, false: resetConnection}[wasReceived])
			if _, err := c.Upload(h.Context(), assignment, h.newUpdate()); !errors.Is(err, ErrUploadPending) {
				h.Fatalf("error = %v, expected ErrUploadPending", err)
			}
			h.clearFault()
			other := h.newUpdate()
			other.Signature[0]++
			_, err := c.Upload(h.Context(), assignment, other)
			require.ErrorContains(h, err, "the outbox still holds upload 1")
			c = h.restartClient(c)
			if restarted := h.checkIn(c); restarted.LastSequence != 1 {
				h.Errorf("LastSequence = %d after the restart", restarted.LastSequence)
			}
			if receipt := require.Value(h.restartClient(c).Resume(h.Context())); receipt != nil {
				h.Errorf("the outbox still held %+v", receipt)
			}
			h.assertAppliedCount(1)
		})
	}
}

func TestReinstalledClientContinuesItsSequence(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		old := h.newClient(nil)
		require.Value(old.Upload(h.Context(), h.checkIn(old), h.newUpdate()))
		reinstalled := h.newClient(nil)
		assignment := h.checkIn(reinstalled)
		// The old installation's last upload arrives after the new one's check-in, and takes sequence 2.
		require.Value(old.Upload(h.Context(), h.checkIn(old), h.newUpdate()))
		update := h.newUpdate()
		update.Signature[0]++
		_, err := reinstalled.Upload(h.Context(), assignment, update)
		require.True(h, HasCode(err, api.CodeSequenceConflict) && !errors.Is(err, ErrUploadPending),
			"error = %v, expected a final conflict", err)
		if receipt := require.Value(reinstalled.Upload(h.Context(), h.checkIn(reinstalled), update)); receipt.Sequence != 3 ||
			receipt.Duplicate {
			h.Errorf("receipt = %+v, expected a new sequence 3", receipt)
		}
		h.assertAppliedCount(3)
	})
}

func TestOnlyDefiniteRefusalEmptiesOutbox(t *testing.T) {
	replyWithHTML := func(status int) fault {
		return func(w http.ResponseWriter, _ *http.Request) error { http.Error(w, "<html>", status); return nil }
	}
	for name, test := range map[string]struct {
		reply     fault
		isPending bool
	}{
		"superseded":       {replyWithProblem(api.CodeSequenceSuperseded, ""), false},
		"expired ticket":   {replyWithProblem(api.CodeTicketExpired, ""), false},
		"expired token":    {replyWithProblem(api.CodeUnauthenticated, ""), true},
		"truncated":        {replyWithProblem(api.CodeTruncatedBody, ""), true},
		"proxy error":      {replyWithHTML(http.StatusNotFound), true},
		"proxy size limit": {replyWithHTML(http.StatusRequestEntityTooLarge), false},
		"unknown outcome":  {replyWithProblem(api.CodeOutcomeUnknown, "1"), true},
		"captive portal":   {replyWithHTML(http.StatusOK), true},
		"unrelated reply":  {func(w http.ResponseWriter, _ *http.Request) error { return json.NewEncoder(w).Encode(struct{}{}) }, true},
	} {
		runWithHarness(t, Options{}, func(h *harness) {
			c := h.newClient(nil)
			assignment := h.checkIn(c)
			h.setFault("/updates/", -1, test.reply)
			if _, err := c.Upload(h.Context(), assignment, h.newUpdate()); err == nil ||
				errors.Is(err, ErrUploadPending) != test.isPending {
				h.Errorf("%s: error = %v, expected pending = %v", name, err, test.isPending)
			}
			if len(h.findRequests("/updates/2")) > 0 {
				h.Errorf("%s: the upload was renumbered", name)
			}
			h.clearFault()
			if receipt := require.Value(c.Resume(h.Context())); (receipt != nil) != test.isPending {
				h.Errorf("%s: Resume returned %+v", name, receipt)
			}
		})
	}
}

func TestInvalidUpdateIsRefusedBeforeItIsStored(t *testing.T) {
	for code, corrupt := range map[api.Code]func(*Update){
		api.CodeNaNValue:            func(u *Update) { u.Delta["output.bias"][3] = float32(math.NaN()) },
		api.CodeMissingTensor:       func(u *Update) { delete(u.Delta, "output.bias") },
		api.CodeUnknownTensor:       func(u *Update) { u.Delta["mask"] = make([]float32, 9) },
		api.CodeShapeMismatch:       func(u *Update) { u.Signature = u.Signature[1:] },
		api.CodeInvalidExampleCount: func(u *Update) { u.ExampleCount = 0 },
	} {
		runWithHarness(t, Options{}, func(h *harness) {
			c, update := h.newClient(nil), h.newUpdate()
			corrupt(&update)
			if _, err := c.Upload(h.Context(), h.checkIn(c), update); !HasCode(err, code) || len(h.findRequests("/updates/")) > 0 {
				h.Errorf("error = %v, expected a local %s", err, code)
			}
		})
	}
}

func TestVersionFloorSurvivesRestartAndRedirect(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := FileStore{filepath.Join(h.TempDir(), "state.json")}
		setVersion := func(version uint64) { h.fake.AccessState(func(state *fakecluster.State) { state.Version = version }) }
		setVersion(9)
		h.setFault("/groups/7/", -1, func(w http.ResponseWriter, r *http.Request) error {
			http.Redirect(w, r, "/v1/groups/1/model", http.StatusPermanentRedirect)
			return nil
		})
		c := h.newClient(store)
		if model := require.Value(c.GetGroupModel(h.Context(), 7)); model.Group != 1 || model.Version != 9 {
			h.Errorf("model of group %d at version %d, expected the successor's", model.Group, model.Version)
		}
		h.setFault("checkins", 1, func(w http.ResponseWriter, r *http.Request) error {
			setVersion(8)
			defer setVersion(10)
			return h.serve(w, r)
		})
		if version := h.checkIn(h.restartClient(c)).Version; version != 10 {
			h.Errorf("version = %d, expected the stale reply to be discarded", version)
		}
	})
}

func TestClientConfigFollowsSettingsVersion(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		h.fake.AccessState(func(state *fakecluster.State) { state.ClientConfig, state.SettingsVersion = []byte(`{"steps":3}`), 1 })
		h.clearFault()
		for range 2 {
			if config := string(h.checkIn(h.newClient(nil)).ClientConfig); config != `{"steps":3}` {
				h.Errorf("ClientConfig = %s", config)
			}
		}
		if count := len(h.findRequests("/v1/task")); count != 1 {
			h.Errorf("the task was downloaded %d times", count)
		}
	})
}

func TestClientSendsItsOwnToken(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		c := require.Value(h.cluster.NewClient("a", ClientOptions{Token: func(context.Context) (string, error) { return "secret", nil }}))
		assignment := require.Value(c.CheckIn(h.Context(), nil))
		if header := h.findRequests("checkins")[0].Header.Get("Authorization"); header != "Bearer secret" {
			h.Errorf("Authorization = %q", header)
		}
		if _, err := c.Upload(h.Context(), assignment, h.newUpdate()); err == nil {
			h.Error("a check-in without a signature permitted an upload")
		}
	})
}

func TestNewClientRefusesForeignAndCorruptState(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := FileStore{filepath.Join(h.TempDir(), "state.json")}
		for content, expected := range map[string]string{
			`{"format_version":1,"client_id":"b"}`: `belongs to client "b"`,
			`{"format_version":5}`:                 "format version 5", `{"format_`: "corrupt",
		} {
			require.NoError(h, os.WriteFile(store.Path, []byte(content), 0o600))
			if _, err := h.cluster.NewClient("a", ClientOptions{Store: store}); err == nil || !strings.Contains(err.Error(), expected) {
				h.Errorf("state %s: error = %v, expected %q", content, err, expected)
			}
		}
	})
}

func TestRunRoundKeepsBestModelAndReportsLosses(t *testing.T) {
	// The loss of a model is its scalar parameter.
	const scalar = "température"
	for expected, offsets := range map[ModelSource][2]float32{SourceServed: {1, 2}, SourceFineTuned: {-2, -1}, SourceLocal: {-1, -2}} {
		runWithHarness(t, Options{Encoding: api.EncodingF32}, func(h *harness) {
			local := h.cluster.GetReference().Parameters.Clone()
			servedLoss := local[scalar][0]
			local[scalar][0] += offsets[1]
			round := require.Value(h.newClient(nil).RunRound(h.Context(), Trainer{
				ComputeGradient: func(Parameters) (Parameters, error) { return h.newUpdate().Delta, nil },
				Train:           func(p Parameters, _ json.RawMessage) (int, error) { p[scalar][0] += offsets[0]; return 5, nil },
				Evaluate:        func(p Parameters) (float32, error) { return p[scalar][0], nil },
				LocalModel:      local,
			}))
			if round.BestSource != expected || round.Best[scalar][0] != servedLoss+min(0, offsets[0], offsets[1]) {
				h.Errorf("best model is %s with loss %v, expected %s", round.BestSource, round.Best[scalar], expected)
			}
			h.fake.AccessState(func(state *fakecluster.State) {
				metadata := require.Value(tensor.Parse(state.Uploads["user/1 é"].Body)).Metadata
				if metadata[api.MetadataServedLoss] != string(require.Value(json.Marshal(servedLoss))) ||
					metadata[api.MetadataLocalLoss] != string(require.Value(json.Marshal(local[scalar][0]))) {
					h.Errorf("metadata = %v", metadata)
				}
			})
		})
	}
}
