package privacy

import "testing"

// The clients' optimum is 1 away from the parent's model, in a direction of low curvature, as the noise of their own data is.
func TestOnlyAGroupOfManyClientsFitsADirectionOfLowCurvature(t *testing.T) {
	const noiseWeight, clientRate = 0.03, 0.002
	for _, test := range []struct{ clientCount, minDistance, maxDistance float64 }{{50, 0, 0.3}, {2000, 0.9, 1.1}} {
		mass := test.clientCount / 2 / noiseWeight
		step := Step{
			Mass: mass, MeanMass: mass, NoiseWeight: noiseWeight,
			Model: []float32{0}, Velocity: []float32{0}, ParentModel: []float32{0}, FormerParentModel: []float32{0},
		}
		for range 120 {
			step.DeltaSum = []float32{float32(mass) * clientRate * (1 - step.Model[0])}
			step.UpdateModel()
		}
		if distance := float64(step.Model[0]); distance < test.minDistance || distance > test.maxDistance {
			t.Errorf("a group of %v clients is %v from its parent, expected %v to %v", test.clientCount, distance, test.minDistance, test.maxDistance)
		}
	}
}
