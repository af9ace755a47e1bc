"""The passes and copies that a round omits, and the cases in which it must not omit them."""

import functools
import gc
import weakref
from collections import Counter

import numpy as np
import pytest
import torch

import acfl
from acfl._compression import _shuffle_buckets
from acfl.torch import TorchLearner, encode_task
from mean_learner import TASK_FILE, MeanLearner
from test_client import run_operation


def compute_losses(module, inputs):
    return (module(inputs).flatten() - 1) ** 2


@pytest.fixture
def module(cluster):
    torch.manual_seed(0)
    cluster.create_task(encode_task(module := torch.nn.Linear(4, 1)))
    return module


def test_fingerprint_is_computed_only_while_data_is_unchanged(cluster, module, monkeypatch):
    calls, client, batches = Counter(), acfl.Client(cluster, "a", None), torch.randn(3, 1, 8, 4)
    for name in ("create_probe_model", "compute_signature"):

        def count_call(*arguments, name=name, method=getattr(acfl.Reference, name)):  # noqa: B008
            calls[name] += 1
            return method(*arguments)

        monkeypatch.setattr(acfl.Reference, name, count_call)
    counts = []
    for index in (0, 0, 1, 2, 2, 2):
        calls.clear()
        acfl.run_round(client, TorchLearner(module, compute_losses, batches[index]))
        counts.append((calls["create_probe_model"], calls["compute_signature"]))
    assert counts == [(1, 1), (1, 0), (0, 1), (0, 1), (1, 1), (1, 0)]


@pytest.mark.parametrize("name", ["train", "evaluate", "evaluate_all_data", "load_model"])
def test_override_may_modify_its_parameters(cluster, module, name):
    method = getattr(TorchLearner, name)

    @functools.wraps(method)
    def overwrite_parameters(self, parameters, *arguments):
        result = method(self, parameters, *arguments)
        parameters["weight"].fill(np.nan)
        return result

    learner_type = type("Learner", (TorchLearner,), {name: overwrite_parameters})
    batches, client = torch.randn(2, 8, 4), acfl.Client(cluster, "a", None)
    for _ in range(2):
        result = acfl.run_round(client, learner_type(module, compute_losses, batches, batches))
        assert np.isfinite([*result.losses.values(), *result.parameters["weight"][0]]).all()


def test_losses_of_one_round_have_one_config(cluster, node_url):
    cluster.create_task(TASK_FILE)
    client, learner = acfl.Client(cluster, "a", None), MeanLearner()
    learner.evaluate = lambda parameters, config: config.get("loss", 1.0)
    run_operation(node_url, type="settings", settings={"client_config": {"loss": 2.0}})
    assert set(acfl.run_round(client, learner).losses.values()) == {2.0}


def test_finished_round_holds_no_model(cluster):
    cluster.create_task(TASK_FILE)
    learner = MeanLearner(held_out_target=1)
    reference = weakref.ref(learner)
    gc.disable()
    try:
        acfl.run_round(acfl.Client(cluster, "a", None), learner)
        del learner
        assert reference() is None
    finally:
        gc.enable()


@pytest.mark.parametrize("batch_length", [1, 7, 500, 3000])
def test_shuffle_in_batches_equals_sequential_shuffle(batch_length):
    values = np.random.default_rng(batch_length).integers(1 << 63, size=3000, dtype=np.uint64)
    buckets, expected = np.arange(3000, dtype=np.uint16), [0] * 3000
    for index, value in enumerate(values.tolist()):
        expected[index] = expected[value % (index + 1)]
        expected[value % (index + 1)] = index
    for start in range(0, 3000, batch_length):
        _shuffle_buckets(buckets, start, values[start : start + batch_length])
    assert buckets.tolist() == expected
