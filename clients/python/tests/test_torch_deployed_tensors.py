"""A round returns, stores and loads the tensors that it has evaluated, and changes no others."""

import copy
import json

import numpy as np
import pytest
import torch
from torch import nn

import acfl
from acfl._safetensors import decode_tensors, encode_tensors
from acfl.torch import TorchLearner, encode_task
from test_graph_export import MergingLora, create_rows
from test_graph_export import compute_losses as compute_lora_losses


def create_module(kind="batch_norm"):
    torch.manual_seed(0)
    if kind == "spectral_norm":
        return nn.Sequential(nn.utils.parametrizations.spectral_norm(nn.Linear(4, 2)))
    return nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8), nn.ReLU(), nn.Linear(8, 2))


def compute_losses(module, batch):
    return nn.functional.cross_entropy(module(batch[0]), batch[1], reduction="none")


def create_batches(seed, input_mean, batch_count=4):
    noise = torch.randn(batch_count, 32, 4, generator=torch.Generator().manual_seed(seed))
    return [(values + input_mean, (values.sum(dim=1) > 0).long()) for values in noise]


def measure_loss(module, parameters, batches):
    """Evaluate parameters without the library."""
    module = copy.deepcopy(module).eval()
    module.load_state_dict({name: torch.tensor(values) for name, values in parameters.items()})
    with torch.no_grad():
        return torch.cat([compute_losses(module, batch) for batch in batches]).mean().item()


def train_group(cluster, kind="batch_norm", **options):
    cluster.create_task(encode_task(create_module(kind), signature_size=16, **options))
    for _ in range(4):
        for index in range(6):
            learner = TorchLearner(create_module(kind), compute_losses, create_batches(index, 0))
            acfl.run_round(acfl.Client(cluster, f"peer-{index}", None), learner)
        cluster.flush()


def assert_equal_models(actual, expected):
    assert actual.keys() == expected.keys()
    for name, values in expected.items():
        np.testing.assert_array_equal(actual[name], values, err_msg=name)


def run_checked_round(client, module, training, held_out=(), local_tensors=()):
    """Assert that one model is loaded, returned and stored, and that it meets the device rule."""
    initial, previous = client.get_reference().parameters, client.load_deployment()
    learner = TorchLearner(module, compute_losses, training, held_out)
    result = acfl.run_round(client, learner, local_tensors)
    stored = client.load_deployment()
    assert_equal_models(stored.parameters if stored else initial, result.parameters)
    assert_equal_models(module.state_dict(), result.parameters)
    if result.deferral is None and (batches := [*training, *held_out]):
        loss = measure_loss(module, result.parameters, batches)
        assert loss <= 1.0001 * measure_loss(module, initial, batches)
        if previous is not None:
            assert loss <= 1.0101 * measure_loss(module, previous.parameters, batches)
    return result


def fail_write(*_):
    raise acfl.AcflError("the disk is full")


@pytest.mark.parametrize(
    ("kind", "frozen", "local"),
    [
        ("batch_norm", [], []),
        ("batch_norm", ["*.running_*"], []),
        ("batch_norm", ["3.bias"], ["3.bias"]),
        ("spectral_norm", [], []),
    ],
    ids=["shared statistics", "frozen statistics", "local tensor", "spectral norm"],
)
def test_every_round_deploys_the_evaluated_tensors(
    cluster, tmp_path, monkeypatch, kind, frozen, local
):
    train_group(cluster, kind, local_tensors=frozen)
    module, training, held_out = create_module(kind), create_batches(7, 2), create_batches(8, 2)
    client = acfl.Client(cluster, "device", tmp_path / "state")
    with monkeypatch.context() as patch:
        patch.setattr(client, "_save_deployment", fail_write)
        assert run_checked_round(client, module, training, (), local).best_source == "initial"
    run_checked_round(client, module, training, (), local)
    run_checked_round(client, module, training, held_out, local)
    # Statistics from these two rows would be far worse than the stored ones.
    outliers = [(training[0][0][:2] - 9, training[0][1][:2])]
    run_checked_round(client, module, outliers, held_out, local)
    previous = run_checked_round(client, module, [], held_out, local)
    client._schedule.suspend_requests(600)
    deferred = run_checked_round(client, create_module(kind), outliers, (), local)
    assert deferred.deferral
    assert_equal_models(deferred.parameters, previous.parameters)
    client._delete_withdrawn_model()
    assert run_checked_round(client, module, training, held_out, local).best_source == "initial"


def test_separate_steps_deploy_the_evaluated_tensors(cluster):
    train_group(cluster)
    client, module = acfl.Client(cluster, "device", None), create_module()
    batches, initial = create_batches(7, 2), client.get_reference().parameters
    learner = TorchLearner(module, compute_losses, batches)
    assignment = client.check_in(None, is_deciding=True)
    choice = acfl.apply_device_rule(
        client, assignment, lambda model: learner.evaluate_all_data(model, {})
    )
    assert measure_loss(module, choice.parameters, batches) <= measure_loss(
        module, initial, batches
    )


def test_personal_model_has_its_reported_loss():
    module, held_out = create_module(), create_batches(8, 2)
    initial = {name: tensor.numpy().copy() for name, tensor in module.state_dict().items()}
    learner = TorchLearner(module, compute_losses, create_batches(7, 2), held_out, learning_rate=8)
    for max_pass_count in (0, 3):
        personal = acfl.fine_tune(learner, initial, max_pass_count=max_pass_count)
        assert_equal_models(module.state_dict(), personal.parameters)
        assert measure_loss(module, personal.parameters, held_out) == pytest.approx(personal.loss)


def test_stored_model_of_release_0_4_0_gets_the_device_statistics(cluster, tmp_path):
    initial = cluster.create_task(encode_task(create_module())) and cluster.get_reference()
    client = acfl.Client(cluster, "device", tmp_path / "state")
    names = json.dumps({name: name for name in initial.parameters})
    body = encode_tensors(initial.parameters, {"names": names, "excess": "1.0"})
    client._cache.save_body("deployment", body, "0")
    client._schedule.suspend_requests(600)
    result = run_checked_round(client, create_module(), create_batches(7, 2))
    assert np.abs(result.parameters["1.running_mean"]).max() > 0.5


@pytest.mark.parametrize("frozen", [[], ["*.running_*"]], ids=["shared", "frozen"])
def test_device_without_data_gets_statistics_that_match_its_weights(cluster, frozen):
    train_group(cluster, local_tensors=frozen)
    client, module = acfl.Client(cluster, "device", None), create_module()
    assert run_checked_round(client, module, []).best_source == ("initial" if frozen else "served")
    run_checked_round(client, module, create_batches(7, 2))
    source = run_checked_round(client, module, []).best_source
    assert source == ("incumbent" if frozen else "served")


def test_device_without_data_takes_the_offer_with_a_frozen_backbone(cluster):
    module = create_module()
    module[1].train = lambda mode=True: nn.Module.train(module[1], False)
    cluster.create_task(encode_task(module))
    learner = TorchLearner(module, compute_losses, [])
    assert acfl.run_round(acfl.Client(cluster, "device", None), learner).best_source == "served"


def test_tensor_that_the_task_freezes_is_not_trained(cluster, proxy):
    module, training = nn.Sequential(nn.Linear(4, 8), nn.Linear(8, 2)), create_batches(7, 0)
    expected = copy.deepcopy(module)
    expected[0].requires_grad_(False)
    cluster.create_task(encode_task(expected))
    initial = cluster.get_reference().parameters
    trained, _ = TorchLearner(expected, compute_losses, training).train(initial, {})
    client = acfl.Client(acfl.Cluster(proxy.url), "device", None, upload_encoding="f32")
    learner = TorchLearner(module, compute_losses, training, create_batches(8, 0))
    result = acfl.run_round(client, learner)
    delta = decode_tensors(proxy.list_uploads()[0])[0]["1.weight"]
    np.testing.assert_allclose(delta, trained["1.weight"] - initial["1.weight"], atol=0.002)
    for model in (result, acfl.fine_tune(learner, result.parameters)):
        np.testing.assert_array_equal(model.parameters["0.weight"], initial["0.weight"])


@pytest.mark.parametrize("kind", ["batch_norm", "spectral_norm", "lora"])
def test_rounds_leave_the_external_tensors_usable(cluster, node_url, kind):
    torch.manual_seed(0)
    module, loss_function, batches = MergingLora(), compute_lora_losses, [create_rows(8)]
    if kind != "lora":
        module, loss_function, batches = create_module(kind), compute_losses, create_batches(7, 2)
        module.register_buffer("base", torch.ones(2))
    cluster.create_task(encode_task(module, external_tensors=["*"]))
    for _ in range(3):
        client = acfl.Client(acfl.Cluster(node_url), "device", None)
        assert acfl.run_round(client, TorchLearner(module, loss_function, batches, batches)).receipt
