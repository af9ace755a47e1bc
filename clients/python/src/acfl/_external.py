"""Frozen tensors that the application ships. The task has only their digests."""

import hashlib
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from acfl._encoding import Parameters
from acfl._errors import AcflError
from acfl._safetensors import Array, BFloat16, get_storage, preserve_bfloat16
from acfl._schema import TensorSchema

ExternalTensors = Mapping[str, Array | BFloat16]


def describe_tensor(name: str, tensor: Array | BFloat16) -> dict[str, Any]:
    """Return the entry of tensor in a task's option "external"."""
    dtype, values = get_storage(name, preserve_bfloat16(tensor))
    digest = hashlib.sha256(values.reshape(-1).view(np.uint8)).hexdigest()
    return {"dtype": dtype, "shape": list(values.shape), "sha256": digest}


def verify_external_tensors(
    schemas: Iterable[TensorSchema], tensors: ExternalTensors
) -> Parameters:
    """Return the external tensors among schemas, after checking them. Other names are ignored."""
    result = {}
    for schema in schemas:
        if schema.sha256 is None:
            continue
        subject = f'external tensor "{schema.name}"'
        # A checkpoint can have any one name of a tied weight.
        name = next((name for name in (schema.name, *schema.aliases) if name in tensors), None)
        if name is None:
            raise AcflError(f"{subject} is missing; pass the task's base model in external_tensors")
        tensor = preserve_bfloat16(tensors[name])
        actual = describe_tensor(name, tensor)
        actual_type = _format_type(actual["dtype"], actual["shape"])
        if actual_type != (expected_type := _format_type(schema.dtype, schema.shape)):
            raise AcflError(f"{subject} is {actual_type}, expected {expected_type}")
        if actual["sha256"] != schema.sha256:
            raise AcflError(
                f"{subject} has SHA-256 {actual['sha256'][:8]}..., expected {schema.sha256[:8]}...;"
                " the app has another base model than the task"
            )
        # The library makes its arrays read-only, and a view keeps the caller's flags unchanged.
        if isinstance(tensor, BFloat16):
            result[schema.name] = tensor.convert_to_float32()
        else:
            result[schema.name] = np.asarray(tensor).view()
    return result


def _format_type(dtype: str, shape: Iterable[int]) -> str:
    return f"{dtype} [{' '.join(map(str, shape))}]"
