"""select_model and apply_device_rule in a task that freezes running statistics."""

import json
import subprocess
from contextlib import closing
from functools import partial

import pytest

import acfl
from acfl._state import State
from acfl.torch import TorchLearner, encode_task
from test_published import host as host
from test_torch_deployed_tensors import (
    assert_equal_models,
    compute_losses,
    create_batches,
    create_module,
    measure_loss,
)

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
    assert 2 * learner.evaluate_all_data(served, {}) < initial_loss < measure_test_loss(served)
    return host


def test_device_without_data_selects_no_model_with_frozen_statistics(published_host, cluster):
    model = acfl.select_model(published_host.url, published_host.state_file, lambda _: None)
    initial_loss = measure_test_loss(cluster.get_reference().parameters)
    assert measure_test_loss(model.parameters) <= 1.01 * initial_loss


def test_device_with_data_selects_the_model_with_its_own_statistics(published_host, cluster):
    learner = TorchLearner(create_module(), compute_losses, BATCHES)
    evaluate = partial(learner.evaluate_all_data, config={})
    model = acfl.select_model(published_host.url, published_host.state_file, evaluate)
    initial_loss = measure_test_loss(cluster.get_reference().parameters)
    assert measure_test_loss(model.parameters) < 0.6 * initial_loss
    assert_equal_models(
        acfl.load_selected_model(published_host.state_file).parameters, model.parameters
    )
    # The device loses its data, and the manifest gets an untried group.
    path = published_host.directory / "manifest.json"
    manifest = json.loads(path.read_text())
    manifest["groups"].append({"id": 99, "entry": "99", "model": manifest["initial"]})
    manifest["locales"][""].insert(0, 99)
    path.write_text(json.dumps(manifest))
    for function in (lambda _: None, evaluate):
        later = acfl.select_model(published_host.url, published_host.state_file, function)
        assert later.source == "incumbent"
        assert_equal_models(later.parameters, model.parameters)
    manifest |= {"groups": [], "locales": {"": []}, "withdrawals": [{"after": "", "last": "z"}]}
    path.write_text(json.dumps(manifest))
    initial = acfl.select_model(published_host.url, published_host.state_file, evaluate).parameters
    assert_equal_models(
        {"mean": initial["1.running_mean"]}, {"mean": create_module()[1].running_mean.numpy()}
    )


@pytest.mark.usefixtures("published_host")
def test_separate_steps_deploy_the_offer_only_with_the_statistics_of_the_device(cluster):
    def deploy_model(batches):
        learner = TorchLearner(create_module(), compute_losses, batches)
        assignment = client.check_in(None, is_deciding=True)
        evaluate = partial(learner.evaluate_all_data, config={})
        return acfl.apply_device_rule(client, assignment, evaluate).parameters

    client = acfl.Client(cluster, "device", None)
    initial_loss = measure_test_loss(cluster.get_reference().parameters)
    assert measure_test_loss(deploy_model([])) == initial_loss
    model = deploy_model(BATCHES)
    assert measure_test_loss(model) < 0.6 * initial_loss
    assert_equal_models(client.load_deployment().parameters, model)


def test_model_that_the_previous_release_selected_gets_the_statistics(published_host):
    learner = TorchLearner(create_module(), compute_losses, BATCHES)
    evaluate = partial(learner.evaluate_all_data, config={})
    expected = acfl.select_model(published_host.url, published_host.state_file, evaluate)
    with closing(State(published_host.state_file)) as state:
        state.set_values({"base_url": None, "statistics": None})
    model = acfl.select_model(published_host.url, published_host.state_file, evaluate)
    assert_equal_models(model.parameters, expected.parameters)


def test_call_without_data_keeps_the_estimate_of_statistics_pending(published_host):
    learner = TorchLearner(create_module(), compute_losses, BATCHES)
    evaluate = partial(learner.evaluate_all_data, config={})
    expected = acfl.select_model(published_host.url, published_host.state_file, evaluate)
    # Release 0.4.0 stored neither value.
    with closing(State(published_host.state_file)) as state:
        state.set_values({"base_url": None, "statistics": None})
    path = published_host.directory / "manifest.json"
    manifest = json.loads(path.read_text())
    path.write_text(json.dumps(manifest | {"sequence": manifest["sequence"] + 1}))
    acfl.select_model(published_host.url, published_host.state_file, lambda _: None)
    model = acfl.select_model(published_host.url, published_host.state_file, evaluate)
    assert_equal_models(model.parameters, expected.parameters)


def test_state_of_the_previous_release_keeps_its_model_on_a_full_disk(published_host, monkeypatch):
    def fail_write(*_):
        raise acfl.AcflError("database or disk is full")

    learner = TorchLearner(create_module(), compute_losses, BATCHES)
    evaluate = partial(learner.evaluate_all_data, config={})
    expected = acfl.select_model(published_host.url, published_host.state_file, evaluate)
    with closing(State(published_host.state_file)) as state:
        state.set_values({"base_url": None, "statistics": None})
    monkeypatch.setattr(State, "set_values", fail_write)
    model = acfl.select_model(published_host.url, published_host.state_file, evaluate)
    assert_equal_models(model.parameters, expected.parameters)
