"""A checksum of the state that an application's object holds."""

import hashlib
import pickle
import random
import sys
import zlib
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

# These count by identity. A generator that has advanced gives equally distributed values.
_OPAQUE_TYPES = (type, ModuleType, random.Random, np.random.Generator, np.random.RandomState)


def compute_state_digest(owner: object) -> bytes:
    """Return a digest of all that is reachable from owner, apart from classes and modules.

    It is comparable only within one process. An unreadable attribute raises pickle's exception.
    """
    digest = hashlib.sha256()
    _StatePickler(SimpleNamespace(write=digest.update), pickle.HIGHEST_PROTOCOL).dump(owner)
    return digest.digest()


class _StatePickler(pickle.Pickler):
    """Writes a stream that is never loaded."""

    def persistent_id(self, value: Any) -> object:
        if isinstance(value, _OPAQUE_TYPES):
            return id(value)
        if (torch := sys.modules.get("torch")) is not None:
            if isinstance(value, torch.Generator):
                return id(value)
            # PyTorch's own form has the address of the storage.
            if isinstance(value, torch.Tensor):
                values = value.detach().to_dense().cpu().contiguous().view(-1)
                return zlib.crc32(values.view(torch.uint8).numpy())
        return None

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, FunctionType):
            return int, (id(value),), [cell.cell_contents for cell in value.__closure__ or ()]
        return NotImplemented
