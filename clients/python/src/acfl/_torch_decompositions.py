"""Rewrites of the ATen operators that PyTorch's ONNX exporter lacks, or converts badly."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch._decomp import core_aten_decompositions

from acfl._torch_exact_operators import Rewrites, get_exact_rewrites

aten = torch.ops.aten


def get_decompositions() -> dict[Any, Callable[..., Any]]:
    """Return the table for make_fx. ONNX has no operator for any backward pass."""
    table: Any = core_aten_decompositions()
    return {
        **{key: item for key, item in table.items() if "backward" in str(key)},
        **_list_overloads(get_exact_rewrites()),
        aten.unbind.int: _unbind,
        aten.select_backward.default: _compute_select_gradient,
        aten.index_put.default: _put_values,
        aten.index_put_.default: partial(_apply_in_place, _put_values),
        aten.embedding_dense_backward.default: _compute_embedding_gradient,
        aten.convolution_backward.default: _compute_convolution_gradients,
        aten.max_pool2d_with_indices_backward.default: _compute_max_pool_gradient,
    }


def _list_overloads(rewrites: Rewrites) -> Rewrites:
    """Return the rewrite of each overload, also of one that works in place."""
    table: Rewrites = {}
    for packet, rewrite in rewrites.items():
        rewrite = _prevent_recursion(rewrite)
        variants = {packet: rewrite}
        if in_place_packet := getattr(aten, packet.__name__ + "_", None):
            variants[in_place_packet] = partial(_apply_in_place, rewrite)
        for variant, function in variants.items():
            for overload in (getattr(variant, name) for name in variant.overloads()):
                if not any(argument.is_out for argument in overload._schema.arguments):
                    table[overload] = function
    return table


def _prevent_recursion(rewrite: Callable[..., Any]) -> Callable[..., Any]:
    """Let rewrite call its own operator."""
    is_running = False

    def call_rewrite(*arguments: Any, **options: Any) -> Any:
        nonlocal is_running
        if is_running:
            return NotImplemented
        is_running = True
        try:
            return rewrite(*arguments, **options)
        finally:
            is_running = False

    return call_rewrite


def _apply_in_place(
    rewrite: Callable[..., Any], tensor: Tensor, *arguments: Any, **options: Any
) -> Any:
    result = rewrite(tensor, *arguments, **options)
    return result if result is NotImplemented else tensor.copy_(result)


def _unbind(tensor: Tensor, dim: int = 0) -> list[Tensor]:
    return [tensor.select(dim, index) for index in range(tensor.shape[dim])]


def _compute_select_gradient(
    gradient: Tensor, shape: Sequence[int], dim: int, index: int
) -> Tensor:
    """Pad with zeros, which ONNX Runtime does faster than the default's scatter."""
    dim, index = dim % len(shape), index % shape[dim]
    padding = [0, 0] * (len(shape) - 1 - dim) + [index, shape[dim] - 1 - index]
    return torch.constant_pad_nd(gradient.unsqueeze(dim), padding)


def _put_values(
    tensor: Tensor, indices: Sequence[Tensor | None], values: Tensor, is_added: bool = False
) -> Any:
    """Rewrite tensor[mask] = rows, and the backward pass of tensor[mask] and tensor[integers]."""
    if len(indices) != 1 or (index := indices[0]) is None:
        return NotImplemented
    # The default handles one value for all selected rows.
    if index.dtype == torch.bool and (is_added or values.ndim > tensor.ndim - index.ndim):
        rows, mask = tensor.flatten(0, index.ndim - 1), index.flatten()
        if not is_added:
            rows = rows.masked_fill(mask.reshape(-1, *[1] * (rows.ndim - 1)), 0)
        return _add_rows(rows, mask.nonzero()[:, 0], values).view_as(tensor)
    if not is_added:
        return NotImplemented
    return _add_rows(tensor, torch.where(index < 0, index + tensor.shape[0], index), values)


def _add_rows(tensor: Tensor, indices: Tensor, values: Tensor) -> Tensor:
    """Return tensor plus each row of values at its index. An index can occur repeatedly."""
    rows = values.expand(*indices.shape, *tensor.shape[1:]).flatten(0, indices.ndim - 1)
    indices = indices.long().reshape(indices.numel(), *[1] * (tensor.ndim - 1))
    return tensor.scatter_add(0, indices.expand_as(rows), rows)


def _compute_embedding_gradient(
    gradient: Tensor, indices: Tensor, row_count: int, padding_index: int, is_scaled: bool
) -> Any:
    if is_scaled:
        return NotImplemented
    if padding_index >= 0:
        gradient = gradient.masked_fill((indices == padding_index).unsqueeze(-1), 0)
    return _add_rows(gradient.new_zeros(row_count, gradient.shape[-1]), indices, gradient)


def _compute_convolution_gradients(
    gradient: Tensor,
    inputs: Tensor,
    weight: Tensor,
    bias_shape: Sequence[int] | None,
    stride: Sequence[int],
    padding: Sequence[int],
    dilation: Sequence[int],
    is_transposed: bool,
    output_padding: Sequence[int],
    group_count: int,
    output_mask: Sequence[bool],
) -> Any:
    if is_transposed:
        return NotImplemented
    axes = range(inputs.ndim - 2)
    # The input positions at the end of each axis that the stride leaves out.
    remainders = [
        (inputs.shape[2 + i] + 2 * padding[i] - dilation[i] * (weight.shape[2 + i] - 1) - 1)
        % stride[i]
        for i in axes
    ]
    input_gradient = torch.convolution(
        gradient, weight, None, stride, padding, dilation, True, remainders, group_count
    )
    # The weight's gradient is a convolution in which rows and channels, and stride and dilation,
    # change roles.
    channels = torch.unflatten(inputs, 1, (group_count, -1)).transpose(0, 2).flatten(1, 2)
    weight_gradient = torch.convolution(
        *(channels, gradient.transpose(0, 1), None, dilation, padding, stride),
        *(False, [0 for _ in axes], group_count),
    ).transpose(0, 1)
    for i in axes:
        weight_gradient = weight_gradient.narrow(2 + i, 0, weight.shape[2 + i])
    gradients = input_gradient, weight_gradient, gradient.sum([0, *(2 + i for i in axes)])
    return tuple(item if mask else None for item, mask in zip(gradients, output_mask, strict=True))


def _compute_max_pool_gradient(gradient: Tensor, inputs: Tensor, *arguments: Any) -> Tensor:
    indices, zeros = arguments[-1], inputs.new_zeros(inputs.flatten(-2).shape)
    return zeros.scatter_add(-1, indices.flatten(-2), gradient.flatten(-2)).view_as(inputs)
