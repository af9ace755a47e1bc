"""Observation of the optimizer steps inside an application's training function."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache, partial
from typing import Any, Literal

import torch
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)

_Phase = Literal["before", "after"]
_Observer = Callable[[torch.optim.Optimizer], object]

_observers: ContextVar[tuple[tuple[_Phase, _Observer], ...]] = ContextVar("observers", default=())


@contextmanager
def observe_steps(phase: _Phase, observer: _Observer) -> Iterator[None]:
    """Call observer before or after each step of any optimizer in this thread and block."""
    _register_global_hooks()
    token = _observers.set((*_observers.get(), (phase, observer)))
    try:
        yield
    finally:
        _observers.reset(token)


def disable_compilation(hook: Callable[..., Any]) -> Any:
    """Make hook run as plain Python inside a step that torch.compile traces."""
    return torch.compiler.disable(hook)  # type: ignore[no-untyped-call]


# The hooks are never removed, because another thread can be iterating over them.
@cache
def _register_global_hooks() -> None:
    register_optimizer_step_pre_hook(disable_compilation(partial(_call_observers, "before")))
    register_optimizer_step_post_hook(disable_compilation(partial(_call_observers, "after")))


def _call_observers(phase: _Phase, optimizer: torch.optim.Optimizer, *_: object) -> None:
    for observed_phase, observer in _observers.get():
        if observed_phase == phase:
            observer(optimizer)
