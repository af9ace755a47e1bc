"""A Flower NumPyClient with one method for each part of its training loop."""

import torch
from torch import nn

from flower_factory import create_learner

LEARNING_RATE = 0.02


class ConfigurableClient:
    """All instances have the same initial weights and the same batches."""

    def __init__(self):
        torch.manual_seed(0)
        self.module = nn.Sequential(nn.Linear(12, 16), nn.Tanh(), nn.Linear(16, 4))
        self.batches = [(inputs, inputs[:, :4].argmax(1)) for inputs in torch.randn(6, 64, 12)]
        self.initial_arrays = self.export_arrays()

    def export_arrays(self):
        return [tensor.numpy().copy() for tensor in self.module.state_dict().values()]

    def create_optimizer(self):
        return torch.optim.Adam(self.module.parameters(), lr=LEARNING_RATE)

    def compute_logits(self, inputs):
        return self.module(inputs)

    def take_step(self, optimizer, loss):
        loss.backward()
        optimizer.step()

    def fit(self, arrays, config):
        tensors = map(torch.tensor, arrays)
        self.module.load_state_dict(dict(zip(self.module.state_dict(), tensors, strict=True)))
        optimizer = self.create_optimizer()
        for inputs, labels in self.batches:
            optimizer.zero_grad()
            loss = nn.functional.cross_entropy(self.compute_logits(inputs), labels)
            self.take_step(optimizer, loss)
        return self.export_arrays(), 64 * len(self.batches), {}

    def evaluate(self, arrays, config):
        return 0.0, 0, {}

    def measure_change(self):
        """Return the root mean square change of the first matrix in a training by the adapter."""
        parameters = {str(index): array for index, array in enumerate(self.initial_arrays)}
        trained, _ = create_learner(self).train(parameters, {})
        return float(((trained["0"] - parameters["0"]) ** 2).mean() ** 0.5)
