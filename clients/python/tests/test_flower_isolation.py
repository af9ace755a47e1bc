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
        personal_state = copy.deepcopy(actual.personal.state_dict())
        acfl.fine_tune(FlowerLearner(actual), result.parameters)
        # fine_tune trains the personal bias too, because the device uses its result.
        assert not torch.equal(actual.personal[0], personal_state["0"])
        actual.personal.load_state_dict(personal_state)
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


class AveragingClient(ConfigurableClient):
    """Returns the averaged weights from the state of its optimizer."""

    def create_optimizer(self):
        self.optimizer = torch.optim.ASGD(self.module.parameters(), LEARNING_RATE, t0=0)
        return self.optimizer

    def fit(self, arrays, config):
        _, example_count, _ = super().fit(arrays, config)
        assert self.optimizer.state_dict()["state"][0]["step"] == len(self.batches)
        states = [self.optimizer.state[weight] for weight in self.module.parameters()]
        return [state["ax"].numpy() for state in states], example_count, {}


class NoGradBackwardClient(ConfigurableClient):
    @torch.no_grad()
    def take_step(self, optimizer, loss):
        super().take_step(optimizer, loss)


class GrowingBufferClient(ConfigurableClient):
    def __init__(self):
        super().__init__()
        self.meter = torch.nn.Module()
        self.meter.register_buffer("values", torch.zeros(0))

    def fit(self, arrays, config):
        self.meter.values = torch.cat([self.meter.values, torch.ones(1)])
        return super().fit(arrays, config)


class InferenceBufferClient(GrowingBufferClient):
    def fit(self, arrays, config):
        with torch.inference_mode():
            self.meter.values = self.meter.values + 1
        return ConfigurableClient.fit(self, arrays, config)


class StateDictSetterClient(ConfigurableClient):
    def set_parameters(self, state_dict):
        self.module.load_state_dict(state_dict)


@pytest.mark.parametrize(
    "client_type",
    [
        AveragingClient,
        NoGradBackwardClient,
        GrowingBufferClient,
        InferenceBufferClient,
        StateDictSetterClient,
    ],
)
def test_isolation_does_not_fail_round(cluster, client_type):
    app = client_type()
    cluster.create_task(encode_task(app.initial_arrays))
    result = acfl.run_round(acfl.Client(cluster, "device", None), FlowerLearner(app))
    assert result.receipt.sequence == 1
    if client_type is GrowingBufferClient:
        assert app.meter.values.tolist() == [1]


def test_optimizer_that_skips_its_base_constructor_does_not_fail_round(cluster):
    class WrapperOptimizer(torch.optim.SGD):
        def __init__(self, weights):
            super().__init__(weights, lr=LEARNING_RATE)
            del self._optimizer_state_dict_post_hooks

    class WrapperClient(ConfigurableClient):
        def create_optimizer(self):
            return WrapperOptimizer(self.module.parameters())

    test_isolation_does_not_fail_round(cluster, WrapperClient)


def create_module_with_expanded_buffer(module):
    module.register_buffer("positions", torch.arange(4).expand(3, -1))
    return module


@pytest.mark.filterwarnings("ignore:.*deprecated")
@pytest.mark.parametrize(
    "convert_module",
    [
        lambda module: torch.ao.quantization.quantize_dynamic(module),
        lambda module: torch.jit.freeze(torch.jit.script(module.eval())),
        lambda module: module.to("meta"),
        create_module_with_expanded_buffer,
    ],
    ids=["quantized", "frozen_script", "meta", "expanded_buffer"],
)
def test_module_that_cannot_be_restored_does_not_fail_round(cluster, convert_module):
    class BackboneClient(ConfigurableClient):
        def __init__(self):
            super().__init__()
            self.backbone = convert_module(torch.nn.Sequential(torch.nn.Linear(12, 12)))

    test_isolation_does_not_fail_round(cluster, BackboneClient)
