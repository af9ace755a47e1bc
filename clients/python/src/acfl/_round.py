"""One round of federated learning on a device."""

import logging
import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from typing import Any

import numpy as np

from acfl._autocast import disable_autocast_cache
from acfl._client import Client, Receipt
from acfl._decision import ModelSource
from acfl._deployment import INITIAL_ENTRY, Deployment
from acfl._encoding import Parameters
from acfl._errors import AcflError, RefusedError
from acfl._evaluation import compute_loss
from acfl._learner import Learner, evaluate_copy, train_copy
from acfl._local_tensors import LocalTensors
from acfl._parameters import copy_parameters
from acfl._selection import Selection
from acfl._signature import Signature
from acfl._task import Task

_logger = logging.getLogger("acfl")


@dataclass(frozen=True)
class RoundResult:
    """The outcome of run_round.

    Attributes:
        group: The group that served the client.
        version: The version of the served model.
        receipt: The acknowledgment, or None if the client has no data or skipped its upload.
        losses: The held-out loss of the "served" model, of that model "fine_tuned" on the device,
            of the initial model trained on "local" data alone, and of the device rule's choice.
            Empty without held-out data.
        best_source: The model to deploy: one of the first three, the "head" of the client's group,
            the "incumbent", which an earlier round deployed, or the "initial" model.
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
    """Check in, report held-out losses, train, upload one update, and load the model to deploy.

    On the device's data, that model is at most 1% worse than the last one and the initial model.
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
    initial_model = client.get_reference().parameters

    def evaluate_model(parameters: Parameters) -> float | None:
        model = {**parameters, **copy_parameters(local.values)}
        return learner.evaluate(model, _copy_config(client))

    def evaluate_all_data(parameters: Parameters) -> float | None:
        return learner.evaluate_all_data(parameters, _copy_config(client))

    def prepare_check_in() -> tuple[Signature | None, bool]:
        signature = _get_signature(client, learner)
        loss = None if signature is None else evaluate_model(copy_parameters(initial_model))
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
    is_deciding = has_held_out_data or compute_loss(evaluate_all_data, initial_model) is not None
    if local_names and signature is not None and not is_deciding:
        raise ValueError(
            "local_tensors needs a loss to detect a diverged training, but the learner's "
            "evaluate_all_data returned None on a device that has data"
        )
    # The cluster delays its releases for the reports of the devices that offer to evaluate.
    assignment = client.check_in(
        signature, evaluate_model if has_held_out_data else None, is_deciding=is_deciding
    )
    selection = Selection(client, assignment, evaluate_all_data, local.values)
    stored_model: Parameters | None = None
    if local_names:
        stored_losses = list(selection.losses.values())
        selection.add_candidate(Deployment("initial", INITIAL_ENTRY, initial_model))
        if all(_is_doubled(loss, selection.losses["initial"]) for loss in stored_losses):
            _logger.warning("discarding the stored local tensors, which double the initial loss")
            local.reset_values()
            stored_model = initial_model
    choice = selection.select_candidate()
    served_model = {**assignment.parameters, **local.values}
    losses: dict[ModelSource, float] = {}
    example_count = 0

    def record_loss(model: Deployment) -> None:
        if (loss := evaluate_copy(learner, model.parameters, _copy_config(client))) is not None:
            losses[model.source] = loss

    if assignment.ticket is not None:
        trained, example_count = train_copy(
            learner, {**assignment.training_parameters, **local.values}, _copy_config(client)
        )
    if example_count != 0:
        if learner._estimates_statistics:
            trained = assignment.task.revert_large_statistics(
                assignment.training_parameters, trained
            )
        # A round that skips its upload must not deploy or store a diverged model either.
        assignment.task.validate_update(assignment.training_parameters, trained)
        local.validate_values(trained)
        if assignment.served_loss is None:
            record_loss(Deployment("served", assignment.entry, served_model))
        else:
            losses["served"] = assignment.served_loss
        if losses:
            with learner.isolate_training():
                local_model, _ = train_copy(
                    learner, {**initial_model, **local.values}, _copy_config(client)
                )
            if choice.source != "served":
                record_loss(choice)
            models = (
                Deployment("fine_tuned", assignment._head_entry or assignment.entry, trained),
                Deployment("local", "", local_model),
            )
            for model in models:
                record_loss(model)
            best = min((choice, *models), key=lambda model: _get_rank(losses.get(model.source)))
            if best is not choice:
                selection.add_candidate(best)
                choice = selection.select_candidate()
        if local_names and _has_diverged(selection, served_model, trained, local_names):
            _logger.warning("discarding the trained local tensors, which double the served loss")
        else:
            stored_model = trained
        if receipt is None and not assignment.next_upload_seconds:
            receipt = client.upload(
                assignment,
                trained,
                example_count,
                served_loss=losses.get("served"),
                local_loss=losses.get("local"),
            )

    # load_model is the last step that can fail, because a learner need not be able to undo it.
    with local.replace_stored(stored_model):
        choice = selection.store_choice(choice)
        learner.load_model(copy_parameters(choice.parameters))
    return RoundResult(
        assignment.group,
        assignment.version,
        receipt,
        losses,
        choice.source,
        choice.parameters,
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


def _get_rank(loss: float | None) -> float:
    return loss if loss is not None and math.isfinite(loss) else math.inf


def _is_doubled(loss: float | None, base_loss: float | None) -> bool:
    return loss is not None and _get_rank(loss) > _get_rank(base_loss) + abs(_get_rank(base_loss))


def _has_diverged(
    selection: Selection, served: Parameters, trained: Parameters, local_names: Collection[str]
) -> bool:
    """Report whether training raised the loss, and its local tensors double the served model's."""
    served_loss = selection.measure_loss(served)
    is_worse = _get_rank(selection.measure_loss(trained)) > _get_rank(served_loss)
    model = {**served, **{name: trained[name] for name in local_names}}
    return is_worse and _is_doubled(selection.measure_loss(model), served_loss)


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
