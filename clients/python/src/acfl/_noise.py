"""Recognition of the noise that a training function adds for differential privacy."""

import math

import numpy as np

from acfl._encoding import Parameters
from acfl._safetensors import Array

# These cover the rounding of a weight to bfloat16 or float16.
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 2.0**-7, 2.0**-24
_FLOAT32_TOLERANCE = 2.0**-22
# In radians. Momentum keeps its direction far more precisely, and noise behind momentum does not.
_MAX_MOMENTUM_ANGLE = 0.03
_MIN_MOMENTUM_DECAY = 1e-3
# Shorter vectors can be parallel by chance.
_MIN_MOMENTUM_SIZE = 8
# Two changes count as noise if their cosine is below this many standard deviations of the cosine
# of random vectors. The range keeps that limit meaningful for very large and very small models.
_NOISE_DEVIATION_COUNT = 4
_MIN_NOISE_COSINE, _MAX_NOISE_COSINE = 0.1, 0.9


class PerturbedTrainingError(Exception):
    """A training changes weights without a gradient, other than by weight decay and momentum."""


class NoiseDetector:
    """Examines what a training does to the weights initial when all gradients are zero.

    Weight decay scales a tensor. Momentum from earlier trainings moves it in a constant direction
    by a changing amount. Any other change counts as noise, a repeated one included, because noise
    from a fixed seed repeats.
    """

    def __init__(self, initial: Parameters) -> None:
        self._initial = initial
        self._first_residuals: dict[str, Array] = {}
        self._has_momentum = False
        self._has_noise = False

    def add_gradient(self, name: str, gradient: Array) -> None:
        """Examine the gradient that an optimizer receives in place of zeros."""
        self._has_noise |= self._compute_residual(name, gradient) is not None

    def add_weight(self, name: str, values: Array) -> None:
        """Examine a tensor that had its initial values before the last step."""
        if self._has_noise or (residual := self._compute_residual(name, values)) is None:
            return
        first = self._first_residuals.setdefault(name, residual)
        rounding = _FLOAT32_TOLERANCE * np.linalg.norm(values)
        first_length, length = np.linalg.norm(first), np.linalg.norm(residual)
        deviation = np.linalg.norm(residual - first * (length / first_length))
        if not deviation <= _MAX_MOMENTUM_ANGLE * length + rounding * (1 + length / first_length):
            self._has_noise = True
        elif abs(length - first_length) > _MIN_MOMENTUM_DECAY * first_length + rounding:
            self._has_momentum |= residual.size >= _MIN_MOMENTUM_SIZE

    def is_undecided(self) -> bool:
        """Report whether further steps could still show that a change is momentum."""
        return bool(self._first_residuals) and not (self._has_momentum or self._has_noise)

    def has_noise(self) -> bool:
        """Report whether any change is unexplained."""
        return self._has_noise or self.is_undecided()

    def _compute_residual(self, name: str, values: Array) -> Array | None:
        """Return values minus the nearest multiple of the initial tensor, or None for rounding."""
        actual, initial = (np.asarray(a, np.float64).ravel() for a in (values, self._initial[name]))
        if actual.shape != initial.shape or not np.isfinite(actual).all():
            self._has_noise = True
            return None
        expected = initial * (actual @ initial / (initial @ initial or 1))
        if np.allclose(actual, expected, _RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE):
            return None
        return np.asarray(actual - expected)


def are_changes_uncorrelated(first: Parameters, second: Parameters) -> bool:
    """Report whether the changes of two trainings on equal data agree no better than noise."""
    product, first_square, second_square = (
        sum(float(np.vdot(left[name], right[name])) for name in first)
        for left, right in ((first, second), (first, first), (second, second))
    )
    limit = _NOISE_DEVIATION_COUNT / math.sqrt(sum(values.size for values in first.values()))
    limit = min(max(limit, _MIN_NOISE_COSINE), _MAX_NOISE_COSINE)
    return product < limit * math.sqrt(first_square * second_square)
