"""Downloads of immutable bodies that continue after an interruption, on any node."""

import io
from collections.abc import Callable
from typing import TypeVar

import httpx

from acfl._connection import Connection, read_chunks
from acfl._errors import UnavailableError

Result = TypeVar("Result")


class Download:
    """The part of one immutable body that has arrived."""

    def __init__(
        self, max_bytes: int, verify_reply: Callable[[httpx.Response], None] | None = None
    ) -> None:
        self._verify_reply = verify_reply
        self._max_bytes = max_bytes
        self._buffer = io.BytesIO()
        self._etag = ""
        # Every attempt sends the current content of this dictionary.
        self._range_headers: dict[str, str] = {}

    def read_reply(self, reply: httpx.Response) -> bytes:
        """Return the complete body and forget it. After an httpx error, keep what has arrived."""
        if self._verify_reply is not None:
            self._verify_reply(reply)
        self._range_headers.clear()
        if reply.status_code == httpx.codes.REQUESTED_RANGE_NOT_SATISFIABLE:
            # A chunked reply was cut after its last byte. Decoding rejects an incomplete body.
            return self._take_body()
        if reply.status_code != httpx.codes.PARTIAL_CONTENT:
            self._buffer, self._etag = io.BytesIO(), reply.headers.get("ETag", "")
        elif not reply.headers["Content-Range"].startswith(f"bytes {self._buffer.tell()}-"):
            raise ValueError(
                f"Content-Range is {reply.headers['Content-Range']!r}, "
                f"expected offset {self._buffer.tell()}"
            )
        try:
            self._buffer.writelines(read_chunks(reply, self._max_bytes - self._buffer.tell()))
        except ValueError:
            self._buffer = io.BytesIO()
            raise
        except httpx.TransportError:
            if self._etag and self._buffer.tell():
                self._range_headers["Range"] = f"bytes={self._buffer.tell()}-"
                self._range_headers["If-Range"] = self._etag
            raise
        return self._take_body()

    def fetch_remainder(
        self, connection: Connection, path: str, decode_body: Callable[[bytes], Result]
    ) -> Result:
        """Complete the body from path. The retry timeout restarts while that makes progress."""
        while True:
            start_offset = self._buffer.tell()
            try:
                return connection.send_request(
                    "GET",
                    path,
                    lambda reply: decode_body(self.read_reply(reply)),
                    self._range_headers,
                    is_streamed=True,
                )
            except UnavailableError:
                if self._buffer.tell() <= start_offset:
                    raise

    def _take_body(self) -> bytes:
        buffer, self._buffer = self._buffer, io.BytesIO()
        return buffer.getvalue()
