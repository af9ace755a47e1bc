package client

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
)

// decisionStep is one round. The loss of a model is 1 + its first bias, relative to that of the initial model.
type decisionStep struct {
	// OfferChange is relative to the deployed loss, and TrainingChange to the offer's.
	OfferChange, TrainingChange       float32
	SaveFaults                        []saveFault
	IsWithdrawn, Restarts, LosesPower bool
}

// syncingStore makes the state that it loads durable, as a FileStore does.
type syncingStore struct{ faultyStore }

func (s *syncingStore) LoadState() (State, error) {
	s.durable = s.visible
	return s.visible, nil
}

func TestRoundNeverDeploysWorseModel(t *testing.T) {
	changes := rapid.SampledFrom([]float32{-0.05, -0.004, 0, 0.004, 0.007, 0.007, 0.5})
	stepGenerator := rapid.Custom(func(t *rapid.T) decisionStep {
		return decisionStep{
			changes.Draw(t, "offer"), changes.Draw(t, "training"),
			rapid.SliceOfN(rapid.SampledFrom([]saveFault{noSaveFault, failBeforeWrite, failAfterWrite, failBeforeSync}), 0, 3).
				Draw(t, "saveFaults"),
			rapid.IntRange(0, 9).Draw(t, "withdrawal") == 9, rapid.Bool().Draw(t, "restart"), rapid.Bool().Draw(t, "power"),
		}
	})
	rapid.Check(t, func(property *rapid.T) {
		steps := rapid.SliceOfN(stepGenerator, 5, 15).Draw(property, "steps")
		var err error
		runWithHarness(t, Options{Encoding: api.EncodingF32}, func(h *harness) { err = h.runDecisionSteps(steps) })
		require.NoError(property, err)
	})
}

func (h *harness) runDecisionSteps(steps []decisionStep) error {
	const bias = "output.bias"
	initialBias, store := h.cluster.reference.Parameters[bias][0], &syncingStore{}
	computeLoss := func(p Parameters) (float32, error) { return 1 + p[bias][0] - initialBias, nil }
	device := h.newClient(store)
	deployedLoss, lowestLoss := float32(1), float32(1)
	for index, step := range steps {
		offerLoss := deployedLoss * (1 + step.OfferChange)
		h.fake.AccessState(func(state *fakecluster.State) {
			state.Parameters = slices.Repeat([]float32{offerLoss - 1 + initialBias}, len(state.Parameters))
		})
		h.setFault("checkins", -1, func(w http.ResponseWriter, r *http.Request) error {
			w.Header().Set(api.HeaderEntry, fmt.Sprint(index+1))
			if step.IsWithdrawn && r.Header.Get(api.HeaderIncumbent) != "" {
				w.Header().Set(api.HeaderWithdrawn, api.HeaderTrue)
				lowestLoss = 1
			}
			return h.serve(w, r)
		})
		store.faults = step.SaveFaults
		round, err := device.RunRound(h.Context(), Trainer{
			ComputeGradient: func(reference Parameters) (Parameters, error) { return reference, nil },
			Train: func(p Parameters, _ json.RawMessage) (int, error) {
				p[bias][0] += offerLoss * step.TrainingChange
				return 1, nil
			},
			ComputeLoss: computeLoss,
			// The held-out data always prefers the fine-tuned model.
			Evaluate: func(p Parameters) (float32, error) { return -float32(math.Abs(float64(p[bias][0] - p[bias][1]))), nil },
		})
		if round == nil {
			return fmt.Errorf("round %d returned no model: %w", index, err)
		}
		deployedLoss, _ = computeLoss(round.Best)
		bound := lowestLoss
		if len(step.SaveFaults) == 0 {
			// A resent update can have changed the offer.
			offerLoss, _ = computeLoss(round.Assignment.Parameters)
			bound = min(bound, offerLoss)
		}
		if deployedLoss > bound*1.01001 {
			return fmt.Errorf("round %d deployed loss %v, expected at most 1%% above %v: %s", index, deployedLoss, bound, round.Reason)
		}
		if loss, _ := computeLoss(device.GetDeployedModel()); loss != deployedLoss {
			return fmt.Errorf("round %d returned loss %v, but GetDeployedModel has %v", index, deployedLoss, loss)
		}
		lowestLoss = min(lowestLoss, deployedLoss)
		if step.Restarts {
			if step.LosesPower {
				store.visible = store.durable
			}
			device = h.restartClient(device)
		}
	}
	return nil
}
