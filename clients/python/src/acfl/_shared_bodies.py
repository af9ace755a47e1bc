"""The reference and the frozen tensors, which never change and which all clients share."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import httpx

from acfl._cache import Cache
from acfl._compression import expand_reference
from acfl._connection import Connection
from acfl._download import Download
from acfl._encoding import Parameters
from acfl._parameters import share_arrays
from acfl._safetensors import decode_tensors
from acfl._signature import Reference
from acfl._task import Task

_Result = TypeVar("_Result")

_PATHS = {
    "reference": "/v1/task/reference?form=compact&compression=planes",
    "frozen": "/v1/task/frozen",
}
# A node's limit on the size of a task.
_MAX_BODY_BYTES = (1024 + 320) << 20
# A round copies its model for each call of a custom learner. Larger frozen tensors are shared.
_MAX_COPIED_FROZEN_BYTES = 16 << 20


class SharedBodies:
    """Takes each body from memory, from a client's cache or from the cluster, and fills the cache.

    The results must not be modified.
    """

    def __init__(
        self,
        connection: Connection,
        get_task: Callable[[], Task],
        verify_reply: Callable[[httpx.Response], None],
    ) -> None:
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

    def get_frozen_tensors(self, cache: Cache | None) -> Parameters:
        schemas = [schema for schema in self._get_task().tensors if not schema.trainable]

        def create_entry(body: bytes) -> tuple[bytes, Parameters]:
            tensors, _ = decode_tensors(body)
            if len(body) > _MAX_COPIED_FROZEN_BYTES:
                share_arrays(tensors.values())
            return body, {
                schema.name: schema.validate_shape(tensors[schema.name]) for schema in schemas
            }

        return self._get_decoded("frozen", cache, create_entry) if schemas else {}

    def _get_decoded(
        self, name: str, cache: Cache | None, create_entry: Callable[[bytes], tuple[bytes, _Result]]
    ) -> _Result:
        """create_entry converts a reply or a stored body to the body to store, and its content."""
        if name not in self._entries:
            stored = None if cache is None else cache.load_body(name)
            self._entries[name] = (
                Download(_MAX_BODY_BYTES, self._verify_reply).fetch_remainder(
                    self._connection, _PATHS[name], create_entry
                )
                if stored is None
                else create_entry(stored)
            )
        body, decoded = self._entries[name]
        if cache is not None and cache.get_fingerprint(name) is None:
            cache.save_body(name, body)
        return cast(_Result, decoded)
