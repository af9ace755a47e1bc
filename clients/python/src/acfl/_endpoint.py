"""One node or load balancer: its URL, its proxy and its idle connections."""

import socket
import ssl
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from ipaddress import ip_address
from urllib.request import getproxies, proxy_bypass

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
    """Return the environment's proxy for url. A loopback host never has one."""
    if _is_loopback(url.host) or proxy_bypass(url.netloc.decode()):
        return None
    proxies = getproxies()
    proxy = proxies.get(url.scheme) or proxies.get("all")
    return proxy if proxy is None or "://" in proxy else f"http://{proxy}"


def _is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
