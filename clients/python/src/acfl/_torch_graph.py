"""Export of a module's forward and backward pass as one ONNX inference graph."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from acfl._graph import (
    BATCH_PREFIX,
    GRADIENT_PREFIX,
    METRIC_PREFIX,
    TENSOR_PREFIX,
    Graph,
    Mode,
    name_items,
)
from acfl._torch_losses import (
    CONSTANT_PARAMETER_VALUE,
    LossFunction,
    MetricsFunction,
    call_loss_function,
    sum_metric,
    use_evaluation_mode,
)
from acfl._torch_state import find_aliases, get_tensors, use_training_mode
from acfl._torch_statistics import list_tracking_layers

Tensors = dict[str, torch.Tensor]

# Relative to the largest magnitude among the outputs of one kind, such as all gradients.
_TOLERANCE = 1e-3
_CHECK_NOISE_SCALE = 0.01


def export_graph(
    module: torch.nn.Module,
    loss_function: LossFunction,
    example_batch: Any,
    metrics_function: MetricsFunction | None = None,
) -> bytes:
    """Return the gradient graph for encode_task, after checking its results against PyTorch's.

    The graph computes in float32 and in evaluation mode, so it has no dropout. It needs the
    packages onnxscript and onnxruntime.

    Args:
        module: The task's model. Its parameters and persistent buffers become inputs.
        loss_function: Returns one loss per example of a batch, and 0 for padding.
        example_batch: A tensor, or a tuple, list or mapping of tensors. Axis 0 of each is the row.
            A device's batches can have any number of rows; their other axes must be the same.
        metrics_function: Returns the task's metrics of a batch, one value per example.

    Raises:
        ValueError: An operator cannot be exported, or the graph's results differ from PyTorch's.
        ImportError: onnxscript or onnx-ir is missing, or does not work with this PyTorch.
    """
    from acfl._onnx_assembly import assemble_graph
    from acfl._torch_onnx import convert_function
    from acfl._torch_operator_check import check_operators

    with use_training_mode(module):
        if tracking_layers := list_tracking_layers(module):
            names = [name for name, layer in module.named_modules() if layer in tracking_layers]
            raise ValueError(
                f"a graph cannot update the running statistics of {names}; override module.train "
                "to keep these layers in evaluation mode, or use LayerNorm or GroupNorm"
            )
        with use_evaluation_mode(module):
            passes = _Passes(module, loss_function, metrics_function, example_batch)
            functions = {Mode.LOSS: passes.compute_loss, Mode.GRADIENTS: passes.compute_gradients}
            if metrics_function is not None:
                functions[Mode.METRICS] = passes.compute_metrics
            # Tracing specializes an axis of size 1.
            inputs = passes.create_inputs(max(2, passes.row_count))
            models, row_counts = {}, {1, 2, 3, passes.row_count, passes.row_count + 1}
            for mode, function in functions.items():
                models[mode], boundary_row_counts, constants = convert_function(function, inputs)
                passes.check_independence(constants)
                row_counts |= boundary_row_counts
            content = assemble_graph(models, passes.parameter_names)
            _check_graph(Graph(content, thread_count=1), passes, functions, sorted(row_counts))
            # Each of the other modes includes the loss.
            check_operators([functions[mode] for mode in functions if mode != Mode.LOSS], inputs)
    return content


class _Passes(torch.nn.Module):
    """The computation of each mode, as a function from the graph's inputs to its outputs."""

    def __init__(
        self,
        module: torch.nn.Module,
        loss_function: LossFunction,
        metrics_function: MetricsFunction | None,
        example_batch: Any,
    ) -> None:
        super().__init__()
        self.model = module
        self._loss_function, self._metrics_function = loss_function, metrics_function
        self._example_batch, self._items = example_batch, name_items(example_batch)
        self.row_count = _count_rows(self._items)
        state = get_tensors(module)
        aliases = find_aliases(state)
        self._tensors = {TENSOR_PREFIX + name: state[name] for name in state if name not in aliases}
        self._input_names = {
            id(tensor): TENSOR_PREFIX + aliases.get(name, name) for name, tensor in state.items()
        }
        self.parameter_names = [
            name for name, tensor in self._tensors.items() if _is_weight(tensor)
        ]
        self.trainable_names = [name for name, item in self._tensors.items() if item.requires_grad]
        if not self.trainable_names:
            raise ValueError("module has no parameter with requires_grad")
        if names := [name for name, tensor in state.items() if tensor._backward_hooks]:
            raise ValueError(f"a graph cannot run the gradient hooks of {names}; remove them")

    def check_independence(self, constants: Sequence[torch.Tensor]) -> None:
        """Raise ValueError if a trainable tensor shares an element with any other of the graph."""
        others = [*self._tensors.items(), *(("a list, closure or view", x) for x in constants)]
        for name in self.trainable_names:
            for other_name, other in others:
                if other_name != name and _has_shared_element(self._tensors[name], other):
                    raise ValueError(
                        f"the tensor {name.removeprefix(TENSOR_PREFIX)!r} is also used through "
                        f"{other_name.removeprefix(TENSOR_PREFIX)}, which a graph would not update "
                        "with it; read it from the module in each call"
                    )

    def create_inputs(self, row_count: int) -> Tensors:
        """Return the module's tensors, and a batch of row_count rows of the example batch."""
        rows = torch.arange(row_count) % self.row_count
        batch = {BATCH_PREFIX + key: item.cpu()[rows] for key, item in self._items.items()}
        return {name: _convert_tensor(item) for name, item in (self._tensors | batch).items()}

    def compute_loss(self, inputs: Tensors) -> Tensors:
        losses = self._call_function(self._compute_losses, inputs)
        return {
            "loss_sum": losses.float().sum().reshape(1),
            "nonzero_count": (losses != 0).long().sum().reshape(1),
            "number_count": (losses.abs() > 0).long().sum().reshape(1),
            "loss_count": torch.ones_like(losses, dtype=torch.int64).sum().reshape(1),
        }

    def compute_gradients(self, inputs: Tensors) -> Tensors:
        trainable = {name: inputs[name].detach().requires_grad_() for name in self.trainable_names}
        with torch.enable_grad():
            outputs = self.compute_loss(inputs | trainable)
            gradients = torch.autograd.grad(
                outputs["loss_sum"].sum(), list(trainable.values()), materialize_grads=True
            )
        for name, gradient in zip(trainable, gradients, strict=True):
            outputs[GRADIENT_PREFIX + name.removeprefix(TENSOR_PREFIX)] = gradient
        return outputs

    def compute_metrics(self, inputs: Tensors) -> Tensors:
        from torch.fx.experimental.symbolic_shapes import statically_known_true

        outputs = self.compute_loss(inputs)
        # As in find_examples, only padding has the loss 0 under constant parameters too.
        constants = {
            name: torch.full_like(inputs[name], CONSTANT_PARAMETER_VALUE)
            for name in self.parameter_names
        }
        constant_losses = self._call_function(self._compute_losses, inputs | constants)
        losses = self._call_function(self._compute_losses, inputs)
        # Losses of an unknown number are a selection, which has no padding.
        is_example = torch.ones_like(losses, dtype=torch.bool)
        if statically_known_true(losses.numel() == constant_losses.numel()):
            is_example = (losses != 0) | (constant_losses.abs() > 0)
        for name, values in self._call_function(self._metrics_function, inputs).items():
            outputs[METRIC_PREFIX + name] = sum_metric(values, is_example, statically_known_true)
        return outputs

    def forward(self, function: Callable[[Any, Any], Any], batch: Any) -> Any:
        return function(self.model, batch)

    def _compute_losses(self, module: torch.nn.Module, batch: Any) -> torch.Tensor:
        return call_loss_function(module, self._loss_function, batch)

    def _call_function(self, function: Any, inputs: Tensors) -> Any:
        """Call function(module, batch), with the tensors of both taken from inputs."""
        # functional_call would not restore a layer whose tensors it replaces under two names.
        members = [
            member
            for prefix, layer in self.named_modules()
            for list_members in (layer.named_parameters, layer.named_buffers)
            for member in list_members(prefix, recurse=False, remove_duplicate=False)
        ]
        state = {
            key: inputs[name]
            if (name := self._input_names.get(id(item)))
            else _convert_tensor(item)
            for key, item in members
        }
        batch = _replace_items(
            self._example_batch, [inputs[BATCH_PREFIX + key] for key in self._items]
        )
        # Without requires_grad, matmul can copy a weight for each row instead of using one GEMM.
        for key, item in members:
            if _is_weight(item) and not state[key].requires_grad:
                state[key] = state[key].detach().requires_grad_()
        with torch.enable_grad():
            return torch.func.functional_call(self, state, (function, batch), tie_weights=False)


def _is_weight(tensor: torch.Tensor) -> bool:
    return isinstance(tensor, torch.nn.Parameter) and tensor.is_floating_point()


def _has_shared_element(left: torch.Tensor, right: torch.Tensor) -> bool:
    # Two storages can overlap too, as those of NumPy's views do.
    storages = [tensor.untyped_storage() for tensor in (left, right)]
    starts = [storage.data_ptr() for storage in storages]
    ends = [storage.data_ptr() + storage.nbytes() for storage in storages]
    if max(starts) >= min(ends) or 0 in (left.numel(), right.numel()):
        return False
    is_used = torch.zeros(max(ends) - min(starts), dtype=torch.bool)

    def select_first_bytes(tensor: torch.Tensor) -> torch.Tensor:
        strides = [tensor.element_size() * stride for stride in tensor.stride()]
        return is_used.as_strided(tensor.shape, strides, tensor.data_ptr() - min(starts))

    select_first_bytes(left).fill_(True)
    return bool(select_first_bytes(right).any())


def _count_rows(items: Mapping[str, Any]) -> int:
    for key, item in items.items():
        if not isinstance(item, torch.Tensor):
            raise ValueError(
                f"item {key} of example_batch is a {type(item).__name__}, expected a tensor"
            )
    sizes = {item.shape[:1] for item in items.values()}
    if len(sizes) != 1 or sizes & {(), (0,)}:
        shapes = [list(item.shape) for item in items.values()]
        raise ValueError(
            f"example_batch has the shapes {shapes}, expected the same positive size in axis 0"
        )
    return int(sizes.pop()[0])


def _replace_items(batch: Any, items: Sequence[torch.Tensor]) -> Any:
    """Return a batch with the structure of batch, and items as its tensors."""
    if isinstance(batch, Mapping):
        return dict(zip(batch, items, strict=True))
    if isinstance(batch, tuple | list):
        return getattr(batch, "_make", type(batch))(items)
    return items[0]


def _convert_tensor(tensor: torch.Tensor) -> torch.Tensor:
    dtype = torch.float32 if tensor.is_floating_point() else tensor.dtype
    return tensor.detach().to("cpu", dtype).contiguous()


def _vary_input(name: str, tensor: torch.Tensor, generator: torch.Generator) -> torch.Tensor:
    """Give a batch the signs, padding and masks that the example may lack."""
    if not name.startswith(BATCH_PREFIX):
        return tensor
    is_changed = torch.rand(tensor.shape, generator=generator) < 0.5
    if tensor.dtype == torch.bool:
        return tensor ^ is_changed
    return torch.where(is_changed, -tensor if tensor.is_floating_point() else 0, tensor)


def _check_graph(
    graph: Graph,
    passes: _Passes,
    functions: Mapping[Mode, Callable[[Tensors], Tensors]],
    row_counts: Sequence[int],
) -> None:
    """Compare graph with PyTorch in each mode, also for row counts that were not traced."""
    generator = torch.Generator().manual_seed(0)
    cases = [(row_count, False) for row_count in row_counts] + [(passes.row_count + 1, True)]
    for row_count, is_varied in cases:
        inputs = passes.create_inputs(row_count)
        if is_varied:
            inputs = {name: _vary_input(name, item, generator) for name, item in inputs.items()}
        # A tensor that starts at zero, as in LoRA, would hide an error in another's gradient.
        for name in passes.trainable_names:
            noise = torch.randn(inputs[name].shape, generator=generator)
            inputs[name] = inputs[name] + _CHECK_NOISE_SCALE * noise
        arrays = {name: tensor.numpy() for name, tensor in inputs.items()}
        for mode, function in functions.items():
            # Padding causes ties, whose order is undefined but changes a metric such as top-k.
            if is_varied and mode == Mode.METRICS:
                continue
            try:
                expected = {name: item.numpy(force=True) for name, item in function(inputs).items()}
            except (RuntimeError, ValueError, IndexError):
                if is_varied:
                    continue
                raise
            if is_varied and not all(np.isfinite(item).all() for item in expected.values()):
                continue
            actual = graph.run_inputs(mode, arrays)
            for name in expected.keys() & actual.keys():
                kind = name.partition(".")[0]
                scale = max(np.abs(expected[key]).max() for key in expected if key.startswith(kind))
                error = np.abs(actual[name] - expected[name]).max()
                if not error <= _TOLERANCE * scale:
                    raise ValueError(
                        f"the graph's output {name!r} differs from PyTorch's by {error:.3g} for a "
                        f"batch of {row_count} rows; loss_function must be finite and "
                        "deterministic, and must not branch on the number of rows"
                    )
