"""A round inside torch.autocast learns as much as one outside it."""

import pytest
import torch
from torch import nn

import acfl
import acfl.flower
import acfl.torch
from flower_factory import create_learner
from test_flower import create_client, generate_examples


def compute_losses(module, batch):
    return nn.functional.cross_entropy(module(batch[0]), batch[1], reduction="none")


def create_torch_learner(*hidden_layers):
    module = nn.Sequential(nn.Linear(12, 16), *hidden_layers, nn.Linear(16, 4))
    batches = [generate_examples(0, 50) for _ in range(24)]
    learner = acfl.torch.TorchLearner(module, compute_losses, batches[4:], batches[:4])
    return acfl.torch.encode_task(module), learner


def create_perceptron_learner():
    return create_torch_learner(nn.Tanh())


def create_transformer_learner():
    layer = nn.TransformerEncoderLayer(8, 1, 16, dropout=0, batch_first=True)
    return create_torch_learner(nn.Unflatten(1, (2, 8)), layer, nn.Flatten())


def create_flower_learner():
    numpy_client = create_client(0, 500)
    task_file = acfl.flower.encode_task(numpy_client.get_parameters({}), client_config={"lr": 0.02})
    return task_file, create_learner(numpy_client)


@pytest.mark.parametrize(
    "create_learner", [create_perceptron_learner, create_transformer_learner, create_flower_learner]
)
def test_autocast_around_round_keeps_losses(cluster, create_learner):
    torch.manual_seed(1)
    task_file, learner = create_learner()
    cluster.create_task(task_file)
    with torch.autocast("cpu", torch.bfloat16):
        actual = acfl.run_round(acfl.Client(cluster, "autocast", None), learner)
    expected = acfl.run_round(acfl.Client(cluster, "float32", None), learner)
    assert actual.losses["local"] == pytest.approx(expected.losses["local"], abs=0.02)
    assert actual.losses["fine_tuned"] < actual.losses["served"] - 0.2
    assert torch.is_autocast_cache_enabled()
