"""Frozen tensors that the application ships, against a real node."""

import ml_dtypes
import numpy as np
import pytest
import torch

import acfl
from acfl.torch import TorchLearner, encode_task
from mean_learner import MeanLearner
from test_graph_export import MergingLora, compute_losses, create_rows

BASE = np.random.default_rng(0).normal(size=(300, 200)).astype(ml_dtypes.bfloat16)


@pytest.fixture
def _create_task(cluster):
    parameters = {"mean": np.zeros(4), "base": BASE, "tied": BASE, "scale": np.ones(2)}
    task_file = acfl.encode_task(
        parameters, frozen=["scale"], aliases={"tied": "base"}, external_tensors=["base"]
    )
    assert len(task_file) < 1000
    cluster.create_task(task_file)


@pytest.mark.usefixtures("_create_task")
@pytest.mark.parametrize("name", ["base", "tied"])
def test_base_is_served_to_the_learner_but_never_stored(node_url, tmp_path, name):
    cluster = acfl.Cluster(node_url, external_tensors={name: BASE, "other": np.ones(1)})
    with acfl.Client(cluster, "device", tmp_path / "state") as client:
        result = acfl.run_round(client, MeanLearner())
        assert client.load_deployment().parameters.keys() == result.parameters.keys()
    assert result.receipt is not None
    for key in ("base", "tied"):
        np.testing.assert_array_equal(result.parameters[key], BASE.astype(np.float32))
    assert (tmp_path / "state").stat().st_size < BASE.nbytes
    assert acfl.load_deployment(tmp_path / "state").parameters.keys() == {"mean", "scale"}


@pytest.mark.usefixtures("_create_task")
def test_wrong_base_is_refused_before_any_check_in(proxy):
    for tensors, message in [
        (None, "is missing"),
        ({"base": BASE.astype(np.float16)}, r"is F16 \[300 200\], expected BF16 \[300 200\]"),
        ({"base": BASE.reshape(200, 300)}, r"is BF16 \[200 300\], expected BF16 \[300 200\]"),
        ({"base": BASE[::-1]}, "has SHA-256 .* another base model"),
    ]:
        client = acfl.Client(acfl.Cluster(proxy.url, external_tensors=tensors), "device", None)
        with pytest.raises(acfl.AcflError, match=f'external tensor "base" {message}'):
            acfl.run_round(client, MeanLearner())
        with pytest.raises(acfl.AcflError, match=f'external tensor "base" {message}'):
            client.check_in(None)
    assert {request.url.path for request in proxy.requests} == {"/v1/task"}


def test_torch_learner_supplies_its_own_base(cluster, proxy):
    module, other_module = MergingLora(), MergingLora()
    task = cluster.create_task(encode_task(module, external_tensors=["*"]))
    assert {schema.name for schema in task.tensors if schema.sha256} == {"base.weight", "base.bias"}
    client, batches = acfl.Client(acfl.Cluster(proxy.url), "device", None), [create_rows(8)]
    other_weight = other_module.base.weight.clone()
    with pytest.raises(acfl.AcflError, match="another base model"):
        acfl.run_round(client, TorchLearner(other_module, compute_losses, batches))
    assert torch.equal(other_module.base.weight, other_weight)
    assert acfl.run_round(client, TorchLearner(module.eval(), compute_losses, batches)).receipt
    assert "/v1/task/frozen" not in {request.url.path for request in proxy.requests}


def test_pattern_of_a_trainable_tensor_is_refused():
    with pytest.raises(ValueError, match="pattern 'up' matches none"):
        encode_task(MergingLora(), external_tensors=["up"])
