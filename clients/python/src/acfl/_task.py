"""A task's schema, and the bodies that depend on it."""

import json
import math
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from acfl._encoding import Encoding, Parameters, decode_values, encode_signature, encode_values
from acfl._packing import MIN_PACKED_LENGTH, pack_unbiased
from acfl._parameters import compute_delta
from acfl._safetensors import Array, BFloat16, convert_array, encode_tensors

_SIGNATURE_SCALE_PREFIX = "__signature_scale__."
_MIN_PACKED_PARAMETER_COUNT = 500_000
_MAX_PARAMETER_COUNT = 1 << 25
# Fits the four header entries of a packed tensor with the longest name.
_MAX_HEADER_BYTES_PER_TENSOR = 8192


@dataclass(frozen=True)
class TensorSchema:
    """One tensor of the model.

    Attributes:
        aliases: The other names of a tied weight.
        statistic: "mean" or "variance" for a running statistic, or "unknown" for a vector that can
            be one. The cluster averages these tensors.
    """

    name: str
    shape: tuple[int, ...]
    trainable: bool
    aliases: tuple[str, ...]
    statistic: str | None = None

    def select_values(self, tensors: Parameters) -> NDArray[np.float32]:
        """Return this tensor of tensors as float32, after checking its shape."""
        if self.name not in tensors:
            raise ValueError(f"the trainable tensor {self.name!r} is missing")
        return self.validate_shape(np.asarray(tensors[self.name], dtype=np.float32))

    def validate_shape(self, values: Array) -> Array:
        """Return values, or raise ValueError if they have another shape than this tensor."""
        if values.shape != self.shape:
            raise ValueError(
                f"tensor {self.name!r} has shape {values.shape}, expected {self.shape}"
            )
        return values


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

    @classmethod
    def from_json(cls, document: Mapping[str, Any]) -> "Task":
        """Convert the parsed JSON reply."""
        tensors = tuple(
            TensorSchema(
                tensor["name"],
                tuple(tensor["shape"]),
                tensor["trainable"],
                tuple(tensor.get("aliases", ())),
                tensor.get("statistic"),
            )
            for tensor in document["tensors"]
        )
        client_config = document["client_config"]
        return cls(
            task_id=document["task_id"],
            tensors=tensors,
            signature_size=document["signature_size"],
            max_absolute_value=document["limits"]["max_absolute_value"],
            client_config={} if client_config is None else client_config,
            settings_version=document["settings_version"],
            metrics=tuple(document.get("metrics", ())),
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

    def decode_model(self, tensors: Parameters) -> Parameters:
        """Convert wire tensors to read-only parameters, with an entry for each alias too."""
        parameters = {}
        for schema in self.tensors:
            values = (
                decode_values(schema.name, tensors) if schema.trainable else tensors[schema.name]
            )
            schema.validate_shape(values)
            values.flags.writeable = False
            for name in (schema.name, *schema.aliases):
                parameters[name] = values
        return parameters

    def encode_update(
        self,
        served: Parameters,
        trained: Parameters,
        signature: NDArray[np.float32],
        losses: Mapping[str, float | None],
        encoding: Encoding,
    ) -> bytes:
        """Return the body of an upload. Losses that are None or out of range are left out."""
        tensors = encode_signature(signature, encoding)
        packed_deltas = {}
        for schema, delta in self._compute_deltas(served, trained):
            name = schema.name
            if encoding == "packed" and delta.size >= MIN_PACKED_LENGTH and not schema.statistic:
                packed_deltas[name] = delta
            else:
                tensors.update(encode_values(name, delta, "f32" if schema.statistic else encoding))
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


def encode_task(
    parameters: Mapping[str, Array | BFloat16],
    *,
    frozen: Collection[str] = (),
    aliases: Mapping[str, str] | None = None,
    statistics: Mapping[str, str] | None = None,
    signature_scales: Parameters | None = None,
    signature_size: int | None = None,
    client_config: Any = None,
    shared_statistics: Collection[str] = (),
) -> bytes:
    """Return the task file for Cluster.create_task or the command `acfl task create`.

    Args:
        parameters: The initial model, which is also the reference model of the signatures.
        frozen: Names of tensors that are served verbatim and left out of updates. An integer
            tensor, or one with an infinity, is frozen without being named. A complex one must be.
        aliases: Maps the name of a tied weight to the name of the tensor that stores it.
        statistics: Maps a tensor's name to "mean", "variance" or "none". Without an entry, the
            cluster recognizes running statistics by their usual names, such as running_var.
        signature_scales: The result of compute_signature_scales. The default is all ones.
        signature_size: The number of elements in a signature. The default is the cluster's.
        client_config: Any JSON value. Operators can change it while the task runs.
        shared_statistics: Running statistics among frozen that the cluster averages after all,
            unless the task is private, or exists with frozen ones.

    Raises:
        ValueError: The model has more than 33,554,432 trainable parameters.
    """
    aliases = dict(aliases or {})
    tensors: dict[str, Array | BFloat16] = {}
    trainable_count = 0
    for name, tensor in parameters.items():
        if name in aliases:
            continue
        if name in frozen and str(getattr(tensor, "dtype", "")) == "bfloat16":
            tensor = BFloat16(np.asarray(tensor).view(np.uint16))
        if isinstance(tensor, BFloat16):
            tensors[name] = tensor
            continue
        values = convert_array(name, tensor)
        if name not in frozen and values.dtype.kind == "c":
            raise ValueError(f"tensor {name!r} is complex; freeze it, or train its two real parts")
        if name not in frozen and values.dtype.kind == "f" and np.isfinite(values).all():
            values = values.astype(np.float32, copy=False)
            trainable_count += values.size
            if signature_scales is not None and name in signature_scales:
                scales = signature_scales[name]
                tensors[_SIGNATURE_SCALE_PREFIX + name] = np.asarray(scales, dtype=np.float32)
        tensors[name] = values
    if trainable_count > _MAX_PARAMETER_COUNT:
        raise ValueError(
            f"the model has {trainable_count:,} trainable parameters, "
            f"and the limit is {_MAX_PARAMETER_COUNT:,}; freeze some tensors"
        )
    options = {
        "frozen": sorted(set(frozen) - aliases.keys()),
        "aliases": aliases,
        "statistics": dict(statistics) if statistics else None,
        "signature_size": signature_size,
        "client_config": client_config,
    }
    options = {key: value for key, value in options.items() if value is not None}
    metadata = {"acfl": json.dumps(options, allow_nan=False, sort_keys=True)}
    if shared_statistics:
        metadata["acfl_shared_statistics"] = json.dumps(sorted(shared_statistics))
    return encode_tensors(tensors, metadata)
