"""Conversion of a function of named tensors, backward pass included, to an ONNX model."""

import io
import logging
import re
import traceback
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stdout
from typing import Any, NamedTuple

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
from acfl._onnx_optimizer import optimize_model
from acfl._torch_decompositions import get_decompositions
from acfl._torch_exact_operators import require_all

Tensors = dict[str, torch.Tensor]

_OPSET_VERSION = 20
_MAX_CHECKED_ROW_COUNT = 4096
_IRRELEVANT_MESSAGES = {
    "torch.onnx._internal.exporter._registration": "torchvision is not installed",
    "onnx_ir.passes.common.initializer_deduplication": "Skipped deduplication",
}


class Conversion(NamedTuple):
    model: ir.Model
    # Row counts around each constant that the traced code has compared the row count with.
    boundary_row_counts: set[int]
    # The tensors that the traced code has read without receiving them as inputs.
    constants: list[torch.Tensor]


def convert_function(function: Callable[[Tensors], Tensors], inputs: Tensors) -> Conversion:
    """Return function as a model in which axis 0 of each input "batch.*" is dynamic."""
    traced = trace_function(function, inputs, get_decompositions())
    shapes = [{0: torch.export.Dim.AUTO} if _is_batch(name) else None for name in inputs]
    with _locate_tracing_errors():
        program = torch.export.export(traced, tuple(inputs.values()), dynamic_shapes=tuple(shapes))
    try:
        model = _convert_program(
            program,
            input_names=list(inputs),
            output_names=traced.meta["output_names"],
        )
    except Exception as error:
        _check_exporter()
        if not isinstance(error, torch.onnx.OnnxExporterError):
            raise
        match = re.search(r"call_function\[target=(?:torch\.ops\.)?([^\]]+)", str(error))
        subject = f"the operator {match[1]}" if match else "an operator"
        raise ValueError(f"{subject} cannot be exported to ONNX; replace its layer") from error
    attributes = [
        getattr(traced, str(node.target)) for node in traced.graph.find_nodes(op="get_attr")
    ]
    constants = [item for item in attributes if isinstance(item, torch.Tensor)]
    return Conversion(model, _list_boundary_row_counts(traced.meta["shape_environment"]), constants)


def _list_boundary_row_counts(environment: ShapeEnv) -> set[int]:
    """Return the lowest row counts that violate each assumption of a trace, near its constants."""
    row_counts = set()
    for condition in {guard.expr for guard in environment.guards}:
        constants = {abs(int(item)) for item in condition.atoms() if item.is_Integer}
        for count in sorted({item + offset for item in {2, *constants} for offset in (-1, 0, 1)}):
            values = dict.fromkeys(condition.free_symbols, count)
            if 1 < count <= _MAX_CHECKED_ROW_COUNT and not condition.subs(values):
                # A trace of x[:limit] assumes fewer than limit rows, but is still right for limit.
                row_counts |= {count, count + 1}
                break
    return row_counts


@contextmanager
def _locate_tracing_errors() -> Iterator[None]:
    """Raise each error as a ValueError that names the line of the model."""
    try:
        yield
    except GuardOnDataDependentSymNode as error:
        raise ValueError(
            f"{_locate_error(error)} depends on the values of a tensor, which a graph cannot "
            "branch on; use torch.where, or pass is_causal to a transformer"
        ) from error
    except ValueError:
        raise
    except Exception as error:
        raise ValueError(
            f"{_locate_error(error)} cannot be traced; replace it. The tracer raised {error!r:.300}"
        ) from error


def _convert_program(program: torch.export.ExportedProgram, **options: Any) -> ir.Model:
    with _silence_exporter():
        result: Any = torch.onnx.export(
            program, opset_version=_OPSET_VERSION, verbose=False, optimize=False, **options
        )
        model: ir.Model = result.model
        optimize_model(model)
    return model


@contextmanager
def _silence_exporter() -> Iterator[None]:
    """Drop the exporter's messages about its own internals, on which no caller can act."""

    def is_relevant(record: logging.LogRecord) -> bool:
        return not record.getMessage().startswith(tuple(_IRRELEVANT_MESSAGES.values()))

    loggers = list(map(logging.getLogger, _IRRELEVANT_MESSAGES))
    for logger in loggers:
        logger.addFilter(is_relevant)
    try:
        # onnxscript prints the count of the rewrite rules that it has applied.
        with warnings.catch_warnings(), redirect_stdout(io.StringIO()):
            warnings.filterwarnings("ignore", ".*LeafSpec", FutureWarning)
            yield
    finally:
        for logger in loggers:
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
    tracing_path = re.compile(r"torch[\\/](_|fx|export|onnx|utils|overrides)|_torch_onnx")
    frames = traceback.extract_tb(error.__traceback__)
    frame = next(
        (item for item in frames[::-1] if not tracing_path.search(item.filename)), frames[-1]
    )
    return f"the code `{frame.line}` in {frame.name} ({frame.filename}:{frame.lineno})"


def _is_batch(name: str) -> bool:
    return name.startswith(BATCH_PREFIX)


class _OneHotCheck(torch.overrides.TorchFunctionMode):
    """A trace replaces one_hot by a comparison, which accepts any class."""

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = function(*args, **(kwargs or {}))
        if function is torch.nn.functional.one_hot:
            return require_all((result != 0).any(-1), result)
        return result


def trace_function(
    function: Callable[[Tensors], Tensors],
    inputs: Tensors,
    decompositions: Any = None,
    *,
    has_dynamic_rows: bool = True,
) -> torch.fx.GraphModule:
    """Record the ATen operators that function runs, which torch.export cannot do for autograd."""
    output_names: list[str] = []

    def call_function(*tensors: torch.Tensor) -> list[torch.Tensor]:
        with _OneHotCheck():
            outputs = function(dict(zip(inputs, tensors, strict=True)))
        output_names[:] = outputs
        return [tensor.detach() for tensor in outputs.values()]

    environment = ShapeEnv()
    fake_mode = FakeTensorMode(shape_env=environment, allow_non_fake_inputs=True)
    fake_inputs = []
    for name, tensor in inputs.items():
        sizes = [DimDynamic.STATIC] * tensor.ndim
        if has_dynamic_rows and _is_batch(name):
            sizes[0] = DimDynamic.DUCK
        context: Any = StatelessSymbolicContext(dynamic_sizes=sizes)
        fake_inputs.append(fake_mode.from_tensor(tensor, symbolic_context=context))
    # The fused kernels of attention and LSTMs have no ONNX equivalent for their backward pass.
    without_onednn = torch.backends.mkldnn.flags(enabled=False, allow_tf32=None)
    with sdpa_kernel(SDPBackend.MATH), without_onednn, _locate_tracing_errors():
        trace = make_fx(call_function, decompositions, "symbolic", _allow_non_fake_inputs=True)
        traced: torch.fx.GraphModule = trace(*fake_inputs)
    traced.meta.update(output_names=output_names, shape_environment=environment)
    for node in traced.graph.nodes:
        if node.target is torch.ops.aten.embedding_renorm_.default:
            raise ValueError(
                f"the operator {node.target} writes to a weight, which a graph cannot do; "
                "remove max_norm from the embedding"
            )
        # ONNX has no memory formats, and onnxscript refuses the argument for full_like.
        if "clone" not in str(node.target):
            node.kwargs = {key: item for key, item in node.kwargs.items() if key != "memory_format"}
    traced.graph.eliminate_dead_code()
    traced.recompile()
    return traced
