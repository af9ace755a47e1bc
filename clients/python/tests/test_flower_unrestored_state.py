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


class LibraryOptimizer(OwnOptimizer):
    """Has the module name of an installed package, as a Keras optimizer does."""

    __module__ = pytest.__name__


GLOBAL_OPTIMIZER = OwnOptimizer()


class MomentumClient(ConfigurableClient):
    """Each fit adds 1 to the attribute momentum of get_owner(client)."""

    def __init__(self, get_owner):
        super().__init__()
        self.get_owner = get_owner
        self.own_optimizer, self.library_optimizer = OwnOptimizer(), LibraryOptimizer()
        self.nested_modules = [torch.nn.Module()]
        self.nested_modules[0].register_buffer("momentum", torch.tensor(0.0))

    def fit(self, arrays, config):
        self.get_owner(self).momentum += 1
        return super().fit(arrays, config)


def create_failing_case(name, get_owner, adds_noise=None):
    return pytest.param(get_owner, adds_noise, id=name, marks=expect_failure("^the momentum is"))


@pytest.mark.parametrize(
    ("get_owner", "adds_noise"),
    [
        pytest.param(lambda app: app.own_optimizer, None, id="own_optimizer"),
        create_failing_case("global", lambda app: GLOBAL_OPTIMIZER),
        create_failing_case("nested_module", lambda app: app.nested_modules[0]),
        create_failing_case("library_optimizer", lambda app: app.library_optimizer),
        create_failing_case("noisy_client", lambda app: app.own_optimizer, adds_noise=True),
    ],
)
def test_round_leaves_any_state_of_one_fit(cluster, get_owner, adds_noise):
    app = MomentumClient(get_owner)
    cluster.create_task(encode_task(app.initial_arrays))
    acfl.run_round(acfl.Client(cluster, "device", None), FlowerLearner(app, adds_noise=adds_noise))
    momentum = float(get_owner(app).momentum)
    assert momentum == 1, f"the momentum is that of {momentum} trainings, expected 1"
