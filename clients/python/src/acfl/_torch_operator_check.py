"""Comparison of each operator of a function with its ONNX form, far from the example's values.

A whole model amplifies rounding errors at such values, and a single operator does not. So each
distinct call in the function's trace is exported by itself, and gets drawn arguments.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import onnx.utils
import onnx_ir as ir
import onnxruntime  # type: ignore[import-untyped]
import torch
from torch.utils import _pytree

from acfl._torch_exact_operators import is_integer
from acfl._torch_onnx import Tensors, convert_function, trace_function

aten = torch.ops.aten

_FLOAT_SCALES = (0.0, 1e-3, 1.0, 10.0, 30.0, 100.0, 1e4)
# Values of the scale 1 around this mean reveal a variance that is a difference of squares.
_FLOAT_OFFSET = 300.0
# The float32 sum of more such values is inexact by itself.
_MAX_OFFSET_VALUE_COUNT = 2**16
_INTEGER_BIT_COUNTS = (1, 2, 8, 25, 31, 32, 33, 54, 63)
# Draws of each scale repeat until they have this many values.
_MIN_VALUE_COUNT = 64
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 1e-3, 1e-4
# The error of these sums of floats is proportional to their scale, so one scale suffices.
_LINEAR_OPERATORS = {
    *(aten.mm, aten.bmm, aten.addmm, aten.baddbmm, aten.mv, aten.addmv, aten.dot, aten.convolution),
    *(aten.sum, aten.mean, aten.cumsum),
}
_COPYING_OPERATORS = {
    *(aten.clone, aten.cat, aten.stack, aten._unsafe_view, aten.unsafe_split, aten.constant_pad_nd),
    *(aten.copy_, aten.lift_fresh_copy, aten.repeat, aten.zeros_like, aten.ones_like),
    *(aten.empty_like, aten.new_empty, aten.new_empty_strided, aten.new_zeros, aten.new_ones),
}


@dataclass(frozen=True)
class _Call:
    """An operator with the example's arguments. Those at drawn_indices of leaves are replaced."""

    operator: Any
    leaves: list[Any]
    structure: Any
    drawn_indices: list[int]

    def get_examples(self) -> list[torch.Tensor]:
        return [self.leaves[index] for index in self.drawn_indices]

    def compute_result(self, tensors: Sequence[torch.Tensor]) -> torch.Tensor:
        replacements = dict(zip(self.drawn_indices, tensors, strict=True))
        leaves = [replacements.get(index, leaf) for index, leaf in enumerate(self.leaves)]
        if self.operator._schema.is_mutable:
            leaves[0] = leaves[0].clone()
        arguments, options = _pytree.tree_unflatten(leaves, self.structure)
        # Further results are workspaces, or indices whose ties have no defined order.
        result: torch.Tensor = _pytree.tree_leaves(self.operator(*arguments, **options))[0]
        return result


class _CallRecorder(torch.fx.Interpreter):
    """Runs a trace, and adds its calls to calls, by operator and types of arguments."""

    def __init__(self, traced: torch.fx.GraphModule, calls: dict[str, _Call]) -> None:
        super().__init__(traced)
        self.calls = calls
        # The values that can be any number. Positions and the counts of a mask are not among them.
        self.unbounded_nodes: set[torch.fx.Node] = set()

    def run_node(self, node: torch.fx.Node) -> Any:
        if isinstance(node.target, torch._ops.OpOverload):
            self._record_call(node)
        result = super().run_node(node)
        if node.op == "placeholder" or self._is_unbounded(node, result):
            self.unbounded_nodes.add(node)
        return result

    def call_function(self, target: Any, args: Any, kwargs: Any) -> Any:
        # A real result can have other strides than the traced one, which a view would refuse.
        is_view = target in (aten.view.default, aten._unsafe_view.default)
        return super().call_function(aten.reshape.default if is_view else target, args, kwargs)

    def _is_unbounded(self, node: torch.fx.Node, result: Any) -> bool:
        sources = [self.env[item] for item in node.all_input_nodes if item in self.unbounded_nodes]
        if not isinstance(result, torch.Tensor) or result.is_floating_point():
            return bool(sources) or isinstance(result, torch.Tensor)
        is_cast = getattr(node.target, "overloadpacket", None) is aten._to_copy
        return result.dtype != torch.bool and any(is_cast or is_integer(item) for item in sources)

    def _record_call(self, node: torch.fx.Node) -> None:
        operator: Any = node.target
        is_pointwise = torch.Tag.pointwise in operator.tags
        if (
            operator.is_view
            or operator.overloadpacket in _COPYING_OPERATORS
            or {torch.Tag.dynamic_output_shape, torch.Tag.inplace_view} & set(operator.tags)
            # Its arguments must be consistent with a forward pass.
            or ("backward" in operator.name() and not is_pointwise)
            or not isinstance(_pytree.tree_leaves(node.meta.get("val"))[0], torch.Tensor)
        ):
            return
        nodes, structure = _pytree.tree_flatten((tuple(node.args), dict(node.kwargs)))
        leaves = [self.env[item] if isinstance(item, torch.fx.Node) else item for item in nodes]
        drawn_indices = [
            index
            for index, (item, leaf) in enumerate(zip(nodes, leaves, strict=True))
            if isinstance(leaf, torch.Tensor)
            and item in self.unbounded_nodes
            and leaf.numel() > 0
            and leaf.dtype != torch.bool
            and (is_integer(leaf) or operator.overloadpacket not in _LINEAR_OPERATORS)
        ]
        types = [(item.dtype, item.shape) if torch.is_tensor(item) else item for item in leaves]
        if drawn_indices and (key := repr((operator, types, drawn_indices))) not in self.calls:
            leaves = _pytree.tree_map_only(torch.Tensor, _copy_tensor, leaves)
            self.calls[key] = _Call(operator, leaves, structure, drawn_indices)


def _copy_tensor(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().clone(memory_format=torch.contiguous_format)


def check_operators(functions: Sequence[Callable[[Tensors], Tensors]], inputs: Tensors) -> None:
    """Raise ValueError, with the operator's name, unless each computes and fails as in PyTorch."""
    distinct_calls: dict[str, _Call] = {}
    for function in functions:
        # The trace runs only on inputs, and symbolic sizes would take most of its time.
        traced = trace_function(function, inputs, has_dynamic_rows=False)
        with torch.no_grad():
            _CallRecorder(traced, distinct_calls).run(*map(_copy_tensor, inputs.values()))
    calls = {f"call{index}": call for index, call in enumerate(distinct_calls.values())}
    examples = {
        name: {f"{name}.{index}": item for index, item in enumerate(call.get_examples())}
        for name, call in calls.items()
    }
    model = convert_function(
        lambda tensors: {
            name: call.compute_result([tensors[key] for key in examples[name]]).clone()
            for name, call in calls.items()
        },
        {key: item for tensors in examples.values() for key, item in tensors.items()},
    ).model
    extractor = onnx.utils.Extractor(ir.to_proto(model))
    options = onnxruntime.SessionOptions()
    # Many draws are invalid on purpose, and the runtime would log each one.
    options.intra_op_num_threads, options.log_severity_level = 1, 4
    # A result that ignores the values of its arguments, as full_like's does, becomes a constant.
    constant_names = {item.name for item in model.graph.outputs if item.producer() is None}
    for name, call in calls.items():
        if name in constant_names:
            continue
        content = extractor.extract_model(list(examples[name]), [name]).SerializeToString()
        session = onnxruntime.InferenceSession(content, options, ["CPUExecutionProvider"])
        for tensors in _draw_arguments(call.get_examples()):
            arrays = {key: item.numpy() for key, item in zip(examples[name], tensors, strict=True)}
            expected = _call_or_none(lambda: call.compute_result(tensors).numpy())  # noqa: B023
            actual = _call_or_none(lambda: session.run(None, arrays)[0])  # noqa: B023
            if difference := _describe_difference(call, tensors, actual, expected):
                raise ValueError(
                    f"the operator {call.operator} cannot be exported to ONNX: {difference} for "
                    f"arguments of {[str(item.dtype) for item in tensors]} with magnitudes up to "
                    f"{[item.abs().max().item() for item in tensors]}; replace it"
                )


def _call_or_none(function: Callable[[], np.ndarray]) -> np.ndarray | None:
    # ONNX Runtime's exceptions have no common base class.
    try:
        return function()
    except Exception:
        return None


def _draw_arguments(examples: Sequence[torch.Tensor]) -> Iterator[list[torch.Tensor]]:
    """Vary the floats beside the example's integers, and each integer tensor alone and together."""
    generator = torch.Generator().manual_seed(0)
    floats = [index for index, item in enumerate(examples) if item.is_floating_point()]
    integers = [index for index, item in enumerate(examples) if is_integer(item)]
    cases: list[tuple[list[int], float, Callable[[torch.Tensor], torch.Tensor]]] = []
    if floats:
        cases += [(floats, scale, torch.clone) for scale in _FLOAT_SCALES]
        # Rounding gives ties, and zeros beside other values.
        cases.append((floats, 1, lambda x: x.round() + 0))
        if max(examples[index].numel() for index in floats) <= _MAX_OFFSET_VALUE_COUNT:
            cases.append((floats, 1, lambda x: x + _FLOAT_OFFSET))
    for indices in [[index] for index in integers] + [integers] * (len(integers) > 1):
        cases += [(indices, 2**bit_count, torch.clone) for bit_count in _INTEGER_BIT_COUNTS]
    for indices, scale, transform in cases:
        value_count = max(examples[index].numel() for index in indices)
        for repetition in range(2 * math.ceil(_MIN_VALUE_COUNT / 2 / value_count)):
            yield [
                transform(_draw_tensor(item, scale, repetition % 2 == 0, generator))
                if index in indices
                else item
                for index, item in enumerate(examples)
            ]


def _draw_tensor(
    example: torch.Tensor, scale: float, is_signed: bool, generator: torch.Generator
) -> torch.Tensor:
    if example.is_floating_point():
        # The addition removes the sign of a zero.
        values = scale * torch.randn(example.shape, generator=generator, dtype=example.dtype) + 0
        return values if is_signed else values.abs()
    high = min(int(scale), torch.iinfo(example.dtype).max)
    low = -high if is_signed and example.dtype.is_signed else 0
    return torch.randint(low, high, example.shape, generator=generator).to(example.dtype)


def _describe_difference(
    call: _Call, tensors: Sequence[torch.Tensor], actual: Any, expected: Any
) -> str | None:
    if actual is None or expected is None:
        if actual is expected:
            return None
        return "only the graph fails" if actual is None else "only PyTorch fails"
    is_equal = actual == expected
    if expected.dtype.kind == "f":
        is_finite = np.isfinite(expected)
        magnitude = np.where(is_finite, np.abs(expected), 0)
        if torch.Tag.pointwise not in call.operator.tags:
            magnitude = magnitude.max(initial=0)
        with np.errstate(invalid="ignore", over="ignore"):
            error = np.abs(actual - expected)
        # The incoming gradient multiplies the error of a derivative, also near its zeros.
        is_derivative = "backward" in call.operator.name() and call.drawn_indices[0] == 0
        scale = np.maximum(np.abs(tensors[0].numpy()), 1) if is_derivative else 1
        is_close = error <= _RELATIVE_TOLERANCE * magnitude + _ABSOLUTE_TOLERANCE * scale
        is_equal = np.where(is_finite, is_close, ~np.isfinite(actual))
    if np.all(is_equal):
        return None
    index = np.argmin(is_equal)
    return f"the graph computes {actual.flat[index]}, and PyTorch {expected.flat[index]},"
