"""A Flower client whose Adam has a closure or is hand-written."""

import numpy as np
import pytest
import torch

from acfl.flower import FlowerLearner
from known_issue import expect_failure


class TokenClient:
    """Takes one step of a new Adam on the likelihood of one of 100 tokens."""

    def __init__(self, token, uses_closure):
        self.token, self.uses_closure = token, uses_closure

    def fit(self, arrays, config):
        logits = torch.nn.Parameter(torch.tensor(arrays[0]))
        optimizer = torch.optim.Adam([logits])

        def compute_gradient():
            loss = -logits.log_softmax(0)[self.token]
            loss.backward()
            return loss

        if self.uses_closure:
            optimizer.step(compute_gradient)
        else:
            compute_gradient()
            optimizer.step()
        return [logits.detach().numpy()], 1, {}


class NumPyTokenClient:
    """Takes the step of TokenClient without PyTorch."""

    def __init__(self, token, uses_adam):
        self.token, self.uses_adam = token, uses_adam

    def fit(self, arrays, config):
        step = np.exp(arrays[0]) / np.exp(arrays[0]).sum()
        step[self.token] -= 1
        if self.uses_adam:
            mean, square = 0.1 * step, 0.001 * step**2
            step = mean / (1 - 0.9) / (np.sqrt(square / (1 - 0.999)) + 1e-8)
        return [arrays[0] - 0.001 * step], 1, {}


def assert_mean_update_raises_tokens(clients):
    initial = {"0": np.zeros(100, np.float32)}
    learners = [FlowerLearner(client) for client in clients]
    mean = np.mean([learner.train(initial, {})[0]["0"] for learner in learners], axis=0)
    assert mean[:10].min() > 0, "the mean update lowers the tokens that the clients have"


@pytest.mark.parametrize("uses_closure", [False, True])
def test_mean_flower_update_raises_rare_token(uses_closure):
    assert_mean_update_raises_tokens(TokenClient(token, uses_closure) for token in range(10))


@pytest.mark.parametrize(
    "uses_adam", [False, pytest.param(True, marks=expect_failure("^the mean update lowers"))]
)
def test_mean_numpy_update_raises_rare_token(uses_adam):
    assert_mean_update_raises_tokens(NumPyTokenClient(token, uses_adam) for token in range(10))
