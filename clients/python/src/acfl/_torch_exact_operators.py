"""Rewrites of the ATen operators whose ONNX form differs from PyTorch for some values.

The exporter computes several integer operators in float32, and ONNX Runtime's int64 kernels of
Sign, Clip, Min and Max can compare only 32 bits. ONNX also accepts a negative index.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor

aten = torch.ops.aten

Rewrites = dict[Any, Callable[..., Any]]

# No axis is this long, so a runtime refuses the index.
_INVALID_INDEX = 2**31 - 1
_MAX_POOL_OPERATORS = (aten.max_pool2d_with_indices, aten.max_pool3d_with_indices)


def get_exact_rewrites() -> Rewrites:
    """Return each rewrite by the packet of its operator. One that does not apply says so."""
    return {
        aten.log1p: _compute_log1p,
        aten.expm1: _compute_expm1,
        aten.log_sigmoid_forward: lambda x: (-_compute_log1p_exp(-x), x.new_zeros(0)),
        aten.softplus: _compute_softplus,
        aten.logaddexp: _compute_logaddexp,
        aten.logaddexp2: lambda x, y: (
            _compute_logaddexp(x * math.log(2), y * math.log(2)) / math.log(2)
        ),
        aten.atan2: _compute_atan2,
        # ONNX Runtime replaces a normalization that is written with Pow by its own, which cancels.
        aten.pow: _square_by_product,
        aten.native_layer_norm: _compute_layer_norm,
        **{packet: partial(_pool_without_fusion, packet) for packet in _MAX_POOL_OPERATORS},
        aten.binary_cross_entropy: _compute_binary_cross_entropy,
        aten.binary_cross_entropy_with_logits: torch._decomp.decomposition_table[
            aten.binary_cross_entropy_with_logits.default
        ],
        aten.div: _divide_with_rounding,
        aten.floor_divide: partial(_divide_with_rounding, rounding_mode="floor"),
        aten.remainder: lambda x, y: _divide(x, y, "floor")[1],
        **{packet: _restrict_to_integers(item) for packet, item in _INTEGER_REWRITES.items()},
        aten.embedding: partial(_refuse_negative_index, aten.embedding, 1),
        aten.nll_loss_forward: partial(_refuse_negative_target, aten.nll_loss_forward),
        aten.nll_loss2d_forward: partial(_refuse_negative_target, aten.nll_loss2d_forward),
        **{packet: partial(_refuse_negative_index, packet, 2) for packet in _INDEXED_OPERATORS},
    }


def require_all(condition: Tensor, values: Tensor) -> Tensor:
    """Return values, by operators that fail in a runtime unless condition is true everywhere."""
    is_violated = condition.logical_not().float().sum() > 0
    zeros = torch.zeros(1, dtype=values.dtype)
    return values + zeros.index_select(0, is_violated.long().reshape(1)).reshape(())


def is_integer(value: object) -> bool:
    if isinstance(value, Tensor):
        return not (value.is_floating_point() or value.is_complex() or value.dtype == torch.bool)
    return isinstance(value, int | torch.SymInt)


def _compute_log1p(x: Tensor) -> Tensor:
    """Cancel the rounding error of 1 + x."""
    rounded = 1.0 + x
    is_exact = (rounded == 1) | (rounded == math.inf)
    logarithm = rounded.log()
    return torch.where(rounded == 1, x, logarithm * torch.where(is_exact, 1.0, x / (rounded - 1)))


def _compute_expm1(x: Tensor) -> Tensor:
    series = x * (1 + x * (1 / 2 + x * (1 / 6 + x * (1 / 24 + x / 120))))
    return torch.where(x.abs() < 0.1, series, x.exp() - 1)


def _compute_log1p_exp(x: Tensor) -> Tensor:
    return x.relu() + _compute_log1p((-x.abs()).exp())


def _compute_softplus(x: Tensor, beta: float = 1, threshold: float = 20) -> Tensor:
    return torch.where(x * beta > threshold, x, _compute_log1p_exp(x * beta) / beta)


def _compute_logaddexp(x: Tensor, y: Tensor) -> Tensor:
    # The difference of two equal infinities is NaN.
    distance = torch.where(x == y, 0.0, (x - y).abs())
    return torch.maximum(x, y) + _compute_log1p((-distance).exp())


def _compute_atan2(y: Tensor, x: Tensor) -> Tensor:
    # The reciprocal shows the sign of a zero.
    is_below, is_left = ((item < 0) | (1 / item.float() < 0) for item in (y, x))
    angle = torch.where(y == 0, 0.0, (y / x).atan())
    return torch.where(is_left, angle + torch.where(is_below, -math.pi, math.pi), angle)


def _square_by_product(x: Any, exponent: Any) -> Any:
    is_square = isinstance(exponent, int | float) and exponent == 2
    return x * x if is_square and x.is_floating_point() else NotImplemented


def _compute_layer_norm(x: Tensor, shape: Sequence[int], *arguments: Any) -> tuple[Tensor, ...]:
    """Center x first. ONNX Runtime's variance is a difference of squares, which cancels."""
    offset = x.mean(list(range(-len(shape), 0)), keepdim=True)
    result, mean, inverse_deviation = aten.native_layer_norm(x - offset, shape, *arguments)
    return result, mean + offset, inverse_deviation


def _pool_without_fusion(packet: Any, x: Tensor, *arguments: Any, **options: Any) -> Any:
    """ONNX Runtime merges a preceding padding of zeros into MaxPool, which pads with -inf."""
    return packet(x.neg().neg(), *arguments, **options)


def _compute_binary_cross_entropy(x: Tensor, target: Tensor, *arguments: Any) -> Any:
    is_valid = (x >= 0) & (x <= 1) & (target >= 0) & (target <= 1)
    decompose = torch._decomp.decomposition_table[aten.binary_cross_entropy.default]
    return decompose(require_all(is_valid, x), target, *arguments)


def _divide_with_rounding(x: Any, y: Any, *, rounding_mode: str | None = None) -> Any:
    return NotImplemented if rounding_mode is None else _divide(x, y, rounding_mode)[0]


def _divide(dividend: Any, divisor: Any, rounding_mode: str) -> tuple[Tensor, Tensor]:
    """Return the rounded quotient and the remainder."""
    dtype = torch.result_type(dividend, divisor)
    x, y = torch.broadcast_tensors(  # type: ignore[no-untyped-call]
        _convert_operand(dividend, dtype), _convert_operand(divisor, dtype)
    )
    if dtype.is_floating_point:
        remainder = torch.fmod(x, y)
        if rounding_mode == "trunc":
            return (x / y).trunc(), remainder
        quotient = torch.where(y == 0, x / y, ((x - remainder) / y).round())
    else:
        # A runtime's division by 0, or of the lowest integer by -1, ends its process.
        x = require_all(y != 0, x)
        quotient = torch.ops.prims.div(x, torch.where((y == 0) | (y == -1), 1, y))
        quotient = torch.where(y == -1, -x, quotient)
        remainder = x - quotient * y
    if rounding_mode == "floor":
        is_rounded_up = ((remainder < 0) & (y > 0)) | ((remainder > 0) & (y < 0))
        quotient = torch.where(is_rounded_up, quotient - 1, quotient)
        remainder = torch.where(is_rounded_up, remainder + y, remainder)
    return quotient.to(dtype), remainder.to(dtype)


def _convert_operand(value: Any, dtype: torch.dtype) -> Tensor:
    """Return value as a tensor of dtype. Only int64 has a kernel for each integer operator."""
    tensor = value.to(dtype) if isinstance(value, Tensor) else torch.full((), value, dtype=dtype)
    return tensor if dtype.is_floating_point else tensor.long()


def _restrict_to_integers(rewrite: Callable[..., Any]) -> Callable[..., Any]:
    def call_rewrite(*arguments: Any, **options: Any) -> Any:
        operands = [item for item in arguments if isinstance(item, Tensor | float)]
        return rewrite(*arguments, **options) if all(map(is_integer, operands)) else NotImplemented

    return call_rewrite


def _clamp_integers(x: Tensor, min: Any = None, max: Any = None) -> Tensor:
    for bound, is_beyond in ((min, torch.lt), (max, torch.gt)):
        if bound is not None:
            dtype = torch.result_type(x, bound)
            x, bound = _convert_operand(x, dtype), _convert_operand(bound, dtype)
            x = torch.where(is_beyond(x, bound), bound, x).to(dtype)
    return x


def _reduce_integers(find_index: Any, x: Tensor, dim: Any = (), keepdim: bool = False) -> Tensor:
    """Return amax or amin, by argmax or argmin."""
    axes = sorted(axis % x.ndim for axis in dim or range(x.ndim))
    for axis in axes:
        x = x.gather(axis, find_index(x, axis, keepdim=True))
    return x if keepdim else x.squeeze(axes)


def _find_extremes(
    find_index: Any, x: Tensor, dim: int | None = None, keepdim: bool = False
) -> Any:
    """Return max or min."""
    if dim is None:
        return _reduce_integers(find_index, x)
    return _reduce_integers(find_index, x, [dim], keepdim), find_index(x, dim, keepdim=keepdim)


_INTEGER_REWRITES: Rewrites = {
    aten.fmod: lambda x, y: _divide(x, y, "trunc")[1],
    aten.amax: partial(_reduce_integers, torch.argmax),
    aten.amin: partial(_reduce_integers, torch.argmin),
    aten.max: partial(_find_extremes, torch.argmax),
    aten.min: partial(_find_extremes, torch.argmin),
    aten.hardtanh: lambda x, min=-1, max=1: _clamp_integers(x, min, max),
    aten.clamp: _clamp_integers,
    aten.clamp_min: _clamp_integers,
    aten.maximum: _clamp_integers,
    aten.clamp_max: lambda x, bound: _clamp_integers(x, None, bound),
    aten.minimum: lambda x, bound: _clamp_integers(x, None, bound),
    aten.relu: lambda x: _clamp_integers(x, 0),
    aten.sign: lambda x: _clamp_integers(x, -1, 1),
    # ONNX Runtime merges two casts, which skips the rounding of x.int().bool().
    aten._to_copy: lambda x, dtype=None, **_: x != 0 if dtype == torch.bool else NotImplemented,
}

# The third argument of each is an index.
_INDEXED_OPERATORS = (
    *(aten.gather, aten.index_select, aten.index_add, aten.index_copy),
    *(aten.scatter, aten.scatter_add, aten.scatter_reduce),
)


def _refuse_negative_index(packet: Any, position: int, *arguments: Any, **options: Any) -> Any:
    index = torch.where(arguments[position] < 0, _INVALID_INDEX, arguments[position])
    return packet(*arguments[:position], index, *arguments[position + 1 :], **options)


def _refuse_negative_target(
    packet: Any, x: Tensor, target: Tensor, weight: Any, reduction: int, ignore_index: int
) -> Any:
    is_valid = ((target >= 0) & (target < x.shape[min(1, x.ndim - 1)])) | (target == ignore_index)
    # The exporter's total weight, by which the backward pass of a mean divides, is wrong.
    compute_loss = torch._decomp.decomposition_table[packet.default] if reduction else packet
    return compute_loss(x, require_all(is_valid, target), weight, reduction, ignore_index)
