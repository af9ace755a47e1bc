"""Observation of the optimizer steps inside an application's training function."""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from typing import Any

import torch
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)


class StepObserver:
    """Receives the steps of every optimizer. A subclass's step can enclose that of its base."""

    def begin_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        """Run before the step, and before the optimizer's own hooks."""

    def end_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        """Run after the step, unless it raises."""


_observers: ContextVar[tuple[StepObserver, ...]] = ContextVar("step_observers", default=())


@contextmanager
def observe_steps(observer: StepObserver) -> Iterator[None]:
    """Pass this thread's steps to observer, before the observers of enclosing blocks."""
    _register_global_hooks()
    token = _observers.set((observer, *_observers.get()))
    try:
        yield
    finally:
        _observers.reset(token)


def disable_compilation(hook: Callable[..., None]) -> Any:
    """Make hook run as plain Python inside a step that torch.compile traces."""
    return torch.compiler.disable(hook)  # type: ignore[no-untyped-call]


def has_closure(args: Any, kwargs: Any) -> bool:
    """Report whether the arguments of a step hook include a closure."""
    return any(map(callable, (*args[1:], *kwargs.values())))


@contextmanager
def isolate_optimizers(attributes: Iterable[object]) -> Iterator[None]:
    """Keep this block's steps out of all optimizers' states and the schedulers in attributes."""
    schedulers = [
        item for item in attributes if isinstance(item, torch.optim.lr_scheduler.LRScheduler)
    ]
    scheduler_states = [copy.deepcopy(scheduler.state_dict()) for scheduler in schedulers]
    rates = [
        (scheduler.optimizer, index, copy.copy(group["lr"]))
        for scheduler in schedulers
        for index, group in enumerate(scheduler.optimizer.param_groups)
    ]
    isolator = _StateIsolator()
    try:
        with observe_steps(isolator):
            yield
    finally:
        isolator.restore_states()
        for scheduler, state in zip(schedulers, scheduler_states, strict=True):
            scheduler.load_state_dict(state)
        for optimizer, index, rate in rates:
            optimizer.param_groups[index]["lr"] = rate


class _StateIsolator(StepObserver):
    """Gives an optimizer a copy of its state for the duration of each step.

    Between steps it has the original, so a state_dict that the application saves is unaffected too.
    """

    def __init__(self) -> None:
        self._copies: dict[torch.optim.Optimizer, Any] = {}
        self._active_steps: list[tuple[torch.optim.Optimizer, Any]] = []

    def begin_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        if optimizer not in self._copies:
            states = {key: copy.deepcopy(state) for key, state in optimizer.state.items()}
            self._copies[optimizer] = defaultdict(dict, states)
        self._active_steps.append((optimizer, optimizer.state))
        optimizer.state = self._copies[optimizer]

    def end_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        active_optimizer, state = self._active_steps.pop()
        active_optimizer.state = state

    def restore_states(self) -> None:
        """End the steps that raised."""
        for optimizer, state in reversed(self._active_steps):
            optimizer.state = state


# The hooks are never removed, because another thread can be iterating over them.
@cache
def _register_global_hooks() -> None:
    register_optimizer_step_pre_hook(disable_compilation(_begin_step))
    register_optimizer_step_post_hook(disable_compilation(_end_step))


def _begin_step(optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> None:
    for observer in _observers.get():
        observer.begin_step(optimizer, has_closure(args, kwargs))


def _end_step(optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> None:
    for observer in reversed(_observers.get()):
        observer.end_step(optimizer, has_closure(args, kwargs))
