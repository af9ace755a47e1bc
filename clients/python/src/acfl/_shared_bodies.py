"""The reference, the frozen tensors and the graph, which are constant and shared by clients."""

import hashlib
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar, cast

import httpx

from acfl._cache import Cache
from acfl._compression import expand_reference
from acfl._connection import Connection
from acfl._download import Download
from acfl._encoding import Parameters
from acfl._errors import AcflError
from acfl._external import ExternalTensors, verify_external_tensors
from acfl._parameters import share_large_arrays
from acfl._safetensors import decode_tensors
from acfl._signature import Reference
from acfl._task import Task

_Result = TypeVar("_Result")

_PATHS = {
    "reference": "/v1/task/reference?form=compact&compression=planes",
    "frozen": "/v1/task/frozen",
    "graph": "/v1/task/graph",
}
# A node's limit on the size of a task.
_MAX_BODY_BYTES = (1024 + 320) << 20


class SharedBodies:
    """Takes each body from memory, from a client's cache or from the cluster, and fills the cache.

    The results must not be modified.
    """

    def __init__(
        self,
        connection: Connection,
        get_task: Callable[[], Task],
        verify_reply: Callable[[httpx.Response], None],
        external_tensors: ExternalTensors | None,
    ) -> None:
        self._external_tensors = external_tensors
        self._verified_tensors: Parameters | None = None
        self._verify_reply = verify_reply
        self._connection = connection
        self._get_task = get_task
        self._entries: dict[str, tuple[bytes, Any]] = {}

    def get_reference(self, cache: Cache | None) -> Reference:
        frozen = self.get_frozen_tensors(cache)

        def create_entry(body: bytes) -> tuple[bytes, Reference]:
            body = expand_reference(self._get_task(), body)
            return body, Reference(self._get_task(), body, frozen)

        return self._get_decoded("reference", cache, create_entry)

    def find_initial_model(self) -> Parameters | None:
        """Return the reference model if it is in memory, as after any signature."""
        return self._entries["reference"][1].parameters if "reference" in self._entries else None

    def get_frozen_tensors(self, cache: Cache | None) -> Parameters:
        """Return the frozen tensors, the external ones included."""
        self.verify_external_tensors()
        schemas = [
            schema
            for schema in self._get_task().tensors
            if not schema.trainable and schema.sha256 is None
        ]

        def create_entry(body: bytes) -> tuple[bytes, Parameters]:
            tensors, _ = decode_tensors(body)
            share_large_arrays(tensors.values())
            return body, {
                schema.name: schema.validate_shape(tensors[schema.name]) for schema in schemas
            }

        served = self._get_decoded("frozen", cache, create_entry) if schemas else {}
        return {**served, **(self._verified_tensors or {})}

    def verify_external_tensors(
        self, get_default: Callable[[set[str]], ExternalTensors] = lambda _: {}
    ) -> None:
        """Check the external tensors, once. get_default supplies them if the Cluster has none."""
        if self._verified_tensors is not None:
            return
        schemas = [schema for schema in self._get_task().tensors if schema.sha256 is not None]
        tensors = self._external_tensors
        if schemas and tensors is None:
            tensors = get_default(self._get_task().list_external_names())
        verified = verify_external_tensors(schemas, tensors or {})
        share_large_arrays(verified.values())
        self._verified_tensors = verified

    def get_default_external_tensors(self) -> Parameters:
        """Return the verified external tensors if a learner has supplied them."""
        return (self._verified_tensors or {}) if self._external_tensors is None else {}

    def get_graph(self, cache: Cache | None) -> bytes:
        if (expected := self._get_task().graph_sha256) is None:
            raise AcflError("the task has no graph; create it with acfl task create --graph")

        def create_entry(body: bytes) -> tuple[bytes, bytes]:
            if (digest := hashlib.sha256(body).hexdigest()) != expected:
                raise ValueError(f"the graph has SHA-256 {digest}, expected {expected}")
            return body, body

        return self._get_decoded("graph", cache, create_entry)

    def _get_decoded(
        self, name: str, cache: Cache | None, create_entry: Callable[[bytes], tuple[bytes, _Result]]
    ) -> _Result:
        """create_entry converts a reply or a stored body to the body to store, and its content."""
        if name not in self._entries:
            stored = None if cache is None else cache.load_body(name)
            query = "?external=omit" if name == "frozen" and self._verified_tensors else ""
            self._entries[name] = (
                Download(_MAX_BODY_BYTES, self._verify_reply).fetch_remainder(
                    self._connection, _PATHS[name] + query, create_entry
                )
                if stored is None
                else create_entry(stored)
            )
        body, decoded = self._entries[name]
        if cache is not None and cache.get_fingerprint(name) is None:
            # The next process downloads what the cache lacks.
            with suppress(AcflError):
                cache.save_body(name, body)
        return cast(_Result, decoded)
