"""The file from which an operator creates a task."""

import json
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from acfl._encoding import Parameters
from acfl._external import describe_tensor
from acfl._safetensors import Array, BFloat16, convert_array, encode_tensors, preserve_bfloat16

_SIGNATURE_SCALE_PREFIX = "__signature_scale__."
_GRAPH_TENSOR = "__graph__"
_MAX_PARAMETER_COUNT = 1 << 25


def encode_task(
    parameters: Mapping[str, Array | BFloat16],
    *,
    frozen: Collection[str] = (),
    aliases: Mapping[str, str] | None = None,
    statistics: Mapping[str, str] | None = None,
    signature_scales: Parameters | None = None,
    signature_size: int | None = None,
    client_config: Any = None,
    shared_statistics: Collection[str] = (),
    external_tensors: Collection[str] = (),
    graph: bytes | None = None,
    tracked_statistics: Collection[str] | None = None,
) -> bytes:
    """Return the task file for Cluster.create_task or the command `acfl task create`.

    Args:
        parameters: The initial model, which is also the reference model of the signatures.
        frozen: Names of tensors that are served verbatim and left out of updates. An integer
            tensor, or one with an infinity, is frozen without being named. A complex one must be.
        aliases: Maps the name of a tied weight to the name of the tensor that stores it.
        statistics: Maps a tensor's name to "mean", "variance" or "none". Without an entry, the
            cluster recognizes running statistics by their usual names, such as running_var.
        signature_scales: The result of compute_signature_scales. The default is all ones.
        signature_size: The number of elements in a signature. The default is the cluster's.
        client_config: Any JSON value. Operators can change it while the task runs.
        shared_statistics: Running statistics among frozen that the cluster averages after all,
            unless the task is private, or exists with frozen ones.
        external_tensors: Names of frozen tensors that the application ships. The task has only
            their digests.
        graph: The gradient graph, from acfl.torch.export_graph.
        tracked_statistics: The running statistics that training updates. If the task freezes one,
            a device without data deploys no group's model. The default is each frozen variance
            whose values are all 1.

    Raises:
        ValueError: The model has more than 33,554,432 trainable parameters.
    """
    aliases = dict(aliases or {})
    tensors: dict[str, Array | BFloat16] = {}
    trainable_count = 0
    if unknown_names := set(external_tensors) - parameters.keys():
        raise ValueError(f"external_tensors has {sorted(unknown_names)}, which parameters lacks")
    external = {
        name: describe_tensor(name, parameters[name])
        for name in {aliases.get(name, name) for name in external_tensors}
    }
    for name, tensor in parameters.items():
        if name in aliases or name in external:
            continue
        if name in frozen:
            tensor = preserve_bfloat16(tensor)
        if isinstance(tensor, BFloat16):
            tensors[name] = tensor
            continue
        values = convert_array(name, tensor)
        if name not in frozen and values.dtype.kind == "c":
            raise ValueError(f"tensor {name!r} is complex; freeze it, or train its two real parts")
        if name not in frozen and values.dtype.kind == "f" and np.isfinite(values).all():
            values = values.astype(np.float32, copy=False)
            trainable_count += values.size
            if signature_scales is not None and name in signature_scales:
                scales = signature_scales[name]
                tensors[_SIGNATURE_SCALE_PREFIX + name] = np.asarray(scales, dtype=np.float32)
        tensors[name] = values
    if trainable_count > _MAX_PARAMETER_COUNT:
        raise ValueError(
            f"the model has {trainable_count:,} trainable parameters, "
            f"and the limit is {_MAX_PARAMETER_COUNT:,}; freeze some tensors"
        )
    if graph is not None:
        tensors[_GRAPH_TENSOR] = np.frombuffer(graph, np.uint8)
    options = {
        "frozen": sorted(set(frozen) - aliases.keys()),
        "aliases": aliases,
        "external": external or None,
        "statistics": dict(statistics) if statistics else None,
        "signature_size": signature_size,
        "client_config": client_config,
    }
    options = {key: value for key, value in options.items() if value is not None}
    metadata = {"acfl": json.dumps(options, allow_nan=False, sort_keys=True)}
    if shared_statistics:
        metadata["acfl_shared_statistics"] = json.dumps(sorted(shared_statistics))
    if tracked_statistics is not None:
        metadata["acfl_tracked_statistics"] = json.dumps(sorted(tracked_statistics))
    return encode_tensors(tensors, metadata)
