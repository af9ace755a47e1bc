"""Prints the CPU time of GraphLearner's and TorchLearner's rounds on one core, alternately.

usage: time_graph.py URL_OF_NEW_CLUSTER MODEL

Each round has 8 training and 2 held-out batches of new data, and is in no sample.
"""

import sys
import tempfile
import time
from pathlib import Path
from statistics import median

import torch
from time_round import (
    ROUND_COUNT,
    compute_losses,
    create_convolutions,
    create_perceptron,
    create_rows,
    create_unsampled_task,
    measure_seconds,
)
from torch import nn

import acfl
from acfl.torch import TorchLearner, encode_task, export_graph

ROW_COUNT, TOKEN_COUNT = 8, 20


class LanguageModel(nn.Module):
    """A transformer of layer_count layers, or an LSTM for 0."""

    def __init__(self, vocabulary_size, width, layer_count):
        super().__init__()
        self.embedding = nn.Embedding(vocabulary_size, width)
        nn.init.normal_(self.embedding.weight, std=width**-0.5)
        self.lstm = None if layer_count else nn.LSTM(width, width, batch_first=True)
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(width, 4, 4 * width, dropout=0, batch_first=True)
            for _ in range(layer_count)
        )
        self.register_buffer("mask", nn.Transformer.generate_square_subsequent_mask(TOKEN_COUNT))

    def forward(self, tokens):
        states = self.embedding(tokens)
        for layer in self.layers:
            states = layer(states, self.mask)
        if self.lstm:
            states = self.lstm(states)[0]
        return (states @ self.embedding.weight.T).flatten(0, 1)


def create_tokens(vocabulary_size):
    tokens = (vocabulary_size ** torch.rand(ROW_COUNT, TOKEN_COUNT + 1)).long() - 1
    return tokens[:, :-1].contiguous(), tokens[:, 1:].contiguous()


MODELS = {
    "small_transformer": (lambda: LanguageModel(1000, 48, 1), lambda: create_tokens(1000)),
    "transformer": (lambda: LanguageModel(16_000, 256, 3), lambda: create_tokens(16_000)),
    "lstm": (lambda: LanguageModel(14_000, 96, 0), lambda: create_tokens(14_000)),
    "convolutions": (create_convolutions, lambda: create_rows(3, 32, 32)),
    "perceptron": (lambda: create_perceptron(1024, 2048, 2048, 10), lambda: create_rows(1024)),
}


def compute_flat_losses(module, batch):
    return compute_losses(module, (batch[0], batch[1].flatten()))


def time_rounds(url, create_model, create_batch, directory):
    model, start_time = create_model(), time.process_time()
    content = export_graph(model, compute_flat_losses, create_batch())
    print(f"export: {time.process_time() - start_time:.0f} s, {len(content):,} bytes")
    cluster = create_unsampled_task(url, encode_task(model, graph=content))
    graph = acfl.Graph(content, thread_count=1)
    clients = [acfl.Client(cluster, name, directory / name) for name in ("graph", "torch")]
    rows = []
    for _ in range(ROUND_COUNT):
        batches = [create_batch() for _ in range(10)]
        arrays = [[tensor.numpy() for tensor in batch] for batch in batches]
        learners = (
            acfl.GraphLearner(graph, arrays[:8], arrays[8:]),
            TorchLearner(model, compute_flat_losses, batches[:8], batches[8:]),
        )
        pairs = zip(clients, learners, strict=True)
        rows.append([measure_seconds(acfl.run_round, *pair) for pair in pairs])
        cluster.flush()
    graph_seconds, torch_seconds = map(median, zip(*rows[1:], strict=True))
    print(f"{cluster.get_task().count_parameters():,} parameters:", end=" ")
    print(f"GraphLearner {graph_seconds:.3f} s, TorchLearner {torch_seconds:.3f} s")


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in MODELS:
        sys.exit(f"{__doc__}\nMODEL is one of {list(MODELS)}")
    torch.manual_seed(0)
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as directory:
        time_rounds(sys.argv[1], *MODELS[sys.argv[2]], Path(directory))
