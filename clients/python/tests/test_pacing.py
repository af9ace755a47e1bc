"""Deferred rounds and metrics of each learner. clients/conformance tests the protocol."""

import math

import httpx
import numpy as np
import pytest

import acfl
import acfl.flower
import acfl.torch
import flower_factory
from mean_learner import TASK_FILE, MeanLearner
from test_client import run_operation
from test_flower import create_client


@pytest.fixture
def app():
    return create_client(0, 50)


@pytest.fixture(params=["torch", "flower"])
def create_learner(request, cluster, app):
    """A function that creates a learner whose metric top_1 has the mean 0.25."""
    if request.param == "torch":
        cluster.create_task(acfl.torch.encode_task(app.module))
        batches = [app.training_examples[0][:4], app.training_examples[0][4:16]]
        return lambda: acfl.torch.TorchLearner(
            app.module,
            lambda module, inputs: module(inputs) ** 2,
            batches,
            batches,
            metrics_function=lambda _, inputs: {"top_1": inputs[:, 0] * 0 + (len(inputs) == 4)},
        )
    cluster.create_task(acfl.flower.encode_task(app.get_parameters({}), client_config={"lr": 0.02}))
    evaluate = app.evaluate

    def evaluate_with_metrics(parameters, config):
        assert config == {"lr": 0.02}
        return *evaluate(parameters, config)[:2], {"top_1": 0.25, "undeclared": "text"}

    app.evaluate = evaluate_with_metrics
    return lambda: flower_factory.create_learner(app)


def test_deferred_round_loads_deployed_model(cluster, node_url, app, create_learner):
    run_operation(node_url, type="settings", settings={"pacing": {"min_upload_interval_s": 3600}})
    client = acfl.Client(cluster, "device", None)
    assert acfl.run_round(client, create_learner()).receipt.sequence == 1
    expected = [array.copy() for array in app.get_parameters({})]
    for tensor in app.module.parameters():
        tensor.data.zero_()
    result = acfl.run_round(client, create_learner())
    assert (result.receipt, result.deferral, result.best_source) == (None, "interval", "incumbent")
    assert math.isnan(result.losses["served"])
    np.testing.assert_equal(app.get_parameters({}), expected)


def test_metrics_reach_group_and_history(cluster, node_url, create_learner):
    settings = {"metrics": ["top_1", "top_3"], "grouping": {"min_release_clients": 1}}
    run_operation(node_url, type="settings", settings=settings)
    client = acfl.Client(cluster, "device", None)
    for _ in range(2):
        result = acfl.run_round(client, create_learner())
        assert result.metrics_error is None
        cluster.flush(advance_seconds=3600)
    group = next(group for group in cluster.list_groups() if group["id"] == result.group)
    assert group["metrics"]["top_1"]["mean"] == pytest.approx(0.25)
    samples = cluster.get_group_history(result.group)["samples"]
    assert samples[-1]["metrics"] == {"top_1": pytest.approx(0.25)}


def test_local_loss_is_nan_outside_the_sample(cluster, proxy):
    cluster.create_task(TASK_FILE)
    client, forward_request = acfl.Client(acfl.Cluster(proxy.url), "a", None), proxy.forward_request

    def skip_local_model(request):
        reply = forward_request(request)
        reply.headers["Acfl-Skip-Local"] = "1"
        return reply

    proxy.forward_request = skip_local_model
    assert math.isnan(acfl.run_round(client, MeanLearner(held_out_target=1)).losses["local"])


def test_update_survives_gateway_that_removes_upload_offset(cluster, proxy):
    cluster.create_task(TASK_FILE)
    client = acfl.Client(acfl.Cluster(proxy.url), "device", None)
    assignment = client.check_in(np.ones(16))

    def remove_offset(request):
        del request.headers["Upload-Offset"]
        return proxy.forward_request(request)

    proxy.faults = [lambda _: httpx.Response(502), remove_offset]
    assert client.upload(assignment, {"mean": np.ones(4)}, 1).sequence == 1
    assert proxy.statuses[-3:-1] == [502, 400]


def test_oversized_attributes_are_refused(cluster):
    with pytest.raises(ValueError, match="1025 bytes"):
        acfl.Client(cluster, "device", None, attributes={"a": "b" * 1023})
