"""Signatures whose float16 backward pass overflows without loss scaling."""

import numpy as np
import torch
from torch import nn

import acfl.flower
import acfl.torch
from configurable_client import ConfigurableClient
from flower_factory import create_learner


def assert_close_signatures(actual, expected):
    assert np.linalg.norm(actual - expected) < 0.01 * np.linalg.norm(expected)


def test_flower_signature_with_grad_scaler(cluster):
    # A scaler lowers its scale only after an overflow.
    scaler = torch.amp.GradScaler("cpu", init_scale=2.0**20)

    class ScalingClient(ConfigurableClient):
        def compute_logits(self, inputs):
            with torch.autocast("cpu", torch.float16):
                return self.module(inputs).float()

        def take_step(self, optimizer, loss):
            scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()

    cluster.create_task(acfl.flower.encode_task(ConfigurableClient().initial_arrays))
    actual, expected = (
        create_learner(client, adds_noise=False).compute_signature(cluster.get_reference(), {})
        for client in (ScalingClient(), ConfigurableClient())
    )
    assert_close_signatures(actual, expected)


def test_torch_signature_of_large_batch(cluster):
    torch.manual_seed(0)
    module, inputs = nn.Linear(4, 1), 50 + torch.randn(4096, 4)
    cluster.create_task(acfl.torch.encode_task(module))
    expected, actual = (
        acfl.torch.TorchLearner(
            module.to(dtype), lambda module, batch: module(batch).abs(), [inputs.to(dtype)]
        ).compute_signature(cluster.get_reference(), {})
        for dtype in (torch.float32, torch.float16)
    )
    assert_close_signatures(actual, expected)
