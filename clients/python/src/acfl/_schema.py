"""The names, shapes and roles of a model's tensors."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from acfl._encoding import Parameters, decode_values
from acfl._safetensors import Array


@dataclass(frozen=True)
class TensorSchema:
    """One tensor of the model.

    Attributes:
        aliases: The other names of a tied weight.
        statistic: "mean" or "variance" for a running statistic, or "unknown" for a vector that can
            be one. The cluster averages these tensors.
        dtype: The safetensors type of a frozen tensor, such as "BF16".
        sha256: The digest of an external tensor, which the application ships, or else None.
    """

    name: str
    shape: tuple[int, ...]
    trainable: bool
    aliases: tuple[str, ...]
    statistic: str | None = None
    dtype: str = "F32"
    sha256: str | None = None

    @classmethod
    def from_json(cls, document: Mapping[str, Any]) -> "TensorSchema":
        """Convert an element of "tensors" in the reply to GET /v1/task."""
        return cls(
            document["name"],
            tuple(document["shape"]),
            document["trainable"],
            tuple(document.get("aliases", ())),
            document.get("statistic"),
            document.get("dtype", "F32"),
            document.get("sha256"),
        )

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


def list_external_names(schemas: Iterable[TensorSchema]) -> set[str]:
    """Return the names and aliases of the tensors that the application ships."""
    return {name for item in schemas if item.sha256 for name in (item.name, *item.aliases)}


def decode_model(schemas: Iterable[TensorSchema], tensors: Parameters) -> Parameters:
    """Convert wire tensors to read-only parameters, with an entry for each alias too."""
    parameters = {}
    for schema in schemas:
        values = decode_values(schema.name, tensors) if schema.trainable else tensors[schema.name]
        schema.validate_shape(values)
        values.flags.writeable = False
        for name in (schema.name, *schema.aliases):
            parameters[name] = values
    return parameters
