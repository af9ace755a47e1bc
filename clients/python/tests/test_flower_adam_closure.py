"""A Flower client whose Adam has a closure."""

import numpy as np
import pytest
import torch

from flower_factory import create_learner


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


@pytest.mark.parametrize("uses_closure", [False, True])
def test_mean_flower_update_raises_rare_token(uses_closure):
    learners = [create_learner(TokenClient(token, uses_closure)) for token in range(10)]
    initial = {"0": np.zeros(100, np.float32)}
    mean = np.mean([learner.train(initial, {})[0]["0"] for learner in learners], axis=0)
    assert mean[:10].min() > 0
