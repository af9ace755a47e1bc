"""PyTorch support: a task from a torch.nn.Module, and a Learner that trains one."""

import hashlib
import logging
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
import torch

import acfl
from acfl._autocast import disable_autocast_cache
from acfl._batch_learner import BatchLearner
from acfl._external import ExternalTensors
from acfl._learner import exact_evaluators
from acfl._parameters import isolate_parameters, mark_read_only
from acfl._round import match_names
from acfl._safetensors import Array, BFloat16
from acfl._task import Task
from acfl._torch_adam import prepare_optimizer
from acfl._torch_graph import export_graph
from acfl._torch_losses import (
    LossFunction,
    MetricsFunction,
    call_loss_function,
    compute_losses,
    compute_mean_gradient,
    find_examples,
    sum_metric,
    use_evaluation_mode,
)
from acfl._torch_state import (
    export_task_tensor,
    export_tensor,
    export_trained_parameters,
    find_aliases,
    get_tensors,
    import_parameters,
    preserve_module,
    use_training_mode,
)
from acfl._torch_statistics import (
    estimate_statistics,
    list_derived_buffers,
    list_tracking_layers,
    list_training_layers,
    update_spectral_norms,
)

__all__ = [
    "LossFunction",
    "MetricsFunction",
    "TorchLearner",
    "encode_task",
    "export_graph",
    "prepare_optimizer",
]

_logger = logging.getLogger("acfl")

# By SHA-256, the external tensors that differ in a module after its last round. Unmerging an
# adapter does not restore the exact bytes of its base.
_external_originals: WeakKeyDictionary[torch.nn.Module, dict[str, Array | BFloat16]] = (
    WeakKeyDictionary()
)


@disable_autocast_cache()
def encode_task(
    module: torch.nn.Module,
    loss_function: LossFunction | None = None,
    public_batches: Iterable[Any] | None = None,
    *,
    local_tensors: Collection[str] = (),
    signature_size: int | None = None,
    client_config: Any = None,
    external_tensors: Collection[str] = (),
    graph: bytes | None = None,
) -> bytes:
    """Return the task file for Cluster.create_task, with module as the initial model.

    Tied weights are stored once. The cluster averages the running statistics of BatchNorm and
    InstanceNorm, unless the task is private, or module.train() leaves the layer in evaluation mode.
    Other buffers, and parameters without requires_grad, are frozen.

    Args:
        module: The initial model. A pre-trained one separates groups better than a random one.
        loss_function: Required with public_batches.
        public_batches: Batches of the operator's own data, from which the signature scales are
            estimated. Each should be about as large as one device's data.
        local_tensors: Glob patterns of tensors that stay on the device; see run_round.
        signature_size: The number of elements in a signature. The default is the cluster's.
        client_config: Any JSON value. TorchLearner reads "learning_rate" and "epoch_count".
        external_tensors: Glob patterns of the frozen tensors that the application ships, such as
            ["*"] for the base of LoRA. The task has only their digests.
        graph: The result of export_graph, for devices without PyTorch.
    """
    if public_batches is not None and loss_function is None:
        raise ValueError("public_batches requires loss_function")
    with use_training_mode(module):
        state = get_tensors(module)
        aliases = find_aliases(state)
        statistics = {
            buffer
            for layer in list_tracking_layers(module)
            for buffer in (layer.running_mean, layer.running_var)
        }
        frozen = {aliases.get(name, name) for name in match_names(state, local_tensors)}
        buffers = {
            name for name, tensor in state.items() if not (tensor.requires_grad and tensor.numel())
        }
        tracked = {name for name in buffers if state[name] in statistics} - aliases.keys()
        shared = tracked - frozen
        derived = list_derived_buffers(list_training_layers(module))
        constants = {name for name in buffers - frozen if state[name] not in derived}
        external = match_names(
            [name for name in state if aliases.get(name, name) in constants], external_tensors
        )
        frozen |= buffers
        tensors = {
            name: export_task_tensor(name, state[name], aliases.get(name, name) in frozen)
            for name in state
        }
        signature_scales = None
        if public_batches is not None and loss_function is not None:
            names = sorted(state.keys() - aliases.keys() - frozen)
            trainable = {name: state[name] for name in names}
            gradients = (
                compute_mean_gradient(module, loss_function, [batch], trainable)
                for batch in public_batches
            )
            signature_scales = acfl.compute_signature_scales(filter(None, gradients))
    return acfl.encode_task(
        tensors,
        frozen=frozen,
        aliases=aliases,
        signature_scales=signature_scales,
        signature_size=signature_size,
        client_config=client_config,
        shared_statistics=shared,
        external_tensors=external,
        graph=graph,
        tracked_statistics=tracked,
    )


class TorchLearner(BatchLearner):
    """Trains module on one device's data. After run_round, module holds the deployed model.

    Running statistics are estimated from training_batches whenever a model is evaluated or
    loaded. run_round, fine_tune, apply_device_rule and select_model do so once for each new model,
    and return them with the result.
    Signatures use the reference model's statistics, which keeps them linear in the data.

    Args:
        module: A module with the task's tensors, on any torch device. Its values are overwritten.
        loss_function: Returns one loss per example of a batch, and 0 for padding.
        training_batches: A list, a DataLoader or another iterable that can be iterated repeatedly.
        held_out_batches: Batches that select the best model and are never trained on.
        learning_rate: Used unless the task's client_config has the key "learning_rate".
        epoch_count: Used unless the task's client_config has the key "epoch_count".
        create_optimizer: Called as create_optimizer(parameters, lr=learning_rate) in each training.
            Its result goes through prepare_optimizer.
        metrics_function: Returns the task's metrics of a held-out batch, one value per example.
    """

    _estimates_statistics = True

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
        metrics_function: MetricsFunction | None = None,
    ) -> None:
        super().__init__(training_batches, held_out_batches, learning_rate, epoch_count)
        self._module = module
        self._loss_function = loss_function
        self._create_optimizer = create_optimizer
        self._metrics_function = metrics_function

    @mark_read_only
    @disable_autocast_cache()
    def compute_fingerprint(self, reference: acfl.Reference, config: Any) -> str | None:
        """Return a digest of the sorted losses of the training examples under the probe model.

        Unlike a digest of the batches, it also covers loss_function and any data that it loads.
        """
        with use_training_mode(self._module):
            import_parameters(self._module, reference.create_probe_model())
            with torch.no_grad(), use_evaluation_mode(self._module):
                batch_losses = [
                    call_loss_function(self._module, self._loss_function, batch).flatten()
                    for batch in self._training_batches
                ]
        # A 16-bit loss has too few bits to identify an example.
        if not batch_losses or batch_losses[0].element_size() < 4:
            return None
        losses = np.sort(torch.cat(batch_losses).cpu().numpy())
        return hashlib.sha256(losses.tobytes()).hexdigest() if np.isfinite(losses).all() else None

    @mark_read_only
    @disable_autocast_cache()
    def compute_signature(self, reference: acfl.Reference, config: Any) -> acfl.Signature | None:
        with use_training_mode(self._module):
            import_parameters(self._module, reference.parameters)
            tensors = get_tensors(self._module, reference.parameters)
            trainable = {name: tensors[name] for name in reference._buckets}
            gradient = compute_mean_gradient(
                self._module, self._loss_function, self._training_batches, trainable
            )
        return None if gradient is None else reference.compute_signature(gradient)

    @mark_read_only
    @disable_autocast_cache()
    def train(self, parameters: acfl.Parameters, config: Any) -> tuple[acfl.Parameters, int]:
        learning_rate, epoch_count = self._parse_training_config(config)
        import_parameters(self._module, parameters)
        optimizer = prepare_optimizer(
            self._create_optimizer(self._module.parameters(), lr=learning_rate)
        )
        update_spectral_norms(self._module)
        tensors = get_tensors(self._module, parameters)
        constants = [tensors[name] for name in tensors if name in self._constant_names]
        total_count = 0
        for _ in range(epoch_count):
            total_count = 0
            for losses, example_count in compute_losses(
                self._module, self._loss_function, self._training_batches
            ):
                optimizer.zero_grad()
                torch.autograd.backward(losses.float().sum() / example_count)
                # Unlike a change of requires_grad, this works inside DistributedDataParallel.
                for tensor in constants:
                    tensor.grad = None
                optimizer.step()
                total_count += example_count
        optimizer.zero_grad()
        # After a few batches, the moving averages are still near the served statistics.
        estimate_statistics(self._module, self._loss_function, self._training_batches)
        return export_trained_parameters(self._module, parameters), total_count

    @mark_read_only
    def compute_metrics(
        self, parameters: acfl.Parameters, config: Any, names: Collection[str]
    ) -> acfl.Metrics:
        metrics: dict[str, tuple[float, int]] = {}
        if self._metrics_function is None:
            return metrics
        with self._use_model(parameters):
            for batch in self._held_out_batches:
                is_example = find_examples(self._module, self._loss_function, batch)
                for name, values in self._metrics_function(self._module, batch).items():
                    total, count = metrics.get(name, (0.0, 0))
                    added_total, added_count = sum_metric(values, is_example).tolist()
                    metrics[name] = total + added_total, count + round(added_count)
        return metrics

    def _compute_mean_losses(
        self, parameters: acfl.Parameters, *datasets: Iterable[Any]
    ) -> list[float | None]:
        total_loss, total_count, means = 0.0, 0, []
        with self._use_model(parameters):
            for batches in datasets:
                for losses, count in compute_losses(self._module, self._loss_function, batches):
                    total_loss += losses.float().sum().item()
                    total_count += count
                means.append(total_loss / total_count if total_count else None)
        return means

    @contextmanager
    def _use_model(self, parameters: acfl.Parameters) -> Iterator[None]:
        """Load parameters for an evaluation."""
        with _use_fixed_seed():
            self.load_model(isolate_parameters(self.load_model, parameters))
            yield

    @mark_read_only
    @disable_autocast_cache()
    def load_model(self, parameters: acfl.Parameters) -> None:
        import_parameters(self._module, parameters)
        if (evaluators := exact_evaluators.get()) is None:
            self._update_buffers()
        else:
            evaluators.setdefault(frozenset(parameters), self)
        self._module.eval()

    def _update_buffers(self) -> None:
        update_spectral_norms(self._module)
        estimate_statistics(self._module, self._loss_function, self._training_batches)

    def _estimate_buffers(self, parameters: acfl.Parameters) -> acfl.Parameters:
        if not list_derived_buffers(self._module.modules()):
            return {}
        with _use_fixed_seed():
            import_parameters(self._module, parameters)
            self._update_buffers()
        derived = list_derived_buffers(list_training_layers(self._module))
        return {
            name: export_tensor(tensor).astype(parameters[name].dtype, copy=False)
            for name, tensor in get_tensors(self._module, parameters).items()
            if tensor in derived and name in parameters and name not in self._external_names
        }

    def _needs_data_for_statistics(self, task: Task) -> bool:
        frozen_names = task.list_frozen_names()
        with use_training_mode(self._module):
            means = {layer.running_mean for layer in list_tracking_layers(self._module)}
            tensors = get_tensors(self._module, frozen_names)
        if names := sorted(
            name for name in tensors.keys() & frozen_names if tensors[name] in means
        ):
            _logger.warning(
                "the device has no data and the task freezes %s, so the served model is not "
                "deployed: its running statistics do not match its weights",
                names,
            )
        return bool(names)

    def _recall_external_tensors(self, task: Task) -> ExternalTensors:
        originals = _external_originals.get(self._module, {})
        return {
            item.name: originals[item.sha256] for item in task.tensors if item.sha256 in originals
        }

    def _retain_external_tensors(self, task: Task, originals: acfl.Parameters) -> None:
        tensors = get_tensors(self._module, originals)
        _external_originals[self._module] = {
            item.sha256: BFloat16.from_float32(values) if item.dtype == "BF16" else values
            for item in task.tensors
            if item.sha256
            and item.name in tensors
            and not np.array_equal(
                values := originals[item.name], export_tensor(tensors[item.name])
            )
        }

    def export_external_tensors(self, names: Collection[str]) -> ExternalTensors:
        with use_training_mode(self._module):
            tensors = get_tensors(self._module, names)
            return {
                name: export_task_tensor(name, tensors[name], is_frozen=True)
                for name in tensors.keys() & names
            }

    def preserve_model(self) -> AbstractContextManager[None]:
        return preserve_module(self._module)


@contextmanager
def _use_fixed_seed() -> Iterator[None]:
    """Give every model the same shuffling and random masks, so that losses are comparable."""
    with disable_autocast_cache(), torch.no_grad(), torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(0)
        yield
