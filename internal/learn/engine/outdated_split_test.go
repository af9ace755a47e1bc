package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/review"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The clients repeat their signatures, so no change of the sample makes a search due.
func TestSplitThatOperatorMergeOutdatesIsProposedAgain(t *testing.T) {
	const signatureSize = 256
	for name, second := range map[string]api.Operation{
		"into the neighbor": {Type: api.EventMerge, Group: 3, Successor: 4},
		"of the neighbor":   {Type: api.EventMerge, Group: 4, Successor: 3},
	} {
		t.Run(name, func(t *testing.T) {
			random, reviewer := rand.New(rand.NewPCG(1, 1)), review.New(1)
			var centroids [][]float32
			var samples []review.Sample
			for index, clientCount := range []int{50, 60, 40, 150} {
				centroids = append(centroids, tensor.DrawNormal(random, signatureSize, 1))
				for client := range clientCount {
					sample := review.Sample{Signature: tensor.DrawNormal(random, signatureSize, 0.3)}
					sample.Client, sample.ExampleCount = grouping.ClientKey{byte(index), byte(client)}, 100
					tensor.Axpy(1, centroids[index], sample.Signature)
					samples = append(samples, sample)
				}
			}
			c := newTestTask(t, Values{0}, centroids...)
			runReview := func() []grouping.Intent {
				for index := range samples {
					samples[index].Outcome = c.Pool.Compete(samples[index].Signature)
				}
				reviewer.Observe(samples, c.TaskTime)
				return reviewer.Review(c.Pool, c.TaskTime)
			}
			applyIntents := func(reviewed *grouping.Pool, intents []grouping.Intent) []Event {
				editor := NewEditor(c.State)
				events := require.Value(editor.ApplyIntents(t.Context(), reviewed, intents))
				c.State = editor.GetState()
				return events
			}
			applyIntents(c.Pool, runReview())
			c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
			reviewed, intents := c.Pool, runReview()
			require.True(t, slices.ContainsFunc(intents, func(intent grouping.Intent) bool { return intent.Type == api.EventSplit }), "the review proposes no split")
			c.applyOperation(second)
			require.True(t, len(applyIntents(reviewed, intents)) == 0, "the split was applied, expected the second merge to outdate it")

			var events []Event
			for range 4 {
				events = append(events, applyIntents(c.Pool, runReview())...)
			}
			require.True(t, len(events) == 2 && len(c.Groups) == 4 && c.Pool.Compete(centroids[0]).Group != c.Pool.Compete(centroids[1]).Group,
				"there are %d groups after %d events, expected 4 after one split for each merge", len(c.Groups), len(events))
		})
	}
}
