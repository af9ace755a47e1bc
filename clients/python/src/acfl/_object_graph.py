"""Traversal and in-place restoration of an application's objects.

No object is replaced by a copy, because the application can hold other references to it.
"""

import copy
import sys
import threading
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import PurePath
from types import SimpleNamespace
from typing import Any

import numpy as np

MUTABLE_CONTAINER_TYPES = frozenset((dict, defaultdict, OrderedDict, Counter, list, deque, set))
# A longer container holds examples, and its items are not visited.
_MAX_CONTAINER_LENGTH = 4096
_SCALAR_TYPES = frozenset((bool, int, float, str, bytes, type(None)))
_LOCK_TYPES = (type(threading.Lock()), type(threading.RLock()), threading.Condition)
_STATELESS_BASE_MODULES = ("abc", "typing")


def list_reachable_objects(
    roots: Iterable[object], list_children: Callable[[Any], Iterable[object]]
) -> list[Any]:
    """Return roots, the items of built-in containers, and list_children of any other object."""
    pending, objects = list(roots), {}
    while pending:
        if id(item := pending.pop()) in objects:
            continue
        objects[id(item)] = item
        children = _list_items(item) if is_container(item) else list_children(item)
        pending.extend(child for child in children if type(child) not in _SCALAR_TYPES)
    return list(objects.values())


def _list_items(container: Any) -> Iterable[object]:
    if len(container) > _MAX_CONTAINER_LENGTH:
        return ()
    return list(container.values() if isinstance(container, dict) else container)


def is_container(value: object) -> bool:
    """Report whether value is a tuple or a built-in mutable container."""
    return type(value) in MUTABLE_CONTAINER_TYPES or issubclass(type(value), tuple)


def has_torch_type(value: object, module_name: str, type_name: str) -> bool:
    """Report whether value has that type, without importing PyTorch."""
    return issubclass(type(value), getattr(sys.modules.get(module_name), type_name, ()))


def is_array(value: object) -> bool:
    """Report whether value is a NumPy array or a PyTorch tensor that has a shape."""
    return type(value) is np.ndarray or (
        has_torch_type(value, "torch", "Tensor")
        and not has_torch_type(value, "torch.nn.parameter", "UninitializedTensorMixin")
        and not getattr(value, "is_nested", False)
    )


def get_attributes(value: object) -> dict[str, Any]:
    """Return the instance dictionary of value, or an empty one, without calling __getattr__."""
    try:
        attributes = object.__getattribute__(value, "__dict__")
    except (AttributeError, TypeError):
        return {}
    return attributes if type(attributes) is dict else {}


def has_lock(value: object) -> bool:
    """Report whether an attribute of value is a lock, which shows that threads share value."""
    return any(type(item) in _LOCK_TYPES for item in list(get_attributes(value).values()))


def is_application_object(value: object, client: object) -> bool:
    """Report whether the application of client defines the class of value and all its bases.

    Another client and an object that threads share do not count.
    """
    if type(value) is type(client) or not get_attributes(value) or has_lock(value):
        return False
    return type(value) is SimpleNamespace or all(
        base.__module__ in _STATELESS_BASE_MODULES or _is_application_class(base, type(client))
        for base in type(value).__mro__[:-1]
    )


def _is_application_class(candidate: type, client_type: type) -> bool:
    package = candidate.__module__.partition(".")[0]
    if package in sys.stdlib_module_names or package in ("acfl", "numpy", "torch"):
        return False
    path = PurePath(getattr(sys.modules.get(candidate.__module__), "__file__", None) or "")
    is_installed = "site-packages" in path.parts or "dist-packages" in path.parts
    return not is_installed or package == client_type.__module__.partition(".")[0]


def snapshot_contents(value: Any) -> Callable[[], None]:
    """Return a function that restores the items of a mutable container or the values of an array.

    It does nothing for any other value, or for an array that cannot be read or written.
    """
    if type(value) in MUTABLE_CONTAINER_TYPES:
        contents = copy.copy(value)
        return lambda: restore_contents(value, contents)
    if is_array(value):
        with suppress(Exception):
            original = value.copy() if isinstance(value, np.ndarray) else value.detach().clone()
            return lambda: _restore_array(value, original)
    return lambda: None


def restore_contents(container: Any, contents: Any) -> None:
    """Replace the items of container by those of contents."""
    container.clear()
    if isinstance(container, (list, deque)):
        container.extend(contents)
    else:
        container.update(contents)


def _restore_array(array: Any, original: Any) -> None:
    with suppress(Exception):
        # A tensor can map read-only memory.
        if ((array != original) & (original == original)).any():
            (array if isinstance(array, np.ndarray) else array.data)[...] = original
