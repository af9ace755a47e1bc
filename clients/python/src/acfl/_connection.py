"""HTTP requests with retries and failover between nodes."""

import logging
import os
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing
from email.utils import mktime_tz, parsedate_tz
from typing import TypeVar

import httpx

from acfl._endpoint import Endpoint
from acfl._errors import RefusedError, UnavailableError
from acfl._safetensors import is_truncated

Result = TypeVar("Result")
Token = str | Callable[[], str]

_logger = logging.getLogger("acfl")

_CONNECT_TIMEOUT_SECONDS = 3.0
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 10.0
# A call reaches this backoff after several failures on every node, so a failover does not warn.
_WARNING_BACKOFF_SECONDS = 1.0
_MAX_REDIRECT_COUNT = 8
_MAX_QUOTED_BODY_BYTES = 100
_MAX_BUFFERED_REPLY_BYTES = 16 << 20
# The write timeout applies to each chunk. Python's TLS sockets apply it to a whole send call.
_BODY_CHUNK_BYTES = 16 << 10
# The default of a node's limits.min_bytes_per_second.
_MIN_BYTES_PER_SECOND = 8192
# Codes with a 4xx status for which an unchanged request can succeed later.
_RETRYABLE_CODES = frozenset({"body_timeout", "rate_limited"})
# Codes with a 5xx status which state that the request changed nothing.
_NO_EFFECT_CODES = frozenset({"overloaded", "unavailable"})
# The statuses with which a proxy refuses the request itself. 400 and 404 are absent, because a
# load balancer also sends them for a broken transfer and for a missing backend.
_CODE_BY_PROXY_STATUS = {
    **dict.fromkeys((401, 403, 405, 407, 411, 414, 415, 431, 501, 505), "proxy_refused"),
    413: "body_too_large",
}


class _RetryableReplyError(Exception):
    def __init__(self, reply: httpx.Response, description: str, is_outcome_unknown: bool) -> None:
        super().__init__(description)
        self.retry_after = _parse_retry_after(reply.headers.get("Retry-After", ""))
        self.is_outcome_unknown = is_outcome_unknown


class Connection:
    """A connection pool that sends each request to one node and moves to the next on failure."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: Token | None,
        ca_file: str | os.PathLike[str] | None,
        request_timeout: float,
        retry_timeout: float,
    ) -> None:
        if not endpoints:
            raise ValueError("endpoints is empty")
        ssl_context = ssl.create_default_context(cafile=ca_file)
        self._endpoints = [Endpoint(url, token is not None, ssl_context) for url in endpoints]
        # A random order spreads clients, and a failed node's clients, over the nodes.
        random.SystemRandom().shuffle(self._endpoints)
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
    ) -> Result:
        """Repeat an idempotent request until it succeeds, is refused, or retry_timeout expires.

        parse_reply receives each 2xx reply. If it raises KeyError, TypeError or ValueError, the
        reply is not a valid one (a captive portal's page, for example) and the request is retried.
        If is_streamed, parse_reply must read the body itself.
        """
        deadline = time.monotonic() + self._retry_timeout
        backoff = _MIN_BACKOFF_SECONDS
        has_warned = is_outcome_unknown = False
        read_timeout = self._request_timeout
        max_read_timeout = read_timeout + len(body or b"") / _MIN_BYTES_PER_SECOND
        untrusted_indexes: set[int] = set()
        while True:
            endpoint_index = self._endpoint_index
            endpoint = self._endpoints[endpoint_index]
            url = endpoint.url + path
            request = self._build_request(method, url, headers or {}, body, read_timeout)
            retry_after = 0.0
            untrusted_indexes.discard(endpoint_index)
            try:
                with (
                    endpoint.acquire_connection() as connection,
                    closing(_send_with_redirects(connection, request)) as reply,
                ):
                    if not (is_streamed and reply.is_success):
                        content = b"".join(read_chunks(reply, _MAX_BUFFERED_REPLY_BYTES))
                        reply = httpx.Response(
                            reply.status_code, headers=reply.headers, content=content
                        )
                    _check_status(reply, body)
                    return parse_reply(reply)
            except _RetryableReplyError as error:
                failure, retry_after = str(error), error.retry_after
                is_outcome_unknown |= error.is_outcome_unknown
            # The JSON parser raises RecursionError for deep nesting.
            except (httpx.RequestError, KeyError, RecursionError, TypeError, ValueError) as error:
                failure = f"{type(error).__name__}: {error}"
                is_outcome_unknown |= not isinstance(
                    error, httpx.ConnectError | httpx.ConnectTimeout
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
            self._endpoint_index = (endpoint_index + 1) % len(self._endpoints)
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
            # The backoff doubles once per pass over the nodes, so failover stays prompt.
            backoff = min(backoff * 2 ** (1 / len(self._endpoints)), _MAX_BACKOFF_SECONDS)

    def _build_request(
        self,
        method: str,
        url: str,
        headers: Mapping[str, str],
        body: bytes | None,
        read_timeout: float,
    ) -> httpx.Request:
        headers = {"User-Agent": "acfl-python", **headers, **self._get_authorization()}
        headers["Accept-Encoding"] = "identity"
        if body:
            headers["Content-Length"] = str(len(body))
        timeout = httpx.Timeout(
            self._request_timeout,
            connect=min(self._request_timeout, _CONNECT_TIMEOUT_SECONDS),
            read=read_timeout,
        )
        return httpx.Request(
            method,
            url,
            headers=headers,
            content=_split_body(body) if body else None,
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


def _send_with_redirects(connection: httpx.Client, request: httpx.Request) -> httpx.Response:
    """Follow the redirects of a GET. follow_redirects would read their bodies without a limit."""
    for _ in range(_MAX_REDIRECT_COUNT + 1):
        reply = connection.send(request, stream=True)
        if request.method != "GET" or reply.next_request is None:
            return reply
        reply.close()
        request = reply.next_request
    raise ValueError(f"more than {_MAX_REDIRECT_COUNT} redirects")


def _parse_retry_after(text: str) -> float:
    """Return seconds for both forms of RFC 9110, since a proxy may send a date."""
    if text.isdecimal():
        return float(text)
    date = parsedate_tz(text)
    return 0 if date is None else max(0, mktime_tz(date) - time.time())


def _is_certificate_failure(error: BaseException | None) -> bool:
    while error is not None and not isinstance(error, ssl.SSLCertVerificationError):
        error = error.__cause__ or error.__context__
    return error is not None


def _split_body(body: bytes) -> Iterator[bytes]:
    for offset in range(0, len(body), _BODY_CHUNK_BYTES):
        yield body[offset : offset + _BODY_CHUNK_BYTES]


def _check_status(reply: httpx.Response, request_body: bytes | None) -> None:
    """Raise RefusedError for a permanent failure, and _RetryableReplyError for any other."""
    if reply.is_success:
        return
    status = reply.status_code
    if not reply.headers.get("Content-Type", "").startswith("application/problem+json"):
        excerpt = reply.content[:_MAX_QUOTED_BODY_BYTES]
        if code := _CODE_BY_PROXY_STATUS.get(status):
            detail = f"a proxy refused a request of {len(request_body or b'')} bytes: {excerpt!r}"
            raise RefusedError(status, code, detail)
        raise _RetryableReplyError(reply, f"HTTP {status} {excerpt!r}", is_outcome_unknown=True)
    problem = reply.json()
    refusal = RefusedError(
        status, problem["code"], problem["detail"], problem.get("next_upload_s", 0)
    )
    is_truncated_in_transit = refusal.code == "truncated_body" and not is_truncated(
        request_body or b""
    )
    if (
        reply.is_client_error
        and refusal.code not in _RETRYABLE_CODES
        and not is_truncated_in_transit
    ):
        raise refusal
    is_outcome_unknown = reply.is_server_error and refusal.code not in _NO_EFFECT_CODES
    raise _RetryableReplyError(reply, str(refusal), is_outcome_unknown)
