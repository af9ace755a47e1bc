"""The Flower adapter's preparation of Adam, in less common training loops."""

import math

import torch

from acfl.flower import encode_task
from configurable_client import LEARNING_RATE, ConfigurableClient
from flower_factory import create_learner


def test_fused_adam_learns_with_grad_scaler():
    scaler = torch.amp.GradScaler("cpu")

    class FusedClient(ConfigurableClient):
        def create_optimizer(self):
            return torch.optim.Adam(self.module.parameters(), lr=LEARNING_RATE, fused=True)

        def take_step(self, optimizer, loss):
            scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()

    ratio = FusedClient().measure_change() / ConfigurableClient().measure_change()
    assert ratio > 0.5, f"the fused optimizer changes the weights {ratio} times as much"


def test_scheduler_of_momentum_does_not_change_training():
    class OneCycleClient(ConfigurableClient):
        def create_optimizer(self):
            optimizer = super().create_optimizer()
            self.scheduler = torch.optim.lr_scheduler.OneCycleLR(
                optimizer, LEARNING_RATE, len(self.batches), cycle_momentum=self.cycles_momentum
            )
            return optimizer

        def take_step(self, optimizer, loss):
            super().take_step(optimizer, loss)
            self.scheduler.step()

    first, second = OneCycleClient(), OneCycleClient()
    first.cycles_momentum, second.cycles_momentum = False, True
    assert first.measure_change() == second.measure_change()


def test_compiled_adam_step_is_finite():
    class CompiledClient(ConfigurableClient):
        def take_step(self, optimizer, loss):
            loss.backward()
            torch.compile(lambda: optimizer.step(), backend="eager")()

    assert math.isfinite(CompiledClient().measure_change()), "the compiled step gives NaN"


def test_adam_with_weight_decay_steps_at_most_learning_rate():
    class DecayingClient(ConfigurableClient):
        def create_optimizer(self):
            return torch.optim.Adam(self.module.parameters(), lr=LEARNING_RATE, weight_decay=1e-4)

    client = DecayingClient()
    # As in a new LoRA adapter, the second matrix is 0, so the first has no gradient.
    client.initial_arrays[2] *= 0
    del client.batches[1:]
    change = client.measure_change()
    assert change < 1.01 * LEARNING_RATE, f"one step changes the weights by {change}"


def test_restored_adam_state_steps_at_most_learning_rate(cluster):
    class StatefulClient(ConfigurableClient):
        optimizer = None

        def create_optimizer(self):
            previous, self.optimizer = self.optimizer, super().create_optimizer()
            if previous is not None:
                self.optimizer.load_state_dict(previous.state_dict())
            return self.optimizer

    client = StatefulClient()
    cluster.create_task(encode_task(client.initial_arrays))
    create_learner(client, adds_noise=False).compute_signature(cluster.get_reference(), {})
    change, max_change = client.measure_change(), len(client.batches) * LEARNING_RATE
    assert change < max_change, f"the training changes the weights by {change}"
