"""The model that a round leaves in the application's module, and its offer to evaluate."""

from itertools import count

import httpx
import numpy as np
import pytest

import acfl
import acfl.flower
import acfl.torch
from flower_factory import create_learner
from mean_learner import TASK_FILE, MeanLearner
from test_flower import create_client


@pytest.mark.parametrize("step", ["request", "forward_pass"])
@pytest.mark.parametrize("framework", ["torch", "flower"])
def test_failure_at_any_step_keeps_model(cluster, proxy, framework, step):
    app = create_client(0, 50)
    expected = [array.copy() for array in app.get_parameters({})]
    if framework == "torch":
        cluster.create_task(acfl.torch.encode_task(create_client(0, 0).module))
        batches = [app.training_examples[0]]
        learner = acfl.torch.TorchLearner(
            app.module, lambda module, inputs: module(inputs) ** 2, batches, batches
        )
    else:
        arrays = create_client(0, 0).get_parameters({})
        cluster.create_task(acfl.flower.encode_task(arrays, client_config={"lr": 0.02}))
        learner = create_learner(app)

    def fail_forward_pass(*_):
        if step == "forward_pass" and next(remaining_counts) == 0:
            raise acfl.AcflError("injected")

    app.module.register_forward_hook(fail_forward_pass)
    for index in range(100):
        remaining_counts = count(index, -1)
        if step == "request":
            proxy.faults = [proxy.forward_request] * index + [lambda _: httpx.Response(413)] * 9
        try:
            acfl.run_round(acfl.Client(acfl.Cluster(proxy.url), str(index), None), learner)
        except acfl.AcflError:
            np.testing.assert_equal(app.get_parameters({}), expected)
        else:
            break
    assert 3 < index < 99


def test_flower_client_ends_with_best_model(cluster):
    app = create_client(0, 50)
    inputs, labels = app.training_examples
    # Training on one label raises the loss of another, so the served model is the best.
    app.training_examples, app.held_out_examples = (inputs, 0 * labels), (inputs, 0 * labels + 1)
    cluster.create_task(acfl.flower.encode_task(app.get_parameters({}), client_config={"lr": 0.02}))
    result = acfl.run_round(acfl.Client(cluster, "device", None), create_learner(app))
    np.testing.assert_array_equal(app.get_parameters({})[0], result.parameters["0"])


@pytest.mark.parametrize("held_out_target", [None, np.nan, 1])
def test_only_device_with_held_out_data_offers_to_evaluate(cluster, proxy, held_out_target):
    cluster.create_task(TASK_FILE)
    client = acfl.Client(acfl.Cluster(proxy.url), "device", None)
    acfl.run_round(client, MeanLearner(held_out_target=held_out_target))
    (check_in,) = proxy.list_check_ins()
    assert ("Acfl-Evaluate" in check_in.headers) == (held_out_target == 1)
