"""Recognition of the noise that a training function adds for differential privacy."""

import numpy as np

from acfl._encoding import Parameters
from acfl._safetensors import Array

# These cover the rounding of a weight to bfloat16 or float16.
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 2.0**-7, 2.0**-24
# Three independent normal samples pass the test of are_perturbations_random in 60% of the cases.
_MIN_RANDOM_FRACTION = 1 / 3
# Relative to the range of three values. Smaller gaps are repetitions of a quantization level.
_MIN_RELATIVE_GAP = 1 / 16
# A change whose norm shrinks below this factor in each training is the residual of a compression.
_MAX_RESIDUAL_FACTOR = 2 / 3


class PerturbedTrainingError(Exception):
    """A training changes weights at random, without a gradient of the data."""


class Perturbations:
    """Sums what one training does to the weights initial when its gradients are constant."""

    def __init__(self, initial: Parameters) -> None:
        self._initial = initial
        self.sums: dict[str, Array] = {}

    def add_values(self, name: str, values: Array) -> None:
        """Add a gradient or a stepped weight, unless it is a multiple of the initial weight.

        Weight decay yields such multiples.
        """
        actual, initial = (np.asarray(a, np.float64).ravel() for a in (values, self._initial[name]))
        if actual.shape != initial.shape:
            return
        with np.errstate(invalid="ignore"):
            factor = actual @ initial / (initial @ initial or 1)
            if not np.allclose(actual, factor * initial, _RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE):
                # Without the weight itself, the sum does not grow with the number of steps.
                self.sums[name] = self.sums.get(name, 0) + actual - np.rint(factor) * initial

    def are_finite(self) -> bool:
        """Report whether all sums are finite."""
        return all(np.isfinite(values).all() for values in self.sums.values())


def are_perturbations_random(*runs: Perturbations) -> bool:
    """Report whether three trainings with equal, constant gradients differ as noise makes them.

    Sampling, shuffling and dropout act only through the gradients. Compression, clamping and
    adaptive steps repeat exactly. State from earlier trainings, such as momentum, moves an element
    monotonically, and stochastic rounding or error feedback alternates between two levels.
    With an adaptive scale, error feedback decays quickly or gives adjacent elements two levels.
    Noise gives most elements three distinct values that are not monotonic.
    """
    random_count = element_count = 0
    squared_norms = np.zeros(len(runs))
    for name in set.intersection(*(set(run.sums) for run in runs)):
        values = np.stack([run.sums[name] for run in runs])
        if not np.isfinite(values).all() or (values == values[0]).all():
            continue
        first, second, third = values
        is_random = _are_distinct(values) & ((second - first) * (third - second) < 0)
        if first.size >= 3:
            adjacent_values = np.stack([np.roll(values, shift, axis=1) for shift in range(3)])
            is_random &= _are_distinct(adjacent_values).any(axis=0)
        random_count += int(is_random.sum())
        element_count += first.size
        squared_norms += np.square(values).sum(axis=1)
    is_decaying = (squared_norms[1:] < _MAX_RESIDUAL_FACTOR**2 * squared_norms[:-1]).all()
    return not is_decaying and random_count > _MIN_RANDOM_FRACTION * element_count


def _are_distinct(values: Array) -> Array:
    """Return a mask of the elements whose values along axis 0 are all different levels."""
    gaps = np.diff(np.sort(values, axis=0), axis=0)
    return np.asarray(gaps.min(axis=0) > _MIN_RELATIVE_GAP * gaps.sum(axis=0))
