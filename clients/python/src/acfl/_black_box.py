"""Signatures of a learner that exposes training and evaluation, but no gradient.

The result of training depends on its number of steps, so it also reflects a client's amount of
data. Recorded gradients and finite differences of the held-out loss do not, but they would bypass
a training's noise, so they need the declaration adds_noise=False.
journal/flower-signature.md compares the alternatives.
"""

import math
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np

import acfl

# The Euclidean length of a finite-difference step in parameter space. A much shorter step is lost
# in the rounding of a float32 loss; a much longer one measures curvature instead of the gradient.
_STEP_LENGTH = 0.02
# One float32 loss has too few bits to identify data.
_PROBE_COUNT = 2
# The relative difference up to which two evaluations of one model count as equal.
_LOSS_TOLERANCE = 1e-6


class BlackBoxLearner(acfl.Learner):
    """Derives signatures from train and evaluate, which must not modify their arguments."""

    def __init__(self, adds_noise: bool) -> None:
        if adds_noise not in (True, False):
            raise ValueError(f"adds_noise is {adds_noise!r}, expected True or False")
        self._adds_noise = adds_noise

    def compute_fingerprint(self, reference: acfl.Reference, config: Any) -> str | None:
        losses = [
            self.evaluate(reference.create_probe_model(seed), config)
            for seed in range(_PROBE_COUNT)
        ]
        if not all(loss and math.isfinite(loss) for loss in losses):
            return None
        return ("noisy:" if self._adds_noise else "noise-free:") + repr(losses)

    def compute_signature(self, reference: acfl.Reference, config: Any) -> acfl.Signature | None:
        """Return the sketched gradient of the loss, divided by the loss's magnitude.

        The division cancels any factor in the loss, so an evaluate that returns a sum over
        examples or batches, as many do, gives the same signature as one that returns the mean.
        """
        if self._adds_noise:
            return self._compute_training_direction(reference, config)
        if "torch" in sys.modules:
            from acfl._torch_recorder import record_log_loss_gradient

            with self.isolate_training():
                gradient = record_log_loss_gradient(
                    lambda model: self.train(model, config), reference.parameters, reference.weights
                )
            if gradient is not None:
                return reference.compute_signature(gradient)
        loss = self.evaluate(reference.parameters, config)
        if not (loss and math.isfinite(loss)):
            return self._compute_training_direction(reference, config)
        second_loss = self._require_loss(reference.parameters, config)
        if not math.isclose(loss, second_loss, rel_tol=_LOSS_TOLERANCE):
            raise ValueError(
                f"evaluate returned {loss} and then {second_loss} for the same parameters; "
                "turn off dropout, shuffling and augmentation in it"
            )
        derivatives = [
            self._measure_derivative(reference, direction, loss, config)
            for direction in _generate_directions(reference)
        ]
        return np.array(derivatives, dtype=np.float32) / np.float32(abs(loss))

    def _compute_training_direction(
        self, reference: acfl.Reference, config: Any
    ) -> acfl.Signature | None:
        """Return the unit-length sketch of the reference model minus the result of training it."""
        with self.isolate_training():
            trained, example_count = self.train(reference.parameters, config)
        if example_count == 0:
            return None
        change = {name: reference.parameters[name] - trained[name] for name in reference.weights}
        sketch = reference.compute_signature(change)
        return sketch / np.float32(np.linalg.norm(sketch) or 1)

    def _measure_derivative(
        self, reference: acfl.Reference, direction: acfl.Parameters, loss: float, config: Any
    ) -> float:
        length = math.hypot(*(np.linalg.norm(values.ravel()) for values in direction.values()))
        if length == 0:
            return 0.0
        factor, start = _STEP_LENGTH / length, reference.parameters
        shifted = {name: start[name] + factor * values for name, values in direction.items()}
        return (self._require_loss({**start, **shifted}, config) - loss) / factor

    def _require_loss(self, parameters: acfl.Parameters, config: Any) -> float:
        loss = self.evaluate(parameters, config)
        if loss is None:
            raise ValueError("evaluate returned 0 examples during the computation of a signature")
        return loss


def _generate_directions(reference: acfl.Reference) -> Iterator[acfl.Parameters]:
    """Yield the weights of each bucket, except those that could make a variance negative."""
    weights = dict(reference.weights)
    for name in reference.statistic_names:
        values = reference.parameters[name]
        if values.min() >= 0 and values.any():
            weights[name] = weights[name] * (values >= _STEP_LENGTH)
    for bucket in range(reference.signature_size):
        yield {name: weights[name] * (reference.buckets[name] == bucket) for name in weights}
