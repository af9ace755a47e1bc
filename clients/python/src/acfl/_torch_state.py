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
_WRAPPER_NAMES = (_COMPILED_MODULE_NAME, "module")
_PARALLEL_WRAPPERS = (torch.nn.DataParallel, torch.nn.parallel.DistributedDataParallel)


def get_tensors(
    module: torch.nn.Module, task_names: Collection[str] = ()
) -> dict[str, torch.Tensor]:
    """Return the parameters and persistent buffers of module, by their names in a task."""
    return _get_named_state(module, task_names)[0]


def _get_named_state(
    module: torch.nn.Module, task_names: Collection[str]
) -> tuple[dict[str, torch.Tensor], dict[str, str]]:
    """Return the tensor and the key in module.state_dict() of each name."""
    state = module.state_dict(keep_vars=True)
    for key, value in state.items():
        if not _is_dense_tensor(value):
            raise ValueError(
                f"the state_dict entry {key!r} is not a dense, initialized, unquantized tensor; "
                "convert it, or omit it with a non-persistent buffer or a state_dict hook"
            )
    keys = _map_state_keys(module, state, task_names)
    return {name: state[key] for name, key in keys.items()}, keys


def _is_dense_tensor(value: object) -> bool:
    if not isinstance(value, torch.Tensor) or is_lazy(value):
        return False
    is_special = value.is_quantized or value.is_meta or value.is_nested
    return value.layout == torch.strided and not is_special


def export_task_tensor(name: str, tensor: torch.Tensor, is_frozen: bool) -> Array | BFloat16:
    """Convert a tensor for a task file. Frozen bfloat16 and float8 tensors are stored as BF16."""
    try:
        values = export_tensor(tensor)
    except (RuntimeError, TypeError) as error:
        raise ValueError(f"tensor {name!r} of {tensor.dtype} is not supported: {error}") from error
    if not is_frozen and not np.isfinite(values).all():
        raise ValueError(f"tensor {name!r} has requires_grad and a value that is not finite")
    if is_frozen and values.dtype == np.float32 and tensor.element_size() <= 2:
        return BFloat16(np.asarray(values.view(np.uint32) >> 16, np.uint16))
    return values


def import_parameters(module: torch.nn.Module, parameters: Parameters) -> None:
    """Copy parameters into module, in training mode. A missing or unexpected name is an error."""
    # A task's weights are unmerged, and a layer that merged its adapter in eval() now unmerges it.
    module.train()
    tensors, keys = _get_named_state(module, parameters)
    # A checkpoint of Hugging Face has only one name of a tied weight.
    aliases = find_aliases(
        {name: tensors[name] for name in (*parameters, *tensors) if name in keys}
    )
    if names := (tensors.keys() - (aliases.keys() - parameters.keys())) ^ parameters.keys():
        raise ValueError(f"the module and the task differ in the tensors {sorted(names)}")
    with warnings.catch_warnings():
        # The tensors are only read, and a copy of a large frozen base would double the memory.
        warnings.filterwarnings("ignore", "The given NumPy array is not writable")
        state = {keys[name]: torch.as_tensor(values) for name, values in parameters.items()}
    module.load_state_dict(state, strict=False)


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
    tensors, keys = _get_named_state(module, ())
    state = {keys[name]: item.detach().to("cpu", copy=True) for name, item in tensors.items()}
    try:
        yield
    except BaseException:
        # The modes come first, because a layer's train method can change its weights.
        _restore_modes(modes)
        # A failure, as with an expanded buffer, must not hide the first exception.
        with suppress(RuntimeError):
            module.load_state_dict(state)
        raise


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
        if name not in initial or is_shared(initial[name]):
            continue
        trained[name] = export_tensor(tensor)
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


def export_tensor(tensor: torch.Tensor) -> Array:
    """Copy tensor to a NumPy array. Floats that NumPy has no dtype for become float32."""
    dtype = tensor.dtype
    if dtype.is_floating_point and dtype not in (torch.float16, torch.float64):
        dtype = torch.float32
    return tensor.detach().to("cpu", dtype, copy=True).numpy(force=True)


def _map_state_keys(
    module: torch.nn.Module, state_keys: Collection[str], task_names: Collection[str]
) -> dict[str, str]:
    """Map tensor names to the keys of module.state_dict().

    A name is its key without the components that torch.compile and the parallel wrappers add at any
    depth. A task that was made from a wrapped module's file has those of its own wrappers.
    """
    if all(key in task_names for key in state_keys):
        return {key: key for key in state_keys}
    children = dict(module.named_modules(remove_duplicate=False))
    keys = {}
    for key in state_keys:
        components = key.split(".")
        unwrapped_name = ".".join(
            component
            for index, component in enumerate(components)
            if component != _COMPILED_MODULE_NAME
            and not isinstance(children.get(".".join(components[:index])), _PARALLEL_WRAPPERS)
        )
        keys[key if key in task_names else unwrapped_name] = key
    unmatched = {_remove_wrappers(name): name for name in task_names if name not in keys}
    return {
        name if name in task_names else unmatched.pop(_remove_wrappers(name), name): key
        for name, key in keys.items()
    }


def _remove_wrappers(name: str) -> tuple[str, ...]:
    return tuple(component for component in name.split(".") if component not in _WRAPPER_NAMES)
