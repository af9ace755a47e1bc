"""One round of federated learning on a device."""

import logging
import math
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from fnmatch import fnmatchcase
from functools import cached_property
from typing import Any, TypeVar

import numpy as np

from acfl._assignment import Assignment
from acfl._autocast import disable_autocast_cache
from acfl._client import Client
from acfl._decision import ModelSource
from acfl._deployment import INITIAL_ENTRY, Deployment
from acfl._encoding import Parameters
from acfl._errors import AcflError, RefusedError, UnavailableError
from acfl._evaluation import LossCache
from acfl._learner import (
    Learner,
    adapt_model,
    evaluate_copy,
    resolve_delegate,
    train_copy,
    use_exact_models,
)
from acfl._local_tensors import LocalTensors
from acfl._outbox import Receipt
from acfl._pacing import Answer
from acfl._parameters import (
    are_models_equal,
    copy_parameters,
    is_read_only,
    isolate_parameters,
    mark_read_only,
)
from acfl._report import Report
from acfl._selection import Selection, read_incumbent
from acfl._signature import Reference, Signature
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
@use_exact_models()
def run_round(client: Client, learner: Learner, local_tensors: Collection[str] = ()) -> RoundResult:
    """Ask whether to train; if invited, train and upload one update. Load the model to deploy.

    On the device's data it is no worse than the initial model, and at most 1% worse than the last.
    A deferred round at most refreshes the model. So does one whose upload is the update of an
    interrupted round. Neither computes a signature or trains.

    Args:
        client: The device's identity and state.
        learner: The device's model and data.
        local_tensors: Glob patterns of tensors that are frozen in the task but trained on the
            device. Their values stay in the client's state file and replace the served ones.
    """
    task, bodies = client.cluster.get_task(), client.cluster.shared_bodies
    report = Report()
    try:
        bodies.verify_external_tensors(
            lambda names: {
                **learner.export_external_tensors(names),
                **learner._recall_external_tensors(task),
            }
        )
        with _recover_learner(client, learner):
            result = _Round(client, learner, local_tensors, report).run_steps()
    except Exception as error:
        # An updated application can need the task that has replaced the stored one.
        client._schedule.delete_deferred_task()
        report.send_outcome(client, error)
        raise
    finally:
        if originals := bodies.get_default_external_tensors():
            learner._retain_external_tensors(task, originals)
    report.send_outcome(client)
    return replace(result, metrics_error=report.metrics_error)


@contextmanager
def _recover_learner(client: Client, learner: Learner) -> Iterator[None]:
    """After an exception, give learner its previous model, unless the deployed one is deleted.

    A round stores a model only once learner has loaded it. So the state shows a withdrawal until
    learner holds a replacement, whichever call or Client has received that withdrawal.
    """
    try:
        with learner.preserve_model():
            yield
    except BaseException:
        try:
            if client._is_deployment_deleted():
                _load_model(client, learner, client._get_shared_reference().parameters)
        except Exception as error:
            _logger.warning("the learner can keep a withdrawn model: %r", error)
        raise


def _load_model(client: Client, learner: Learner, parameters: Parameters) -> None:
    learner._last_config = _copy_config(client)
    learner.load_model(isolate_parameters(learner.load_model, parameters))


class _Round:
    """One call of run_round."""

    def __init__(
        self, client: Client, learner: Learner, local_tensors: Collection[str], report: Report
    ) -> None:
        self._client = client
        self._learner = learner
        self._report = report
        task = client.cluster.get_task()
        self._local_names = _get_local_names(task, local_tensors)
        learner._constant_names = task.list_frozen_names() - self._local_names
        learner._external_names = task.list_external_names() - self._local_names
        self._adapted_models: list[tuple[Parameters, Parameters]] = []
        self._receipt: Receipt | None = None
        self._reset_losses()
        self._losses = _Losses()
        # The model whose local tensors replace the stored ones.
        self._stored_model: Parameters | None = None

    def _reset_losses(self) -> None:
        """Forget the losses, which depend on client_config."""
        self._settings_version = self._client.cluster.get_task().settings_version
        self._held_out_losses, self._all_data_losses = _create_loss_caches(
            self._client, self._learner, self._report
        )

    @cached_property
    def _local(self) -> LocalTensors:
        return LocalTensors(self._client, self._local_names)

    @cached_property
    def _initial_model(self) -> Parameters:
        with self._report.enter_step("download"):
            return self._client._get_shared_reference().parameters

    def _adapt_model(self, parameters: Parameters) -> Parameters:
        """Return one result of adapt_model for equal arguments, so that each is evaluated once."""
        for model, adapted in self._adapted_models:
            if are_models_equal(model, parameters):
                return adapted
        with self._report.enter_step("evaluation"):
            adapted = adapt_model(self._learner, parameters)
        if adapted is not parameters:
            self._adapted_models.append((parameters, adapted))
        return adapted

    def run_steps(self) -> RoundResult:
        client = self._client
        if suspension := client._schedule.get_suspension():
            return self._keep_deployment(suspension)
        try:
            self._receipt = _resume_interrupted_upload(client)
        except (RefusedError, UnavailableError):
            if deferral := _ask_with_pending_upload(client):
                return self._keep_deployment(deferral)
            raise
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
        if assignment.task.settings_version != self._settings_version:
            self._reset_losses()
        selection = self._create_selection(assignment)
        if assignment.ticket is not None and not assignment.deferral:
            self._train_and_upload(assignment, selection)

        # A learner need not be able to undo load_model. So only store_choice follows it, which
        # returns another model if it cannot write.
        with self._local.replace_stored(self._stored_model):
            choice = self._select_candidate(selection)
            self._measure_and_load_model(choice, assignment.task)
            if (stored := selection.store_choice(choice)) is not choice:
                self._measure_and_load_model(stored, assignment.task)
        return self._build_result(answer if answer.deferral else assignment, stored)

    def _measure_and_load_model(self, deployment: Deployment, task: Task) -> None:
        client, learner = self._client, self._learner
        if self._report.ticket and task.metrics:
            self._report.record_metrics(
                lambda: learner.compute_metrics(
                    isolate_parameters(learner.compute_metrics, deployment.parameters),
                    _copy_config(client),
                    task.metrics,
                )
            )
        _load_model(client, learner, deployment.parameters)

    def _select_candidate(self, selection: Selection) -> Deployment:
        task = self._client.cluster.get_task()
        learner = resolve_delegate(self._learner, selection.initial.parameters)
        # The learner's module also shows the layers that the task's definition does not declare.
        if not selection.has_loss() and learner._needs_data_for_statistics(task):
            return selection.select_without_offer()
        return selection.select_candidate()

    def _keep_deployment(self, answer: Answer) -> RoundResult:
        """End a deferred round that has received no model."""
        deployment = read_incumbent(self._client, self._adapt_model) or Deployment(
            "initial", INITIAL_ENTRY, self._initial_model
        )
        _load_model(self._client, self._learner, deployment.parameters)
        return self._build_result(answer, deployment)

    def _build_result(self, reply: Answer | Assignment, deployment: Deployment) -> RoundResult:
        return RoundResult(
            reply.group,
            self._client._state.get_value("min_version", 0),
            self._receipt,
            self._losses,
            deployment.source,
            copy_parameters(deployment.parameters),
            reply.next_upload_seconds,
            reply.deferral,
        )

    def _check_in(self, is_invited: bool) -> Assignment:
        def inspect_data() -> tuple[Signature | None, bool, bool]:
            initial_loss = self._all_data_losses.measure_loss(self._initial_model)
            with self._report.enter_step("signature"):
                signature = (
                    _get_signature(self._client, self._learner, initial_loss)
                    if is_invited
                    else None
                )
            has_held_out_data = self._has_held_out_data()
            return signature, has_held_out_data, has_held_out_data or initial_loss is not None

        signature, has_held_out_data, is_deciding = self._call_learner(inspect_data)
        if self._local_names and signature is not None and not is_deciding:
            raise ValueError(
                "local_tensors needs a loss to detect a diverged training, but the learner's "
                "evaluate_all_data returned None on a device that has data"
            )
        # The cluster delays its releases for the reports of the devices that offer to evaluate.
        evaluate = self._evaluate_with_local_tensors if has_held_out_data else None
        with self._report.enter_step("download"):
            assignment = self._client.check_in(signature, evaluate, is_deciding=is_deciding)
        # The round never modifies the offer, so this frees the caller's copy of it.
        return replace(assignment, parameters=(self._client._last_model or assignment).parameters)

    def _call_learner(self, function: Callable[[], _Result]) -> _Result:
        """Call function before the check-in, and again if it fails with outdated settings."""
        try:
            return function()
        except AcflError:
            raise
        except Exception:
            if not _refresh_settings(self._client, self._settings_version):
                raise
            self._reset_losses()
            return function()

    def _has_held_out_data(self) -> bool:
        model = self._adapt_model({**self._initial_model, **self._local.values})
        loss = self._held_out_losses.measure_loss(model)
        return loss is not None and not math.isnan(loss)

    @mark_read_only
    def _evaluate_with_local_tensors(self, parameters: Parameters) -> float | None:
        with self._report.enter_step("evaluation"):
            model = adapt_model(self._learner, {**parameters, **self._local.values})
        return self._held_out_losses.evaluate(model)

    def _create_selection(self, assignment: Assignment) -> Selection:
        selection = Selection(
            self._client, assignment, self._all_data_losses, self._adapt_model, self._local.values
        )
        if self._local_names:
            stored_losses = list(selection.losses.values())
            selection.add_candidate(
                replace(selection.initial, parameters=self._adapt_model(self._initial_model))
            )
            if all(_is_doubled(loss, selection.losses["initial"]) for loss in stored_losses):
                _logger.warning(
                    "discarding the stored local tensors, which double the initial loss"
                )
                self._local.reset_values()
                self._stored_model = self._initial_model
        selection.add_candidate(selection.initial)
        return selection

    def _train_and_upload(self, assignment: Assignment, selection: Selection) -> None:
        start, task = assignment._base_parameters, assignment.task
        with self._report.enter_step("training"):
            trained, example_count = self._train_model(start)
            if example_count == 0:
                return
            if self._learner._estimates_statistics:
                trained = task.revert_large_statistics(start, trained)
            task.validate_update(start, trained)
            self._local.validate_values(trained)
        served_model = self._adapt_model({**assignment.parameters, **self._local.values})
        if assignment.served_loss is None:
            self._record_loss(Deployment("served", assignment.entry, served_model))
        else:
            self._losses["served"] = assignment.served_loss
        if self._losses:
            self._add_personal_model(assignment, selection, self._adapt_model(trained))
        if self._local_names and self._has_diverged(served_model, trained):
            _logger.warning("discarding the trained local tensors, which double the served loss")
        else:
            self._stored_model = trained
        with self._report.enter_step("upload"):
            # upload would otherwise require that training_parameters has been copied.
            self._receipt = self._client.upload(
                replace(assignment, _training_path=None),
                trained,
                example_count,
                served_loss=self._losses.get("served"),
                local_loss=self._losses.get("local"),
            )

    def _has_diverged(self, served: Parameters, trained: Parameters) -> bool:
        """Report whether training raised the loss, and its local tensors double the served one."""
        measure_loss = self._all_data_losses.measure_loss
        served_loss = measure_loss(served)
        is_worse = _get_rank(measure_loss(self._adapt_model(trained))) > _get_rank(served_loss)
        model = {**served, **{name: trained[name] for name in self._local_names}}
        return is_worse and _is_doubled(measure_loss(self._adapt_model(model)), served_loss)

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
                local_model, _ = self._train_model(self._initial_model)
            models.append(Deployment("local", "", self._adapt_model(local_model)))
        choice = selection.select_candidate()
        for model in models if choice.source == "served" else (choice, *models):
            self._record_loss(model)
        best = min((choice, *models), key=lambda model: _get_rank(self._losses.get(model.source)))
        if best is not choice:
            selection.add_candidate(best)

    def _record_loss(self, model: Deployment) -> None:
        if (loss := self._held_out_losses.measure_loss(model.parameters)) is not None:
            self._losses[model.source] = loss


def _create_loss_caches(
    client: Client, learner: Learner, report: Report
) -> tuple[LossCache, LossCache]:
    """Return the losses on held-out data and on all data. One evaluation gives both if it can.

    Methods of _Round would form a reference cycle, which keeps a finished round's models in memory.
    """

    @mark_read_only
    def evaluate_held_out_data(parameters: Parameters) -> float | None:
        with report.enter_step("evaluation"):
            return evaluate_copy(learner.evaluate, parameters, _copy_config(client))

    @mark_read_only
    def evaluate_all_data(parameters: Parameters) -> float | None:
        with report.enter_step("evaluation"):
            if not (is_read_only(learner.evaluate) and is_read_only(learner.evaluate_all_data)):
                return evaluate_copy(learner.evaluate_all_data, parameters, _copy_config(client))
            held_out_loss, loss = learner._evaluate_both(parameters, _copy_config(client))
        held_out_losses.record_loss(parameters, held_out_loss)
        return loss

    held_out_losses = LossCache(evaluate_held_out_data)
    if getattr(learner.evaluate_all_data, "__func__", None) is Learner.evaluate_all_data:
        return held_out_losses, held_out_losses
    return held_out_losses, LossCache(evaluate_all_data)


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


def _refresh_settings(client: Client, settings_version: int) -> bool:
    """Download the task, and report whether its settings are newer than settings_version."""
    try:
        return client.cluster._refresh_task().settings_version > settings_version
    except AcflError as error:
        _logger.warning("cannot refresh client_config after a failure of the learner: %s", error)
        return False


def _get_signature(
    client: Client, learner: Learner, initial_loss: float | None
) -> Signature | None:
    def call_method(method: Callable[[Reference, Any], _Result]) -> _Result:
        reference = client._get_shared_reference()
        return method(
            reference if is_read_only(method) else reference.create_copy(), _copy_config(client)
        )

    # TorchLearner's fingerprint costs a forward pass, which is wasted on data that keeps changing.
    has_new_data = client._state.get_value("initial_loss") not in (None, repr(initial_loss))
    client._state.stage_values({"initial_loss": repr(initial_loss)})
    skips_fingerprint = has_new_data and is_read_only(learner.compute_fingerprint)
    fingerprint = None if skips_fingerprint else call_method(learner.compute_fingerprint)
    signature = None if fingerprint is None else client.load_signature(fingerprint)
    # The cluster refuses a signature that is not finite, so a stored one would fail every round.
    if signature is None or not np.isfinite(signature).all():
        signature = call_method(learner.compute_signature)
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


def _ask_with_pending_upload(client: Client) -> Answer | None:
    """Apply any withdrawal, and return any deferral. A failed upload must not withhold them."""
    try:
        answer = client._send_ask(lambda: False, client.cluster.connection.endpoint_count)
    except (RefusedError, UnavailableError):
        return None
    return answer if answer.deferral else None
