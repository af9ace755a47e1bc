"""The operator's calls against a real node."""

import pytest

import acfl
from mean_learner import TASK_FILE


def test_flush_advances_task_time(cluster):
    cluster.create_task(TASK_FILE)
    with pytest.raises(acfl.RefusedError, match="advance_s is -1"):
        cluster.flush(-1)
    cluster.flush(advance_seconds=2 * 3600)
    assert 2 * 3600 <= cluster.list_groups()[0]["idle_s"] < 3 * 3600
