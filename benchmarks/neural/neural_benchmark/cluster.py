"""A local cluster with the benchmark's task."""

import json
import re
import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

import httpx

import acfl
import acfl.torch
from neural_benchmark.dataset import Dataset
from neural_benchmark.model import compute_losses, split_batches

_BODY_BYTES = re.compile(
    r'acfl_http_body_bytes_total{body="(\w+)",route="(check_in|upload|get_model)"} (\S+)'
)
_PUBLIC_BATCH_SIZE = 20
_PUBLIC_BATCH_COUNT = 128


@contextmanager
def run_cluster(executable: str, node_count: int, dataset: Dataset) -> Iterator[list[str]]:
    """Run a cluster that publishes only on a flush, create the task, and yield the nodes' URLs."""
    command = [executable, "cluster", "up", "--json", "--base-port=0", f"--nodes={node_count}"]
    with subprocess.Popen(
        [*command, "--epoch-interval=1h"], stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            endpoints = _read_endpoints(process)
            with acfl.Cluster(endpoints) as cluster:
                cluster.create_task(_encode_task(dataset))
            yield endpoints
        finally:
            process.terminate()
            process.communicate()


def read_body_bytes(http: httpx.Client, endpoints: Iterable[str]) -> Counter[str]:
    """Return the nodes' counts of the bytes of check-ins, with keys such as "upload request"."""
    byte_counts: Counter[str] = Counter()
    for endpoint in endpoints:
        for body, route, value in _BODY_BYTES.findall(http.get(f"{endpoint}/metrics").text):
            byte_counts[f"{route} {body}"] += int(float(value))
    return byte_counts


def _read_endpoints(process: "subprocess.Popen[str]") -> list[str]:
    output = ""
    for line in process.stdout or ():
        output += line
        with suppress(json.JSONDecodeError):
            return [node["url"] for node in json.loads(output)["nodes"]]
    raise ChildProcessError(f"acfl cluster up exited with status {process.wait()}")


def _encode_task(dataset: Dataset) -> bytes:
    batches = split_batches(dataset.public, _PUBLIC_BATCH_SIZE)
    sample = batches[:: max(1, len(batches) // _PUBLIC_BATCH_COUNT)]
    return acfl.torch.encode_task(dataset.load_base(), compute_losses, sample)
