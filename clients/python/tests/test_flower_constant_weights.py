"""A Flower client's signature is a gradient at constant weights."""

import numpy as np
import pytest
import torch
from torch.utils.checkpoint import checkpoint

from acfl.flower import FlowerLearner, encode_task
from configurable_client import ConfigurableClient


def assert_parallel_signatures(reference, *clients):
    learners = (FlowerLearner(client, adds_noise=False) for client in clients)
    first, second = (learner.compute_signature(reference, {}) for learner in learners)
    cosine = first @ second / np.linalg.norm(first) / np.linalg.norm(second)
    assert cosine > 0.99, f"the signatures of equal data have the cosine {cosine}"


def test_local_array_does_not_train_during_signature(cluster):
    small, large = ConfigurableClient(), ConfigurableClient()
    large.batches *= 10
    cluster.create_task(encode_task(small.initial_arrays, frozen_indices=[2, 3]))
    assert_parallel_signatures(cluster.get_reference(), small, large)


def test_reentrant_checkpoint_keeps_signature(cluster):
    class CheckpointingClient(ConfigurableClient):
        def compute_logits(self, inputs):
            return checkpoint(self.module[1:], self.module[0](inputs), use_reentrant=True)

    plain = ConfigurableClient()
    cluster.create_task(encode_task(plain.initial_arrays))
    assert_parallel_signatures(cluster.get_reference(), plain, CheckpointingClient())


@pytest.mark.xfail(
    "has_torch_function" not in torch.autograd.backward.__code__.co_names,
    reason="this PyTorch, as 2.10, does not show torch.autograd.backward to a TorchFunctionMode",
    raises=AssertionError,
    strict=True,
)
def test_autograd_backward_keeps_signature(cluster):
    class AutogradClient(ConfigurableClient):
        def take_step(self, optimizer, loss):
            torch.autograd.backward(loss)
            optimizer.step()

    plain = ConfigurableClient()
    cluster.create_task(encode_task(plain.initial_arrays))
    assert_parallel_signatures(cluster.get_reference(), plain, AutogradClient())


def test_compiled_model_and_step_keep_signature(cluster):
    class CompiledClient(ConfigurableClient):
        def take_step(self, optimizer, loss):
            loss.backward()
            torch.compile(lambda: optimizer.step(), backend="eager")()

    plain, compiled = ConfigurableClient(), CompiledClient()
    compiled.compute_logits = torch.compile(compiled.module, backend="eager")
    cluster.create_task(encode_task(plain.initial_arrays))
    assert_parallel_signatures(cluster.get_reference(), plain, compiled)
