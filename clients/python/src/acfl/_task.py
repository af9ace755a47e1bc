"""A task's schema, and the bodies that depend on it."""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from acfl._encoding import Encoding, Parameters, encode_signature, encode_values
from acfl._packing import MIN_PACKED_LENGTH, pack_unbiased
from acfl._parameters import compute_delta
from acfl._safetensors import Array, encode_tensors
from acfl._schema import TensorSchema, decode_model, list_external_names

_MIN_PACKED_PARAMETER_COUNT = 500_000
_MAX_MASK_VALUE = -1000
# Fits the four header entries of a packed tensor with the longest name.
_MAX_HEADER_BYTES_PER_TENSOR = 8192


@dataclass(frozen=True)
class Task:
    """The reply to GET /v1/task."""

    task_id: str
    tensors: tuple[TensorSchema, ...]
    signature_size: int
    max_absolute_value: float
    client_config: Any
    settings_version: int
    metrics: tuple[str, ...] = ()
    graph_sha256: str | None = None
    needs_local_statistics: bool = False

    @classmethod
    def from_json(cls, document: Mapping[str, Any]) -> "Task":
        """Convert the parsed JSON reply."""
        client_config = document["client_config"]
        return cls(
            task_id=document["task_id"],
            tensors=tuple(map(TensorSchema.from_json, document["tensors"])),
            signature_size=document["signature_size"],
            max_absolute_value=document["limits"]["max_absolute_value"],
            client_config={} if client_config is None else client_config,
            settings_version=document["settings_version"],
            metrics=tuple(document.get("metrics", ())),
            graph_sha256=document["graph"]["sha256"] if "graph" in document else None,
            needs_local_statistics=document.get("needs_local_statistics", False),
        )

    def select_default_encoding(self) -> Encoding:
        """Return "packed" for a large model. A small one is cheap in the more precise "i8"."""
        return "packed" if self.count_parameters() >= _MIN_PACKED_PARAMETER_COUNT else "i8"

    def compute_max_model_bytes(self) -> int:
        """Return a bound on a model's size in any encoding, before or after decompression."""
        return 4 * self.count_parameters() + _MAX_HEADER_BYTES_PER_TENSOR * len(self.tensors)

    def count_parameters(self) -> int:
        """Return the number of trainable values."""
        return sum(math.prod(schema.shape) for schema in self.tensors if schema.trainable)

    def list_frozen_names(self) -> set[str]:
        """Return the names and aliases of the tensors that are not trainable."""
        schemas = (schema for schema in self.tensors if not schema.trainable)
        return {name for schema in schemas for name in (schema.name, *schema.aliases)}

    def list_external_names(self) -> set[str]:
        """Return the names and aliases of the tensors that the application ships."""
        return list_external_names(self.tensors)

    def decode_model(self, tensors: Parameters) -> Parameters:
        """Convert wire tensors to read-only parameters, with an entry for each alias too."""
        return decode_model(self.tensors, tensors)

    def encode_update(
        self,
        served: Parameters,
        trained: Parameters,
        signature: NDArray[np.float32],
        losses: Mapping[str, float | None],
        encoding: Encoding,
        initial: Parameters | None = None,
    ) -> bytes:
        """Return the body of an upload. Losses that are None or out of range are left out.

        initial is the task's initial model, which defines the masks. The default is served.
        """
        initial = initial or served
        tensors = encode_signature(signature, encoding)
        packed_deltas = {}
        for schema, delta in self._compute_deltas(served, trained):
            name = schema.name
            is_quantized = encoding in ("i8", "packed")
            is_exact = schema.statistic or (is_quantized and _has_mask_delta(initial[name], delta))
            if encoding == "packed" and delta.size >= MIN_PACKED_LENGTH and not is_exact:
                packed_deltas[name] = delta
            else:
                tensors.update(encode_values(name, delta, "f32" if is_exact else encoding))
        tensors.update(pack_unbiased(packed_deltas))
        metadata = {
            key: repr(float(loss))
            for key, loss in losses.items()
            if loss is not None and abs(float(loss)) <= self.max_absolute_value
        }
        return encode_tensors(tensors, metadata)

    def validate_update(self, served: Parameters, trained: Parameters) -> None:
        """Raise the ValueError that encode_update would."""
        for _ in self._compute_deltas(served, trained):
            pass

    def revert_large_statistics(self, served: Parameters, trained: Parameters) -> Parameters:
        """Return trained, with the served value of each running statistic that cannot be uploaded.

        A NaN is kept, so that validate_update reports it.
        """
        result = dict(trained)
        for schema in self.tensors:
            if schema.trainable and schema.statistic:
                start, values = served[schema.name], schema.select_values(trained)
                is_large = np.abs(compute_delta(start, values)) > self.max_absolute_value**2
                for name in (schema.name, *schema.aliases):
                    result[name] = np.where(is_large, start, values)
        return result

    def _compute_deltas(
        self, served: Parameters, trained: Parameters
    ) -> Iterator[tuple[TensorSchema, NDArray[np.float32]]]:
        for schema in self.tensors:
            if schema.trainable:
                delta = compute_delta(served[schema.name], schema.select_values(trained))
                limit = self.max_absolute_value ** (2 if schema.statistic else 1)
                # Checked here because quantization would hide a NaN from the cluster's validation.
                check_change(schema.name, delta, limit)
                _check_ties(schema, served, trained)
                yield schema, delta


def _has_mask_delta(start: Array, delta: Array) -> bool:
    """Report whether the delta of a mask, as from weight decay, would set its neighbors' scale."""
    return bool(start.min(initial=0) <= _MAX_MASK_VALUE and delta[start <= _MAX_MASK_VALUE].any())


def check_change(name: str, delta: Array, limit: float) -> None:
    """Raise ValueError if delta, the change of tensor name, has a NaN or exceeds limit."""
    magnitude = np.maximum(delta.max(initial=0), -delta.min(initial=0))
    if not magnitude <= limit:
        raise ValueError(
            f"training diverged: tensor {name!r} changed by {magnitude}, and the limit is {limit}"
        )


def _check_ties(schema: TensorSchema, served: Parameters, trained: Parameters) -> None:
    """Raise ValueError if an alias was trained separately, because its change would be lost."""
    for alias in trained.keys() & schema.aliases:
        if not any(
            np.array_equal(trained[alias], model[schema.name]) for model in (trained, served)
        ):
            raise ValueError(
                f"tensor {alias!r} is tied to {schema.name!r} in the task, "
                "but their trained values differ; tie them in the model"
            )
