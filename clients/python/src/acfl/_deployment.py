"""The model that a device has deployed, and its row in the state file."""

import json
import os
from dataclasses import dataclass, field, replace

from acfl._cache import Cache
from acfl._decision import ModelSource
from acfl._encoding import Parameters
from acfl._errors import AcflError
from acfl._parameters import are_equal, copy_parameters
from acfl._safetensors import decode_tensors, encode_tensors
from acfl._state import State
from acfl._task import Task

INITIAL_ENTRY = "0"


@dataclass(frozen=True)
class Deployment:
    """The model that the device should use.

    Attributes:
        source: The candidate that the device rule selected. A stored model is the "incumbent".
        entry: The cluster's name of the model that this one is or came from, or else "".
        excess: The ratio of its loss to the lowest one that the device has deployed.
    """

    source: ModelSource
    entry: str
    parameters: Parameters = field(repr=False)
    excess: float = 1.0
    # False for a model that release 0.4.0 has stored, which can lack the device's statistics.
    _is_exact: bool = field(default=True, repr=False, compare=False)


def load_deployment(state_file: str | os.PathLike[str]) -> Deployment | None:
    """Return the model of the last round, or None before the first. It uses no network.

    The result lacks the task's external tensors, which the state file does not hold.
    While a Client has state_file open, call its method load_deployment instead.
    """
    if not os.path.exists(state_file):
        return None
    state = State(state_file)
    try:
        cache = Cache(state, state.get_value("task_id", ""))
        frozen_body = cache.load_body("frozen")
        deployment = read_deployment(cache, decode_tensors(frozen_body)[0] if frozen_body else {})
        return deployment and copy_deployment(deployment)
    finally:
        state.close()


def copy_deployment(deployment: Deployment) -> Deployment:
    return replace(deployment, parameters=copy_parameters(deployment.parameters))


def read_deployment(cache: Cache, frozen: Parameters) -> Deployment | None:
    """Return the stored model, which must not be modified."""
    entry = cache.get_fingerprint("deployment")
    if entry is None or (body := cache.load_body("deployment", entry)) is None:
        return None
    tensors, metadata = decode_tensors(body)
    tensors, names = {**frozen, **tensors}, json.loads(metadata["names"])
    external_names = json.loads(metadata.get("external", "[]"))
    if missing_names := set(names.values()).difference(tensors, external_names):
        raise AcflError(f"state_file lacks the frozen tensors {sorted(missing_names)}; run a round")
    parameters = {alias: tensors[name] for alias, name in names.items() if name in tensors}
    return Deployment(
        "incumbent", entry, parameters, float(metadata["excess"]), "exact" in metadata
    )


def write_deployment(cache: Cache, task: Task, frozen: Parameters, deployment: Deployment) -> None:
    """Store the tensors of deployment, except those that equal the task's frozen ones."""
    model = {**frozen, **deployment.parameters}
    tensors = {
        schema.name: model[schema.name]
        for schema in task.tensors
        if schema.trainable or not are_equal(model[schema.name], frozen[schema.name])
    }
    names = {name: item.name for item in task.tensors for name in (item.name, *item.aliases)}
    metadata = {"names": json.dumps(names), "excess": repr(deployment.excess)}
    if deployment._is_exact:
        metadata["exact"] = "1"
    if external_names := [schema.name for schema in task.tensors if schema.sha256]:
        metadata["external"] = json.dumps(external_names)
    cache.save_body("deployment", encode_tensors(tensors, metadata), deployment.entry)
