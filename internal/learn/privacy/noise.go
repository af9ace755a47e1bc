package privacy

import "math/rand/v2"

// sampler draws from the discrete Gaussian distribution by the rejection method of Canonne, Kamath and Steinke
// (arXiv:2004.00010, section 5). It uses only uniform integers, so the distribution is exact. Floating-point noise has
// gaps in its support, through which the low bits of a noisy value can reveal the exact one.
type sampler struct{ random *rand.Rand }

// fraction is a probability.
type fraction struct{ numerator, denominator uint64 }

var one = fraction{1, 1}

func (s sampler) drawBernoulli(probability fraction) bool {
	return probability.numerator == probability.denominator || s.random.Uint64N(probability.denominator) < probability.numerator
}

// drawExponentialBernoulli returns true with probability exp(-left * right). Two factors avoid a product that could overflow.
func (s sampler) drawExponentialBernoulli(left, right fraction) bool {
	count := uint64(1)
	for s.drawBernoulli(left) && s.drawBernoulli(right) && s.drawBernoulli(fraction{1, count}) {
		count++
	}
	return count%2 == 1
}

// drawGeometric returns a magnitude with a probability proportional to exp(-magnitude / scale).
func (s sampler) drawGeometric(scale uint64) uint64 {
	magnitude := s.random.Uint64N(scale)
	for !s.drawExponentialBernoulli(fraction{magnitude, scale}, one) {
		magnitude = s.random.Uint64N(scale)
	}
	for s.drawExponentialBernoulli(one, one) {
		magnitude += scale
	}
	return magnitude
}

// drawGaussian returns a value with a probability proportional to exp(-value^2 / (2 * deviation^2)).
func (s sampler) drawGaussian(deviation uint64) int64 {
	for {
		magnitude := s.drawGeometric(deviation)
		switch {
		case !s.drawAcceptance(max(magnitude, deviation)-min(magnitude, deviation), deviation):
		case s.drawBernoulli(fraction{1, 2}):
			return int64(magnitude)
		case magnitude > 0: // Both signs would double the probability of 0.
			return -int64(magnitude)
		}
	}
}

// drawAcceptance returns true with probability exp(-(distance / deviation)^2 / 2). With that ratio as an integer q
// plus a fraction r, the exponent is q^2 / 2 + q * r + r^2 / 2, and each term is a sum of independent draws.
func (s sampler) drawAcceptance(distance, deviation uint64) bool {
	quotient, remainder := distance/deviation, fraction{distance % deviation, deviation}
	for range quotient * quotient {
		if !s.drawExponentialBernoulli(fraction{1, 2}, one) {
			return false
		}
	}
	for range quotient {
		if !s.drawExponentialBernoulli(remainder, one) {
			return false
		}
	}
	return s.drawExponentialBernoulli(remainder, fraction{remainder.numerator, 2 * deviation})
}
