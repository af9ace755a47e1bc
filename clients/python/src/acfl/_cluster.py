"""The cluster: its nodes, its task and the operator's calls."""

import json
import os
import re
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any, TypeVar

import httpx

from acfl._connection import Connection, Token
from acfl._errors import RefusedError
from acfl._external import ExternalTensors
from acfl._pacing import build_attribute_header, format_client_path
from acfl._shared_bodies import SharedBodies
from acfl._signature import Reference
from acfl._task import Task

_Self = TypeVar("_Self", bound="Cluster")

_DEFAULT_TASK_NAME = "default"
_TASK_NAME_PATTERN = "[a-z0-9][a-z0-9_-]{0,62}"
# A node's ETag starts with at least 16 digits of the task ID. A proxy's own ETag names no task.
_ETAG_TASK_PATTERN = '(?:W/)?"([0-9a-f]{16})(?:-[0-9a-f]{32}-|[0-9a-f]*(?:-comp|[+]frozen))'


class Cluster:
    """A connection to a cluster, which several clients and threads can share.

    Args:
        endpoints: The base URLs of the nodes or load balancers, as a sequence or comma-separated.
        task: The name of the task. Each task needs its own Cluster, and its own state files.
        token: A bearer token, or a function that returns a current one before each request.
        ca_file: A PEM file of the certificates to trust. The default is the system's.
        request_timeout: Seconds without progress after which a request moves to the next node.
        retry_timeout: Seconds after which a call stops retrying and raises UnavailableError.
        external_tensors: The base model that the application ships, if the task needs one. The
            arrays must not change afterwards. The default is the base of run_round's learner.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        task: str = _DEFAULT_TASK_NAME,
        token: Token | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        request_timeout: float = 15.0,
        retry_timeout: float = 120.0,
        external_tensors: ExternalTensors | None = None,
    ) -> None:
        if isinstance(endpoints, str):
            endpoints = endpoints.split(",")
        if not re.fullmatch(_TASK_NAME_PATTERN, task):
            raise ValueError(f"task {task!r} must match {_TASK_NAME_PATTERN}")
        prefix = "" if task == _DEFAULT_TASK_NAME else f"/tasks/{task}"
        self.connection = Connection(
            endpoints, token, ca_file, request_timeout, retry_timeout, prefix
        )
        self._task: Task | None = None
        # The JSON that _task was parsed from.
        self._task_document: Any = None
        # Set while _task is from a state file, and no node has confirmed it.
        self._is_task_stored = False
        self.shared_bodies = SharedBodies(
            self.connection, self.get_task, self._verify_reply_task, external_tensors
        )

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the network connections."""
        self.connection.close()

    def get_task(self, min_settings_version: int = 0) -> Task:
        """Return the task, from memory unless its settings predate min_settings_version.

        The caller owns the result's client_config.
        """
        if self._task is None or self._task.settings_version < min_settings_version:
            self._task = self._download_task()
        # copy.deepcopy would exceed the recursion limit at a lower depth than the JSON parser.
        return replace(self._task, client_config=json.loads(json.dumps(self._task.client_config)))

    def get_reference(self) -> Reference:
        """Return the reference model and the sketch. The caller owns the result's parameters."""
        return self.shared_bodies.get_reference(None).create_copy()

    def create_task(self, task_file: bytes, *, audit: bool = False) -> Task:
        """Create the task from the result of an encode_task function. Needs the admin token.

        Args:
            task_file: The initial model and the task's options.
            audit: Keep a working model for each group, from which an admin can compute single
                updates.
        """
        self._request_json("PUT", "/v1/task?audit=true" if audit else "/v1/task", task_file)
        return self.get_task()

    def flush(self, advance_seconds: float = 0) -> None:
        """Wait until every acknowledged update is applied. Needs the admin token.

        Args:
            advance_seconds: Added to the task time, to replay a trace in compressed time. A retry
                after a lost reply adds it again.
        """
        request = json.dumps({"advance_s": float(advance_seconds)}, allow_nan=False)
        self._request_json("POST", "/v1/flush", request.encode())

    def get_status(self) -> dict[str, Any]:
        """Return the reply to GET /v1/status. Needs a viewer or admin token."""
        return self._request_json("GET", "/v1/status")

    def list_groups(self) -> list[dict[str, Any]]:
        """Return the groups of GET /v1/groups. Needs a viewer or admin token."""
        return list(self._request_json("GET", "/v1/groups")["groups"])

    def get_group_history(self, group: int) -> dict[str, Any]:
        """Return the reply to GET /v1/groups/{group}/history. Needs a viewer or admin token."""
        return self._request_json("GET", f"/v1/groups/{group}/history")

    def list_client_tasks(
        self, client_id: str, attributes: Mapping[str, str] | None = None
    ) -> list[dict[str, Any]]:
        """Return the name, task_id and model_id of each task that a client may train for.

        It needs that client's token, and does not depend on this Cluster's task.
        """
        return self.connection.send_request(
            "GET",
            format_client_path(client_id) + "/tasks",
            lambda reply: list(reply.json()["tasks"]),
            build_attribute_header(attributes),
            is_task_path=False,
        )

    def _encode_task(self) -> str:
        return json.dumps({"urls": self.connection.task_urls, "task": self._task_document})

    def _select_task(self, stored_text: str | None) -> Task:
        """Return the task of a new Client. stored_text, of _encode_task, saves the request."""
        stored = json.loads(stored_text) if stored_text else {}
        document = stored["task"] if stored.get("urls") == self.connection.task_urls else None
        if document and self._task is None:
            self._task, self._task_document = Task.from_json(document), document
            self._is_task_stored = True
        elif self._is_task_stored and document != self._task_document:
            # Another client's outdated task would make this one discard its state.
            self._task = self._download_task()
        return self.get_task()

    def _refresh_task(self) -> Task:
        """Download the task, with one attempt for each endpoint."""
        self._task = self._download_task(self.connection.endpoint_count)
        return self._task

    def _download_task(self, max_attempt_count: int | None = None) -> Task:
        """Raise task_mismatch if another task has replaced the one in memory."""
        task, document = self.connection.send_request(
            "GET",
            "/v1/task",
            lambda reply: (Task.from_json(document := reply.json()), document),
            max_attempt_count=max_attempt_count,
        )
        if self._task is not None and task.task_id != self._task.task_id:
            detail = f"the cluster's task is now {task.task_id}; create a new Cluster and Client"
            raise RefusedError(409, "task_mismatch", detail)
        self._task_document, self._is_task_stored = document, False
        return task

    def _verify_reply_task(self, reply: httpx.Response) -> None:
        """Reject a body of another task. ValueError, for a stale reply, repeats the request."""
        task_id = self.get_task().task_id
        match = re.match(_ETAG_TASK_PATTERN, reply.headers.get("ETag", ""))
        if match and not task_id.startswith(match[1]):
            self._download_task()
            raise ValueError(f"the reply's ETag is of task {match[1]}, expected {task_id}")

    def _request_json(self, method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
        return self.connection.send_request(
            method, path, lambda reply: dict(reply.json()), body=body
        )
