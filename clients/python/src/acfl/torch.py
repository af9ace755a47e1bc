"""PyTorch support: a task from a torch.nn.Module, and a Learner that trains one."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any

import torch
from torch.nn.modules.batchnorm import _BatchNorm

import acfl
from acfl._round import match_names
from acfl._safetensors import Array

__all__ = ["LossFunction", "TorchLearner", "encode_task"]

LossFunction = Callable[[Any, Any], torch.Tensor]
"""Maps (module, batch) to a tensor with one loss per example, as reduction="none" gives."""


def encode_task(
    module: torch.nn.Module,
    loss_function: LossFunction | None = None,
    public_batches: Iterable[Any] | None = None,
    *,
    local_tensors: Collection[str] = (),
    signature_size: int | None = None,
    client_config: Any = None,
) -> bytes:
    """Return the task file for Cluster.create_task, with module as the initial model.

    Tied weights are stored once. Buffers, and parameters without requires_grad, are frozen.

    Args:
        module: The initial model. A pre-trained one separates groups better than a random one.
        loss_function: Required with public_batches.
        public_batches: Batches of the operator's own data, from which the signature scales are
            estimated. Each should be about as large as one device's data.
        local_tensors: Glob patterns of parameters that stay on the device; see run_round.
        signature_size: The number of elements in a signature. The default is the cluster's.
        client_config: Any JSON value. TorchLearner reads "learning_rate" and "epoch_count".
    """
    state = module.state_dict(keep_vars=True)
    first_names: dict[object, str] = {}
    stored_names = {
        name: first_names.setdefault(_get_storage_key(tensor), name)
        for name, tensor in state.items()
    }
    frozen = {stored_names[name] for name in match_names(state, local_tensors)}
    frozen |= {name for name, tensor in state.items() if not tensor.requires_grad}
    signature_scales = None
    if public_batches is not None:
        if loss_function is None:
            raise ValueError("public_batches requires loss_function")
        names = set(stored_names.values()) - frozen
        gradients = (
            _compute_mean_gradient(module, loss_function, [batch], sorted(names))
            for batch in public_batches
        )
        signature_scales = acfl.compute_signature_scales(filter(None, gradients))
    return acfl.encode_task(
        _export_parameters(module),
        frozen=frozen,
        aliases={name: stored for name, stored in stored_names.items() if name != stored},
        signature_scales=signature_scales,
        signature_size=signature_size,
        client_config=client_config,
    )


class TorchLearner(acfl.Learner):
    """Trains module on one device's data. After run_round, module holds the best model.

    BatchNorm statistics are never uploaded: the cluster's step can overshoot, which would make a
    variance negative. They are estimated from training_batches whenever a model is evaluated or
    loaded. Signatures use the reference model's statistics, which keeps them linear in the data.

    Args:
        module: A module with the task's tensors, on any torch device. Its values are overwritten.
        loss_function: Returns one loss per example of a batch.
        training_batches: A list, a DataLoader or another iterable that can be iterated repeatedly.
        held_out_batches: Batches that select the best model and are never trained on.
        learning_rate: Used unless the task's client_config has the key "learning_rate".
        epoch_count: Used unless the task's client_config has the key "epoch_count".
        create_optimizer: Called as create_optimizer(parameters, lr=learning_rate) in each training.
    """

    def __init__(
        self,
        module: torch.nn.Module,
        loss_function: LossFunction,
        training_batches: Iterable[Any],
        held_out_batches: Iterable[Any] = (),
        *,
        learning_rate: float = 0.1,
        epoch_count: int = 1,
        create_optimizer: Callable[..., torch.optim.Optimizer] = torch.optim.SGD,
    ) -> None:
        if isinstance(training_batches, Iterator) or isinstance(held_out_batches, Iterator):
            raise TypeError("batches must be iterable repeatedly; pass a list, not an iterator")
        self._module = module
        self._loss_function = loss_function
        self._training_batches = training_batches
        self._held_out_batches = held_out_batches
        self._default_config = {"learning_rate": learning_rate, "epoch_count": epoch_count}
        self._create_optimizer = create_optimizer

    def compute_signature(self, reference: acfl.Reference, config: Any) -> acfl.Signature | None:
        _import_parameters(self._module, reference.parameters)
        gradient = _compute_mean_gradient(
            self._module, self._loss_function, self._training_batches, list(reference.buckets)
        )
        return None if gradient is None else reference.compute_signature(gradient)

    def train(self, parameters: acfl.Parameters, config: Any) -> tuple[acfl.Parameters, int]:
        settings = {**self._default_config, **(config if isinstance(config, Mapping) else {})}
        _import_parameters(self._module, parameters)
        optimizer = self._create_optimizer(self._module.parameters(), lr=settings["learning_rate"])
        self._module.train()
        example_count = 0
        for _ in range(settings["epoch_count"]):
            example_count = 0
            for losses in _compute_losses(
                self._module, self._loss_function, self._training_batches
            ):
                optimizer.zero_grad()
                torch.autograd.backward(losses.mean())
                optimizer.step()
                example_count += losses.numel()
        return _export_parameters(self._module), example_count

    def evaluate(self, parameters: acfl.Parameters, config: Any) -> float | None:
        self.load_model(parameters)
        total, example_count = 0.0, 0
        with torch.no_grad():
            for losses in _compute_losses(
                self._module, self._loss_function, self._held_out_batches
            ):
                total += losses.float().sum().item()
                example_count += losses.numel()
        return total / example_count if example_count else None

    def load_model(self, parameters: acfl.Parameters) -> None:
        _import_parameters(self._module, parameters)
        self._module.eval()
        self._estimate_batch_statistics()

    def _estimate_batch_statistics(self) -> None:
        layers = [layer for layer in self._module.modules() if isinstance(layer, _BatchNorm)]
        if not layers:
            return
        momenta = [layer.momentum for layer in layers]
        try:
            for layer in layers:
                # Without momentum the statistics are a plain mean over batches. With the counter
                # at zero, the first batch replaces the loaded values, and no batch leaves them.
                layer.momentum = None
                if layer.num_batches_tracked is not None:
                    layer.num_batches_tracked.zero_()
                layer.train()
            with torch.no_grad():
                for batch in self._training_batches:
                    self._loss_function(self._module, batch)
        finally:
            for layer, momentum in zip(layers, momenta, strict=True):
                layer.momentum = momentum
                layer.eval()


def _compute_losses(
    module: torch.nn.Module, loss_function: LossFunction, batches: Iterable[Any]
) -> Iterator[torch.Tensor]:
    for batch in batches:
        losses = loss_function(module, batch)
        if losses.ndim == 0:
            raise ValueError(
                'loss_function returned a scalar, expected one loss per example (reduction="none")'
            )
        if losses.numel() > 0:
            yield losses


def _compute_mean_gradient(
    module: torch.nn.Module,
    loss_function: LossFunction,
    batches: Iterable[Any],
    names: Collection[str],
) -> acfl.Parameters | None:
    """Return the gradient of the mean loss in evaluation mode, or None without examples."""
    state = module.state_dict(keep_vars=True)
    for name in names:
        if not state[name].requires_grad:
            raise ValueError(f"tensor {name!r} is trainable in the task but lacks requires_grad")
    tensors = [state[name] for name in names]
    sums = [torch.zeros_like(tensor, dtype=torch.float32) for tensor in tensors]
    example_count = 0
    was_training = module.training
    module.eval()
    try:
        for losses in _compute_losses(module, loss_function, batches):
            gradients = torch.autograd.grad(losses.sum(), tensors, allow_unused=True)
            for total, gradient in zip(sums, gradients, strict=True):
                if gradient is not None:
                    total.add_(gradient)
            example_count += losses.numel()
    finally:
        module.train(was_training)
    if example_count == 0:
        return None
    return {
        name: total.div_(example_count).cpu().numpy()
        for name, total in zip(names, sums, strict=True)
    }


def _get_storage_key(tensor: torch.Tensor) -> object:
    """Return a value that is equal only for tied tensors."""
    # Empty tensors share the null address without being tied.
    address = tensor.data_ptr() or id(tensor)
    return (tensor.device, address, tensor.dtype, tensor.shape, tensor.stride())


def _export_parameters(module: torch.nn.Module) -> dict[str, Array]:
    return {
        name: tensor.to(
            "cpu", torch.float32 if tensor.dtype == torch.bfloat16 else tensor.dtype, copy=True
        ).numpy()
        for name, tensor in module.state_dict().items()
    }


def _import_parameters(module: torch.nn.Module, parameters: acfl.Parameters) -> None:
    module.load_state_dict({name: torch.tensor(values) for name, values in parameters.items()})
