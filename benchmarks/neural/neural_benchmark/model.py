"""The language models, and their conversion to and from one parameter vector."""

import functools
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray

Vector = NDArray[np.float32]
Sequences = NDArray[np.int64]
"""Rows of SEQUENCE_LENGTH + 1 token IDs. Each token but the first is one example."""

SEQUENCE_LENGTH = 25
_LSTM_WIDTH = 96
_TRANSFORMER_WIDTH, _BLOCK_COUNT, _HEAD_COUNT = 64, 2, 2
_EVALUATION_BATCH_SIZE = 8


class _TiedOutput(torch.nn.Linear):
    """An output layer that shares the weights of embedding, and multiplies in bfloat16."""

    def __init__(self, embedding: torch.nn.Embedding) -> None:
        super().__init__(embedding.embedding_dim, embedding.num_embeddings)
        self.weight = embedding.weight
        torch.nn.init.uniform_(self.weight, -0.1, 0.1)

    def forward(self, states: torch.Tensor) -> torch.Tensor:
        # This layer has most of the multiplications. The parameters stay float32.
        with torch.autocast("cpu", torch.bfloat16):
            return super().forward(states.flatten(0, 1)).float()


class _Lstm(torch.nn.Module):
    def __init__(self, vocabulary_size: int) -> None:
        super().__init__()
        self.embedding = torch.nn.Embedding(vocabulary_size, _LSTM_WIDTH)
        self.lstm = torch.nn.LSTM(_LSTM_WIDTH, _LSTM_WIDTH, batch_first=True)
        self.output = _TiedOutput(self.embedding)

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        return self.output.forward(self.lstm(self.embedding(tokens))[0])


class _TransformerBlock(torch.nn.Module):
    """Causal self-attention and a perceptron, each after a LayerNorm."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.attention_input = torch.nn.Sequential(
            torch.nn.LayerNorm(width), torch.nn.Linear(width, 3 * width)
        )
        self.attention_output = torch.nn.Linear(width, width)
        self.perceptron = torch.nn.Sequential(
            torch.nn.LayerNorm(width),
            torch.nn.Linear(width, 4 * width),
            torch.nn.GELU(),
            torch.nn.Linear(4 * width, width),
        )

    def forward(self, states: torch.Tensor) -> torch.Tensor:
        projections = self.attention_input(states).unflatten(2, (3, _HEAD_COUNT, -1))
        query, key, value = projections.permute(2, 0, 3, 1, 4)
        heads = torch.nn.functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        states = states + self.attention_output(heads.transpose(1, 2).flatten(2))
        return torch.add(states, self.perceptron(states))


class _Transformer(torch.nn.Module):
    def __init__(self, vocabulary_size: int) -> None:
        super().__init__()
        self.embedding = torch.nn.Embedding(vocabulary_size, _TRANSFORMER_WIDTH)
        self.positions = torch.nn.Parameter(0.02 * torch.randn(SEQUENCE_LENGTH, _TRANSFORMER_WIDTH))
        self.blocks = torch.nn.Sequential(
            *(_TransformerBlock(_TRANSFORMER_WIDTH) for _ in range(_BLOCK_COUNT)),
            torch.nn.LayerNorm(_TRANSFORMER_WIDTH),
        )
        self.output = _TiedOutput(self.embedding)

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        return self.output.forward(self.blocks(self.embedding(tokens) + self.positions))


MODEL_CLASSES = {"lstm": _Lstm, "transformer": _Transformer}


@dataclass(frozen=True)
class Architecture:
    """name is a key of MODEL_CLASSES."""

    name: str
    vocabulary_size: int

    def create_model(self) -> torch.nn.Module:
        """Return a model with random parameters."""
        return MODEL_CLASSES[self.name](self.vocabulary_size)

    def load_model(self, vector: Vector) -> torch.nn.Module:
        """Copy vector into this process's one model, which the next call overwrites."""
        model = _get_shared_model(self)
        torch.nn.utils.vector_to_parameters(torch.tensor(vector), model.parameters())
        return model

    def name_parameters(self, vector: Vector) -> dict[str, Vector]:
        """Return a copy of vector as the tensors of the model's state dictionary."""
        state = self.load_model(vector).state_dict()
        return {name: tensor.numpy().copy() for name, tensor in state.items()}


_get_shared_model = functools.cache(Architecture.create_model)


def compute_losses(model: torch.nn.Module, batch: torch.Tensor) -> torch.Tensor:
    """Return the cross-entropy of each example of batch, in nats."""
    targets = batch[:, 1:].flatten()
    return torch.nn.functional.cross_entropy(model(batch[:, :-1]), targets, reduction="none")


def split_batches(sequences: Sequences, batch_size: int) -> list[torch.Tensor]:
    """Return batches of at most batch_size rows, whose sizes differ by at most 1."""
    return list(torch.from_numpy(sequences).tensor_split(-(-len(sequences) // batch_size)))


def export_vector(model: torch.nn.Module) -> Vector:
    """Return a copy of model's parameters."""
    return torch.nn.utils.parameters_to_vector(model.parameters()).detach().numpy()


def compute_mean_loss(model: torch.nn.Module, sequences: Sequences) -> float:
    """Return the cross-entropy of sequences in nats a token."""
    with torch.no_grad():
        batches = split_batches(sequences, _EVALUATION_BATCH_SIZE)
        return float(torch.cat([compute_losses(model, batch) for batch in batches]).mean())
