"""Signatures: count sketches of a client's mean gradient at the reference model."""

import copy
from collections.abc import Iterable
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from acfl._encoding import Parameters, decode_values
from acfl._parameters import copy_parameters
from acfl._safetensors import Array, decode_tensors
from acfl._task import Task

Signature = NDArray[np.float32]

BUCKET_PREFIX = "__bucket__."
WEIGHT_PREFIX = "__weight__."
# bincount widens both arguments to 64 bits. In blocks of this length the copies stay in the cache.
_BLOCK_LENGTH = 1 << 15
# A multiple of the mean variance. Rarely used parameters add more noise than signal to the sketch.
_VARIANCE_FLOOR = 10
_PROBE_NOISE_WIDTH = 0.02


class Reference:
    """The frozen reference model of a task, and the sketch that defines its signatures.

    Attributes:
        body: The reply to GET /v1/task/reference.
        parameters: The reference model.
        statistic_names: The tensors that the cluster averages.
    """

    def __init__(self, task: Task, body: bytes, frozen: Parameters | None = None) -> None:
        tensors, _ = decode_tensors(body)
        names = [schema.name for schema in task.tensors if schema.trainable]
        self._task = task
        self.body = body
        self.signature_size = task.signature_size
        self.statistic_names = [schema.name for schema in task.tensors if schema.statistic]
        self.parameters = task.decode_model({**tensors, **(frozen or {})})
        self._buckets: Parameters = {name: tensors[BUCKET_PREFIX + name] for name in names}
        self._weights: Parameters = {
            name: decode_values(WEIGHT_PREFIX + name, tensors) for name in names
        }
        for schema in task.tensors:
            if schema.trainable:
                schema.validate_shape(self._weights[schema.name])
                buckets = schema.validate_shape(self._buckets[schema.name])
                if not np.can_cast(buckets.dtype, np.int32):
                    raise ValueError(f"tensor {schema.name!r} has buckets of {buckets.dtype}")
                if not 0 <= buckets.min() <= buckets.max() < task.signature_size:
                    raise ValueError(
                        f"tensor {schema.name!r} has a bucket outside [0, {task.signature_size})"
                    )

    @cached_property
    def buckets(self) -> Parameters:
        """For each trainable tensor, the signature index of each element."""
        return {name: buckets.astype(np.int32) for name, buckets in self._buckets.items()}

    @cached_property
    def weights(self) -> Parameters:
        """For each trainable tensor, the sign times the scale of each element."""
        return copy_parameters(self._weights)

    def create_copy(self) -> "Reference":
        """Return a Reference whose attributes can be modified without affecting this one."""
        result = copy.copy(self)
        result.parameters = copy_parameters(self.parameters)
        result.statistic_names = list(self.statistic_names)
        for name in ("buckets", "weights"):
            vars(result).pop(name, None)
        return result

    def create_probe_model(self, seed: int = 0) -> Parameters:
        """Return the reference model plus fixed noise. Its losses serve as a fingerprint of data.

        The reference model would not do: one that is all zeros has the same loss on any data.
        """
        random = np.random.default_rng(seed)
        probe = dict(self.parameters)
        for schema in self._task.tensors:
            if schema.trainable and not schema.statistic:
                noise = _PROBE_NOISE_WIDTH * (random.random(schema.shape, dtype=np.float32) - 0.5)
                values = np.asarray(probe[schema.name] + noise)
                probe.update(dict.fromkeys((schema.name, *schema.aliases), values))
        return probe

    def compute_signature(self, mean_gradient: Parameters) -> Signature:
        """Sketch the gradient, at self.parameters, of the mean loss over the client's examples.

        A sum over examples would group clients by their amount of data. The gradient of a tied
        weight is its total, under the name that stores it; aliases and frozen tensors are ignored.
        The gradient of a running statistic may be absent, which stands for zeros.
        """
        signature = np.zeros(self.signature_size)
        for schema in self._task.tensors:
            if not schema.trainable or (schema.statistic and schema.name not in mean_gradient):
                continue
            name, values = schema.name, schema.select_values(mean_gradient).reshape(-1)
            weights, buckets = self._weights[name].reshape(-1), self._buckets[name].reshape(-1)
            for start in range(0, len(values), _BLOCK_LENGTH):
                block = slice(start, start + _BLOCK_LENGTH)
                products = values[block] * weights[block]
                signature += np.bincount(buckets[block], products, len(signature))
        return signature.astype(np.float32)


def compute_signature_scales(gradients: Iterable[Parameters]) -> dict[str, Array]:
    """Return 1 / sqrt(v + 10 mean(v)), where v is each parameter's variance across gradients.

    Each gradient is the mean gradient, at the initial model, of one chunk of public data. The
    scales keep the parameters with the noisiest gradients from dominating a signature.
    """
    sums: dict[str, Array] = {}
    square_sums: dict[str, Array] = {}
    chunk_count = 0
    for gradient in gradients:
        chunk_count += 1
        for name, tensor in gradient.items():
            values = np.asarray(tensor, dtype=np.float64)
            sums[name] = sums.get(name, 0) + values
            square_sums[name] = square_sums.get(name, 0) + values * values
    if chunk_count < 2:
        raise ValueError(f"signature scales need at least 2 chunks of data, got {chunk_count}")
    variances = {
        name: np.maximum(square_sums[name] / chunk_count - (total / chunk_count) ** 2, 0)
        for name, total in sums.items()
    }
    mean_variance = np.concatenate([np.ravel(v) for v in variances.values()]).mean()
    if not 0 < mean_variance < np.inf:
        raise ValueError(
            f"the mean gradient variance is {mean_variance}, expected a positive value"
        )
    return {
        name: np.asarray(1 / np.sqrt(variance + _VARIANCE_FLOOR * mean_variance), dtype=np.float32)
        for name, variance in variances.items()
    }
