"""A Flower client that modifies the config that it receives."""

import numpy as np

import acfl
from acfl.flower import encode_task
from flower_factory import create_learner


def test_fit_cannot_change_later_configs(cluster):
    learning_rates = set()

    class ModifyingClient:
        def fit(self, arrays, config):
            learning_rates.add(config["lr"])
            config["lr"] *= 2
            return [arrays[0] + 1], 1, {}

        def evaluate(self, arrays, config):
            return 0.0, 0, {}

    cluster.create_task(encode_task([np.zeros((4, 16))], client_config={"lr": 0.01}))
    client = acfl.Client(cluster, "device", None)
    for _ in range(2):
        acfl.run_round(client, create_learner(ModifyingClient()))
    assert learning_rates == {0.01}, f"fit received the learning rates {learning_rates}"
