"""Recognition of the noise that a training function adds for differential privacy.

The same training runs several times with different random numbers. Under PyTorch it receives fixed
gradients, so sampling, shuffling and dropout have no effect. Any other randomness is noise,
except one stochastic rounding or random mask, which compression uses.
"""

from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np

from acfl._client_state import StateSnapshot
from acfl._encoding import Parameters
from acfl._safetensors import Array

ZERO_GRADIENT_ELEMENTS = slice(1, None, 2)
"""The elements of a flattened tensor whose fixed gradient is 0, so that it hides no weak noise."""

# Differences below this fraction of a tensor's root mean square are float32 rounding.
_RELATIVE_TOLERANCE = 2.0**-21
# Noise gives 1/3 if it has two levels, and 2/3 if it is continuous.
_MIN_RANDOM_FRACTION = 1 / 6
# The bound for ZERO_GRADIENT_ELEMENTS, where an optimizer's leftover state decays monotonically.
_MIN_RANDOM_FRACTION_WITHOUT_GRADIENT = 1 / 8
# With fewer elements that fraction is unreliable, and one random element suffices.
_MIN_ELEMENT_COUNT_FOR_FRACTION = 128
# With fewer elements noise can look like a schedule, and any difference suffices.
_MIN_ELEMENT_COUNT = 48
# A weight lies by chance in the middle between two levels for fewer elements than this.
_MAX_COINCIDENCE_FRACTION = 2.0**-10
# Three stochastic roundings differ in half of the elements. Sparsified noise can differ in few.
_MIN_ROUNDED_FRACTION = 1 / 3


def detect_noise(
    initial: Parameters,
    run_probe: Callable[[int], Parameters],
    snapshot_state: Callable[[], StateSnapshot],
) -> bool:
    """Report whether the result of a training may be random.

    Args:
        initial: The model from which each training starts.
        run_probe: Trains with its argument as the offset of all random streams. It returns one or
            more stacked versions of each trained tensor, or no tensor for 0 examples.
        snapshot_state: Captures the state that run_probe changes.
    """
    # The first training creates the state that the later ones share, such as a residual.
    first = run_probe(0)
    snapshot = snapshot_state()
    second = run_probe(1)
    if first.keys() == second.keys() and all(
        np.array_equal(first[name], second[name]) for name in first
    ):
        return False
    results = [second]
    try:
        for offset in (2, 3):
            # A counter can be the seed of the noise.
            snapshot.reset_values(keeps_counters=True)
            results.append(run_probe(offset))
    finally:
        snapshot.reset_values(keeps_counters=False)
    return _are_results_random(initial, results)


def _are_results_random(initial: Parameters, results: Sequence[Parameters]) -> bool:
    counts = _count_model_elements(initial, results, slice(None))
    if counts["finite"] < _MIN_ELEMENT_COUNT:
        return counts["different"] > 0 or counts["finite"] == 0
    if _is_one_rounding(counts):
        return False
    # A weight without a gradient keeps the level of its first rounding in all later steps.
    zero_counts = _count_model_elements(initial, results, ZERO_GRADIENT_ELEMENTS)
    min_rounded_count = max(_MIN_ELEMENT_COUNT, _MIN_ROUNDED_FRACTION * zero_counts["finite"])
    if zero_counts["different"] >= min_rounded_count and _is_one_rounding(zero_counts):
        return False
    if counts["finite"] < _MIN_ELEMENT_COUNT_FOR_FRACTION:
        return counts["random"] > 0
    if counts["random"] > _MIN_RANDOM_FRACTION * (counts["unequal"] + counts["distinct"]):
        return True
    return zero_counts["random"] > _MIN_RANDOM_FRACTION_WITHOUT_GRADIENT * zero_counts["unequal"]


def _is_one_rounding(counts: Counter[str]) -> bool:
    # Stochastic rounding gives an element two adjacent levels. A sign or a clamp after noise gives
    # two that are symmetric about the initial weight, or have opposite signs.
    return (
        counts["distinct_or_symmetric"] <= _MAX_COINCIDENCE_FRACTION * counts["different"]
        and counts["opposite"] <= _MIN_RANDOM_FRACTION * counts["different"]
    )


def _count_model_elements(
    initial: Parameters, results: Sequence[Parameters], elements: slice
) -> Counter[str]:
    counts: Counter[str] = Counter()
    for name in set.intersection(*map(set, results)):
        start = initial[name].ravel()[elements]
        versions = [result[name].reshape(-1, initial[name].size)[:, elements] for result in results]
        for values in np.stack(versions, axis=1).astype(np.float32):
            if (is_finite := np.isfinite(values).all(axis=0)).any():
                counts.update(_count_elements(start[is_finite], values[:, is_finite]))
    return counts


def _count_elements(initial: Array, values: Array) -> dict[str, int]:
    """Classify the elements of a tensor by their three results, which are the rows of values."""
    low, median, high = np.sort(values, axis=0)
    tolerance = _RELATIVE_TOLERANCE * np.sqrt(np.square(median, dtype=np.float64).mean())
    is_different = high - low > tolerance
    is_distinct = np.minimum(high - median, median - low) > tolerance
    is_symmetric = is_different & (np.abs(high + low - 2 * initial) <= tolerance)
    # A schedule or another step count leaves one result between the others in every element.
    outside_counts = (np.abs(values - median) > tolerance).sum(axis=1)
    return {
        "finite": initial.size,
        "unequal": int((high > low).sum()),
        "different": int(is_different.sum()),
        "distinct": int(is_distinct.sum()),
        "distinct_or_symmetric": int((is_distinct | is_symmetric).sum()),
        "opposite": int(((low < -tolerance) & (high > tolerance)).sum()),
        "random": int(outside_counts.min()),
    }
