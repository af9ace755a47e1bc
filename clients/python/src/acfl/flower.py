"""Runs an unchanged Flower NumPyClient against acfl. This module does not import Flower.

A NumPyClient exposes no gradient, and the result of fit depends on its number of steps, so a
signature made from it would group clients by their amount of data. FlowerLearner instead measures
each signature element as a finite difference of the loss that evaluate returns. That is linear in
the data whatever the optimizer. journal/flower-signature.md compares the alternatives.
"""

import math
from collections.abc import Collection, Sequence
from typing import Any, Protocol

import numpy as np

import acfl
from acfl._safetensors import Array

__all__ = ["FlowerLearner", "NumPyClient", "encode_task"]

# The Euclidean length of a finite-difference step in parameter space. A much shorter step is lost
# in the rounding of a float32 loss; a much longer one measures curvature instead of the gradient.
_STEP_LENGTH = 0.02
_PROBE_LENGTH = 1.0
# The relative difference up to which two evaluations of one model count as equal.
_LOSS_TOLERANCE = 1e-6


class NumPyClient(Protocol):
    """The methods of flwr.client.NumPyClient that FlowerLearner calls."""

    def fit(self, parameters: list[Array], config: Any, /) -> tuple[list[Array], int, Any]: ...

    def evaluate(self, parameters: list[Array], config: Any, /) -> tuple[float, int, Any]: ...


def encode_task(
    arrays: Sequence[Array],
    *,
    frozen_indices: Collection[int] = (),
    signature_size: int = 256,
    client_config: Any = None,
) -> bytes:
    """Return the task file for Cluster.create_task. Each tensor is named by its index, from "0".

    Args:
        arrays: The initial model, as NumPyClient.get_parameters returns it.
        frozen_indices: Arrays that are left out of updates, such as BatchNorm statistics.
        signature_size: The number of evaluate calls that one signature costs.
        client_config: The config argument of fit and evaluate.
    """
    return acfl.encode_task(
        _convert_to_parameters(arrays),
        frozen=[str(index) for index in frozen_indices],
        signature_size=signature_size,
        client_config=client_config,
    )


class FlowerLearner(acfl.Learner):
    """Adapts numpy_client, which must implement fit and a deterministic evaluate."""

    def __init__(self, numpy_client: NumPyClient) -> None:
        self._numpy_client = numpy_client
        self._signature: acfl.Signature | None = None
        self._probe_loss = math.nan

    def compute_signature(self, reference: acfl.Reference, config: Any) -> acfl.Signature | None:
        """Return the sketched gradient of the log of the loss.

        The logarithm cancels any factor in the loss, so an evaluate that returns a sum over
        examples or batches, as many do, gives the same signature as one that returns the mean.
        """
        loss = self.evaluate(reference.parameters, config)
        if loss is None:
            return None
        # An unchanged loss at a fixed random model means unchanged data. The reference model
        # would not do: one that is all zeros has the same loss on any data.
        probe_loss = self._evaluate_step(reference, reference.weights, _PROBE_LENGTH, config)
        if math.isclose(probe_loss, self._probe_loss, rel_tol=_LOSS_TOLERANCE):
            return self._signature
        if not 0 < loss < math.inf:
            raise ValueError(f"evaluate returned the loss {loss}, expected a positive finite value")
        second_loss = self._require_loss(reference.parameters, config)
        if not math.isclose(loss, second_loss, rel_tol=_LOSS_TOLERANCE):
            raise ValueError(
                f"evaluate returned {loss} and then {second_loss} for the same parameters; "
                "turn off dropout, shuffling and augmentation in it"
            )
        derivatives = [
            self._measure_derivative(reference, bucket, loss, config)
            for bucket in range(reference.signature_size)
        ]
        self._signature = np.array(derivatives, dtype=np.float32) / np.float32(loss)
        self._probe_loss = probe_loss
        return self._signature

    def train(self, parameters: acfl.Parameters, config: Any) -> tuple[acfl.Parameters, int]:
        arrays, example_count, _ = self._numpy_client.fit(_convert_to_arrays(parameters), config)
        if len(arrays) != len(parameters):
            raise ValueError(f"fit returned {len(arrays)} arrays, expected {len(parameters)}")
        return _convert_to_parameters(arrays), example_count

    def evaluate(self, parameters: acfl.Parameters, config: Any) -> float | None:
        loss, example_count, _ = self._numpy_client.evaluate(_convert_to_arrays(parameters), config)
        return float(loss) if example_count > 0 else None

    def _measure_derivative(
        self, reference: acfl.Reference, bucket: int, loss: float, config: Any
    ) -> float:
        """Return the derivative of the loss along the weights of one bucket."""
        direction = {
            name: weights * (reference.buckets[name] == bucket)
            for name, weights in reference.weights.items()
        }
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


def _compute_length(direction: acfl.Parameters) -> float:
    return math.hypot(*(np.linalg.norm(values.ravel()) for values in direction.values()))


# Both conversions copy, because a NumPyClient may modify its arguments and often returns views of
# its model's memory.
def _convert_to_parameters(arrays: Sequence[Array]) -> dict[str, Array]:
    return {str(index): np.array(array) for index, array in enumerate(arrays)}


def _convert_to_arrays(parameters: acfl.Parameters) -> list[Array]:
    return [np.array(parameters[str(index)]) for index in range(len(parameters))]
