"""A Flower client's signature is a gradient at constant weights."""

import numpy as np
import pytest
import torch
from torch.utils.checkpoint import checkpoint

from acfl.flower import encode_task
from configurable_client import ConfigurableClient
from flower_factory import create_learner


def assert_parallel_signatures(reference, *clients):
    learners = (create_learner(client, adds_noise=False) for client in clients)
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


@pytest.mark.parametrize(
    "run_backward",
    [
        lambda loss: torch.autograd.backward(loss),
        torch.autograd.backward,
        lambda loss: torch.autograd.backward([loss], [torch.ones_like(loss)]),
    ],
    ids=["attribute", "imported_name", "explicit_gradient"],
)
def test_autograd_backward_keeps_signature(cluster, run_backward):
    class AutogradClient(ConfigurableClient):
        def take_step(self, optimizer, loss):
            run_backward(loss)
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
