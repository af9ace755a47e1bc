"""The example's transformer, trained on a cluster by clients with and without PyTorch."""

import random
import runpy
import subprocess
import sys
from pathlib import Path

import pytest
import torch

import acfl
from acfl.torch import TorchLearner
from test_graph_export import assert_learners_agree

EXAMPLES = Path(__file__).parents[3] / "examples"
EXPORT, DEVICE = (
    runpy.run_path(str(EXAMPLES / name)) for name in ("export_graph.py", "graph_device.py")
)
ROUND_COUNT = 7
RUN_WITHOUT_TORCH = """
import runpy, sys
sys.argv.pop(0)
runpy.run_path(sys.argv[0], run_name="__main__")
assert "onnxruntime" in sys.modules and "torch" not in sys.modules
"""


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("example")
    command = [sys.executable, EXAMPLES / "export_graph.py", path]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout, result.stderr) == (0, "", "")
    return path


@pytest.fixture(autouse=True)
def _create_task(executable, node_url, directory):
    files = [directory / "model.safetensors", "--graph", directory / "graph.onnx"]
    subprocess.run([executable, "task", "create", *files, "--endpoints", node_url], check=True)


def create_learners(graph, path):
    """Return a learner of each kind for the text in path."""
    datasets = DEVICE["read_batches"](path)
    tensors = [list(map(torch.from_numpy, batches)) for batches in datasets]
    return acfl.GraphLearner(graph, *datasets), TorchLearner(
        EXPORT["Transformer"](),
        EXPORT["compute_losses"],
        *tensors,
        metrics_function=EXPORT["compute_metrics"],
    )


def test_device_never_imports_torch_and_downloads_the_graph_once(proxy, directory):
    script = [EXAMPLES / "graph_device.py", proxy.url, directory / "devices/north-0.txt"]
    for _ in range(2):
        subprocess.run([sys.executable, "-c", RUN_WITHOUT_TORCH, *script], check=True)
    assert len(proxy.list_uploads()) == 2
    assert [request.url.path for request in proxy.requests].count("/v1/task/graph") == 1


def test_graph_learner_matches_torch_learner(cluster, directory):
    graph, reference = acfl.Graph((directory / "graph.onnx").read_bytes()), cluster.get_reference()
    actual, expected = create_learners(graph, directory / "devices/north-0.txt")
    assert_learners_agree(actual, expected, reference)
    arguments = reference.parameters, {}, ["top_1", "absent"]
    assert actual.compute_metrics(*arguments) == expected.compute_metrics(*arguments) != {}
    first, same, other = (
        create_learners(graph, directory / f"devices/north-{index}.txt")[0].compute_fingerprint(
            reference, {}
        )
        for index in (0, 0, 1)
    )
    assert first == same != other


def test_graph_clients_join_the_groups_of_their_torch_peers(cluster, directory):
    graph = acfl.Graph(acfl.Client(cluster, "device", None).get_graph(), thread_count=1)
    devices = [
        (path.stem.split("-")[0], acfl.Client(cluster, path.stem, None), learners[index % 2])
        for index, path in enumerate(sorted(directory.glob("devices/*.txt")))
        for learners in [create_learners(graph, path)]
    ]
    generator = random.Random(0)
    for _ in range(ROUND_COUNT):
        generator.shuffle(devices)
        results = [(dialect, acfl.run_round(*arguments)) for dialect, *arguments in devices]
        cluster.flush()

    memberships = {(dialect, result.group) for dialect, result in results}
    assert len(memberships) == len({group for _, group in memberships}) == 3
    initial_model = cluster.get_reference().parameters
    for (_, _, learner), (_, result) in zip(devices, results, strict=True):
        assert result.losses["served"] < learner.evaluate(initial_model, {})
