"""Observation of the optimizer steps inside an application's training function."""

import copy
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from functools import cache
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler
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
    with ExitStack() as stack, observe_steps(_StateIsolator(stack)):
        _preserve_schedulers([item for item in attributes if isinstance(item, LRScheduler)], stack)
        yield


def _preserve_schedulers(schedulers: Iterable[LRScheduler], stack: ExitStack) -> None:
    """Make stack restore the learning rates, attributes, containers and nested schedulers.

    No object is replaced by a copy, because the application can hold other references to it.
    """
    pending: list[object] = list(schedulers)
    visited_ids = set()
    while pending:
        if id(item := pending.pop()) in visited_ids:
            continue
        visited_ids.add(id(item))
        if isinstance(item, LRScheduler):
            pending.append(vars(item))
            # A wrapper may skip LRScheduler.__init__.
            if optimizer := getattr(item, "optimizer", None):
                rates = [group["lr"] for group in optimizer.param_groups]
                stack.callback(_restore_rates, optimizer, rates)
        elif type(item) in (dict, defaultdict, list, deque, set):
            stack.callback(_restore_contents, item, copy.copy(item))
        if isinstance(item, (dict, list, tuple)):
            pending.extend(item.values() if isinstance(item, dict) else item)


def _restore_rates(optimizer: torch.optim.Optimizer, rates: Iterable[Any]) -> None:
    for group, rate in zip(optimizer.param_groups, rates, strict=False):
        group["lr"] = rate


def _restore_contents(container: Any, contents: Any) -> None:
    container.clear()
    if isinstance(container, (list, deque)):
        container.extend(contents)
    else:
        container.update(contents)


class _StateIsolator(StepObserver):
    """Gives an optimizer a copy of its state, from its first step until stack is closed."""

    def __init__(self, stack: ExitStack) -> None:
        self._stack = stack
        self._originals: dict[torch.optim.Optimizer, Any] = {}

    def begin_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        if optimizer in self._originals:
            return
        # The mapping is modified in place, because a wrapper can share it with its base optimizer.
        original = self._originals[optimizer] = dict(optimizer.state)
        self._stack.callback(_restore_contents, optimizer.state, original)
        if "state" in vars(optimizer):
            # load_state_dict replaces the mapping.
            self._stack.callback(setattr, optimizer, "state", optimizer.state)
        # A wrapper, such as Lookahead, may skip Optimizer.__init__.
        if hasattr(optimizer, "_optimizer_state_dict_post_hooks"):
            self._stack.enter_context(
                optimizer.register_state_dict_post_hook(self._export_original_state, prepend=True)
            )
        optimizer.state.update({key: copy.deepcopy(state) for key, state in original.items()})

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
