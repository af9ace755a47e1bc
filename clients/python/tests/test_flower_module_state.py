"""Module state outside a Flower client's arrays should advance only in the uploaded training."""

import copy

import pytest
import torch
from torch import nn

import acfl
from acfl.flower import FlowerLearner, encode_task
from configurable_client import ConfigurableClient
from known_issue import expect_failure


class BufferCounter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.tensor(0))


class ExtraStateCounter(nn.Module):
    count = 0

    def get_extra_state(self):
        return torch.tensor(self.count)

    def set_extra_state(self, state):
        self.count = int(state)


class CountingClient(ConfigurableClient):
    def __init__(self, counter, is_replaced):
        super().__init__()
        self.counters, self.is_replaced = nn.ModuleList([counter]), is_replaced

    def fit(self, arrays, config):
        self.counters[0].count += 1
        if self.is_replaced:
            self.counters[0] = copy.deepcopy(self.counters[0])
        return super().fit(arrays, config)


@pytest.mark.parametrize(
    ("counter_type", "is_replaced"),
    [
        (BufferCounter, False),
        pytest.param(BufferCounter, True, marks=expect_failure("^the module counts")),
        pytest.param(ExtraStateCounter, False, marks=expect_failure("^the module counts")),
    ],
)
def test_round_leaves_module_state_of_one_fit(cluster, counter_type, is_replaced):
    app = CountingClient(counter_type(), is_replaced)
    cluster.create_task(encode_task(app.initial_arrays))
    acfl.run_round(acfl.Client(cluster, "device", None), FlowerLearner(app))
    count = int(app.counters[0].count)
    assert count == 1, f"the module counts {count} trainings, expected 1"
