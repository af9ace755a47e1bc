"""A checksum of the state that an application's object holds."""

import hashlib
import pickle
import random
import sys
import threading
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

# These count by identity. A generator that has advanced gives equally distributed values.
_OPAQUE_TYPES = (
    *(type, ModuleType, type(threading.Lock()), type(threading.RLock())),
    *(random.Random, np.random.Generator, np.random.RandomState),
)


def inspect_state(owner: object) -> tuple[bytes, list[Any]]:
    """Return a digest of all that owner reaches, except classes and modules, and its leaf tensors.

    It is comparable only within one process. An unreadable attribute raises pickle's exception.
    """
    digest = hashlib.sha256()
    pickler = _StatePickler(SimpleNamespace(write=digest.update), pickle.HIGHEST_PROTOCOL)
    pickler.leaves = {}
    pickler.dump(owner)
    return digest.digest(), list(pickler.leaves.values())


@contextmanager
def preserve_gradients(tensors: list[Any]) -> Iterator[None]:
    """Restore each tensor's grad. No digest shows whether the next training reads or clears it."""
    gradients = [None if tensor.grad is None else tensor.grad.clone() for tensor in tensors]
    try:
        yield
    finally:
        for tensor, gradient in zip(tensors, gradients, strict=True):
            tensor.grad = gradient


class _StatePickler(pickle.Pickler):
    """Writes a stream that is never loaded."""

    # By their IDs, the tensors that receive a gradient.
    leaves: dict[int, Any]

    def persistent_id(self, value: Any) -> object:
        if isinstance(value, _OPAQUE_TYPES):
            return id(value)
        if (torch := sys.modules.get("torch")) is not None:
            if isinstance(value, torch.Generator):
                return id(value)
            # PyTorch's own form has the address of the storage.
            if isinstance(value, torch.Tensor):
                if value.is_leaf and value.requires_grad:
                    self.leaves[id(value)] = value
                values = value.detach().to_dense().cpu().contiguous()
                # One element is contiguous with any stride.
                values = values.as_strided([values.numel()], [1])
                return zlib.crc32(values.view(torch.uint8).numpy())
        return None

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, FunctionType):
            return int, (id(value),), [cell.cell_contents for cell in value.__closure__ or ()]
        # These modules refuse to be pickled.
        if (torch := sys.modules.get("torch")) is not None and isinstance(value, torch.nn.Module):
            if isinstance(value, torch.jit.ScriptModule):
                return list, (), [*value.parameters(), *value.buffers()]
            if torch.nn.utils.parametrize.is_parametrized(value):
                return dict, (), vars(value)
        return NotImplemented
