"""One node or load balancer: its URL, its proxy and its idle connections."""

import os
import re
import socket
import ssl
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from ipaddress import IPv4Address, IPv6Address, ip_address, ip_network

import httpx

# The kernel's default grows to megabytes. It would accept a whole update at once, and the read
# timeout would then expire while a slow link is still sending it.
_SEND_BUFFER_BYTES = 64 << 10


class Endpoint:
    """A thread-safe pool that reuses a connection only after a successful request.

    Behind a TCP load balancer a connection is bound to one node, so only a new connection can
    reach another. httpx cannot evict a single connection, so each has its own httpx.Client.
    """

    def __init__(self, address: str, has_token: bool, ssl_context: ssl.SSLContext) -> None:
        url = httpx.URL(address.strip())
        if url.scheme not in ("http", "https") or not url.host:
            raise ValueError(f"endpoint {address!r} must have the form https://HOST:PORT")
        if has_token and url.scheme == "http" and not _is_loopback(url.host):
            raise ValueError(f"endpoint {address!r} would receive the token unencrypted; use https")
        self.url = str(url).rstrip("/")
        self._proxy_url = _get_proxy_url(url)
        self._ssl_context = ssl_context
        self._idle_connections: deque[httpx.Client] = deque()

    @contextmanager
    def acquire_connection(self) -> Iterator[httpx.Client]:
        """Yield a connection. An exception closes it and the idle ones, which can share a node."""
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            connection = self._create_connection()
        try:
            yield connection
        except BaseException:
            connection.close()
            self.close_idle_connections()
            raise
        self._idle_connections.append(connection)

    def close_idle_connections(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop().close()

    def _create_connection(self) -> httpx.Client:
        transport = httpx.HTTPTransport(
            verify=self._ssl_context,
            proxy=self._proxy_url,
            socket_options=[(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)],
        )
        return httpx.Client(transport=transport, trust_env=False)


def _get_proxy_url(url: httpx.URL) -> str | None:
    """Return the environment's proxy for url, by the rules of Go's package httpproxy."""
    host, port = url.raw_host.decode(), str(url.port or (443 if url.scheme == "https" else 80))
    proxy, exclusions = (
        os.environ.get(name.upper()) or os.environ.get(name, "")
        for name in (f"{url.scheme}_proxy", "no_proxy")
    )
    # A CGI server sets HTTP_PROXY from a request's header.
    if proxy and url.scheme == "http" and os.environ.get("REQUEST_METHOD"):
        raise ValueError("HTTP_PROXY is not trusted if REQUEST_METHOD is set")
    entries = [entry.strip() for entry in exclusions.lower().split(",")]
    if not proxy or _is_loopback(host) or any(_is_excluded(host, port, item) for item in entries):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


def _is_excluded(host: str, port: str, entry: str) -> bool:
    """Match an entry of NO_PROXY: *, an address range, or an address or domain with any port."""
    address = _parse_address(host)
    if "/" in entry:
        with suppress(ValueError):
            return address is not None and address in ip_network(entry, strict=False)
    match = re.fullmatch(r"(?:\[(.*)]|([^:]*)):([^:]*)", entry)
    name, entry_port = (match[1] or match[2] or "", match[3]) if match else (entry, "")
    if entry == "*" or not name or entry_port not in ("", port):
        return entry == "*"
    if address is not None:
        return address == _parse_address(name)
    with suppress(UnicodeError):
        name = ".".join(label.encode("idna").decode() for label in name.split("."))
    if name.startswith((".", "*.")):
        return host.endswith(name.removeprefix("*"))
    return f".{host}".endswith(f".{name}")


def _parse_address(host: str) -> IPv4Address | IPv6Address | None:
    try:
        address = ip_address(host)
    except ValueError:
        return None
    return getattr(address, "ipv4_mapped", None) or address


def _is_loopback(host: str) -> bool:
    address = _parse_address(host)
    return host == "localhost" if address is None else address.is_loopback
