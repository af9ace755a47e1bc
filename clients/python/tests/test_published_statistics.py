"""select_model in a task that freezes running statistics."""

import subprocess
from functools import partial

import pytest

import acfl
from acfl.torch import TorchLearner, encode_task
from test_published import host as host
from test_torch_deployed_tensors import compute_losses, create_batches, create_module, measure_loss

BATCHES = create_batches(99, 3)


def measure_test_loss(parameters):
    return measure_loss(create_module(), parameters, BATCHES)


@pytest.fixture
def published_host(host, executable, node_url, cluster):
    """A host whose only model beats the initial one, but only with a device's statistics."""

    def run_command(*arguments):
        subprocess.run([executable, *arguments, "--endpoints", node_url], check=True)

    cluster.create_task(encode_task(create_module(), local_tensors=["*.running_*"]))
    run_command("settings", "set", "grouping.min_publication_clients=1")
    learner = TorchLearner(create_module(), compute_losses, BATCHES, epoch_count=10)
    for _ in range(3):
        for index in range(8):
            acfl.run_round(acfl.Client(cluster, f"device-{index}", None), learner)
        cluster.flush()
    run_command("model", "publish", host.directory)
    served = acfl.Client(cluster, "reader", None).check_in(None).parameters
    initial_loss = measure_test_loss(cluster.get_reference().parameters)
    # An AssertionError would pass as the expected failure.
    if not 2 * learner.evaluate_all_data(served, {}) < initial_loss < measure_test_loss(served):
        pytest.fail("the served model does not depend on the device's statistics")
    return host


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue of README.md")
def test_device_without_data_selects_no_model_with_frozen_statistics(published_host, cluster):
    model = acfl.select_model(published_host.url, published_host.state_file, lambda _: None)
    initial_loss = measure_test_loss(cluster.get_reference().parameters)
    assert measure_test_loss(model.parameters) <= 1.01 * initial_loss


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue of README.md")
def test_device_with_data_selects_the_model_with_its_own_statistics(published_host, cluster):
    learner = TorchLearner(create_module(), compute_losses, BATCHES)
    evaluate = partial(learner.evaluate_all_data, config={})
    model = acfl.select_model(published_host.url, published_host.state_file, evaluate)
    initial_loss = measure_test_loss(cluster.get_reference().parameters)
    assert measure_test_loss(model.parameters) < 0.6 * initial_loss
