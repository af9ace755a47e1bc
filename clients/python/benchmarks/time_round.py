"""Prints the CPU time and peak memory of TorchLearner's rounds on one core.

usage: time_round.py URL_OF_NEW_CLUSTER MODEL

The needed passes are timed in plain PyTorch: one gradient for the signature, one training epoch,
and a forward pass over all data for each distinct model that the round's device rule has compared.
The device is in no sample, as most are.
"""

import resource
import sys
import tempfile
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import median

import httpx
import torch
from torch import nn

import acfl
from acfl.torch import TorchLearner, encode_task

ROUND_COUNT = 9


class LanguageModel(nn.Module):
    def __init__(self, vocabulary_size, width):
        super().__init__()
        self.embedding, self.lstm = nn.Embedding(vocabulary_size, width), nn.LSTM(width, width)

    def forward(self, tokens):
        return (self.lstm(self.embedding(tokens))[0] @ self.embedding.weight.T).flatten(0, 1)


def create_perceptron(*widths):
    layers = [(nn.Linear(*pair), nn.ReLU()) for pair in pairwise(widths)]
    return nn.Sequential(*(layer for pair in layers for layer in pair))[:-1]


def create_tokens(vocabulary_size):
    tokens = (vocabulary_size ** torch.rand(21, 8)).long() - 1
    return tokens[:-1], tokens[1:].flatten()


def create_rows(*shape):
    inputs = torch.randn(32, *shape)
    return inputs, inputs.flatten(1)[:, :10].argmax(1)


def create_convolutions():
    layers = [nn.Conv2d(3, 32, 3), nn.ReLU(), nn.MaxPool2d(2), nn.Conv2d(32, 64, 3), nn.ReLU()]
    return nn.Sequential(*layers, nn.MaxPool2d(4), nn.Flatten(), nn.Linear(576, 10))


MODELS = {
    "small_lstm": (lambda: LanguageModel(1000, 48), lambda: create_tokens(1000)),
    "lstm": (lambda: LanguageModel(14_000, 96), lambda: create_tokens(14_000)),
    "large_lstm": (lambda: LanguageModel(20_000, 320), lambda: create_tokens(20_000)),
    "convolutions": (create_convolutions, lambda: create_rows(3, 32, 32)),
    "perceptron": (lambda: create_perceptron(1024, 2048, 2048, 10), lambda: create_rows(1024)),
}


def compute_losses(module, batch):
    return nn.functional.cross_entropy(module(batch[0]), batch[1], reduction="none")


def measure_seconds(function, *arguments):
    start_time = time.process_time()
    function(*arguments)
    return time.process_time() - start_time


def run_needed_passes(model, training, held_out, model_count):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for batch in training:
        compute_losses(model, batch).mean().backward()
    for batch in training:
        optimizer.zero_grad()
        compute_losses(model, batch).mean().backward()
        optimizer.step()
    optimizer.zero_grad()
    with torch.no_grad():
        for batch in model_count * (training + held_out):
            compute_losses(model, batch).sum().item()


def time_round(client, model, training, held_out):
    """Return the CPU time of a round, and that of the passes that it needed."""
    models = defaultdict(set)

    def record_model(module, batch):
        if not torch.is_grad_enabled() and (batch is training[0] or batch is held_out[0]):
            models[id(batch)].add(list(module.parameters())[-1].numpy().tobytes())
        return compute_losses(module, batch)

    seconds = measure_seconds(
        acfl.run_round, client, TorchLearner(model, record_model, training, held_out)
    )
    model_count = len(set.intersection(*models.values()))
    return seconds, measure_seconds(run_needed_passes, model, training, held_out, model_count)


def get_peak_megabytes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024


def leave_samples(reply):
    reply.headers["Acfl-Skip-Local"] = "1"
    reply.headers.pop("Acfl-Evaluation-Ticket", None)
    reply.headers.pop("Acfl-Evaluate", None)
    reply.headers.pop("Acfl-Metrics-Ticket", None)
    return reply


def create_unsampled_task(url, task_file):
    """Return the Cluster of a task that releases each update, and samples no round."""
    cluster = acfl.Cluster(url)
    cluster.create_task(task_file)
    settings = {"type": "settings", "settings": {"grouping": {"min_release_clients": 1}}}
    httpx.post(f"{url}/v1/operations", json=settings, timeout=60).raise_for_status()
    send = httpx.Client.send
    httpx.Client.send = lambda *arguments, **options: leave_samples(send(*arguments, **options))
    return cluster


def time_rounds(url, create_model, create_batch, state_file):
    model = create_model()
    cluster = create_unsampled_task(url, encode_task(model))
    client, ratios = acfl.Client(cluster, "device", state_file), []
    for index in range(ROUND_COUNT):
        # New data makes each round compute its signature.
        batches = [create_batch() for _ in range(10)]
        if index == 0:
            run_needed_passes(model, batches[:8], batches[8:], 1)
            print(f"peak memory of the passes: {get_peak_megabytes():.0f} MB")
            print(f"reference: {measure_seconds(client.get_reference):.2f} s")
        seconds, needed_seconds = time_round(client, model, batches[:8], batches[8:])
        ratios.append(seconds / needed_seconds)
        print(f"round {index + 1}: {seconds:.3f} s, needed {needed_seconds:.3f} s")
        cluster.flush()
    print(f"{cluster.get_task().count_parameters():,} parameters: median ratio", end=" ")
    print(f"{median(ratios[1:]):.2f}, peak memory {get_peak_megabytes():.0f} MB")


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in MODELS:
        sys.exit(f"{__doc__}\nMODEL is one of {list(MODELS)}")
    torch.manual_seed(0)
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as directory:
        time_rounds(sys.argv[1], *MODELS[sys.argv[2]], Path(directory, "state.db"))
