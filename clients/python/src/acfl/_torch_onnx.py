"""Conversion of a function of named tensors, backward pass included, to an ONNX model."""

import io
import logging
import re
import traceback
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stdout
from typing import Any

import onnx_ir as ir
import onnxscript
import torch
from torch._subclasses.fake_tensor import FakeTensorMode
from torch.fx.experimental.proxy_tensor import make_fx
from torch.fx.experimental.symbolic_shapes import (
    DimDynamic,
    GuardOnDataDependentSymNode,
    ShapeEnv,
    StatelessSymbolicContext,
)
from torch.nn.attention import SDPBackend, sdpa_kernel

from acfl._graph import BATCH_PREFIX
from acfl._torch_decompositions import get_decompositions

Tensors = dict[str, torch.Tensor]

_OPSET_VERSION = 20


def convert_function(function: Callable[[Tensors], Tensors], inputs: Tensors) -> ir.Model:
    """Return function as a model in which axis 0 of each input "batch.*" is dynamic."""
    output_names: list[str] = []

    def call_function(*tensors: torch.Tensor) -> list[torch.Tensor]:
        outputs = function(dict(zip(inputs, tensors, strict=True)))
        output_names[:] = outputs
        return [tensor.detach() for tensor in outputs.values()]

    shapes = [{0: torch.export.Dim.AUTO} if _is_batch(name) else None for name in inputs]
    try:
        traced = _trace_operators(call_function, inputs)
        program = torch.export.export(traced, tuple(inputs.values()), dynamic_shapes=tuple(shapes))
    except GuardOnDataDependentSymNode as error:
        raise ValueError(
            f"{_locate_error(error)} depends on the values of a tensor, which a graph cannot "
            "branch on; use torch.where, or pass is_causal to a transformer"
        ) from error
    try:
        return _convert_program(program, input_names=list(inputs), output_names=output_names)
    except Exception as error:
        _check_exporter()
        if not isinstance(error, torch.onnx.OnnxExporterError):
            raise
        match = re.search(r"call_function\[target=(?:torch\.ops\.)?([^\]]+)", str(error))
        subject = f"the operator {match[1]}" if match else "an operator"
        raise ValueError(f"{subject} cannot be exported to ONNX; replace its layer") from error


def _convert_program(program: torch.export.ExportedProgram, **options: Any) -> ir.Model:
    with _silence_exporter():
        result: Any = torch.onnx.export(
            program, opset_version=_OPSET_VERSION, verbose=False, **options
        )
    model: ir.Model = result.model
    return model


@contextmanager
def _silence_exporter() -> Iterator[None]:
    """Drop the exporter's messages about its own internals, on which no caller can act."""

    def is_relevant(record: logging.LogRecord) -> bool:
        return not record.getMessage().startswith("torchvision is not installed")

    logger = logging.getLogger("torch.onnx._internal.exporter._registration")
    logger.addFilter(is_relevant)
    try:
        # onnxscript prints the count of the rewrite rules that it has applied.
        with warnings.catch_warnings(), redirect_stdout(io.StringIO()):
            warnings.filterwarnings("ignore", ".*LeafSpec", FutureWarning)
            yield
    finally:
        logger.removeFilter(is_relevant)


def _check_exporter() -> None:
    """Raise ImportError if PyTorch's exporter fails on any model. It declares no dependencies."""
    try:
        _convert_program(torch.export.export(torch.nn.ReLU(), (torch.zeros(1),)))
    except Exception as error:
        raise ImportError(
            f"the ONNX exporter of PyTorch {torch.__version__} does not work with onnxscript "
            f"{onnxscript.__version__} and onnx-ir {ir.__version__}; install acfl[export], "
            "which requires the tested versions"
        ) from error


def _locate_error(error: Exception) -> str:
    """Return the innermost line of the traceback that is not of PyTorch's tracing."""
    tracing_path = re.compile(r"torch[\\/](_|fx|export|onnx|utils|overrides)")
    frames = traceback.extract_tb(error.__traceback__)
    frame = next(frame for frame in reversed(frames) if not tracing_path.search(frame.filename))
    return f"the code `{frame.line}` in {frame.name} ({frame.filename}:{frame.lineno})"


def _is_batch(name: str) -> bool:
    return name.startswith(BATCH_PREFIX)


def _trace_operators(function: Callable[..., Any], inputs: Tensors) -> torch.fx.GraphModule:
    """Record the ATen operators that function runs, which torch.export cannot do for autograd."""
    fake_mode = FakeTensorMode(shape_env=ShapeEnv(), allow_non_fake_inputs=True)
    fake_inputs = []
    for name, tensor in inputs.items():
        sizes = [DimDynamic.STATIC] * tensor.ndim
        if _is_batch(name):
            sizes[0] = DimDynamic.DUCK
        context: Any = StatelessSymbolicContext(dynamic_sizes=sizes)
        fake_inputs.append(fake_mode.from_tensor(tensor, symbolic_context=context))
    # The fused kernels of attention and LSTMs have no ONNX equivalent for their backward pass.
    without_onednn = torch.backends.mkldnn.flags(enabled=False, allow_tf32=None)
    with sdpa_kernel(SDPBackend.MATH), without_onednn:
        trace = make_fx(function, get_decompositions(), "symbolic", _allow_non_fake_inputs=True)
        traced: torch.fx.GraphModule = trace(*fake_inputs)
    for node in traced.graph.nodes:
        # ONNX has no memory formats, and onnxscript refuses the argument for full_like.
        if "clone" not in str(node.target):
            node.kwargs = {key: item for key, item in node.kwargs.items() if key != "memory_format"}
    traced.graph.eliminate_dead_code()
    traced.recompile()
    return traced
