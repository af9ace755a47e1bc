"""A local cluster with the benchmark's task."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import acfl
import acfl.torch
from neural_benchmark.dataset import Dataset
from neural_benchmark.model import compute_losses, split_batches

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
