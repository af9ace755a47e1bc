"""The nodes of an autograd graph."""

from collections.abc import Iterable, Iterator
from typing import Any

import torch


def traverse_graph(outputs: Iterable[torch.Tensor]) -> Iterator[Any]:
    """Yield each node that a backward pass from outputs visits."""
    pending: list[Any] = [output.grad_fn for output in outputs]
    visited = {None}
    while pending:
        if (node := pending.pop()) not in visited:
            visited.add(node)
            pending.extend(child for child, _ in node.next_functions)
            yield node


def is_reentrant_checkpoint(node: object) -> bool:
    """Report whether node builds the graph of its run_function only during the backward pass."""
    return hasattr(node, "run_function")
