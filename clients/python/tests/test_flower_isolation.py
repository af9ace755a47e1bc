"""A round trains a factory's first client once, and restores nothing of any client."""

import copy

import numpy as np
import pytest
import torch

import acfl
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


def test_one_client_for_all_trainings_is_refused(cluster, proxy):
    app = StatefulClient()
    cluster.create_task(encode_task(app.initial_arrays))
    with pytest.raises(TypeError, match="expected a function"):
        FlowerLearner(app, adds_noise=False)
    client = acfl.Client(acfl.Cluster(proxy.url), "device", None)
    with pytest.raises(ValueError, match="the same client twice"):
        acfl.run_round(client, FlowerLearner(lambda: app, adds_noise=False))
    assert (app.fit_count, proxy.list_uploads()) == (0, [])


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
