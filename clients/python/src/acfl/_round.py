"""One round of federated learning on a device."""

import logging
import math
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field, replace
from fnmatch import fnmatchcase
from functools import cached_property
from typing import Any, TypeVar

import numpy as np

from acfl._autocast import disable_autocast_cache
from acfl._client import Assignment, Client, Receipt
from acfl._decision import ModelSource
from acfl._deployment import INITIAL_ENTRY, Deployment
from acfl._encoding import Parameters
from acfl._errors import AcflError, RefusedError
from acfl._evaluation import compute_loss
from acfl._learner import Learner, evaluate_copy, train_copy
from acfl._local_tensors import LocalTensors
from acfl._pacing import Answer
from acfl._parameters import copy_parameters
from acfl._report import Report
from acfl._selection import Selection
from acfl._signature import Signature
from acfl._task import Task

_Result = TypeVar("_Result")
_logger = logging.getLogger("acfl")


class _Losses(dict[ModelSource, float]):
    def __missing__(self, source: ModelSource) -> float:
        return math.nan


@dataclass(frozen=True)
class RoundResult:
    """The outcome of run_round.

    Attributes:
        group: The client's group, or 0 if a deferral named none.
        version: The version of the latest model that the client has received.
        receipt: The acknowledgment, or None if the client was deferred or has no data.
        losses: The held-out loss of the "served" model, of that model "fine_tuned" on the device,
            of the initial model trained on "local" data alone, and of the device rule's choice.
            Empty without training or held-out data. Only a sampled round has "local". Indexing
            with an absent source gives NaN.
        best_source: The model to deploy: one of the first three, the "head" of the client's group,
            the "incumbent", which an earlier round deployed, or the "initial" model.
        parameters: The tensors of that model.
        next_upload_seconds: With a deferral, the time until the next round.
        deferral: The cluster's reason for a round without training, such as "interval", or None.
        metrics_error: The error of Learner.compute_metrics, or the refusal of its result.
    """

    group: int
    version: int
    receipt: Receipt | None
    losses: dict[ModelSource, float]
    best_source: ModelSource
    parameters: Parameters = field(repr=False)
    next_upload_seconds: int = 0
    deferral: str | None = None
    metrics_error: Exception | None = None


@disable_autocast_cache()
def run_round(client: Client, learner: Learner, local_tensors: Collection[str] = ()) -> RoundResult:
    """Ask whether to train; if invited, train and upload one update. Load the model to deploy.

    On the device's data, that model is at most 1% worse than the last one and the initial model.
    A deferred round at most refreshes the model. So does one whose upload is the update of an
    interrupted round. Neither computes a signature or trains.

    Args:
        client: The device's identity and state.
        learner: The device's model and data.
        local_tensors: Glob patterns of tensors that are frozen in the task but trained on the
            device. Their values stay in the client's state file and replace the served ones.
    """
    report = Report()
    try:
        with learner.preserve_model():
            result = _Round(client, learner, local_tensors, report).run_steps()
    except Exception as error:
        report.send_outcome(client, error)
        raise
    report.send_outcome(client)
    return replace(result, metrics_error=report.metrics_error)


class _Round:
    """One call of run_round."""

    def __init__(
        self, client: Client, learner: Learner, local_tensors: Collection[str], report: Report
    ) -> None:
        self._client = client
        self._learner = learner
        self._report = report
        self._local_names = _get_local_names(client.cluster.get_task(), local_tensors)
        self._receipt: Receipt | None = None
        self._losses = _Losses()
        # The model whose local tensors replace the stored ones.
        self._stored_model: Parameters | None = None

    @cached_property
    def _local(self) -> LocalTensors:
        return LocalTensors(self._client, self._local_names)

    @cached_property
    def _initial_model(self) -> Parameters:
        with self._report.enter_step("download"):
            return self._client.get_reference().parameters

    def run_steps(self) -> RoundResult:
        client = self._client
        if suspension := client._schedule.get_suspension():
            return self._keep_deployment(suspension)
        self._receipt = _resume_interrupted_upload(client)
        answer = client.ask_to_train(lambda: self._call_learner(self._has_held_out_data))
        if answer.deferral and not answer.is_refresh_required:
            return self._keep_deployment(answer)
        self._report.ticket = answer._metrics_ticket
        is_invited = not answer.deferral and self._receipt is None
        try:
            assignment = self._check_in(is_invited)
        except RefusedError as refusal:
            if deferral := Answer.from_refusal(refusal, answer.group):
                self._report.ticket = ""
                return self._keep_deployment(deferral)
            raise
        self._report.ticket = assignment._metrics_ticket
        selection = self._create_selection(assignment)
        if assignment.ticket is not None and not assignment.deferral:
            self._train_and_upload(assignment, selection)

        # load_model is the last step that can fail, because a learner need not be able to undo it.
        with self._local.replace_stored(self._stored_model):
            choice = selection.store_choice(selection.select_candidate())
            if self._report.ticket and (names := assignment.task.metrics):
                self._report.record_metrics(
                    lambda: self._learner.compute_metrics(
                        copy_parameters(choice.parameters), _copy_config(client), names
                    )
                )
            self._load_model(choice)
        return self._build_result(answer if answer.deferral else assignment, choice)

    def _keep_deployment(self, answer: Answer) -> RoundResult:
        """End a deferred round that has received no model."""
        deployment = self._client.load_deployment() or Deployment(
            "initial", INITIAL_ENTRY, copy_parameters({**self._initial_model, **self._local.values})
        )
        self._load_model(deployment)
        return self._build_result(answer, deployment)

    def _load_model(self, deployment: Deployment) -> None:
        self._learner._last_config = _copy_config(self._client)
        self._learner.load_model(copy_parameters(deployment.parameters))

    def _build_result(self, reply: Answer | Assignment, deployment: Deployment) -> RoundResult:
        return RoundResult(
            reply.group,
            self._client._state.get_value("min_version", 0),
            self._receipt,
            self._losses,
            deployment.source,
            deployment.parameters,
            reply.next_upload_seconds,
            reply.deferral,
        )

    def _check_in(self, is_invited: bool) -> Assignment:
        initial_model = self._initial_model

        def inspect_data() -> tuple[Signature | None, bool]:
            with self._report.enter_step("signature"):
                signature = _get_signature(self._client, self._learner) if is_invited else None
            return signature, self._has_held_out_data()

        signature, has_held_out_data = self._call_learner(inspect_data)
        is_deciding = (
            has_held_out_data or compute_loss(self._evaluate_all_data, initial_model) is not None
        )
        if self._local_names and signature is not None and not is_deciding:
            raise ValueError(
                "local_tensors needs a loss to detect a diverged training, but the learner's "
                "evaluate_all_data returned None on a device that has data"
            )
        # The cluster delays its releases for the reports of the devices that offer to evaluate.
        evaluate = self._evaluate_with_local_tensors if has_held_out_data else None
        with self._report.enter_step("download"):
            return self._client.check_in(signature, evaluate, is_deciding=is_deciding)

    def _call_learner(self, function: Callable[[], _Result]) -> _Result:
        """Call function before the check-in, and again if it fails with outdated settings."""
        settings_version = self._client.cluster.get_task().settings_version
        try:
            return function()
        except AcflError:
            raise
        except Exception:
            if not _refresh_settings(self._client, settings_version):
                raise
            return function()

    def _has_held_out_data(self) -> bool:
        loss = compute_loss(self._evaluate_with_local_tensors, self._initial_model)
        return loss is not None and not math.isnan(loss)

    def _evaluate_with_local_tensors(self, parameters: Parameters) -> float | None:
        model = {**parameters, **copy_parameters(self._local.values)}
        with self._report.enter_step("evaluation"):
            return self._learner.evaluate(model, _copy_config(self._client))

    def _evaluate_all_data(self, parameters: Parameters) -> float | None:
        with self._report.enter_step("evaluation"):
            return self._learner.evaluate_all_data(parameters, _copy_config(self._client))

    def _create_selection(self, assignment: Assignment) -> Selection:
        selection = Selection(self._client, assignment, self._evaluate_all_data, self._local.values)
        if self._local_names:
            stored_losses = list(selection.losses.values())
            selection.add_candidate(Deployment("initial", INITIAL_ENTRY, self._initial_model))
            if all(_is_doubled(loss, selection.losses["initial"]) for loss in stored_losses):
                _logger.warning(
                    "discarding the stored local tensors, which double the initial loss"
                )
                self._local.reset_values()
                self._stored_model = self._initial_model
        return selection

    def _train_and_upload(self, assignment: Assignment, selection: Selection) -> None:
        start, task = assignment.training_parameters, assignment.task
        with self._report.enter_step("training"):
            trained, example_count = self._train_model(start)
            if example_count == 0:
                return
            if self._learner._estimates_statistics:
                trained = task.revert_large_statistics(start, trained)
            task.validate_update(start, trained)
            self._local.validate_values(trained)
        served_model = {**assignment.parameters, **self._local.values}
        if assignment.served_loss is None:
            self._record_loss(Deployment("served", assignment.entry, served_model))
        else:
            self._losses["served"] = assignment.served_loss
        if self._losses:
            self._add_personal_model(assignment, selection, trained)
        if self._local_names and _has_diverged(selection, served_model, trained, self._local_names):
            _logger.warning("discarding the trained local tensors, which double the served loss")
        else:
            self._stored_model = trained
        with self._report.enter_step("upload"):
            self._receipt = self._client.upload(
                assignment,
                trained,
                example_count,
                served_loss=self._losses.get("served"),
                local_loss=self._losses.get("local"),
            )

    def _train_model(self, start: Parameters) -> tuple[Parameters, int]:
        return train_copy(
            self._learner, {**start, **self._local.values}, _copy_config(self._client)
        )

    def _add_personal_model(
        self, assignment: Assignment, selection: Selection, trained: Parameters
    ) -> None:
        """Add the fine-tuned or the local model, if it beats the choice on held-out data."""
        models = [Deployment("fine_tuned", assignment._head_entry or assignment.entry, trained)]
        if not assignment.skips_local:
            with self._report.enter_step("training"), self._learner.isolate_training():
                models.append(Deployment("local", "", self._train_model(self._initial_model)[0]))
        choice = selection.select_candidate()
        for model in models if choice.source == "served" else (choice, *models):
            self._record_loss(model)
        best = min((choice, *models), key=lambda model: _get_rank(self._losses.get(model.source)))
        if best is not choice:
            selection.add_candidate(best)

    def _record_loss(self, model: Deployment) -> None:
        with self._report.enter_step("evaluation"):
            loss = evaluate_copy(self._learner, model.parameters, _copy_config(self._client))
        if loss is not None:
            self._losses[model.source] = loss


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
