"""HTTP requests with retries and failover between nodes."""

import logging
import os
import random
import re
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from typing import TypeVar

import httpx

from acfl._endpoint import Endpoint
from acfl._errors import UnavailableError
from acfl._refusals import RetryableReplyError, convert_error_reply, convert_static_reply
from acfl._resumable import UploadProgress

Result = TypeVar("Result")
Token = str | Callable[[], str]

_logger = logging.getLogger("acfl")

_CONNECT_TIMEOUT_SECONDS = 3.0
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 10.0
# A call reaches this backoff after several failures on every node, so a failover does not warn.
_WARNING_BACKOFF_SECONDS = 1.0
_MAX_REDIRECT_COUNT = 8
_MAX_BUFFERED_REPLY_BYTES = 16 << 20
# The write timeout applies to each chunk. Python's TLS sockets apply it to a whole send call.
_BODY_CHUNK_BYTES = 16 << 10
# The default of a node's limits.min_bytes_per_second.
_MIN_BYTES_PER_SECOND = 8192


class Connection:
    """A connection pool that sends each request to one node and moves to the next on failure."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: Token | None,
        ca_file: str | os.PathLike[str] | None,
        request_timeout: float,
        retry_timeout: float,
        task_prefix: str = "",
        is_static_host: bool = False,
    ) -> None:
        if not endpoints:
            raise ValueError("endpoints is empty")
        ssl_context = ssl.create_default_context(cafile=ca_file)
        self._endpoints = [Endpoint(url, token is not None, ssl_context) for url in endpoints]
        # A random order spreads clients, and a failed node's clients, over the nodes.
        random.SystemRandom().shuffle(self._endpoints)
        self.endpoint_count = len(endpoints)
        self._task_prefix = task_prefix
        self.task_urls = sorted(endpoint.url + task_prefix for endpoint in self._endpoints)
        self._convert_error_reply = convert_static_reply if is_static_host else convert_error_reply
        self._is_static_host = is_static_host
        self._endpoint_index = 0
        self._token = token
        self._retry_timeout = retry_timeout
        self._request_timeout = request_timeout

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close_idle_connections()

    def send_request(
        self,
        method: str,
        path: str,
        parse_reply: Callable[[httpx.Response], Result],
        headers: Mapping[str, str] | None = None,
        body: bytes | None = None,
        *,
        is_streamed: bool = False,
        is_task_path: bool = True,
        max_attempt_count: int | None = None,
        upload: UploadProgress | None = None,
    ) -> Result:
        """Repeat an idempotent request until it succeeds, is refused, or retry_timeout expires.

        parse_reply receives each 2xx reply. If it raises KeyError, TypeError or ValueError, the
        reply is not a valid one (a captive portal's page, for example) and the request is retried.
        If is_streamed, parse_reply must read the body itself. It also receives the 416 of a Range.
        With upload, the request is a PUT whose attempts send only what the cluster lacks.
        """
        deadline = time.monotonic() + self._retry_timeout
        backoff = _MIN_BACKOFF_SECONDS
        has_warned = is_outcome_unknown = False
        read_timeout = self._request_timeout
        max_read_timeout = read_timeout + len(body or b"") / _MIN_BYTES_PER_SECOND
        connect_timeout = _CONNECT_TIMEOUT_SECONDS
        # A delay doubles once per pass over the nodes, so failover stays prompt.
        growth_factor = 2 ** (1 / len(self._endpoints))
        untrusted_indexes: set[int] = set()
        attempt_count = 0
        while True:
            attempt_count += 1
            endpoint_index = self._endpoint_index
            endpoint = self._endpoints[endpoint_index]
            base_url = endpoint.url + (self._task_prefix if is_task_path else "")
            url = base_url + path
            node_url = None if self._is_static_host else base_url
            offset = upload.offset if upload else 0
            request = self._build_request(
                method, url, headers or {}, body or b"", offset, connect_timeout, read_timeout
            )
            retry_after = 0.0
            untrusted_indexes.discard(endpoint_index)
            try:
                with (
                    endpoint.acquire_connection() as connection,
                    closing(_send_with_redirects(connection, request, node_url)) as reply,
                ):
                    if (content := _read_error_body(request, reply)) is not None:
                        if upload and upload.lower_offset(reply, content):
                            continue
                        raise self._convert_error_reply(reply, content, body or b"")
                    if not is_streamed:
                        content = b"".join(read_chunks(reply, _MAX_BUFFERED_REPLY_BYTES))
                        reply = httpx.Response(
                            reply.status_code, headers=reply.headers, content=content
                        )
                    return parse_reply(reply)
            except RetryableReplyError as error:
                failure, retry_after = str(error), error.retry_after
                is_outcome_unknown |= error.is_outcome_unknown
            # The JSON parser raises RecursionError for deep nesting.
            except (httpx.RequestError, KeyError, RecursionError, TypeError, ValueError) as error:
                failure = f"{type(error).__name__}: {error}"
                is_outcome_unknown |= not isinstance(
                    error, httpx.ConnectError | httpx.ConnectTimeout | httpx.ProxyError
                )
                if _is_certificate_failure(error):
                    untrusted_indexes.add(endpoint_index)
                if len(untrusted_indexes) == len(self._endpoints):
                    raise UnavailableError(
                        f"no endpoint has a trusted certificate: {failure}", is_outcome_unknown
                    ) from error
                if isinstance(error, httpx.ReadTimeout):
                    # A proxy that buffers the body hides the progress of a slow upload.
                    read_timeout = min(2 * read_timeout, max_read_timeout)
                if isinstance(error, httpx.ConnectTimeout):
                    connect_timeout *= growth_factor
            self._endpoint_index = (endpoint_index + 1) % len(self._endpoints)
            if upload and upload.record_failure():
                deadline, backoff = time.monotonic() + self._retry_timeout, _MIN_BACKOFF_SECONDS
            if attempt_count == max_attempt_count:
                raise UnavailableError(f"{method} {url} ended with {failure}", is_outcome_unknown)
            delay = retry_after + random.SystemRandom().uniform(backoff / 2, backoff)
            if time.monotonic() + delay > deadline:
                raise UnavailableError(
                    f"no definite reply within retry_timeout={self._retry_timeout} s; "
                    f"the last attempt, {method} {url}, ended with {failure}",
                    is_outcome_unknown,
                )
            level = logging.INFO
            if backoff >= _WARNING_BACKOFF_SECONDS and not has_warned:
                level, has_warned = logging.WARNING, True
            _logger.log(
                level, "%s %s ended with %s; retrying in %.2f s", method, url, failure, delay
            )
            time.sleep(delay)
            backoff = min(backoff * growth_factor, _MAX_BACKOFF_SECONDS)

    def _build_request(
        self,
        method: str,
        url: str,
        headers: Mapping[str, str],
        body: bytes,
        offset: int,
        connect_timeout: float,
        read_timeout: float,
    ) -> httpx.Request:
        headers = {"User-Agent": "acfl-python", **headers, **self._get_authorization()}
        headers["Accept-Encoding"] = "identity"
        if body:
            headers["Content-Length"] = str(len(body) - offset)
        if offset:
            method = "POST"
            headers |= {"Content-Type": "application/partial-upload", "Upload-Offset": str(offset)}
        timeout = httpx.Timeout(
            self._request_timeout,
            connect=min(self._request_timeout, connect_timeout),
            read=read_timeout,
        )
        return httpx.Request(
            method,
            url,
            headers=headers,
            content=_split_body(body, offset) if offset < len(body) else None,
            extensions={"timeout": timeout.as_dict()},
        )

    def _get_authorization(self) -> dict[str, str]:
        if self._token is None:
            return {}
        token = (self._token() if callable(self._token) else self._token).strip()
        # httpx would quote an illegal header value, and so the token, in its error message.
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError("token must be one non-empty line of printable ASCII")
        return {"Authorization": f"Bearer {token}"}


def read_chunks(reply: httpx.Response, max_bytes: int) -> Iterator[bytes]:
    """Yield the body of a streamed reply. One of more than max_bytes raises ValueError."""
    # httpx would decompress without a limit.
    if (encoding := reply.headers.get("Content-Encoding", "identity")) != "identity":
        raise ValueError(f"Content-Encoding is {encoding!r}, although only identity was accepted")
    for chunk in reply.iter_raw():
        if reply.num_bytes_downloaded > max_bytes:
            raise ValueError(f"the body exceeds {max_bytes} bytes")
        yield chunk


def _send_with_redirects(
    connection: httpx.Client, request: httpx.Request, node_url: str | None
) -> httpx.Response:
    """Follow the redirects of a GET. follow_redirects would read their bodies without a limit."""
    for _ in range(_MAX_REDIRECT_COUNT + 1):
        reply = connection.send(request, stream=True)
        if request.method != "GET" or reply.next_request is None:
            return reply
        reply.close()
        request = reply.next_request
        # A node does not know a gateway's path prefix.
        match = re.fullmatch("(?:/tasks/[^/]+)?(/v1/.*)", reply.headers["Location"])
        if node_url and match and not str(request.url).startswith(node_url + "/v1/"):
            resolved = httpx.URL(node_url + match[1])
            request.url = resolved if resolved.netloc == request.url.netloc else request.url
    raise ValueError(f"more than {_MAX_REDIRECT_COUNT} redirects")


def _is_certificate_failure(error: BaseException | None) -> bool:
    while error is not None and not isinstance(error, ssl.SSLCertVerificationError):
        error = error.__cause__ or error.__context__
    return error is not None


def _split_body(body: bytes, start: int) -> Iterator[bytes]:
    for offset in range(start, len(body), _BODY_CHUNK_BYTES):
        yield body[offset : offset + _BODY_CHUNK_BYTES]


def _read_error_body(request: httpx.Request, reply: httpx.Response) -> bytes | None:
    """Return None if reply is no error."""
    is_range_past_end = reply.status_code == httpx.codes.REQUESTED_RANGE_NOT_SATISFIABLE
    if reply.is_success or (is_range_past_end and "Range" in request.headers):
        return None
    # The status suffices if a proxy has cut off or compressed the body.
    with suppress(httpx.TransportError, ValueError):
        return b"".join(read_chunks(reply, _MAX_BUFFERED_REPLY_BYTES))
    return b""
