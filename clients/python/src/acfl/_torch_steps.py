"""Observation of the optimizer steps inside an application's training function."""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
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
    try:
        with ExitStack() as stack, observe_steps(_StateIsolator(stack)):
            yield
    finally:
        for scheduler, state in zip(schedulers, scheduler_states, strict=True):
            scheduler.load_state_dict(state)
        for optimizer, index, rate in rates:
            optimizer.param_groups[index]["lr"] = rate


class _StateIsolator(StepObserver):
    """Gives an optimizer a copy of its state, from its first step until stack is closed."""

    def __init__(self, stack: ExitStack) -> None:
        self._stack = stack
        self._originals: dict[torch.optim.Optimizer, Any] = {}

    def begin_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        if optimizer in self._originals:
            return
        original = self._originals[optimizer] = optimizer.state
        self._stack.callback(setattr, optimizer, "state", original)
        # A wrapper, such as Lookahead, may skip Optimizer.__init__.
        if hasattr(optimizer, "_optimizer_state_dict_post_hooks"):
            self._stack.enter_context(
                optimizer.register_state_dict_post_hook(self._export_original_state, prepend=True)
            )
        states = {key: copy.deepcopy(state) for key, state in original.items()}
        optimizer.state = defaultdict(dict, states)

    def _export_original_state(self, optimizer: torch.optim.Optimizer, state_dict: Any) -> None:
        """Put the original state of each weight that has one into state_dict.

        An application can save state_dict for its next training.
        """
        for group, packed in zip(optimizer.param_groups, state_dict["param_groups"], strict=True):
            for weight, index in zip(group["params"], packed["params"], strict=True):
                if state := self._originals[optimizer].get(weight):
                    state_dict["state"][index] = copy.deepcopy(state)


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
