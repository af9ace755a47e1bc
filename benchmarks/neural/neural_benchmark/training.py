"""A client's local training, which is the same for every method."""

from dataclasses import dataclass
from typing import Any

import torch

import acfl
import acfl.torch
from neural_benchmark.dataset import ClientData
from neural_benchmark.model import (
    Sequences,
    compute_losses,
    compute_mean_loss,
    split_batches,
)

BATCH_SIZE = 8
OPTIMIZERS = {"sgd": torch.optim.SGD, "adam": torch.optim.Adam, "adamw": torch.optim.AdamW}


@dataclass(frozen=True)
class ClientTraining:
    """optimizer is a key of OPTIMIZERS."""

    optimizer: str
    rate: float

    def train_epoch(self, model: torch.nn.Module, sequences: Sequences) -> None:
        """Train model in place with a new optimizer, as acfl.torch.TorchLearner does."""
        optimizer = OPTIMIZERS[self.optimizer](model.parameters(), lr=self.rate)
        acfl.torch.prepare_optimizer(optimizer)
        for batch in split_batches(sequences, BATCH_SIZE):
            optimizer.zero_grad()
            torch.autograd.backward(compute_losses(model, batch).mean())
            optimizer.step()


class ClientLearner(acfl.torch.TorchLearner):
    """One client's learner. Clients can share model, whose values every method overwrites."""

    def __init__(self, model: torch.nn.Module, data: ClientData, training: ClientTraining) -> None:
        super().__init__(
            model,
            compute_losses,
            split_batches(data.training, BATCH_SIZE),
            split_batches(data.validation, BATCH_SIZE),
            learning_rate=training.rate,
            create_optimizer=OPTIMIZERS[training.optimizer],
        )
        self._language_model = model
        self._test_sequences = data.test
        self._signature: acfl.Signature | None = None

    def compute_fingerprint(self, reference: acfl.Reference, config: Any) -> None:
        """Skip the fingerprint, since compute_signature has its own cache."""

    def compute_signature(self, reference: acfl.Reference, config: Any) -> acfl.Signature | None:
        """Compute the signature once, since neither the data nor the task changes."""
        if self._signature is None:
            self._signature = super().compute_signature(reference, config)
        return self._signature

    def compute_test_loss(self, parameters: acfl.Parameters, should_fine_tune: bool) -> float:
        """Return the test loss of parameters, or of the personal model trained from them."""
        if should_fine_tune:
            acfl.fine_tune(self, parameters)
        else:
            self.load_model(parameters)
        return compute_mean_loss(self._language_model, self._test_sequences)
