"""A round trains a factory's first client once, and restores nothing of any client."""

import copy
import threading

import numpy as np
import pytest
import torch

import acfl
from acfl._safetensors import decode_tensors
from acfl.flower import FlowerLearner, encode_task
from configurable_client import LEARNING_RATE, ConfigurableClient
from flower_factory import create_learner


class StatefulClient(ConfigurableClient):
    """Keeps an optimizer, a scheduler, a counter, and a bias that is not among its arrays."""

    def __init__(self):
        super().__init__()
        self.fit_count = 0
        self.personal = [torch.nn.Parameter(torch.zeros(4))]
        weights = [*self.module.parameters(), *self.personal]
        self.optimizer = torch.optim.SGD(weights, torch.tensor(LEARNING_RATE), 0.9)
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.9)

    def create_optimizer(self):
        self.fit_count += 1
        return self.optimizer

    def compute_logits(self, inputs):
        return self.module(inputs) + self.personal[0]

    def take_step(self, optimizer, loss):
        super().take_step(optimizer, loss)
        self.scheduler.step()

    def evaluate(self, arrays, config):
        return float(np.sum(arrays[0] ** 2)), 1, {}

    def export_state(self):
        states = self.optimizer.state_dict(), self.scheduler.state_dict()
        return self.fit_count, self.personal, states


@pytest.mark.parametrize("adds_noise", [True, False])
def test_round_leaves_state_of_one_fit(cluster, adds_noise):
    learner, expected = FlowerLearner(StatefulClient, adds_noise=adds_noise), StatefulClient()
    cluster.create_task(encode_task(expected.initial_arrays))
    client = acfl.Client(cluster, "device", None, download_encoding="f32")
    for _ in range(2):
        result = acfl.run_round(client, learner)
        assert "local" in result.losses
        acfl.fine_tune(learner, result.parameters)
        expected.fit(expected.initial_arrays, {})
        torch.testing.assert_close(learner.client.export_state(), expected.export_state())


class EvaluatingClient(ConfigurableClient):
    def evaluate(self, arrays, config):
        tensors = map(torch.tensor, arrays)
        self.module.load_state_dict(dict(zip(self.module.state_dict(), tensors, strict=True)))
        inputs, labels = self.batches[0]
        return torch.nn.functional.cross_entropy(self.module(inputs), labels).item(), 64, {}


class OptimizerClient(EvaluatingClient):
    def __init__(self):
        super().__init__()
        self.optimizer = super().create_optimizer()

    def create_optimizer(self):
        return self.optimizer


class MomentumClient(EvaluatingClient):
    """Keeps its state in a closure, and changes it in place."""

    def __init__(self):
        super().__init__()
        velocity = np.zeros(3)
        self.advance_velocity = lambda: np.add(velocity, 1, out=velocity)

    def fit(self, arrays, config):
        self.advance_velocity()
        return super().fit(arrays, config)


class UnreadableClient(EvaluatingClient):
    def __init__(self):
        super().__init__()
        self.batch_indexes = (index for index in range(9))


@pytest.mark.parametrize("adds_noise", [True, False])
@pytest.mark.parametrize(
    "client_type", [StatefulClient, OptimizerClient, MomentumClient, UnreadableClient]
)
def test_one_client_that_keeps_state_is_refused(cluster, proxy, client_type, adds_noise):
    app = client_type()
    cluster.create_task(encode_task(app.initial_arrays))
    client = acfl.Client(acfl.Cluster(proxy.url), "device", None)
    for source in (app, lambda: app):
        with pytest.raises(TypeError, match="pass a function that creates a new client"):
            acfl.run_round(client, FlowerLearner(source, adds_noise=adds_noise))
    assert proxy.list_uploads() == []


class ShufflingClient(EvaluatingClient):
    def __init__(self):
        super().__init__()
        self.generators = np.random.default_rng(0), torch.Generator()

    def fit(self, arrays, config):
        torch.randperm(int(self.generators[0].integers(2, 9)), generator=self.generators[1])
        return super().fit(arrays, config)


class UnpicklableClient(EvaluatingClient):
    def __init__(self):
        super().__init__()
        self.locks = threading.Lock(), threading.RLock()
        self.scripted = torch.jit.trace(torch.nn.Linear(1, 1), torch.ones(1))
        self.normalized = torch.nn.utils.parametrizations.weight_norm(torch.nn.Linear(1, 1))
        self.strided = torch.ones(1, 2)[:, 0]


class AccumulatingClient(EvaluatingClient):
    """Each fit starts from the gradient that the previous one has left."""

    def create_optimizer(self):
        optimizer = super().create_optimizer()
        optimizer.zero_grad = lambda: None
        return optimizer


@pytest.mark.parametrize("adds_noise", [True, False])
@pytest.mark.parametrize("client_type", [ShufflingClient, UnpicklableClient, AccumulatingClient])
def test_one_client_without_state_uploads_what_a_factory_does(
    cluster, proxy, client_type, adds_noise
):
    cluster.create_task(encode_task(client_type().initial_arrays))
    for name, source in {"object": client_type(), "factory": client_type}.items():
        client = acfl.Client(acfl.Cluster(proxy.url), name, None, upload_encoding="f32")
        learner = FlowerLearner(source, adds_noise=adds_noise)
        assert acfl.fine_tune(learner, client.get_reference().parameters).pass_count > 0
        assert acfl.run_round(client, learner).receipt.sequence == 1
    first, second = (decode_tensors(body)[0] for body in proxy.list_uploads())
    np.testing.assert_equal(first, second)


def test_noise_must_be_declared():
    with pytest.raises(TypeError, match="adds_noise"):
        FlowerLearner(StatefulClient)
    with pytest.raises(ValueError, match="adds_noise is None"):
        FlowerLearner(StatefulClient, adds_noise=None)


class PersonalHeadClient:
    """Each fit raises the held-out loss, through a head that is not among the arrays."""

    head = 0

    def fit(self, arrays, config):
        self.head += 1
        return arrays, 1, {}

    def evaluate(self, arrays, config):
        return 1 + self.head, 1, {}


def test_rejected_pass_of_fine_tuning_leaves_personal_head():
    learner = FlowerLearner(PersonalHeadClient, adds_noise=True)
    personal = acfl.fine_tune(learner, {"0": np.zeros(1)})
    assert (personal.loss, personal.pass_count, learner.client.head) == (1, 0, 0)


def test_rejected_pass_in_shared_head_is_reported():
    with pytest.raises(ValueError, match=r"from 1\.0 to 2\.0.*trained layers"):
        acfl.fine_tune(create_learner(PersonalHeadClient()), {"0": np.zeros(1)})


class AveragingClient(ConfigurableClient):
    """Returns the averaged weights from the state of its optimizer."""

    def create_optimizer(self):
        self.optimizer = torch.optim.ASGD(self.module.parameters(), LEARNING_RATE, t0=0)
        return self.optimizer

    def fit(self, arrays, config):
        _, example_count, _ = super().fit(arrays, config)
        state = copy.deepcopy(self.optimizer.state_dict()["state"])
        return [item["ax"].numpy() for item in state.values()], example_count, {}


class NoGradBackwardClient(ConfigurableClient):
    @torch.no_grad()
    def take_step(self, optimizer, loss):
        super().take_step(optimizer, loss)


class StateDictSetterClient(ConfigurableClient):
    def set_parameters(self, state_dict):
        self.module.load_state_dict(state_dict)


@pytest.mark.parametrize(
    "client_type", [AveragingClient, NoGradBackwardClient, StateDictSetterClient]
)
def test_uncommon_client_completes_round(cluster, client_type):
    learner = FlowerLearner(client_type, adds_noise=False)
    cluster.create_task(encode_task(learner.client.initial_arrays))
    assert acfl.run_round(acfl.Client(cluster, "device", None), learner).receipt.sequence == 1
