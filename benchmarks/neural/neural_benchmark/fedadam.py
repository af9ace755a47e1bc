"""FedAdam (Reddi et al., Adaptive Federated Optimization) on buffers of asynchronous updates."""

import copy
import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from neural_benchmark.experiment import Experiment
from neural_benchmark.model import Vector, export_vector
from neural_benchmark.timeline import compute_probe_losses, split_hours
from neural_benchmark.traffic import Epoch, Round

_SECOND_MOMENT_DECAY = 0.99


@dataclass(frozen=True)
class Settings:
    """The server's settings. momentum is Adam's beta1."""

    rate: float
    buffer_size: int
    epsilon: float
    momentum: float


class Server:
    """One model. Each full buffer gives one Adam step on the mean delta of its examples."""

    def __init__(self, vector: Vector, settings: Settings) -> None:
        self.vector = vector
        self.settings = settings
        self.step_count = 0
        self._first_moment = np.zeros_like(vector)
        self._second_moment = np.zeros_like(vector)
        self._delta_sum = np.zeros_like(vector)
        self._weights: list[int] = []

    def add_update(self, delta: Vector, weight: int, base_step_count: int) -> None:
        """Buffer delta, discounted by 1 / sqrt(1 + the steps since its base) as in FedBuff."""
        self._delta_sum += weight / math.sqrt(1 + self.step_count - base_step_count) * delta
        self._weights.append(weight)
        if len(self._weights) >= self.settings.buffer_size:
            self._apply_step(self._delta_sum / np.float32(sum(self._weights)))
            self._delta_sum.fill(0)
            self._weights.clear()

    def _apply_step(self, delta: Vector) -> None:
        self.step_count += 1
        momentum = self.settings.momentum
        self._first_moment += (1 - momentum) * (delta - self._first_moment)
        self._second_moment += (1 - _SECOND_MOMENT_DECAY) * (delta * delta - self._second_moment)
        scale = np.sqrt(self._second_moment / (1 - _SECOND_MOMENT_DECAY**self.step_count))
        rate = self.settings.rate / (1 - momentum**self.step_count)
        step = rate * self._first_moment / (scale + self.settings.epsilon)
        # Clients in flight keep the previous array.
        self.vector = np.add(self.vector, step, dtype=np.float32)


class Federation:
    """Replays a trace with one Server for each group. It starts with all clients in group 0."""

    def __init__(self, experiment: Experiment, settings: Settings) -> None:
        dataset = experiment.get_dataset()
        self.experiment = experiment
        self.groups = [0] * len(dataset.clients)
        self.remaining_days = experiment.generate_trace()
        self.probe_losses: list[list[float]] = []
        self.update_count = 0
        self._servers = {0: Server(dataset.base, settings)}
        self._fetched_models: dict[Round, tuple[Vector, int]] = {}

    def split_groups(self, groups: Sequence[int], settings: Settings) -> "Federation":
        """Return a copy in which each group continues from the one model and optimizer state."""
        result = copy.deepcopy(self)
        (server,) = result._servers.values()
        server.settings = settings
        result.groups = list(groups)
        result._servers = {group: copy.deepcopy(server) for group in set(groups)}
        return result

    def replay_day(self, should_probe: bool) -> None:
        """Run the next day. With should_probe, extend probe_losses after each hour."""
        dataset = self.experiment.get_dataset()
        for hour in split_hours(self.remaining_days.pop(0)):
            for epoch in hour:
                self._replay_epoch(epoch)
            if should_probe:
                self.probe_losses.append(compute_probe_losses(dataset, self.list_served_vectors()))

    def _replay_epoch(self, epoch: Epoch) -> None:
        dataset = self.experiment.get_dataset()
        for item in epoch.fetches:
            server = self._servers[self.groups[item.client]]
            self._fetched_models[item] = (server.vector, server.step_count)
        for item in epoch.uploads:
            vector, step_count = self._fetched_models.pop(item)
            model = dataset.architecture.load_model(vector)
            sequences = dataset.clients[item.client].training
            self.experiment.training.train_epoch(model, sequences)
            server = self._servers[self.groups[item.client]]
            server.add_update(export_vector(model) - vector, len(sequences), step_count)
        self.update_count += len(epoch.uploads)

    def list_served_vectors(self) -> list[Vector]:
        """Return the model of each client."""
        return [self._servers[group].vector for group in self.groups]
