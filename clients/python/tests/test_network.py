"""Slow links, TCP load balancers and forward proxies between a client and real nodes."""

import itertools
import json
import os
import select
import socket
import socketserver
import threading
import time
from contextlib import ExitStack, suppress

import httpx
import numpy as np
import pytest

import acfl
from acfl._endpoint import _get_proxy_url
from mean_learner import TASK_FILE, MeanLearner


class RelayHandler(socketserver.BaseRequestHandler):
    def handle(self):
        url = httpx.URL(next(self.server.backend_urls))
        with socket.create_connection((url.host, url.port)) as backend, suppress(ConnectionError):
            peers = {self.request: backend, backend: self.request}
            while True:
                source = select.select(list(peers), [], [])[0][0]
                if not (chunk := source.recv(1 << 15)):
                    return
                peers[source].sendall(chunk)
                if source is self.request:
                    time.sleep(len(chunk) / self.server.upload_bytes_per_second)


@pytest.fixture
def start_relay():
    """A function that starts a round-robin TCP load balancer, and returns its HOST:PORT."""

    def start_server(backend_urls, upload_bytes_per_second=np.inf):
        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), RelayHandler)
        stack.enter_context(server)
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        server.daemon_threads = True
        server.backend_urls = itertools.cycle(backend_urls)
        server.upload_bytes_per_second = upload_bytes_per_second
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        stack.callback(server.shutdown)
        return f"127.0.0.1:{server.server_address[1]}"

    with ExitStack() as stack:
        yield start_server


@pytest.fixture
def forward_proxy(proxy, monkeypatch):
    """Makes proxy the environment's only proxy. It refuses the first request."""
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    monkeypatch.setenv("HTTP_PROXY", proxy.url)
    proxy.node_url = ""
    proxy.faults = [lambda _: httpx.Response(407)]
    return proxy


def test_tls_upload_may_take_longer_than_request_timeout(secure_node, start_relay):
    secure_node.create_task(acfl.encode_task({"weight": np.zeros(1_400_000)}, signature_size=16))
    address = start_relay([secure_node.url], upload_bytes_per_second=1_000_000)
    cluster = secure_node.connect_device(f"https://{address}", request_timeout=3, retry_timeout=5)
    client = acfl.Client(cluster, "device", None, upload_encoding="f32")
    assignment = client.check_in(np.ones(16))
    assert client.upload(assignment, {"weight": np.ones(1_400_000)}, 1).sequence == 1


def test_read_timeout_grows_for_upload_behind_buffering_proxy(cluster, proxy):
    cluster.create_task(acfl.encode_task({"weight": np.zeros(200_000)}, signature_size=16))
    proxied_cluster = acfl.Cluster(proxy.url, request_timeout=1, retry_timeout=15)
    client = acfl.Client(proxied_cluster, "device", None)
    assignment = client.check_in(np.ones(16))

    def forward_slowly(request):
        time.sleep(1.2)
        return proxy.forward_request(request)

    proxy.faults = [forward_slowly] * 100
    assert client.upload(assignment, {"weight": np.ones(200_000)}, 1).sequence == 1


@pytest.mark.parametrize("status", [200, 503])
def test_retry_behind_tcp_load_balancer_reaches_another_node(
    cluster, node_url, proxy, start_relay, monkeypatch, status
):
    cluster.create_task(TASK_FILE)
    monkeypatch.setattr(proxy.RequestHandlerClass, "protocol_version", "HTTP/1.1")
    proxy.faults = [lambda _: httpx.Response(status, text="not ready")] * 100
    address = start_relay([proxy.url, node_url])
    with acfl.Cluster(f"http://{address}", retry_timeout=5) as balanced_cluster:
        client = acfl.Client(balanced_cluster, "device", None)
        assert acfl.run_round(client, MeanLearner()).receipt.sequence == 1
    # A third connection would have reached the failed backend again.
    assert len(proxy.requests) == 1


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_loopback_request_bypasses_proxy(node_url, forward_proxy, host):
    cluster = acfl.Cluster(node_url.replace("127.0.0.1", host), token="secret", retry_timeout=0)
    assert cluster.get_status()["accepted_update_count"] == 0
    assert forward_proxy.requests == []


def test_remote_request_uses_proxy(node_url, forward_proxy, monkeypatch):
    monkeypatch.setattr("acfl._endpoint._is_loopback", lambda _: False)
    with pytest.raises(acfl.UnavailableError, match="HTTP 40"):
        acfl.Cluster(node_url, retry_timeout=0).get_task()
    assert forward_proxy.requests[0].url == f"{node_url}/v1/task"


def test_proxy_variables_match_shared_vectors(repository, monkeypatch):
    for case in json.loads((repository / "api/testdata/proxy.json").read_text()):
        with monkeypatch.context() as patch:
            patch.setattr(os, "environ", case["environment"])
            proxy_url = _get_proxy_url(httpx.URL(case["url"]))
        assert (proxy_url or "") == case["proxy"], case["name"]
