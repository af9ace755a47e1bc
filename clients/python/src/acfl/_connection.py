"""HTTP requests with retries and failover between nodes."""

import logging
import os
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from ipaddress import ip_address
from typing import TypeVar

import httpx

from acfl._errors import RefusedError, UnavailableError

Result = TypeVar("Result")
Token = str | Callable[[], str]

_logger = logging.getLogger("acfl")

_CONNECT_TIMEOUT_SECONDS = 3.0
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 10.0
# A call reaches this backoff after several failures on every node, so a failover does not warn.
_WARNING_BACKOFF_SECONDS = 1.0
_MAX_QUOTED_BODY_BYTES = 100
_MAX_REDIRECT_COUNT = 8
# Codes with a 4xx status for which an unchanged request can succeed later.
_RETRYABLE_CODES = frozenset({"body_timeout", "rate_limited", "truncated_body"})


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
        self._endpoints = [_parse_endpoint(endpoint, token is not None) for endpoint in endpoints]
        # A random order spreads clients, and a failed node's clients, over the nodes.
        random.SystemRandom().shuffle(self._endpoints)
        self._endpoint_index = 0
        self._token = token
        self._retry_timeout = retry_timeout
        self._http = httpx.Client(
            verify=ssl.create_default_context(cafile=ca_file),
            timeout=httpx.Timeout(
                request_timeout, connect=min(request_timeout, _CONNECT_TIMEOUT_SECONDS)
            ),
            max_redirects=_MAX_REDIRECT_COUNT,
        )

    def close(self) -> None:
        self._http.close()

    def send_request(
        self,
        method: str,
        path: str,
        parse_reply: Callable[[httpx.Response], Result],
        headers: Mapping[str, str] | None = None,
        body: bytes | None = None,
    ) -> Result:
        """Repeat an idempotent request until it succeeds, is refused, or retry_timeout expires.

        parse_reply receives each 2xx reply. If it raises KeyError, TypeError or ValueError, the
        reply is not a valid one (a captive portal's page, for example) and the request is retried.
        """
        deadline = time.monotonic() + self._retry_timeout
        backoff = _MIN_BACKOFF_SECONDS
        has_warned = False
        while True:
            endpoint_index = self._endpoint_index
            url = self._endpoints[endpoint_index] + path
            request_headers = {**(headers or {}), **self._get_authorization()}
            retry_after = 0
            try:
                reply = self._http.request(
                    method,
                    url,
                    headers=request_headers,
                    content=body,
                    follow_redirects=method == "GET",
                )
                if reply.is_success:
                    return parse_reply(reply)
                retry_after = _parse_retry_after(reply)
                failure = _describe_retryable_failure(reply)
            except (httpx.RequestError, KeyError, TypeError, ValueError) as error:
                failure = f"{type(error).__name__}: {error}"
            self._endpoint_index = (endpoint_index + 1) % len(self._endpoints)
            delay = retry_after + random.SystemRandom().uniform(backoff / 2, backoff)
            if time.monotonic() + delay > deadline:
                raise UnavailableError(
                    f"no definite reply within retry_timeout={self._retry_timeout} s; "
                    f"the last attempt, {method} {url}, ended with {failure}"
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

    def _get_authorization(self) -> dict[str, str]:
        if self._token is None:
            return {}
        token = (self._token() if callable(self._token) else self._token).strip()
        # httpx would quote an illegal header value, and so the token, in its error message.
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError("token must be one non-empty line of printable ASCII")
        return {"Authorization": f"Bearer {token}"}


def _parse_endpoint(endpoint: str, has_token: bool) -> str:
    url = httpx.URL(endpoint.strip())
    if url.scheme not in ("http", "https") or not url.host:
        raise ValueError(f"endpoint {endpoint!r} must have the form https://HOST:PORT")
    if has_token and url.scheme == "http" and not _is_loopback(url.host):
        raise ValueError(f"endpoint {endpoint!r} would receive the token unencrypted; use https")
    return str(url).rstrip("/")


def _is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _parse_retry_after(reply: httpx.Response) -> int:
    seconds = reply.headers.get("Retry-After", "")
    return int(seconds) if seconds.isdecimal() else 0


def _describe_retryable_failure(reply: httpx.Response) -> str:
    """Describe an unsuccessful reply, or raise RefusedError if it is a definite refusal."""
    if not reply.headers.get("Content-Type", "").startswith("application/problem+json"):
        return f"HTTP {reply.status_code} {reply.content[:_MAX_QUOTED_BODY_BYTES]!r}"
    problem = reply.json()
    refusal = RefusedError(reply.status_code, problem["code"], problem["detail"])
    if reply.is_client_error and refusal.code not in _RETRYABLE_CODES:
        raise refusal
    return str(refusal)
