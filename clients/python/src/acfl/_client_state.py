"""Snapshots of the training state that a Flower client keeps outside PyTorch's objects."""

import copy
import logging
import math
from collections.abc import Callable, Iterable, Iterator, MutableMapping
from functools import cache
from numbers import Integral, Number
from typing import Any

from acfl._encoding import Parameters
from acfl._object_graph import (
    MUTABLE_CONTAINER_TYPES,
    get_attributes,
    has_lock,
    has_torch_type,
    is_application_object,
    is_array,
    is_container,
    list_reachable_objects,
    restore_contents,
    snapshot_contents,
)

_ABSENT = object()
_MAX_NESTING_DEPTH = 4
# The key of a counter-based generator, such as that of JAX, has up to this many integers.
_MAX_KEY_LENGTH = 4

_logger = logging.getLogger("acfl")


class StateSnapshot:
    """The state of a client at one time. This base class stands for a client without state."""

    def restore_state(self) -> None:
        """Undo the trainings since the snapshot."""

    def reset_values(self, *, keeps_counters: bool) -> None:
        """Restore the values whose structure is unchanged, so that a training can be repeated."""


class RecordSnapshot(StateSnapshot):
    """The records of a ClientApp's context.state."""

    def __init__(self, state: MutableMapping[str, Any], array_record_type: type) -> None:
        self._state = state
        self._array_record_type = array_record_type
        self._records = dict(state)
        self._contents = {name: _copy_values(record) for name, record in state.items()}

    def restore_state(self) -> None:
        restore_contents(self._state, self._records)
        self.reset_values(keeps_counters=False)

    def reset_values(self, *, keeps_counters: bool) -> None:
        for name, record in self._records.items():
            if not keeps_counters or isinstance(record, self._array_record_type):
                restore_contents(record, _copy_values(self._contents[name]))
                self._state[name] = record


def _copy_values(record: MutableMapping[str, Any]) -> dict[str, Any]:
    return {key: list(value) if type(value) is list else value for key, value in record.items()}


class AttributeSnapshot(StateSnapshot):
    """The attributes of client, and the containers and application objects that they reference.

    Training state consists of numbers, arrays with the shape of a tensor of model, and PyTorch's
    optimizers and schedulers. Any other change can be new data or a setup that must not run twice,
    and the numbers can describe it. So after such a change restore_state restores nothing.
    """

    def __init__(self, client: object, model: Parameters) -> None:
        self._client = client
        # An optimizer can also have weights that are outside the model.
        self._max_sequence_length = 2 * len(model)
        sizes = [array.size for array in model.values()]
        self._shapes = {(), *(array.shape for array in model.values())}
        self._shapes.update((size,) for size in (1, *sizes, sum(sizes)))
        self._containers: list[tuple[Any, Any]] = []
        self._restore_functions: list[tuple[object, Callable[[], None]]] = []
        for item in list_reachable_objects([get_attributes(client)], self._list_children):
            if type(item) in MUTABLE_CONTAINER_TYPES:
                self._containers.append((item, copy.copy(item)))
            elif is_array(item) and self._is_training_state(item):
                self._restore_functions.append((item, snapshot_contents(item)))
            elif has_torch_type(item, "torch.optim", "Optimizer"):
                from acfl._torch_steps import snapshot_hyperparameters

                self._restore_functions.append((item, snapshot_hyperparameters(item)))
                groups = getattr(item, "param_groups", [])
                self._containers.append((groups, copy.copy(groups)))

    def restore_state(self) -> None:
        if has_lock(self._client):
            return
        changes = list(self._list_changes())
        for container, key, old, new in changes:
            if key is _ABSENT or not self._is_reversible(old, new):
                _warn_of_kept_state(
                    type(self._client).__name__, self._describe_item(container, key)
                )
                return
        for container, key, old, _ in changes:
            if old is _ABSENT:
                del container[key]
            else:
                container[key] = old
        for _, restore in self._restore_functions:
            restore()

    def reset_values(self, *, keeps_counters: bool) -> None:
        # Another thread can have replaced the data or a number of a client that has a lock.
        is_shared = has_lock(self._client)
        for container, key, old, new in list(self._list_changes()):
            if key is _ABSENT or (keeps_counters and _is_counter(old)):
                continue
            if is_shared and (_is_number(old) or not self._is_training_state(old)):
                continue
            if _have_equal_structure(old, new):
                container[key] = old
        for item, restore in self._restore_functions:
            if not (keeps_counters and _is_counter(item)):
                restore()

    def _list_children(self, item: object) -> Iterable[object]:
        if has_torch_type(item, "torch.nn", "Module"):
            attributes = get_attributes(item).items()
            return [value for name, value in attributes if name.endswith(("_modules", "_hooks"))]
        return [get_attributes(item)] if is_application_object(item, self._client) else []

    def _list_changes(self) -> Iterator[tuple[Any, Any, Any, Any]]:
        """Yield a container, a key, and its old and new item. The key _ABSENT stands for all."""
        for container, contents in self._containers:
            current = copy.copy(container)
            if isinstance(container, dict):
                keys: Iterable[Any] = {**contents, **current}
                items = ((k, contents.get(k, _ABSENT), current.get(k, _ABSENT)) for k in keys)
            elif isinstance(container, list) and len(current) == len(contents):
                items = ((k, contents[k], current[k]) for k in range(len(current)))
            else:
                if list(map(id, current)) != list(map(id, contents)):
                    yield container, _ABSENT, contents, current
                continue
            yield from ((container, key, old, new) for key, old, new in items if old is not new)

    def _is_reversible(self, old: Any, new: Any) -> bool:
        if type(old) is type(new) and has_torch_type(old, "torch.nn", "Module"):
            return True
        return self._is_training_state(old) and self._is_training_state(new)

    def _is_training_state(self, value: Any, max_depth: int = _MAX_NESTING_DEPTH) -> bool:
        if is_array(value):
            return tuple(value.shape) in self._shapes
        if is_container(value):
            if isinstance(value, dict):
                # A dictionary of metrics, or a copy of config, also has strings and flags.
                value = [item for item in value.values() if not isinstance(item, (str, bool))]
            elif len(value) > self._max_sequence_length:
                return False
            return max_depth > 0 and all(self._is_training_state(v, max_depth - 1) for v in value)
        return (
            value is None
            or value is _ABSENT
            or _is_number(value)
            or has_torch_type(value, "torch.optim", "Optimizer")
            or has_torch_type(value, "torch.optim.lr_scheduler", "LRScheduler")
        )

    def _describe_item(self, container: Any, key: Any) -> str:
        names = [key] + [
            name
            for _, contents in self._containers
            if isinstance(contents, dict)
            for name, item in contents.items()
            if item is container
        ]
        names = [name for name in names if isinstance(name, str)]
        return repr(names[-1]) if names else f"a {type(container).__name__}"


def _is_counter(value: Any, max_depth: int = _MAX_NESTING_DEPTH) -> bool:
    if is_array(value):
        return "int" in str(value.dtype) and math.prod(value.shape) <= _MAX_KEY_LENGTH
    if is_container(value):
        items = value.values() if isinstance(value, dict) else value
        return max_depth > 0 and all(_is_counter(item, max_depth - 1) for item in items)
    return isinstance(value, Integral)


def _have_equal_structure(old: Any, new: Any, max_depth: int = _MAX_NESTING_DEPTH) -> bool:
    """Report whether old and new differ only in the values of numbers and arrays."""
    if old is new or (is_array(old) and is_array(new) and old.shape == new.shape):
        return True
    if type(old) is type(new) and isinstance(old, (dict, list, tuple)) and len(old) == len(new):
        if isinstance(old, dict):
            old, new = list(old.values()), [new.get(key, _ABSENT) for key in old]
        pairs = zip(old, new, strict=True)
        return max_depth > 0 and all(_have_equal_structure(*pair, max_depth - 1) for pair in pairs)
    return _is_number(old) and _is_number(new)


def _is_number(value: object) -> bool:
    return isinstance(value, Number) and not isinstance(value, bool)


@cache
def _warn_of_kept_state(client_name: str, item: str) -> None:
    _logger.warning(
        "a training of %s changed %s, which cannot be restored; any state of its own, such as "
        "momentum outside a PyTorch optimizer, includes a training that is not uploaded",
        client_name,
        item,
    )
