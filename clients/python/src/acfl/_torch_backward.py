"""Interception of the backward passes inside an application's training function."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from typing import Any

import torch

from acfl._torch_steps import disable_compilation

# Receives the outputs from which a pass starts, and returns the factor for their gradients.
_Interceptor = Callable[[Any], float]

_interceptor: ContextVar[_Interceptor | None] = ContextVar("interceptor", default=None)


@contextmanager
def intercept_backward(interceptor: _Interceptor | None) -> Iterator[None]:
    """Call interceptor before each backward pass of this thread and block that fills Tensor.grad.

    A pass inside another, as that of a reentrant checkpoint, is not intercepted.
    """
    _install_engine()
    token = _interceptor.set(interceptor)
    try:
        yield
    finally:
        _interceptor.reset(token)


# A TorchFunctionMode does not see torch.autograd.backward in every version of PyTorch, but each
# pass goes through the engine. It has no state, and stays installed because threads share it.
@cache
def _install_engine() -> None:
    torch.autograd.Variable._execution_engine = _Engine()


class _Engine(torch._C._ImperativeEngine):
    def _run_backward(self, tensors: Any, grad_tensors: Any, *args: Any, **kwargs: Any) -> Any:
        interceptor = _interceptor.get()
        if interceptor is not None and kwargs.get("accumulate_grad"):
            factor = interceptor(tensors)
            grad_tensors = tuple(None if item is None else item * factor for item in grad_tensors)
        with intercept_backward(None):
            return super().run_backward(tensors, grad_tensors, *args, **kwargs)

    run_backward = disable_compilation(_run_backward)
