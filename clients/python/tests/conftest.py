"""Fixtures that run real node processes, and a proxy that injects faults in front of one."""

import json
import os
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest

import acfl

STARTUP_TIMEOUT_SECONDS = 120
FORWARDED_HEADERS = ("Acfl-", "Prefer", "Range", "If-Range", "Upload-Offset")

# The models are too small to gain from threads, which would only compete with the nodes.
os.environ["OMP_NUM_THREADS"] = "1"


@pytest.fixture(scope="session")
def repository():
    return Path(__file__).parents[3]


@pytest.fixture(scope="session")
def executable(repository, tmp_path_factory):
    """The binary named by ACFL_EXECUTABLE, or else one built from this checkout."""
    if "ACFL_EXECUTABLE" in os.environ:
        return os.environ["ACFL_EXECUTABLE"]
    path = tmp_path_factory.mktemp("bin") / "acfl"
    subprocess.run(["go", "build", "-o", path, "./cmd/acfl"], cwd=repository, check=True)
    return path


@contextmanager
def run_cluster(executable, directory, node_count, flags):
    command = [executable, "cluster", "up", "--data-dir", directory, "--base-port", "0"]
    with subprocess.Popen([*command, "--nodes", str(node_count), *flags]) as process:
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
            while not (directory / "cluster.json").exists():
                assert process.poll() is None, "acfl cluster up exited"
                assert time.monotonic() < deadline, "acfl cluster up did not become ready"
                time.sleep(0.05)
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            process.terminate()


@pytest.fixture
def start_cluster(executable, tmp_path_factory):
    """A function that starts a cluster and returns its cluster.json."""
    with ExitStack() as stack:
        yield lambda node_count=1, *flags: stack.enter_context(
            run_cluster(executable, tmp_path_factory.mktemp("cluster"), node_count, flags)
        )


@pytest.fixture
def node_url(start_cluster):
    return start_cluster()["nodes"][0]["url"]


@pytest.fixture
def cluster(node_url):
    with acfl.Cluster(node_url) as cluster:
        yield cluster


class SecureNode:
    """A node that requires TLS and tokens."""

    def __init__(self, executable, node):
        self.executable = executable
        self.url = node["url"]
        self.operator_directory = Path(node["config_file"]).parents[1] / "operator"
        self.ca_file = self.operator_directory / "shared/ca.pem"

    def create_task(self, task_file):
        token = (self.operator_directory / "admin-token").read_text()
        with acfl.Cluster(self.url, token=token, ca_file=self.ca_file) as cluster:
            cluster.create_task(task_file)

    def issue_token(self):
        arguments = ["token", "client", "device", "--operator-dir", self.operator_directory]
        return subprocess.check_output([self.executable, *arguments], text=True)

    def connect_device(self, url, **options):
        return acfl.Cluster(url, token=self.issue_token, ca_file=self.ca_file, **options)


@pytest.fixture
def secure_node(start_cluster, executable):
    return SecureNode(executable, start_cluster(1, "--secure")["nodes"][0])


class ProxyHandler(BaseHTTPRequestHandler):
    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {
            key: value for key, value in self.headers.items() if key.startswith(FORWARDED_HEADERS)
        }
        request = httpx.Request(
            self.command, self.server.node_url + self.path, headers=headers, content=body
        )
        self.server.requests.append(request)
        fault = self.server.faults.pop(0) if self.server.faults else self.server.forward_request
        reply = fault(request)
        if reply is None:
            return
        self.server.statuses.append(reply.status_code)
        self.send_response(reply.status_code)
        for key, value in reply.headers.items():
            if key != "transfer-encoding":
                self.send_header(key, value)
        self.end_headers()
        self.wfile.write(reply.content)

    do_GET = do_POST = do_PUT = handle_request


class Proxy(ThreadingHTTPServer):
    """Forwards requests to a node.

    Each function in faults handles one request instead. It returns the reply, or None to close the
    connection without one.
    """

    def __init__(self, node_url):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.node_url = node_url
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.faults, self.requests, self.statuses = [], [], []

    def forward_request(self, request):
        with httpx.Client(timeout=60) as http:
            return http.send(request)

    def list_uploads(self):
        return [request.content for request in self.requests if request.method == "PUT"]

    def list_check_ins(self):
        """Return the check-ins, without the asks."""
        requests = (request for request in self.requests if request.url.path.endswith("/checkins"))
        return [request for request in requests if "Acfl-Ask" not in request.headers]

    def drop_reply(self, request):
        self.forward_request(request).raise_for_status()


@pytest.fixture
def proxy(node_url):
    with Proxy(node_url) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()
