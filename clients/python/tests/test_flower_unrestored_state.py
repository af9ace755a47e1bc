"""State of a Flower client that a round's extra trainings advance."""

import pytest
import torch

import acfl
from acfl.flower import FlowerLearner, encode_task
from configurable_client import ConfigurableClient
from known_issue import expect_failure


class OwnOptimizer:
    def __init__(self):
        self.momentum = 0.0


GLOBAL_OPTIMIZER = OwnOptimizer()


class MomentumClient(ConfigurableClient):
    """Each fit adds 1 to the attribute momentum of get_owner(client)."""

    def __init__(self, get_owner):
        super().__init__()
        self.get_owner = get_owner
        self.own_optimizer = OwnOptimizer()
        self.nested_modules = [torch.nn.Module()]
        self.nested_modules[0].register_buffer("momentum", torch.tensor(0.0))

    def fit(self, arrays, config):
        self.get_owner(self).momentum += 1
        return super().fit(arrays, config)


@expect_failure("^the momentum is")
@pytest.mark.parametrize(
    "get_owner",
    [
        pytest.param(lambda app: app.own_optimizer, id="own_optimizer"),
        pytest.param(lambda app: GLOBAL_OPTIMIZER, id="global"),
        pytest.param(lambda app: app.nested_modules[0], id="nested_module"),
    ],
)
def test_round_leaves_any_state_of_one_fit(cluster, get_owner):
    app = MomentumClient(get_owner)
    cluster.create_task(encode_task(app.initial_arrays))
    acfl.run_round(acfl.Client(cluster, "device", None), FlowerLearner(app))
    momentum = float(get_owner(app).momentum)
    assert momentum == 1, f"the momentum is that of {momentum} trainings, expected 1"
