"""The client protocol: check-ins, uploads and the version floor."""

import logging
import math
import os
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import count
from typing import TypeVar, get_args
from urllib.parse import quote

import httpx
import numpy as np

from acfl._assignment import Assignment, Model
from acfl._cache import CACHE_NAMES, Cache
from acfl._cluster import Cluster
from acfl._deployment import (
    INITIAL_ENTRY,
    Deployment,
    copy_deployment,
    read_deployment,
    write_deployment,
)
from acfl._encoding import Encoding, Parameters, encode_signature
from acfl._errors import AcflError, RefusedError, UnavailableError
from acfl._evaluation import EvaluateFunction, EvaluationRequest, compute_loss
from acfl._models import ModelReader, parse_model_paths
from acfl._outbox import OUTBOX_KEYS, Outbox, Receipt
from acfl._pacing import Answer, Schedule, build_attribute_header, format_client_path, parse_token
from acfl._parameters import copy_parameters
from acfl._safetensors import decode_tensors, encode_tensors
from acfl._signature import Reference, Signature
from acfl._state import HINT_KEYS, State

_Self = TypeVar("_Self", bound="Client")
_ModelType = TypeVar("_ModelType", bound="Model")
_logger = logging.getLogger("acfl")

_TASK_KEYS = (*OUTBOX_KEYS, *HINT_KEYS, "min_version", "received", "local_tensors")
# The number of check-ins of one call that accept a training URL.
_MAX_OFFER_COUNT = 2
_MAX_ENTRY_BYTES = 64
_MAX_RECEIVED_BYTES = 1024


class _TrainingModelExpiredError(Exception):
    """The URL of the training model expired during the download of the served model."""


class Client:
    """One device's identity and state. It is not thread-safe.

    Args:
        cluster: The connection. On a secure cluster its token's subject must be client_id.
        client_id: The identifier of this device.
        state_file: The file that holds the outbox, the version floor, the deployed model, local
            tensors and cached downloads. None uses memory, which suits only simulations.
        upload_encoding: The encoding of updates. None selects "packed" for a model of at least
            500,000 trainable parameters, and otherwise "i8".
        download_encoding: The encoding of the trainable tensors of models, with the same default.
        locale: An optional language tag, such as "de-CH". It selects the model of a device
            without data.
        attributes: Strings such as an app version, which the setting eligibility compares.
        use_model_urls: Download each model from its immutable URL instead of in the check-in's
            reply. It is off because it adds a request. Set it if an HTTP cache is in front of the
            nodes. See journal/packed-encoding.md.
        clock: Returns the Unix time in seconds.
    """

    def __init__(
        self,
        cluster: Cluster,
        client_id: str,
        state_file: str | os.PathLike[str] | None,
        *,
        upload_encoding: Encoding | None = None,
        download_encoding: Encoding | None = None,
        locale: str | None = None,
        attributes: Mapping[str, str] | None = None,
        use_model_urls: bool = False,
        clock: Callable[[], float] = time.time,
    ) -> None:
        for encoding in (upload_encoding, download_encoding):
            if encoding is not None and encoding not in get_args(Encoding):
                raise ValueError(f"encoding {encoding!r} is not one of {get_args(Encoding)}")
        self.cluster = cluster
        self._path = format_client_path(client_id)
        self._headers = build_attribute_header(attributes)
        if locale:
            self._headers["Acfl-Locale"] = quote(locale)
        self._invitation = ""
        self._use_model_urls = use_model_urls
        self._last_model: Model | None = None
        # Large pages halve the time to store a large model, but enlarge every small write.
        is_new = state_file is None or not os.path.exists(state_file)
        is_large = is_new and cluster.get_task().select_default_encoding() == "packed"
        self._state = State(state_file, 16384 if is_large else 4096)
        self._outbox = Outbox(self._state, cluster.connection, self._path)
        self._schedule = Schedule(self._state, clock, cluster._encode_task)
        try:
            task = cluster._select_task(self._schedule.get_deferred_task())
            self._claim_state(client_id, task.task_id)
        except BaseException:
            self.close()
            raise
        self._upload_encoding = upload_encoding or task.select_default_encoding()
        self._cache = Cache(self._state, task.task_id)
        self._download_cache = None if state_file is None else self._cache
        self._model_reader = ModelReader(
            cluster, self._download_cache, download_encoding or task.select_default_encoding()
        )

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Release state_file."""
        self._state.close()

    def get_reference(self) -> Reference:
        """Return the reference model and the sketch, which are downloaded once for each task."""
        return self._get_shared_reference().create_copy()

    def get_graph(self) -> bytes:
        """Return the task's gradient graph for acfl.Graph. It is downloaded once for each task."""
        return self.cluster.shared_bodies.get_graph(self._download_cache)

    def ask_to_train(self, has_held_out_data: Callable[[], bool] = lambda: False) -> Answer:
        """Ask whether to train now, before computing a signature. Call resume_upload first.

        The following check-ins use the invitation. While the cluster has asked for no requests,
        this call returns a deferral without sending one.

        Args:
            has_held_out_data: Called if a trial requests the report of a deferred client.
        """
        self._invitation = ""
        if suspension := self._schedule.get_suspension():
            return suspension
        return self._send_ask(has_held_out_data)

    def _send_ask(
        self, has_held_out_data: Callable[[], bool], max_attempt_count: int | None = None
    ) -> Answer:
        offers = dict.fromkeys(("Acfl-Ask", "Acfl-Decide", "Acfl-Evaluate"), "1")
        try:
            answer, reply = self.cluster.connection.send_request(
                "POST",
                self._path + "/checkins",
                _parse_answer,
                {**self._get_check_in_headers(is_deciding=True), **offers},
                is_streamed=True,
                max_attempt_count=max_attempt_count,
            )
        except RefusedError as refusal:
            if deferral := self._record_refusal(refusal):
                return deferral
            raise
        self._invitation = answer._invitation
        if answer.deferral and self._schedule.accept_deferral(reply, has_held_out_data):
            answer = replace(answer, is_refresh_required=True)
        # The round can end or fail before a check-in repeats the withdrawal.
        if reply.headers.get("Acfl-Withdrawn") == "1":
            self._delete_withdrawn_model()
        return answer

    def check_in(
        self,
        signature: Signature | None,
        evaluate: EvaluateFunction | None = None,
        *,
        is_deciding: bool = False,
    ) -> Assignment:
        """Return the model that the cluster offers; without a signature, a default one.

        Args:
            signature: The signature of the device's data.
            evaluate: Returns a model's held-out loss, on the same examples in every call. If the
                cluster asks, this call reports the losses of the models in its release check.
                Train from the result's training_parameters.
            is_deciding: The caller deploys the result of apply_device_rule, and trains from
                training_parameters.
        """
        self.cluster.shared_bodies.verify_external_tensors()
        headers = self._get_check_in_headers(is_deciding)
        if self._use_model_urls:
            headers["Prefer"] = "return=minimal"
        if signature is not None and self._invitation:
            headers["Acfl-Invitation"] = self._invitation
        body = b""
        if signature is not None:
            signature = np.array(signature, dtype=np.float32)
            body = encode_tensors(encode_signature(signature, self._upload_encoding))

        # After an expired training URL the next check-in names the served model in Acfl-Have, so it
        # is fast unless that model was replaced too. A check-in without an offer has no such URL.
        offers = {"Acfl-Decide": "1"} if is_deciding else {}
        if evaluate is not None:
            offers["Acfl-Evaluate"] = "1"
        headers |= offers
        parse_assignment = partial(self._parse_assignment, signature, is_deciding)
        for index in count():
            if index == _MAX_OFFER_COUNT:
                headers = {key: value for key, value in headers.items() if key not in offers}
            if self._last_model is not None:
                headers["Acfl-Have"] = self._last_model.etag
            try:
                assignment = self._request_model(
                    "POST", self._path + "/checkins", parse_assignment, headers, body
                )
                break
            except _TrainingModelExpiredError:
                continue
            except RefusedError as refusal:
                self._record_refusal(refusal)
                raise
        if evaluate is None:
            return assignment
        loss, get_model = None, partial(self._get_model, assignment)
        if (request := assignment._evaluation_request) is not None:
            loss = compute_loss(evaluate, assignment.parameters)
            if loss is not None and math.isfinite(loss):
                request.send_report(self.cluster.connection, self._path, loss, get_model, evaluate)
        return replace(assignment, served_loss=loss, _evaluate=evaluate)

    def get_group_model(self, group: int) -> Model:
        """Return the model of group, or of its successor if it was merged away or retired."""
        headers = self._model_reader.get_request_headers()
        return self._request_model("GET", f"/v1/groups/{group}/model", self._parse_model, headers)

    def upload(
        self,
        assignment: Assignment,
        trained: Parameters,
        example_count: int,
        *,
        served_loss: float | None = None,
        local_loss: float | None = None,
    ) -> Receipt:
        """Store trained minus the assignment's training model in the outbox, then send it.

        After an error or a crash, call resume_upload, not upload again, if has_pending_upload is
        true. Even a failed write of the state file can leave the update in the outbox. After a late
        upload the cluster may ask for another report, which calls the check-in's evaluate.

        Args:
            assignment: The check-in whose model was trained.
            trained: The parameters after training. Frozen tensors are ignored.
            example_count: The number of training examples.
            served_loss: The held-out loss of the served model.
            local_loss: The held-out loss of a model trained on this client's data alone.
        """
        if self.has_pending_upload():
            raise AcflError("the outbox holds an unacknowledged update; call resume_upload first")
        if assignment.ticket is None or assignment.signature is None:
            raise ValueError(
                "assignment has no ticket: the check-in had no signature or was ineligible"
            )
        if assignment._training_path and "training_parameters" not in vars(assignment):
            raise ValueError("train assignment.training_parameters, not assignment.parameters")
        if example_count < 1:
            raise ValueError(f"example_count is {example_count}, expected at least 1")
        body = assignment.task.encode_update(
            assignment._base_parameters,
            trained,
            assignment.signature,
            {"served_loss": served_loss, "local_loss": local_loss},
            self._upload_encoding,
            # No request may precede the write of the outbox.
            self.cluster.shared_bodies.find_initial_model(),
        )
        receipt, is_evaluation_requested = self._outbox.upload_update(
            assignment.last_sequence, assignment.ticket, int(example_count), body
        )
        if is_evaluation_requested and assignment._evaluate is not None:
            try:
                self.check_in(
                    assignment.signature, assignment._evaluate, is_deciding=assignment._is_deciding
                )
            except Exception:
                # The update is acknowledged, so no failure may hide its receipt.
                _logger.warning("omitting the evaluation after an upload", exc_info=True)
        return receipt

    def has_pending_upload(self) -> bool:
        """Report whether the outbox holds an update that is neither acknowledged nor refused."""
        return self._outbox.has_update()

    def resume_upload(self) -> Receipt | None:
        """Resend the update in the outbox unchanged. Return None if the outbox is empty."""
        return self._outbox.resume_upload()

    def load_local_tensors(self) -> Parameters:
        """Return the tensors of the last save_local_tensors call for this task."""
        body = self._state.get_value("local_tensors")
        return {} if body is None else copy_parameters(decode_tensors(body)[0])

    def save_local_tensors(self, tensors: Parameters) -> None:
        """Store tensors that never leave the device. They replace the deployed model's too."""
        self._write_local_tensors(tensors)
        if (deployment := self._read_deployment()) is not None:
            parameters = {**deployment.parameters, **tensors}
            self._save_deployment(replace(deployment, parameters=parameters))

    def load_deployment(self) -> Deployment | None:
        """Return the model that the last round selected, or None before the first of this task."""
        deployment = self._read_deployment()
        return deployment and copy_deployment(deployment)

    def load_signature(self, fingerprint: str) -> Signature | None:
        """Return the signature of the last save_signature call, if it had this fingerprint."""
        body = self._cache.load_body("signature", fingerprint)
        return None if body is None else np.frombuffer(body, "<f4").astype(np.float32)

    def save_signature(self, fingerprint: str, signature: Signature) -> None:
        """Store signature. fingerprint must change whenever the device's data does."""
        with suppress(AcflError):
            self._cache.save_body("signature", np.asarray(signature, "<f4").tobytes(), fingerprint)

    def _get_check_in_headers(self, is_deciding: bool) -> dict[str, str]:
        headers = {**self._headers, **self._model_reader.get_request_headers()}
        headers["Acfl-Task"] = self.cluster.get_task().task_id
        if received := self._state.get_value("received"):
            headers["Acfl-Received"] = received
        if is_deciding and (incumbent_entry := self._cache.get_fingerprint("deployment")):
            headers["Acfl-Incumbent"] = incumbent_entry
        return headers

    def _record_refusal(self, refusal: RefusedError) -> Answer | None:
        """Return the deferral that refusal stands for, if any, after storing its delay."""
        if refusal.code == "task_mismatch":
            self._schedule.delete_deferred_task()
        if deferral := Answer.from_refusal(refusal):
            self._schedule.suspend_requests(deferral.next_upload_seconds)
        return deferral

    def _write_local_tensors(self, tensors: Parameters) -> None:
        self._state.set_values({"local_tensors": encode_tensors(tensors)})

    def _get_shared_reference(self) -> Reference:
        return self.cluster.shared_bodies.get_reference(self._download_cache)

    def _read_deployment(self) -> Deployment | None:
        return read_deployment(self._cache, self._get_frozen_tensors())

    def _get_frozen_tensors(self) -> Parameters:
        return self.cluster.shared_bodies.get_frozen_tensors(self._download_cache)

    def _save_deployment(self, deployment: Deployment) -> None:
        task = self.cluster.get_task()
        frozen = self._get_frozen_tensors()
        is_frozen_cached = (
            self._download_cache is None or self._cache.get_fingerprint("frozen") is not None
        )
        if not is_frozen_cached and task.list_frozen_names() - task.list_external_names():
            raise AcflError("state_file has no space for the task's frozen tensors")
        write_deployment(self._cache, task, frozen, deployment)

    def _is_deployment_deleted(self) -> bool:
        """Report whether the device rule has run in this task, but the state has no model."""
        return self._schedule.has_refreshed() and self._cache.get_fingerprint("deployment") is None

    def _delete_withdrawn_model(self) -> None:
        self._schedule.require_refresh()
        self._state.delete_model()

    def _download_head(self, assignment: Assignment) -> Parameters | None:
        """Return the head of the client's group, unless it is the served model or unavailable."""
        try:
            return (
                self._get_model(assignment, assignment._head_path)
                if assignment._head_path
                else None
            )
        except (RefusedError, UnavailableError) as error:
            _logger.info("omitting the group's head from the candidates: %s", error)
            return None

    def _get_model(self, assignment: Assignment, path: str) -> Parameters:
        if path == assignment._training_path:
            return assignment._base_parameters
        return self._model_reader.download_parameters(path)

    def _claim_state(self, client_id: str, task_id: str) -> None:
        stored_client_id = self._state.get_value("client_id", client_id)
        if stored_client_id != client_id:
            raise AcflError(f"state_file belongs to client {stored_client_id!r}, not {client_id!r}")
        stored_task_id = self._state.get_value("task_id")
        if stored_task_id == task_id:
            return
        if stored_task_id is not None:
            _logger.warning("discarding the state of task %s for task %s", stored_task_id, task_id)
        # On a full disk the next write includes these values. Each cached body names its own task.
        self._state.stage_values({"client_id": client_id, "task_id": task_id})
        self._state.delete_values(_TASK_KEYS, CACHE_NAMES)

    def _request_model(
        self,
        method: str,
        path: str,
        parse_reply: Callable[[httpx.Response], _ModelType],
        headers: dict[str, str],
        body: bytes | None = None,
    ) -> _ModelType:
        def read_reply(reply: httpx.Response) -> tuple[_ModelType, str]:
            received = parse_token(reply, "Acfl-Received", _MAX_RECEIVED_BYTES)
            try:
                return parse_reply(reply), received
            except RefusedError as refusal:
                if refusal.code == "model_not_found":
                    # This repeats the request, whose next reply names a newer model.
                    raise ValueError(str(refusal)) from refusal
                raise

        model, received = self.cluster.connection.send_request(
            method, path, read_reply, headers, body, is_streamed=True
        )
        received = received or self._state.get_value("received", "")
        self._state.update_values({"min_version": model.version, "received": received})
        self._last_model = model
        return replace(model, parameters=copy_parameters(model.parameters))

    def _parse_assignment(
        self, signature: Signature | None, is_deciding: bool, reply: httpx.Response
    ) -> Assignment:
        model, answer = self._parse_model(reply), Answer.from_reply(reply)
        base, training_path = model.parameters, None
        if paths := parse_model_paths(reply, "Acfl-Training-Url", 1):
            try:
                base, training_path = self._model_reader.download_parameters(paths[0]), paths[0]
            except RefusedError as refusal:
                has_offer = (
                    "Acfl-Decide" in reply.request.headers
                    or "Acfl-Evaluate" in reply.request.headers
                )
                if refusal.code != "model_not_found" or not has_offer:
                    raise
                self._last_model = model
                raise _TrainingModelExpiredError from refusal
        return Assignment(
            **vars(model),
            entry=parse_token(reply, "Acfl-Entry", _MAX_ENTRY_BYTES) or _infer_entry(reply),
            ticket=reply.headers.get("Acfl-Ticket") or None,
            signature=signature,
            last_sequence=int(reply.headers["Acfl-Last-Sequence"]),
            deferral=answer.deferral,
            next_upload_seconds=answer.next_upload_seconds,
            skips_local=reply.headers.get("Acfl-Skip-Local") == "1",
            task=self.cluster.get_task(int(reply.headers["Acfl-Settings-Version"])),
            _base_parameters=base,
            _training_path=training_path,
            _evaluation_request=EvaluationRequest.from_reply(reply),
            _head_path=next(iter(parse_model_paths(reply, "Acfl-Head-Url", 1)), None),
            _head_entry=parse_token(reply, "Acfl-Head-Entry", _MAX_ENTRY_BYTES),
            _is_deciding=is_deciding,
            _metrics_ticket=answer._metrics_ticket,
        )

    def _parse_model(self, reply: httpx.Response) -> Model:
        self.cluster._verify_reply_task(reply)
        version = int(reply.headers["Acfl-Version"])
        min_version = self._state.get_value("min_version", 0)
        if version < min_version:
            raise ValueError(
                f"model version {version} is older than version {min_version}, which this client "
                "has received; delete state_file if the cluster was created anew"
            )
        # A download can fail, and a later check-in of the call need not repeat the withdrawal.
        if reply.headers.get("Acfl-Withdrawn") == "1" and "Acfl-Incumbent" in reply.request.headers:
            self._delete_withdrawn_model()
        if self._last_model is not None and self._last_model.etag == reply.headers["ETag"]:
            if reply.status_code == httpx.codes.NO_CONTENT:
                # Reading to the end keeps the connection reusable.
                reply.read()
            parameters = self._last_model.parameters
        else:
            parameters = self._model_reader.read_parameters(reply)
        return Model(int(reply.headers["Acfl-Group"]), version, reply.headers["ETag"], parameters)


def _parse_answer(reply: httpx.Response) -> tuple[Answer, httpx.Response]:
    # Reading to the end keeps the connection reusable. A node of release 0.3 sends a model.
    if reply.status_code == httpx.codes.NO_CONTENT:
        reply.read()
    return Answer.from_reply(reply), reply


def _infer_entry(reply: httpx.Response) -> str:
    """Name the offer of a node of release 0.3, so that a rollback after an upgrade reaches it."""
    group = int(reply.headers.get("Acfl-Model-Group") or reply.headers["Acfl-Group"])
    version = int(reply.headers.get("Acfl-Model-Version") or reply.headers["Acfl-Version"])
    return f"{group}.{version}.0" if group else INITIAL_ENTRY
