"""A client never combines the bodies of two tasks."""

import httpx
import numpy as np
import pytest

import acfl
from acfl._state import State


def create_task(url, name, value):
    cluster = acfl.Cluster(url, task=name)
    tensors = {"mean": np.full(4, value, np.float32), "table": np.full(4, value, np.float32)}
    cluster.create_task(acfl.encode_task(tensors, frozen=["table"], signature_size=16))
    return cluster


def test_unverified_cached_bodies_are_replaced(node_url, tmp_path):
    cluster = create_task(node_url, "default", 1)
    create_task(node_url, "other", 5)
    task_id = cluster.get_task().task_id
    # These are the keys of release 0.3.0.
    rows = {"task_id": task_id, "signature.key": f"{task_id}/data", "signature.0": bytes(64)}
    for name in ("reference", "frozen"):
        rows[f"{name}.key"] = f"{task_id}/"
        rows[f"{name}.0"] = httpx.get(f"{node_url}/tasks/other/v1/task/{name}").content
    state = State(tmp_path / "state.db")
    state.set_values(rows)
    state.close()
    with acfl.Client(cluster, "device", tmp_path / "state.db") as client:
        np.testing.assert_array_equal(list(client.get_reference().parameters.values()), 1)
        assert client.load_signature("data") is None


@pytest.mark.parametrize("call", ["get_group_model", "get_task"])
def test_replaced_task_is_refused(node_url, call):
    create_task(node_url, "default", 0)
    client = acfl.Client(create_task(node_url, "emoji", 5), "device", None)
    group = client.check_in(None).group
    httpx.delete(f"{node_url}/v1/tasks/emoji", timeout=60).raise_for_status()
    create_task(node_url, "emoji", 1)
    with pytest.raises(acfl.RefusedError, match="task_mismatch"):
        client.get_group_model(group) if call == "get_group_model" else client.cluster.get_task(99)
