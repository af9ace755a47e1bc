"""Conversion between a torch.nn.Module's state and a task's named arrays."""

import warnings
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress

import numpy as np
import torch
from torch.nn.parameter import is_lazy

from acfl._encoding import Parameters
from acfl._parameters import is_shared
from acfl._safetensors import Array, BFloat16

_COMPILED_MODULE_NAME = "_orig_mod"
_PARALLEL_WRAPPERS = (torch.nn.DataParallel, torch.nn.parallel.DistributedDataParallel)


def get_tensors(
    module: torch.nn.Module, task_names: Collection[str] = ()
) -> dict[str, torch.Tensor]:
    """Return the parameters and persistent buffers of module, by their names in a task."""
    state = module.state_dict(keep_vars=True)
    return {name: state[key] for name, key in _map_state_keys(module, task_names).items()}


def export_task_tensor(tensor: torch.Tensor, is_frozen: bool) -> Array | BFloat16:
    """Convert a tensor for a task file. Frozen bfloat16 and float8 tensors are stored as BF16."""
    if (
        is_frozen
        and tensor.is_floating_point()
        and tensor.element_size() <= 2
        and tensor.dtype != torch.float16
    ):
        bits = tensor.detach().to("cpu", torch.bfloat16).view(torch.int16).numpy()
        return BFloat16(bits.view(np.uint16))
    return _export_tensor(tensor)


def import_parameters(module: torch.nn.Module, parameters: Parameters) -> None:
    """Copy parameters into module, in training mode. A missing or unexpected name is an error."""
    # A task's weights are unmerged, and a layer that merged its adapter in eval() now unmerges it.
    module.train()
    keys = _map_state_keys(module, parameters)
    with warnings.catch_warnings():
        # The tensors are only read, and a copy of a large frozen base would double the memory.
        warnings.filterwarnings("ignore", "The given NumPy array is not writable")
        state = {
            keys.get(name, name): torch.as_tensor(values) for name, values in parameters.items()
        }
    module.load_state_dict(state)


@contextmanager
def use_training_mode(module: torch.nn.Module) -> Iterator[None]:
    """Call module.train(), and restore each layer's mode on exit."""
    modes = _get_modes(module)
    # A child of torch.export ends train() early, before it reaches the later layers.
    for layer in modes:
        if hasattr(layer, "track_running_stats"):
            layer.training = True
    _set_mode_if_supported(module, True)
    try:
        yield
    finally:
        _restore_modes(modes)


@contextmanager
def preserve_module(module: torch.nn.Module) -> Iterator[None]:
    """Restore the modes, parameters and persistent buffers of module if the block raises."""
    modes = _get_modes(module)
    copies = [
        (layer, name, tensor.detach().to("cpu", copy=True))
        for layer in module.modules()
        for name, tensor in (*layer.named_parameters("", False), *layer.named_buffers("", False))
        if name not in layer._non_persistent_buffers_set
        and not is_lazy(tensor)
        and not tensor.is_meta
    ]
    try:
        yield
    except BaseException:
        # The modes come first, because a layer's train method can change its weights.
        _restore_modes(modes)
        for layer, name, original in copies:
            # An expanded tensor cannot be written, and its error must not hide the first one.
            with suppress(RuntimeError):
                _restore_tensor(layer, name, original)
        raise


def _restore_tensor(layer: torch.nn.Module, name: str, original: torch.Tensor) -> None:
    tensor = getattr(layer, name)
    if tensor.layout == torch.strided and torch.equal(tensor.cpu(), original):
        return
    if tensor.shape == original.shape and not tensor.is_inference():
        with torch.no_grad():
            tensor.copy_(original)
    elif not isinstance(tensor, torch.nn.Parameter):
        setattr(layer, name, original.to(tensor.device))


def _get_modes(module: torch.nn.Module) -> dict[torch.nn.Module, bool]:
    # torch.jit.freeze removes the attribute.
    return {layer: layer.training for layer in module.modules() if hasattr(layer, "training")}


def _restore_modes(modes: Mapping[torch.nn.Module, bool]) -> None:
    for layer, is_training in modes.items():
        if layer.training != is_training:
            _set_mode_if_supported(layer, is_training)


def _set_mode_if_supported(module: torch.nn.Module, is_training: bool) -> None:
    # A module of torch.export has a fixed mode, and its train method raises.
    with suppress(NotImplementedError):
        if is_training:
            module.train()  # An override may have no mode parameter.
        else:
            module.train(False)


def export_trained_parameters(module: torch.nn.Module, initial: Parameters) -> Parameters:
    """Return initial plus the change of module since import_parameters(module, initial).

    This differs from the values of a 16-bit module, which include the rounding error of the import.
    """
    tensors = get_tensors(module, initial)
    trained = dict(initial)
    for name, tensor in tensors.items():
        if is_shared(initial[name]):
            continue
        trained[name] = _export_tensor(tensor)
        if tensor.is_floating_point() and tensor.element_size() < initial[name].itemsize:
            imported = torch.tensor(initial[name]).to(tensor.dtype).float().numpy()
            # Unchanged elements are skipped, because the difference of two infinities is NaN.
            is_changed = trained[name] != imported
            change = np.subtract(
                trained[name], imported, out=np.zeros_like(imported), where=is_changed
            )
            trained[name] = np.asarray(initial[name] + change)
    return trained


def find_aliases(tensors: Mapping[str, torch.Tensor]) -> dict[str, str]:
    """Map each further name of a tied tensor to its first name."""
    first_names: dict[object, str] = {}
    aliases = {}
    for name, tensor in tensors.items():
        # Empty tensors share the null address without being tied.
        address = tensor.data_ptr() or id(tensor)
        key = (tensor.device, address, tensor.dtype, tensor.shape, tensor.stride())
        if (first_name := first_names.setdefault(key, name)) != name:
            aliases[name] = first_name
    return aliases


def _export_tensor(tensor: torch.Tensor) -> Array:
    """Copy tensor to a NumPy array. Floats that NumPy has no dtype for become float32."""
    dtype = tensor.dtype
    if dtype.is_floating_point and dtype not in (torch.float16, torch.float64):
        dtype = torch.float32
    return tensor.detach().to("cpu", dtype, copy=True).numpy()


def _map_state_keys(module: torch.nn.Module, task_names: Collection[str]) -> dict[str, str]:
    """Map tensor names to the keys of module.state_dict().

    A name is its key without the components that torch.compile and the parallel wrappers add at any
    depth, unless task_names has the key itself, as in a task made from a wrapped module's file.
    """
    children = dict(module.named_modules(remove_duplicate=False))
    keys = {}
    for key in module.state_dict():
        components = key.split(".")
        unwrapped_name = ".".join(
            component
            for index, component in enumerate(components)
            if component != _COMPILED_MODULE_NAME
            and not isinstance(children.get(".".join(components[:index])), _PARALLEL_WRAPPERS)
        )
        keys[key if key in task_names else unwrapped_name] = key
    return keys
