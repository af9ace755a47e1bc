"""The rivals' optimizer, its tuning, and the scores."""

import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

from neural_benchmark.fedadam import Server, Settings
from neural_benchmark.report import score_clients
from neural_benchmark.summary import find_update_count
from neural_benchmark.timeline import summarize_losses
from neural_benchmark.tuning import tune_settings


def test_server_matches_torch_adam_on_the_discounted_mean_delta():
    server = Server(np.zeros(5, np.float32), Settings(0.1, 2, 0.01, 0.9))
    expected = torch.zeros(5)
    optimizer = torch.optim.Adam([expected], 0.1, (0.9, 0.99), 0.01, maximize=True)
    for fresh, stale in np.random.default_rng(1).standard_normal((4, 2, 5), np.float32):
        server.add_update(fresh, 3, server.step_count)
        server.add_update(stale, 1, server.step_count - 3)
        expected.grad = torch.tensor((3 * fresh + stale / 2) / 4)
        optimizer.step()
    np.testing.assert_allclose(server.vector, expected.numpy(), atol=1e-6)


def test_tuning_finds_the_minimum_and_repeats_no_trial(tmp_path):
    trials = []

    def compute_loss(settings):
        trials.append(settings)
        distance = abs(math.log2(settings.rate / 0.25)) + abs(math.log2(settings.buffer_size / 8))
        return math.nan if settings.rate >= 1 else distance

    with ThreadPoolExecutor(1) as pool:
        for _ in range(2):
            best = tune_settings(Settings(1, 1, 0, 0), compute_loss, pool, tmp_path / "trials.json")
            assert best == Settings(0.25, 8, 0, 0)
    assert len(trials) == len(set(trials))


def test_scores_weigh_regions_equally():
    evaluation = score_clients(7, "aaaabb", [1, 1, 1, 2, 2, 3], [1, 1, 2, 4, 5, 7])
    assert evaluation == {
        "update_count": 7,
        "mean_loss": 4,
        "region_losses": {"a": 2, "b": 6},
        "group_count": 1,
        "adjusted_rand_index": pytest.approx(34 / 109),
        "groups": {"1": {"a": 3}, "2": {"a": 1, "b": 1}, "3": {"b": 1}},
    }


@pytest.mark.parametrize(("target_loss", "expected"), [(7, 100), (4.5, 175), (3, None)])
def test_update_count_is_interpolated(target_loss, expected):
    curve = [{"update_count": 100, "mean_loss": 6}, {"update_count": 200, "mean_loss": 4}]
    assert find_update_count(curve, target_loss) == expected


def test_worst_losses_are_relative_to_the_base_and_to_the_earlier_best():
    timeline = summarize_losses([5, 6, 2, 4, 1, 2])
    assert (timeline["above_base"], timeline["above_best"]) == (1, 2)
