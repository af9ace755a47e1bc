import numpy as np
import pytest
import torch
from torch.nn import functional

import acfl
from acfl.torch import TorchLearner, export_graph

PADDING = -100


def compute_padded_losses(module, batch):
    inputs, labels = batch
    return functional.cross_entropy(
        module(inputs).flatten(0, 1), labels.flatten(), reduction="none"
    )


def compute_filtered_losses(module, batch):
    return compute_padded_losses(module, batch)[batch[1].flatten() != PADDING]


def compute_padded_metrics(module, batch):
    is_correct = module(batch[0]).argmax(-1) == batch[1]
    return {"top_1": is_correct, "first": is_correct[:, 0]}


def compute_filtered_metrics(module, batch):
    metrics = compute_padded_metrics(module, batch)
    return metrics | {"top_1": metrics["top_1"][batch[1] != PADDING]}


@pytest.mark.parametrize("uses_graph", [False, True])
@pytest.mark.parametrize(
    ("loss_function", "metrics_function"),
    [
        (compute_padded_losses, compute_padded_metrics),
        (compute_padded_losses, compute_filtered_metrics),
        (compute_filtered_losses, compute_filtered_metrics),
    ],
)
def test_metrics_count_examples_with_zero_loss_but_no_padding(
    uses_graph, loss_function, metrics_function
):
    # The loss of each correct prediction is exactly 0.
    module = torch.nn.Embedding.from_pretrained(1000 * torch.eye(4), freeze=False)
    inputs = torch.tensor([[0, 1, 2], [3, 0, 1]])
    labels = torch.tensor([[0, 1, PADDING], [2, PADDING, PADDING]])
    if uses_graph:
        graph = acfl.Graph(export_graph(module, loss_function, (inputs, inputs), metrics_function))
        batches = [(inputs.numpy(), labels.numpy())]
        learner = acfl.GraphLearner(graph, batches, batches)
    else:
        batches = [(inputs, labels)]
        learner = TorchLearner(
            module, loss_function, batches, batches, metrics_function=metrics_function
        )
    parameters = {"weight": 1000 * np.eye(4, dtype=np.float32)}
    metrics = learner.compute_metrics(parameters, {}, ["top_1", "first"])
    assert metrics == {"top_1": (2, 3), "first": (1, 2)}
