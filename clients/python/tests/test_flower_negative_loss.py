"""A Flower client whose loss is negative, as a Gaussian negative log-likelihood can be."""

import numpy as np

import acfl
from acfl.flower import FlowerLearner, encode_task
from known_issue import expect_failure


class NegativeLossClient:
    def fit(self, arrays, config):
        return [(arrays[0] + 1) / 2], 100, {}

    def evaluate(self, arrays, config):
        return float(np.mean((arrays[0] - 1) ** 2)) - 10, 100, {}


@expect_failure("expected a positive finite value", ValueError)
def test_round_accepts_negative_loss(cluster):
    cluster.create_task(encode_task([np.zeros((4, 16))]))
    learner = FlowerLearner(NegativeLossClient())
    assert acfl.run_round(acfl.Client(cluster, "device", None), learner).receipt is not None
