"""Losses and gradients of a torch.nn.Module, averaged over examples and never over padding."""

import copy
from collections import Counter, OrderedDict, UserDict, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch

from acfl._encoding import Parameters
from acfl._torch_adapters import disable_remaining_dropout, set_mode_without_merging

_MUTABLE_CONTAINER_TYPES = (dict, defaultdict, OrderedDict, Counter, list, deque, set)

LossFunction = Callable[[Any, Any], torch.Tensor]
"""Maps (module, batch) to a tensor with one loss per example, as reduction="none" gives."""

MetricsFunction = Callable[[Any, Any], Mapping[str, torch.Tensor]]
"""Maps (module, batch) to one value per example for each metric, in the order of the losses."""

# A model whose parameters all have this value predicts nothing. Zero would make norms divide by 0.
CONSTANT_PARAMETER_VALUE = 1e-3

LOSS_SCALES = (1.0, 2.0**-8, 2.0**-16)
"""The factors to try on a loss, in order, until its float16 backward pass does not overflow."""


def compute_losses(
    module: torch.nn.Module, loss_function: LossFunction, batches: Iterable[Any]
) -> Iterator[tuple[torch.Tensor, int]]:
    """Yield the losses and the example count of each batch that has examples.

    Padding, from ignore_index or a mask, has the loss 0 under every model. An example can have the
    loss 0 too, under a model that fits it. So a batch with zeros is evaluated again with constant
    parameters, where only padding keeps the loss 0.
    """
    for batch in batches:
        original_batch = _copy_batch(batch)
        losses = call_loss_function(module, loss_function, batch)
        example_count = int(losses.count_nonzero())
        if example_count < losses.numel():
            constant_model_losses = _compute_constant_losses(module, loss_function, original_batch)
            example_count = max(example_count, int((constant_model_losses.abs() > 0).sum()))
        if example_count > 0:
            yield losses, example_count


def _copy_batch(batch: Any) -> Any:
    """Return a batch for a function that can remove an item, such as the labels."""
    is_mutable = type(batch) in _MUTABLE_CONTAINER_TYPES or isinstance(batch, UserDict)
    return copy.copy(batch) if is_mutable else batch


def _compute_constant_losses(
    module: torch.nn.Module, loss_function: LossFunction, batch: Any
) -> torch.Tensor:
    with torch.no_grad(), use_evaluation_mode(module), _use_constant_parameters(module):
        return loss_function(module, batch)


def find_examples(module: torch.nn.Module, loss_function: LossFunction, batch: Any) -> torch.Tensor:
    """Return whether each loss of batch is that of an example, and not of padding."""
    is_example = call_loss_function(module, loss_function, _copy_batch(batch)) != 0
    if not is_example.all():
        is_example |= _compute_constant_losses(module, loss_function, _copy_batch(batch)).abs() > 0
    return is_example


def sum_metric(
    values: torch.Tensor, is_example: torch.Tensor, is_true: Callable[[Any], bool] = bool
) -> torch.Tensor:
    """Return the sum and the count of values, without padding if there is one for each loss.

    is_true evaluates a comparison of sizes, which are symbolic while a graph is traced.
    """
    is_counted = torch.ones_like(values, dtype=torch.bool)
    sizes = [(values.numel(), is_example.numel())]
    if values.ndim == is_example.ndim:
        sizes += zip(values.shape, is_example.shape, strict=True)
    if all(is_true(left == right) for left, right in sizes):
        is_counted = is_example.reshape(values.shape).to(values.device)
    total = torch.where(is_counted, values.float(), 0.0).sum()
    return torch.stack([total, is_counted.float().sum()])


def call_loss_function(
    module: torch.nn.Module, loss_function: LossFunction, batch: Any
) -> torch.Tensor:
    """Return the unreduced losses of batch, padding included."""
    losses = loss_function(module, batch)
    if losses.ndim == 0:
        raise ValueError(
            'loss_function returned a scalar, expected one loss per example (reduction="none")'
        )
    return losses


def compute_mean_gradient(
    module: torch.nn.Module,
    loss_function: LossFunction,
    batches: Iterable[Any],
    tensors: Mapping[str, torch.Tensor],
) -> Parameters | None:
    """Return the gradient of the mean loss in evaluation mode, or None without examples.

    The gradient of a buffer, such as a running statistic, is zero.
    """
    for name, tensor in tensors.items():
        if isinstance(tensor, torch.nn.Parameter) and not tensor.requires_grad:
            raise ValueError(f"tensor {name!r} is trainable in the task but lacks requires_grad")
    for loss_scale in LOSS_SCALES:
        gradient = _compute_scaled_gradient(module, loss_function, batches, tensors, loss_scale)
        if gradient is None or all(np.isfinite(values).all() for values in gradient.values()):
            break
    return gradient


def _compute_scaled_gradient(
    module: torch.nn.Module,
    loss_function: LossFunction,
    batches: Iterable[Any],
    tensors: Mapping[str, torch.Tensor],
    loss_scale: float,
) -> Parameters | None:
    inputs = {name: tensor for name, tensor in tensors.items() if tensor.requires_grad}
    sums = {name: torch.zeros_like(tensor, dtype=torch.float32) for name, tensor in tensors.items()}
    total_count = 0
    with torch.enable_grad(), use_evaluation_mode(module):
        for losses, example_count in compute_losses(module, loss_function, batches):
            loss = loss_scale * losses.sum()
            gradients = _compute_gradients(module, loss, list(inputs.values()))
            for name, gradient in zip(inputs, gradients, strict=True):
                if gradient is not None:
                    sums[name].add_(gradient)
            total_count += example_count
    if total_count == 0:
        return None
    divisor = total_count * loss_scale
    return {name: total.div_(divisor).cpu().numpy() for name, total in sums.items()}


def _compute_gradients(
    module: torch.nn.Module, loss: torch.Tensor, inputs: Sequence[torch.Tensor]
) -> Sequence[torch.Tensor | None]:
    # autograd.grad runs no hook of gradient accumulation, such as DistributedDataParallel's.
    if not any(map(is_reentrant_checkpoint, traverse_graph([loss]))):
        return torch.autograd.grad(loss, inputs, allow_unused=True)
    original_gradients = {tensor: tensor.grad for tensor in (*module.parameters(), *inputs)}
    try:
        for tensor in original_gradients:
            tensor.grad = None
        torch.autograd.backward(loss)
        return [tensor.grad for tensor in inputs]
    finally:
        for tensor, gradient in original_gradients.items():
            tensor.grad = gradient


@contextmanager
def use_evaluation_mode(module: torch.nn.Module) -> Iterator[None]:
    """Make module compute what it does after eval(), and restore each layer's mode on exit.

    Recurrent layers are in training mode without dropout, because cuDNN has no backward pass for
    them in evaluation mode. Adapters are neither merged nor unmerged.
    """
    modes = {layer: layer.training for layer in module.modules()}
    dropouts = {layer: layer.dropout for layer in modes if isinstance(layer, torch.nn.RNNBase)}
    set_mode_without_merging(module, False)
    for recurrent_layer in dropouts:
        recurrent_layer.training, recurrent_layer.dropout = True, 0.0
    try:
        with disable_remaining_dropout(module):
            yield
    finally:
        set_mode_without_merging(module, modes[module])
        for layer, is_training in modes.items():
            layer.training = is_training
        for recurrent_layer, dropout in dropouts.items():
            recurrent_layer.dropout = dropout


@contextmanager
def _use_constant_parameters(module: torch.nn.Module) -> Iterator[None]:
    # Replacing data, unlike writing to it, keeps the pending backward pass valid.
    originals = [
        (tensor, tensor.data) for tensor in module.parameters() if tensor.is_floating_point()
    ]
    # max_norm writes to a weight in each forward pass.
    max_norms = {
        layer: layer.max_norm
        for layer in module.modules()
        if isinstance(layer, (torch.nn.Embedding, torch.nn.EmbeddingBag))
    }
    try:
        for layer in max_norms:
            layer.max_norm = None
        for tensor, values in originals:
            tensor.data = torch.full_like(values, CONSTANT_PARAMETER_VALUE)
        yield
    finally:
        for tensor, values in originals:
            tensor.data = values
        for layer, max_norm in max_norms.items():
            layer.max_norm = max_norm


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
