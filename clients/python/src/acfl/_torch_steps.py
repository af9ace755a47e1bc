"""Observation of the optimizer steps inside an application's training function."""

import copy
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

from acfl._object_graph import (
    get_attributes,
    is_application_object,
    list_reachable_objects,
    restore_contents,
    snapshot_contents,
)


class StepObserver:
    """Receives the steps of every optimizer. A subclass's step can enclose that of its base."""

    def begin_step(self, optimizer: torch.optim.Optimizer) -> None:
        """Run before the step, and before the optimizer's own hooks."""

    def end_step(self, optimizer: torch.optim.Optimizer) -> None:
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


@contextmanager
def isolate_optimizers(client: object) -> Iterator[None]:
    """Keep this block's steps out of all optimizers' states and the schedulers of client."""

    def list_children(item: object) -> Iterable[object]:
        is_state = isinstance(item, LRScheduler) or (
            callable(item) and is_application_object(item, client)
        )
        return [get_attributes(item)] if is_state else []

    with ExitStack() as stack, observe_steps(_StateIsolator(stack)):
        for item in list_reachable_objects(_list_schedulers(client), list_children):
            stack.callback(snapshot_contents(item))
            # A wrapper may skip LRScheduler.__init__.
            if isinstance(item, LRScheduler) and (optimizer := getattr(item, "optimizer", None)):
                stack.callback(snapshot_hyperparameters(optimizer))
        yield


def _list_schedulers(client: object) -> list[LRScheduler]:
    """Return the schedulers in the attributes of client, also inside containers and wrappers."""

    def list_wrapped_schedulers(item: object) -> list[LRScheduler]:
        values = [] if type(item) is type(client) else list(get_attributes(item).values())
        return [value for value in values if issubclass(type(value), LRScheduler)]

    items = list_reachable_objects([get_attributes(client)], list_wrapped_schedulers)
    return [item for item in items if issubclass(type(item), LRScheduler)]


def snapshot_hyperparameters(optimizer: torch.optim.Optimizer) -> Callable[[], None]:
    """Return a function that restores the learning rate and the other options of each group."""
    # prepare_optimizer sets betas only once.
    originals = [
        {key: value for key, value in group.items() if key not in ("params", "betas")}
        for group in getattr(optimizer, "param_groups", ())
    ]
    restore_functions = [snapshot_contents(v) for group in originals for v in group.values()]

    def restore_hyperparameters() -> None:
        # load_state_dict replaces the groups.
        for group, original in zip(getattr(optimizer, "param_groups", ()), originals, strict=False):
            group.update(original)
        for restore in restore_functions:
            restore()

    return restore_hyperparameters


class _StateIsolator(StepObserver):
    """Gives an optimizer a copy of its state, from its first step until stack is closed."""

    def __init__(self, stack: ExitStack) -> None:
        self._stack = stack
        self._originals: dict[torch.optim.Optimizer, Any] = {}

    def begin_step(self, optimizer: torch.optim.Optimizer) -> None:
        if optimizer in self._originals:
            return
        # The mapping is modified in place, because a wrapper can share it with its base optimizer.
        original = self._originals[optimizer] = dict(optimizer.state)
        self._stack.callback(restore_contents, optimizer.state, original)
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
        observer.begin_step(optimizer)


def _end_step(optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> None:
    for observer in reversed(_observers.get()):
        observer.end_step(optimizer)
