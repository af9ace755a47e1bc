"""The device rule against a real node, behind a proxy that replaces the offered model."""

import json
import math
from itertools import count

import httpx
import numpy as np
import pytest
import torch

import acfl
import acfl.flower
import acfl.torch
from acfl._decision import select_source
from acfl._safetensors import encode_tensors
from flower_factory import create_learner
from test_state_file import FullDiskConnection

TARGET = 10.0


class OfferingProxy:
    """Makes each check-in offer the model whose trainable tensor is value, under a new entry."""

    def __init__(self, proxy):
        self.value, self.headers, self.name = 0.0, {}, "weight"
        self.entries, self.requests = count(1), []
        self.forward_request, proxy.forward_request = proxy.forward_request, self.replace_offer

    def replace_offer(self, request):
        reply = self.forward_request(request)
        if not request.url.path.endswith("/checkins") or "Acfl-Ask" in request.headers:
            return reply
        self.requests.append(request)
        entry = str(next(self.entries))
        headers = {key: value for key, value in reply.headers.items() if key.startswith("acfl-")}
        headers = {key: value for key, value in headers.items() if "url" not in key}
        headers |= {"etag": f'"{entry}"', "acfl-entry": entry, **self.headers}
        body = encode_tensors({self.name: np.full((1, 1), self.value, np.float32)})
        return httpx.Response(200, headers=headers, content=body)


class DistanceLearner(acfl.Learner):
    """Its model is weight + bias, and training moves both."""

    def __init__(self, step=0.0, has_held_out_data=False):
        self.step, self.has_held_out_data = step, has_held_out_data

    def compute_signature(self, reference, config):
        return np.ones(reference.signature_size)

    def train(self, parameters, config):
        weight, bias = parameters["weight"] + self.step, parameters["bias"] + self.step / 8
        return {**parameters, "weight": weight, "bias": bias}, 1

    def evaluate(self, parameters, config):
        return compute_loss(parameters) if self.has_held_out_data else None

    def evaluate_all_data(self, parameters, config):
        return compute_loss(parameters)


def compute_loss(parameters):
    return 1 + abs(parameters["weight"].item() + parameters["bias"].item() - TARGET)


@pytest.fixture
def offers(proxy):
    return OfferingProxy(proxy)


@pytest.fixture
def state_file(tmp_path):
    return tmp_path / "device" / "state.db"


@pytest.fixture
def open_client(proxy, state_file):
    return lambda: acfl.Client(acfl.Cluster(proxy.url), "a", state_file, download_encoding="f32")


@pytest.fixture
def task(cluster):
    tensors = {"weight": np.zeros((1, 1)), "bias": np.zeros(1), "table": np.arange(3)}
    options = {"frozen": ["bias"], "aliases": {"tied_table": "table"}, "signature_size": 16}
    cluster.create_task(acfl.encode_task(tensors, **options))


@pytest.fixture
def run_round(task, open_client, offers):
    def run_after_restart(value, learner=None, local_tensors=()):
        offers.value = value
        with open_client() as client:
            return acfl.run_round(client, learner or DistanceLearner(), local_tensors)

    return run_after_restart


def test_rule_matches_shared_vectors(repository):
    names = {"offer": "served", "personal": "fine_tuned"}
    for case in json.loads((repository / "api/testdata/device-rule.json").read_text()):
        losses = {names.get(source, source): float(loss) for source, loss in case["losses"].items()}
        expected = names.get(case["source"], case["source"]), pytest.approx(case["next_excess"])
        assert select_source(losses, case["excess"]) == expected, case["name"]


@pytest.mark.parametrize("local_tensors", [(), ["bias"]])
def test_loss_never_exceeds_lowest_deployed_loss_by_1_percent(run_round, state_file, local_tensors):
    random = np.random.default_rng(0)
    lowest_loss, value, sources = 1 + TARGET, 0.0, set()
    for _ in range(25):
        value += random.choice([-0.04, -0.04, 0.5])
        learner = DistanceLearner(random.choice([-3, 0.2]), has_held_out_data=random.random() < 0.5)
        result = run_round(value if random.random() < 0.8 else -50, learner, local_tensors)
        loss = compute_loss(result.parameters)
        assert loss <= 1.01 * lowest_loss
        lowest_loss = min(lowest_loss, loss)
        np.testing.assert_equal(acfl.load_deployment(state_file).parameters, result.parameters)
        sources.add(result.best_source)
    assert sources >= {"incumbent", "fine_tuned"}


def test_only_withdrawal_replaces_better_incumbent(run_round, offers):
    offers.headers = {"acfl-received": "token"}
    assert [run_round(value).best_source for value in (-1, 9, 5)] == [
        "initial",
        "served",
        "incumbent",
    ]
    offers.headers = {"acfl-withdrawn": "1"}
    assert run_round(5).parameters["weight"] == 5
    names = ("Acfl-Decide", "Acfl-Incumbent", "Acfl-Received")
    assert [offers.requests[-1].headers[name] for name in names] == ["1", "2", "token"]


@pytest.mark.parametrize(("headers", "expected"), [({}, 9), ({"acfl-withdrawn": "1"}, 0)])
def test_failed_round_leaves_no_withdrawn_model_in_the_learner(
    run_round, offers, headers, expected
):
    learner, loaded_values = DistanceLearner(), []
    learner.load_model = lambda parameters: loaded_values.append(parameters["weight"].item())
    run_round(9, learner)
    offers.headers, learner.step = headers, math.nan
    with pytest.raises(ValueError, match="diverged"):
        run_round(5, learner)
    assert loaded_values[-1] == expected


@pytest.mark.usefixtures("task")
def test_failed_round_after_ask_to_train_leaves_no_withdrawn_model(open_client, offers, proxy):
    def withdraw_incumbent(request):
        reply = offers.replace_offer(request)
        if "Acfl-Incumbent" in request.headers:
            reply.headers["Acfl-Withdrawn"] = "1"
        return reply

    learner, loaded_values = DistanceLearner(), []
    learner.load_model = lambda parameters: loaded_values.append(parameters["weight"].item())
    with open_client() as client:
        offers.value = 9
        acfl.run_round(client, learner)
        proxy.forward_request, offers.value, learner.step = withdraw_incumbent, 5, math.nan
        client.ask_to_train()
        with pytest.raises(ValueError, match="diverged"):
            acfl.run_round(client, learner)
    assert loaded_values[-1] == 0


def test_interrupted_round_leaves_no_withdrawn_model_in_the_learner(run_round, offers):
    def interrupt_training(parameters, config):
        raise KeyboardInterrupt

    learner, loaded_values = DistanceLearner(), []
    learner.load_model = lambda parameters: loaded_values.append(parameters["weight"].item())
    run_round(9, learner)
    offers.headers, learner.train = {"acfl-withdrawn": "1"}, interrupt_training
    with pytest.raises(KeyboardInterrupt):
        run_round(5, learner)
    assert loaded_values == [9, 0]


def test_device_without_data_takes_offer(run_round):
    run_round(9)
    learner = DistanceLearner()
    learner.evaluate_all_data = lambda parameters, config: math.nan
    assert run_round(-5, learner).parameters["weight"] == -5


@pytest.mark.parametrize(("headers", "expected"), [({}, 5), ({"acfl-withdrawn": "1"}, 0)])
def test_full_disk_deploys_only_durable_model(
    run_round, open_client, offers, state_file, headers, expected
):
    run_round(5)
    offers.value, offers.headers = 9, headers
    with open_client() as client:
        client._state._database = FullDiskConnection(client._state._database, state_file.parent)
        assignment = client.check_in(None, is_deciding=True)
        assert (
            acfl.apply_device_rule(client, assignment, compute_loss).parameters["weight"]
            == expected
        )
    offers.headers = headers
    assert run_round(1).parameters["weight"] == max(1, expected)


def test_saved_local_tensors_reach_incumbent(run_round, open_client):
    run_round(5, local_tensors=["bias"])
    with open_client() as client:
        client.save_local_tensors({"bias": np.array([-1.0])})
    result = run_round(0, local_tensors=["bias"])
    assert (result.best_source, result.parameters["bias"]) == ("incumbent", -1)


def test_absent_state_file_has_no_deployment(state_file):
    assert acfl.load_deployment(state_file) is None
    assert not state_file.exists()


def test_torch_learner_decides_on_training_and_held_out_data(cluster, open_client, offers):
    module = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(module.weight)
    cluster.create_task(acfl.torch.encode_task(module))
    learner = acfl.torch.TorchLearner(
        module,
        lambda module, targets: 1 + (module.weight[0] - targets) ** 2,
        [torch.tensor([4.0])],
        [torch.tensor([8.0])],
        learning_rate=0,
    )
    with open_client() as client:
        for offers.value, expected in ((6, 6), (4, 6), (8, 6)):
            acfl.run_round(client, learner)
            assert module.weight.item() == expected


def test_flower_client_keeps_incumbent(cluster, open_client, offers):
    class NumPyClient:
        def fit(self, arrays, config):
            return arrays, 1, {}

        def evaluate(self, arrays, config):
            self.value = arrays[0].item()
            return 1 + abs(self.value - TARGET), 1, {}

    cluster.create_task(acfl.flower.encode_task([np.zeros((1, 1))], signature_size=16))
    numpy_client, offers.name = NumPyClient(), "0"
    with open_client() as client:
        for offers.value, expected in ((-1, 0), (6, 6), (4, 6)):
            acfl.run_round(client, create_learner(numpy_client))
            assert numpy_client.value == expected
