"""Signatures of a learner that exposes training and evaluation, but no gradient.

The result of training depends on its number of steps, so a signature made from it also reflects a
client's amount of data. BlackBoxLearner uses the first of these that applies:

1. The gradients that PyTorch computes during training, at constant weights.
2. Finite differences of the held-out loss. They have the same mean, but see fewer examples.
3. The direction of training.

A training that adds noise gets the third, which reveals only that training's result. Without
PyTorch's backward, noise looks like shuffling, so only adds_noise=True replaces the second.

journal/flower-signature.md compares the alternatives.
"""

import logging
import math
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import cache, partial
from typing import Any

import numpy as np

import acfl
from acfl._client_state import StateSnapshot
from acfl._noise import detect_noise
from acfl._random_streams import offset_random_streams

# The Euclidean length of a finite-difference step in parameter space. A much shorter step is lost
# in the rounding of a float32 loss; a much longer one measures curvature instead of the gradient.
_STEP_LENGTH = 0.02
# One float32 loss has too few bits to identify data.
_PROBE_COUNT = 2
# The relative difference up to which two evaluations of one model count as equal.
_LOSS_TOLERANCE = 1e-6
# The keys are the values of adds_noise. Signatures that 0.3.0 stored have no prefix.
_FINGERPRINT_PREFIXES = {None: "detected:", True: "noisy:", False: "noise-free:"}

_logger = logging.getLogger("acfl")


class _EvaluationOnlyError(Exception):
    """The learner evaluates and calls no backward, so noise does not select its signature."""


class BlackBoxLearner(acfl.Learner):
    """Derives signatures from train and evaluate, which must not modify their arguments."""

    def __init__(self, adds_noise: bool | None) -> None:
        if adds_noise not in (None, True, False):
            raise ValueError(f"adds_noise is {adds_noise!r}, expected True, False or None")
        self._adds_noise = adds_noise

    def compute_fingerprint(self, reference: acfl.Reference, config: Any) -> str | None:
        losses = [
            self.evaluate(reference.create_probe_model(seed), config)
            for seed in range(_PROBE_COUNT)
        ]
        if not all(loss and math.isfinite(loss) for loss in losses):
            return None
        return _FINGERPRINT_PREFIXES[self._adds_noise] + repr(losses)

    def compute_signature(self, reference: acfl.Reference, config: Any) -> acfl.Signature | None:
        """Return the sketched gradient of the loss, divided by the loss's magnitude.

        The division cancels any factor in the loss, so an evaluate that returns a sum over
        examples or batches, as many do, gives the same signature as one that returns the mean.
        """
        with suppress(_EvaluationOnlyError):
            if self._is_training_noisy(reference, config):
                with self.isolate_training():
                    return self._compute_training_direction(reference, config)
            if (signature := self._record_signature(reference, config)) is not None:
                return signature
        if (loss := self._evaluate_reference(reference, config)) is None:
            with self._isolate_all_state(reference):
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

    def _record_signature(self, reference: acfl.Reference, config: Any) -> acfl.Signature | None:
        """Return the signature from PyTorch's backward passes, or None if they give none."""
        if "torch" not in sys.modules:
            return None
        from acfl._torch_recorder import record_log_loss_gradient

        try:
            with self._isolate_all_state(reference):
                gradient = record_log_loss_gradient(
                    lambda model: self.train(model, config)[0],
                    reference.parameters,
                    reference.weights,
                )
        except ArithmeticError:
            # Clipping can divide by the norm of the change, which is 0 in a recording.
            with self.isolate_training():
                return self._compute_training_direction(reference, config)
        return None if gradient is None else reference.compute_signature(gradient)

    def _evaluate_reference(self, reference: acfl.Reference, config: Any) -> float | None:
        """Return the reference model's loss, or None unless it is finite and nonzero."""
        loss = self.evaluate(reference.parameters, config)
        return loss if loss and math.isfinite(loss) else None

    def _is_training_noisy(self, reference: acfl.Reference, config: Any) -> bool:
        """Raise _EvaluationOnlyError once the result is known to have no effect."""
        if self._adds_noise is not None:
            return self._adds_noise
        has_evaluation = self._evaluate_reference(reference, config) is not None
        if has_evaluation and "torch" not in sys.modules:
            raise _EvaluationOnlyError
        with self._isolate_all_state(reference):
            try:
                is_noisy = detect_noise(
                    reference.parameters,
                    partial(self._run_probe, reference, config, has_evaluation),
                    partial(self._snapshot_state, reference),
                )
            except ArithmeticError:
                is_noisy = True
        if is_noisy:
            _warn_of_random_training()
        return is_noisy

    def _run_probe(
        self, reference: acfl.Reference, config: Any, has_evaluation: bool, random_offset: int
    ) -> acfl.Parameters:
        """Return the weights after a training for detect_noise."""
        results: list[acfl.Parameters] = []

        def train_model(parameters: acfl.Parameters) -> acfl.Parameters:
            trained, example_count = self.train(parameters, config)
            results.append(trained if example_count else {})
            return results[0]

        with self.isolate_training(), offset_random_streams(random_offset):
            if "torch" in sys.modules:
                from acfl._torch_recorder import train_with_fixed_gradients

                weights = train_with_fixed_gradients(
                    train_model, reference.parameters, reference.weights, random_offset
                )
                if weights:
                    return weights
                if weights is None and has_evaluation and random_offset == 0:
                    raise _EvaluationOnlyError
            else:
                train_model(reference.parameters)
            names = reference.weights.keys() & results[0].keys()
            # Running statistics depend on the order of the examples, whatever the gradients are.
            names = names.difference(reference.statistic_names) or names
            return {name: np.array(results[0][name]) for name in names}

    def _snapshot_state(self, reference: acfl.Reference) -> StateSnapshot:
        """Return a snapshot of the state that isolate_training does not cover."""
        return StateSnapshot()

    @contextmanager
    def _isolate_all_state(self, reference: acfl.Reference) -> Iterator[None]:
        """Undo the block's trainings, none of which may send a noisy result.

        The client's own state can include its privacy accountant and the seed of its next noise.
        """
        snapshot = self._snapshot_state(reference)
        try:
            with self.isolate_training():
                yield
        finally:
            snapshot.restore_state()

    def _isolate_local_training(
        self, reference: acfl.Reference, signature: acfl.Signature | None
    ) -> AbstractContextManager[None]:
        # The local model's loss is sent. A stored signature shows noise only by its unit length.
        if (is_noisy := self._adds_noise) is None:
            is_noisy = signature is None or math.isclose(np.linalg.norm(signature), 1, rel_tol=1e-5)
        return self.isolate_training() if is_noisy else self._isolate_all_state(reference)

    def _compute_training_direction(
        self, reference: acfl.Reference, config: Any
    ) -> acfl.Signature | None:
        """Return the unit-length sketch of the reference model minus the result of training it."""
        trained, example_count = self.train(reference.parameters, config)
        if example_count == 0:
            return None
        change = {name: reference.parameters[name] - trained[name] for name in reference.weights}
        sketch = reference.compute_signature(change)
        return sketch / np.float32(np.linalg.norm(sketch) or 1)

    def _measure_derivative(
        self, reference: acfl.Reference, direction: acfl.Parameters, loss: float, config: Any
    ) -> float:
        length = _compute_length(direction)
        if length == 0:
            return 0.0
        change = self._evaluate_step(reference, direction, _STEP_LENGTH, config) - loss
        return change * length / _STEP_LENGTH

    def _evaluate_step(
        self, reference: acfl.Reference, direction: acfl.Parameters, length: float, config: Any
    ) -> float:
        """Return the loss at distance length from the reference model, along direction."""
        factor = length / _compute_length(direction)
        shifted = {
            name: reference.parameters[name] + factor * values for name, values in direction.items()
        }
        return self._require_loss({**reference.parameters, **shifted}, config)

    def _require_loss(self, parameters: acfl.Parameters, config: Any) -> float:
        loss = self.evaluate(parameters, config)
        if loss is None:
            raise ValueError("evaluate returned 0 examples during the computation of a signature")
        return loss


@cache
def _warn_of_random_training() -> None:
    _logger.warning(
        "the result of a training is random, so it may add noise for privacy, and the signature "
        "derives from that result alone; if it adds none, pass adds_noise=False, and otherwise True"
    )


def _generate_directions(reference: acfl.Reference) -> Iterator[acfl.Parameters]:
    """Yield the weights of each bucket, except those that could make a variance negative."""
    weights = dict(reference.weights)
    for name in reference.statistic_names:
        values = reference.parameters[name]
        if values.min() >= 0 and values.any():
            weights[name] = weights[name] * (values >= _STEP_LENGTH)
    for bucket in range(reference.signature_size):
        yield {name: weights[name] * (reference.buckets[name] == bucket) for name in weights}


def _compute_length(direction: acfl.Parameters) -> float:
    return math.hypot(*(np.linalg.norm(values.ravel()) for values in direction.values()))
