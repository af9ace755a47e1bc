"""Exports a small transformer for phones, and writes simulated text for three dialects.

    python examples/export_graph.py DIRECTORY
    acfl task create DIRECTORY/model.safetensors --graph DIRECTORY/graph.onnx

DIRECTORY/devices/DIALECT-N.txt is one device's text. Each line is a sentence of 9 token IDs, padded
with 0. A batch has one tensor, with the key "0": int64, and of the shape [rows, 9].
"""

import sys
from pathlib import Path

import torch
from torch import Tensor, nn

from acfl.torch import encode_task, export_graph

VOCABULARY_SIZE, WIDTH, CONTEXT_LENGTH, PADDING = 40, 24, 8, 0
DEVICE_COUNTS = {"north": 30, "south": 20, "island": 14}
SENTENCES_PER_DEVICE = 100


class Transformer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, WIDTH)
        self.positions = nn.Parameter(torch.zeros(CONTEXT_LENGTH, WIDTH))
        self.layer = nn.TransformerEncoderLayer(WIDTH, 2, 2 * WIDTH, dropout=0, batch_first=True)
        self.head = nn.Linear(WIDTH, VOCABULARY_SIZE)
        self.register_buffer("mask", torch.ones(CONTEXT_LENGTH, CONTEXT_LENGTH).bool().triu(1))

    def forward(self, tokens: Tensor) -> Tensor:
        return self.head(self.layer(self.embedding(tokens) + self.positions, self.mask))


def compute_losses(module: nn.Module, sentences: Tensor) -> Tensor:
    logits, labels = module(sentences[:, :-1]).flatten(0, 1), sentences[:, 1:].flatten()
    return nn.functional.cross_entropy(logits, labels, reduction="none")[labels != PADDING]


def compute_metrics(module: nn.Module, sentences: Tensor) -> dict[str, Tensor]:
    predictions, labels = module(sentences[:, :-1]).argmax(2), sentences[:, 1:]
    return {"top_1": (predictions == labels)[labels != PADDING]}


def generate_sentences(logits: Tensor, row_count: int) -> Tensor:
    """Sample a Markov chain, whose states are the tokens other than PADDING."""
    states = [torch.randint(len(logits), (row_count,))]
    for _ in range(CONTEXT_LENGTH):
        states.append(torch.distributions.Categorical(logits=logits[states[-1]]).sample())
    lengths = torch.randint(4, CONTEXT_LENGTH + 2, (row_count, 1))
    return (torch.stack(states, 1) + 1).masked_fill(torch.arange(len(states)) >= lengths, PADDING)


def write_files(directory: Path) -> None:
    language = 2 * torch.randn(VOCABULARY_SIZE - 1, VOCABULARY_SIZE - 1)
    public_batches = [generate_sentences(language, 80) for _ in range(50)]
    model = Transformer()
    graph = export_graph(model, compute_losses, public_batches[0], compute_metrics)
    task = encode_task(model, compute_losses, public_batches, client_config={"learning_rate": 0.5})
    (directory / "devices").mkdir(parents=True, exist_ok=True)
    (directory / "graph.onnx").write_bytes(graph)
    (directory / "model.safetensors").write_bytes(task)
    for dialect, device_count in DEVICE_COUNTS.items():
        logits = language + 2 * torch.randn_like(language)
        for index in range(device_count):
            rows = generate_sentences(logits, SENTENCES_PER_DEVICE).tolist()
            text = "".join(" ".join(map(str, row)) + "\n" for row in rows)
            (directory / f"devices/{dialect}-{index}.txt").write_text(text)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    torch.manual_seed(0)
    torch.set_num_threads(1)
    write_files(Path(sys.argv[1]))
