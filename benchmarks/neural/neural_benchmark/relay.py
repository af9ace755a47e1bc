"""A TCP relay that counts the bytes between a client and a node."""

import select
import socket
import socketserver
import threading
from urllib.parse import urlsplit

_CHUNK_BYTES = 1 << 18


class Relay(socketserver.ThreadingTCPServer):
    """Forwards connections from url to node_url until the process ends.

    A byte is counted before it is forwarded, so the counts are complete after a reply.
    """

    daemon_threads = True

    def __init__(self, node_url: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self._node = urlsplit(node_url)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.sent_bytes = self.received_bytes = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: object, client_address: object) -> None:
        """Forward one connection until either side closes it."""
        assert isinstance(request, socket.socket)
        with socket.create_connection((self._node.hostname, self._node.port or 80)) as node:
            for connection in (request, node):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                source = select.select([request, node], [], [])[0][0]
                if not (chunk := source.recv(_CHUNK_BYTES)):
                    return
                if source is node:
                    self.received_bytes += len(chunk)
                    request.sendall(chunk)
                else:
                    self.sent_bytes += len(chunk)
                    node.sendall(chunk)
