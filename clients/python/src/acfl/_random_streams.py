"""Different random numbers for a training function that sets the same seed in each call."""

import random
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from functools import wraps
from typing import Any

import numpy as np

_SEEDING_FUNCTIONS = ((np.random, "default_rng"), (np.random, "seed"), (random, "seed"))

_offset: ContextVar[int] = ContextVar("random_stream_offset", default=0)


@contextmanager
def offset_random_streams(offset: int) -> Iterator[None]:
    """Discard offset numbers after each call of _SEEDING_FUNCTIONS in this thread and block."""
    token = _offset.set(offset)
    try:
        with _patch.wrap_functions():
            yield
    finally:
        _offset.reset(token)


class _SharedPatch:
    """Keeps _SEEDING_FUNCTIONS wrapped while any thread is inside wrap_functions."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._block_count = 0
        self._stack = ExitStack()

    @contextmanager
    def wrap_functions(self) -> Iterator[None]:
        with self._lock:
            if self._block_count == 0:
                for module, name in _SEEDING_FUNCTIONS:
                    original = getattr(module, name)
                    self._stack.callback(setattr, module, name, original)
                    setattr(module, name, _wrap_seeding_function(module, original))
            self._block_count += 1
        try:
            yield
        finally:
            with self._lock:
                self._block_count -= 1
                if self._block_count == 0:
                    self._stack.close()


_patch = _SharedPatch()


def _wrap_seeding_function(module: Any, set_seed: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(set_seed)
    def set_seed_with_offset(*args: Any, **kwargs: Any) -> Any:
        generator = set_seed(*args, **kwargs)
        for _ in range(_offset.get()):
            (generator or module).random()
        return generator

    return set_seed_with_offset
