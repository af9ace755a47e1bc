"""Flower clients that use no PyTorch."""

import httpx
import numpy as np
import pytest

import acfl
from acfl.flower import encode_task
from flower_factory import create_learner


class MeanClient:
    """Estimates the mean of its examples with one SGD step for each."""

    def __init__(self, training_examples, held_out_examples):
        self.training_examples, self.held_out_examples = training_examples, held_out_examples
        self.mean = np.full((4, 16), 7.0)

    def get_parameters(self, config):
        return [self.mean]

    def set_parameters(self, arrays):
        (self.mean,) = arrays

    def fit(self, arrays, config):
        if not len(self.training_examples):
            return [], 0, {}
        self.set_parameters(arrays)
        for example in self.training_examples:
            self.mean += 0.001 * (example - self.mean)
        return [self.mean], len(self.training_examples), {}

    def evaluate(self, arrays, config):
        if not len(self.held_out_examples):
            return 0.0, 0, {}
        self.set_parameters(arrays)
        return np.mean((self.held_out_examples - self.mean) ** 2), len(self.held_out_examples), {}


@pytest.fixture
def reference(cluster):
    cluster.create_task(encode_task([np.zeros((4, 16))], signature_size=16))
    return cluster.get_reference()


@pytest.mark.parametrize("held_out_count", [0, 1])
def test_failed_first_round_keeps_model(reference, proxy, held_out_count):
    app = MeanClient(np.ones((1, 4, 16)), np.ones((held_out_count, 4, 16)))
    client = acfl.Client(acfl.Cluster(proxy.url), "device", None)
    client.get_reference()
    proxy.faults = [lambda _: httpx.Response(413)]
    with pytest.raises(acfl.RefusedError):
        acfl.run_round(client, create_learner(app))
    np.testing.assert_array_equal(app.mean, 7)


def test_client_without_evaluation_ends_with_served_model(cluster, reference):
    app = MeanClient(np.ones((1, 4, 16)), [])
    result = acfl.run_round(acfl.Client(cluster, "device", None), create_learner(app))
    np.testing.assert_array_equal(app.mean, result.parameters["0"])


def test_client_with_only_evaluation_data_uploads_nothing(cluster, reference):
    app = MeanClient([], np.ones((1, 4, 16)))
    result = acfl.run_round(acfl.Client(cluster, "device", None), create_learner(app))
    assert result.receipt is None
    np.testing.assert_array_equal(app.mean, result.parameters["0"])


def test_undeclared_signature_follows_training_data(reference):
    first, second = (
        create_learner(
            MeanClient(np.full((100, 4, 16), mean), np.full((1, 4, 16), 0.1))
        ).compute_signature(reference, {})
        for mean in (1.0, -1.0)
    )
    assert first @ second < 0
