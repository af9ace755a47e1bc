"""Schedulers and optimizer wrappers of a Flower client advance only in the uploaded training."""

import threading
from types import SimpleNamespace

import pytest
import torch
from torch.optim.lr_scheduler import ChainedScheduler, ExponentialLR, LRScheduler

import acfl
from acfl.flower import FlowerLearner, encode_task
from configurable_client import LEARNING_RATE, ConfigurableClient
from known_issue import expect_failure


class SchedulerClient(ConfigurableClient):
    def __init__(self, learning_rate=LEARNING_RATE):
        super().__init__()
        self.optimizer = torch.optim.SGD(self.module.parameters(), learning_rate)
        self.scheduler = self.create_scheduler()

    def create_optimizer(self):
        return self.optimizer

    def create_scheduler(self):
        return ExponentialLR(self.optimizer, 0.9)

    def take_step(self, optimizer, loss):
        super().take_step(optimizer, loss)
        self.scheduler.step()


class WarmupScheduler(LRScheduler):
    def __init__(self, next_scheduler):
        self.next_scheduler = next_scheduler
        super().__init__(next_scheduler.optimizer)

    def get_lr(self):
        return [rate * (self.last_epoch + 1) / 3 for rate in self.base_lrs]

    def step(self):
        (self.next_scheduler if self.last_epoch >= 2 else super()).step()


class NestedSchedulerClient(SchedulerClient):
    def create_scheduler(self):
        return WarmupScheduler(torch.optim.lr_scheduler.CosineAnnealingLR(self.optimizer, 100))


class ChainedSchedulerClient(SchedulerClient):
    def create_scheduler(self):
        return ChainedScheduler([torch.optim.lr_scheduler.CosineAnnealingLR(self.optimizer, 100)])


class UncopyableSchedulerClient(SchedulerClient):
    def __init__(self):
        super().__init__()
        self.scheduler.lock = threading.Lock()


class TensorRateClient(SchedulerClient):
    def __init__(self):
        super().__init__(torch.tensor(LEARNING_RATE))


class WrappedSchedulerClient(SchedulerClient):
    """Its scheduler is not an LRScheduler, like that of Accelerate."""

    def create_scheduler(self):
        scheduler = super().create_scheduler()
        return SimpleNamespace(scheduler=scheduler, step=scheduler.step)


class LazySchedulerClient(SchedulerClient):
    def create_scheduler(self):
        return None

    def fit(self, arrays, config):
        self.scheduler = self.scheduler or super().create_scheduler()
        return super().fit(arrays, config)


class DecayFactor:
    def __init__(self):
        self.value = 1.0

    def __call__(self, _):
        self.value *= 0.9
        return self.value


class StatefulLambdaClient(SchedulerClient):
    def create_scheduler(self):
        return torch.optim.lr_scheduler.LambdaLR(self.optimizer, DecayFactor())


def run_rounds(cluster, client_type):
    """Return a client after two rounds, and another one after only two trainings."""
    actual, expected = client_type(), client_type()
    cluster.create_task(encode_task(actual.initial_arrays))
    client = acfl.Client(cluster, "device", None, download_encoding="f32")
    for _ in range(2):
        acfl.run_round(client, FlowerLearner(actual))
        FlowerLearner(expected).train(cluster.get_reference().parameters, {})
    return actual, expected


@pytest.mark.parametrize(
    "client_type",
    [
        NestedSchedulerClient,
        ChainedSchedulerClient,
        UncopyableSchedulerClient,
        *(
            pytest.param(client_type, marks=expect_failure("^the learning rate is"))
            for client_type in (
                TensorRateClient,
                WrappedSchedulerClient,
                LazySchedulerClient,
                StatefulLambdaClient,
            )
        ),
    ],
)
def test_round_leaves_learning_rate_of_one_fit(cluster, client_type):
    actual, expected = (
        float(app.optimizer.param_groups[0]["lr"]) for app in run_rounds(cluster, client_type)
    )
    assert actual == expected, f"the learning rate is {actual}, expected {expected}"


class SharedStateOptimizer(torch.optim.Optimizer):
    """Skips Optimizer.__init__ and writes to the state of its base optimizer, as Lookahead does."""

    def __init__(self, base):
        self.base, self.param_groups, self.state = base, base.param_groups, base.state

    def zero_grad(self):
        self.base.zero_grad()

    def step(self):
        self.base.step()
        for weight in self.param_groups[0]["params"]:
            self.state[weight]["step_count"] = self.state[weight].get("step_count", 0) + 1


def test_round_leaves_shared_optimizer_state_of_one_fit(cluster):
    class SharedStateClient(ConfigurableClient):
        def __init__(self):
            super().__init__()
            self.optimizer = SharedStateOptimizer(super().create_optimizer())

        def create_optimizer(self):
            return self.optimizer

    actual, expected = (
        [(state["step"], state["step_count"]) for state in app.optimizer.state.values()]
        for app in run_rounds(cluster, SharedStateClient)
    )
    assert actual == expected
