"""One round of federated learning on a device."""

import logging
import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from typing import Any, Literal

import numpy as np

from acfl._autocast import disable_autocast_cache
from acfl._client import Client, Receipt
from acfl._encoding import Parameters
from acfl._errors import AcflError, RefusedError
from acfl._evaluation import compute_loss
from acfl._learner import Learner, evaluate_copy, train_copy
from acfl._local_tensors import LocalTensors
from acfl._parameters import copy_parameters
from acfl._signature import Signature
from acfl._task import Task

ModelSource = Literal["served", "fine_tuned", "local"]

_logger = logging.getLogger("acfl")


@dataclass(frozen=True)
class RoundResult:
    """The outcome of run_round.

    Attributes:
        group: The group that served the client.
        version: The version of the served model.
        receipt: The acknowledgment, or None if the client has no data or skipped its upload.
        losses: The held-out loss of the "served" model, of that model "fine_tuned" on the device,
            and of the initial model trained on "local" data alone. Empty without held-out data.
        best_source: The model with the lowest held-out loss, or "served" without held-out data.
        parameters: The tensors of that model.
        next_upload_seconds: Positive if a private task takes no further update in this window, so
            the round skipped its upload. It is the time until the next round.
    """

    group: int
    version: int
    receipt: Receipt | None
    losses: dict[ModelSource, float]
    best_source: ModelSource
    parameters: Parameters = field(repr=False)
    next_upload_seconds: int = 0


@disable_autocast_cache()
def run_round(client: Client, learner: Learner, local_tensors: Collection[str] = ()) -> RoundResult:
    """Check in, report held-out losses, train, upload one update, and give learner the best model.

    If the outbox holds the update of an interrupted round, that update is this round's upload.

    Args:
        client: The device's identity and state.
        learner: The device's model and data.
        local_tensors: Glob patterns of tensors that are frozen in the task but trained on the
            device. Their values stay in the client's state file and replace the served ones.
    """
    with learner.preserve_model():
        return _run_steps(client, learner, local_tensors)


def _run_steps(client: Client, learner: Learner, local_tensors: Collection[str]) -> RoundResult:
    local_names = _get_local_names(client.cluster.get_task(), local_tensors)
    receipt = _resume_interrupted_upload(client)
    local = LocalTensors(client, local_names)

    def evaluate_model(parameters: Parameters) -> float | None:
        model = {**parameters, **copy_parameters(local.values)}
        return learner.evaluate(model, _copy_config(client))

    def prepare_check_in() -> tuple[Signature | None, bool]:
        signature = _get_signature(client, learner)
        loss = None if signature is None else evaluate_model(client.get_reference().parameters)
        return signature, loss is not None and not math.isnan(loss)

    settings_version = client.cluster.get_task().settings_version
    try:
        signature, has_held_out_data = prepare_check_in()
    except AcflError:
        raise
    except Exception:
        # An outdated client_config can cause the failure, and only a check-in would replace it.
        if not _refresh_settings(client, settings_version):
            raise
        signature, has_held_out_data = prepare_check_in()
    # The cluster delays its releases for the reports of the devices that offer to evaluate.
    assignment = client.check_in(signature, evaluate_model if has_held_out_data else None)
    models: dict[ModelSource, Parameters] = {"served": {**assignment.parameters, **local.values}}
    losses: dict[ModelSource, float] = {}
    example_count = 0
    stored_model: Parameters | None = None
    if assignment.ticket is not None:
        trained, example_count = train_copy(
            learner, {**assignment.training_parameters, **local.values}, _copy_config(client)
        )
    if example_count != 0:
        if learner._estimates_statistics:
            trained = assignment.task.revert_large_statistics(
                assignment.training_parameters, trained
            )
        models["fine_tuned"] = trained
        # A round that skips its upload must not deploy or store a diverged model either.
        assignment.task.validate_update(assignment.training_parameters, models["fine_tuned"])
        local.validate_values(models["fine_tuned"])
        if (served_loss := assignment.served_loss) is None:
            served_loss = evaluate_copy(learner, models["served"], _copy_config(client))
        if served_loss is not None:
            with learner.isolate_training():
                models["local"], _ = train_copy(
                    learner,
                    {**client.get_reference().parameters, **local.values},
                    _copy_config(client),
                )
            losses["served"] = served_loss
            for source in ("fine_tuned", "local"):
                loss = evaluate_copy(learner, models[source], _copy_config(client))
                if loss is not None:
                    losses[source] = loss
        if not _have_local_tensors_diverged(client, learner, local_names, models, losses):
            stored_model = trained
        if receipt is None and not assignment.next_upload_seconds:
            receipt = client.upload(
                assignment,
                models["fine_tuned"],
                example_count,
                served_loss=served_loss,
                local_loss=losses.get("local"),
            )

    finite_sources = [source for source, loss in losses.items() if math.isfinite(loss)]
    best_source: ModelSource = min(finite_sources, key=losses.__getitem__, default="served")
    # load_model is the last step that can fail, because a learner need not be able to undo it.
    with local.replace_stored(stored_model):
        learner.load_model(copy_parameters(models[best_source]))
    return RoundResult(
        assignment.group,
        assignment.version,
        receipt,
        losses,
        best_source,
        models[best_source],
        assignment.next_upload_seconds,
    )


def match_names(names: Collection[str], patterns: Iterable[str]) -> set[str]:
    """Return the names that match a glob pattern. A pattern that matches none is an error."""
    matches: set[str] = set()
    for pattern in [patterns] if isinstance(patterns, str) else patterns:
        pattern_matches = {name for name in names if fnmatchcase(name, pattern)}
        if not pattern_matches:
            raise ValueError(f"pattern {pattern!r} matches none of the tensors {sorted(names)}")
        matches |= pattern_matches
    return matches


def _copy_config(client: Client) -> Any:
    return client.cluster.get_task().client_config


def _have_local_tensors_diverged(
    client: Client,
    learner: Learner,
    names: Collection[str],
    models: Mapping[ModelSource, Parameters],
    losses: Mapping[ModelSource, float],
) -> bool:
    """Report whether training raised the loss, and its local tensors double the served model's.

    Without held-out losses it compares training losses, if the learner can measure them.
    """
    if not names:
        return False

    def measure_loss(model: Parameters) -> float | None:
        if losses:
            return evaluate_copy(learner, model, _copy_config(client))
        return compute_loss(learner._compute_training_loss, model)

    served_loss = losses["served"] if losses else measure_loss(models["served"])
    if served_loss is None or not math.isfinite(served_loss):
        return False
    trained_loss = losses.get("fine_tuned") if losses else measure_loss(models["fine_tuned"])
    if trained_loss is None or trained_loss <= served_loss:
        return False
    local_tensors = {name: models["fine_tuned"][name] for name in names}
    loss = measure_loss({**models["served"], **local_tensors})
    if loss is None or loss <= served_loss + abs(served_loss):
        return False
    _logger.warning(
        "discarding the trained local tensors, which raise the %s loss from %g to %g",
        "held-out" if losses else "training",
        served_loss,
        loss,
    )
    return True


def _refresh_settings(client: Client, settings_version: int) -> bool:
    """Download the task, and report whether its settings are newer than settings_version."""
    try:
        return client.cluster._refresh_task().settings_version > settings_version
    except AcflError as error:
        _logger.warning("cannot refresh client_config after a failure of the learner: %s", error)
        return False


def _get_signature(client: Client, learner: Learner) -> Signature | None:
    fingerprint = learner.compute_fingerprint(client.get_reference(), _copy_config(client))
    signature = None if fingerprint is None else client.load_signature(fingerprint)
    # The cluster refuses a signature that is not finite, so a stored one would fail every round.
    if signature is None or not np.isfinite(signature).all():
        signature = learner.compute_signature(client.get_reference(), _copy_config(client))
        if signature is None:
            return None
        # The learner can reuse its array in the evaluation that precedes the check-in.
        signature = np.array(signature, dtype=np.float32)
        if not np.isfinite(signature).all():
            raise ValueError(
                "the signature is not finite; "
                "the loss or its gradient overflows at the initial model"
            )
        if fingerprint is not None:
            client.save_signature(fingerprint, signature)
    return signature


def _get_local_names(task: Task, patterns: Collection[str]) -> set[str]:
    schemas = {name: schema for schema in task.tensors for name in (schema.name, *schema.aliases)}
    names: set[str] = set()
    for name in match_names(schemas, patterns):
        if schemas[name].trainable:
            raise ValueError(f"local tensor {name!r} is trainable in the task, so it is uploaded")
        names.update((schemas[name].name, *schemas[name].aliases))
    return names


def _resume_interrupted_upload(client: Client) -> Receipt | None:
    try:
        return client.resume_upload()
    except RefusedError as refusal:
        if client.has_pending_upload():
            raise
        _logger.warning("the update of an interrupted round was refused: %s", refusal)
        return None
