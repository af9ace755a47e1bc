"""A Flower client whose loss is negative, as a Gaussian negative log-likelihood can be."""

import numpy as np

import acfl
from acfl.flower import FlowerLearner, encode_task
from flower_factory import create_learner


class NegativeLossClient:
    def fit(self, arrays, config):
        return [(arrays[0] + 1) / 2], 100, {}

    def evaluate(self, arrays, config):
        return float(np.mean((arrays[0] - 1) ** 2)) - 10, 100, {}


def test_round_accepts_negative_loss(cluster):
    cluster.create_task(encode_task([np.zeros((4, 16))]))
    learner = create_learner(NegativeLossClient())
    assert acfl.run_round(acfl.Client(cluster, "device", None), learner).receipt is not None


def test_signature_of_negative_loss_points_along_gradient(cluster):
    cluster.create_task(encode_task([np.zeros((4, 16))]))
    reference = cluster.get_reference()
    signature = FlowerLearner(NegativeLossClient, adds_noise=False).compute_signature(reference, {})
    expected = reference.compute_signature({"0": np.full((4, 16), -2 / 64 / 9)})
    np.testing.assert_allclose(signature, expected, atol=1e-4)


def test_round_accepts_loss_of_0(cluster):
    cluster.create_task(encode_task([np.zeros((4, 16))]))
    app = NegativeLossClient()
    app.evaluate = lambda arrays, config: (0.0, 100, {})
    assert acfl.run_round(acfl.Client(cluster, "device", None), create_learner(app)).receipt
