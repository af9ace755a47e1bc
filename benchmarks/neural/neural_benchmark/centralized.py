"""Training on pooled text, for the base model and for the centralized rival."""

import numpy as np
import torch

from neural_benchmark.model import (
    Architecture,
    Sequences,
    Vector,
    compute_losses,
    compute_mean_loss,
    export_vector,
    split_batches,
)

_BATCH_SIZE = 32
_MAX_EPOCH_COUNT = 12
_MIN_IMPROVEMENT = 0.02
_RATE_DIVISORS = (1, 4, 16)
_WEIGHT_DECAY = 0.05


def train_centrally(
    architecture: Architecture,
    vector: Vector,
    training: Sequences,
    validation: Sequences,
    rate: float,
    seed: int,
) -> Vector:
    """Train with AdamW, and return the parameters of the epoch with the lowest validation loss.

    After an epoch that gains less than _MIN_IMPROVEMENT, training resumes from the best
    parameters at the next lower rate.
    """
    generator = np.random.default_rng(seed)
    best_loss = compute_mean_loss(architecture.load_model(vector), validation)
    for divisor in _RATE_DIVISORS:
        model = architecture.load_model(vector)
        optimizer = torch.optim.AdamW(
            model.parameters(), rate / divisor, weight_decay=_WEIGHT_DECAY, fused=True
        )
        for _ in range(_MAX_EPOCH_COUNT):
            for batch in split_batches(generator.permutation(training), _BATCH_SIZE):
                optimizer.zero_grad()
                torch.autograd.backward(compute_losses(model, batch).mean())
                optimizer.step()
            improvement = best_loss - compute_mean_loss(model, validation)
            if improvement > 0:
                vector, best_loss = export_vector(model), best_loss - improvement
            if improvement < _MIN_IMPROVEMENT:
                break
    return vector
