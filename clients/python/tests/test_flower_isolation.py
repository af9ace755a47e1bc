"""The trainings of a round whose result is not uploaded leave no state in a Flower client."""

import copy

import numpy as np
import pytest
import torch

import acfl
from acfl.flower import FlowerLearner, encode_task
from configurable_client import LEARNING_RATE, ConfigurableClient
from known_issue import expect_failure


class MomentumClient(ConfigurableClient):
    """Keeps an optimizer, a scheduler and a personal bias that is not among its arrays."""

    def __init__(self):
        super().__init__()
        self.personal = torch.nn.ParameterList([torch.zeros(4)])
        self.weights = [*self.module.parameters(), *self.personal]
        self.optimizer = torch.optim.SGD(self.weights, LEARNING_RATE, 0.9, weight_decay=0.01)
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.9)

    def create_optimizer(self):
        return self.optimizer

    def compute_logits(self, inputs):
        return self.module(inputs) + self.personal[0]

    def take_step(self, optimizer, loss):
        super().take_step(optimizer, loss)
        self.scheduler.step()

    def evaluate(self, arrays, config):
        return float(np.sum(arrays[0] ** 2)), 1, {}

    def export_state(self):
        return self.optimizer.state_dict(), self.scheduler.state_dict(), self.personal.state_dict()


class SavingClient(MomentumClient):
    """Creates its optimizer in each fit, and saves a copy of its state after each step."""

    saved_state = None

    def create_optimizer(self):
        optimizer = torch.optim.SGD(self.weights, LEARNING_RATE, 0.9)
        if self.saved_state is not None:
            optimizer.load_state_dict(self.saved_state)
        return optimizer

    def take_step(self, optimizer, loss):
        ConfigurableClient.take_step(self, optimizer, loss)
        self.saved_state = copy.deepcopy(optimizer.state_dict())

    def export_state(self):
        return self.saved_state


@pytest.mark.parametrize("client_type", [MomentumClient, SavingClient])
def test_round_leaves_state_of_one_fit(cluster, client_type):
    actual, expected = client_type(), client_type()
    cluster.create_task(encode_task(actual.initial_arrays))
    client = acfl.Client(cluster, "device", None, download_encoding="f32")
    for _ in range(2):
        result = acfl.run_round(client, FlowerLearner(actual))
        acfl.fine_tune(FlowerLearner(actual), result.parameters)
        expected.fit(expected.initial_arrays, {})
        torch.testing.assert_close(actual.export_state(), expected.export_state())


@expect_failure("^the momentum is")
def test_round_leaves_own_momentum_of_one_fit(cluster):
    class ArrayClient:
        momentum = 0.0

        def fit(self, arrays, config):
            self.momentum = 0.5 * self.momentum + 1
            return [arrays[0] - self.momentum], 1, {}

        def evaluate(self, arrays, config):
            return 0.0, 0, {}

    cluster.create_task(encode_task([np.zeros((4, 16))]))
    app = ArrayClient()
    acfl.run_round(acfl.Client(cluster, "device", None), FlowerLearner(app))
    assert app.momentum == 1, f"the momentum is {app.momentum}"
