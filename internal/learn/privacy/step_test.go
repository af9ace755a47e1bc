package privacy

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// The mass is that of 50 clients under very little noise. Their optimum is 1 away from the parent's model,
// in a direction of low curvature, as the noise of their own data is. The sums cannot tell the two apart, so the group
// may reach that optimum. The loss on the devices' own data must stay below that of the parent's model.
func TestSmallDialectWithLittleNoiseStaysBetweenParentAndTrainingOptimum(t *testing.T) {
	const mass, clientRate = 900, 0.002
	step := Step{Mass: mass, MeanMass: mass, Model: []float32{0}, Velocity: []float32{0}, ParentModel: []float32{0}, FormerParentModel: []float32{0}}
	for range 120 {
		step.DeltaSum = []float32{mass * clientRate * (1 - step.Model[0])}
		require.True(t, step.UpdateModel(), "a window with the mass %v has not changed the model", mass)
		require.True(t, step.Model[0] > 0 && step.Model[0] < 1.05, "the group is %v from its parent, expected 0 to 1.05", step.Model[0])
	}
}
