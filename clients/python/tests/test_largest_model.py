"""The limit on a model's size."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import acfl
from acfl._safetensors import encode_tensors
from mean_learner import MeanLearner

MAX_PARAMETER_COUNT = 33_554_432


def test_larger_model_is_refused(cluster):
    tensors = {"mean": np.zeros(MAX_PARAMETER_COUNT, np.float32), "bias": np.zeros(1, np.float32)}
    with pytest.raises(ValueError, match="33,554,433 trainable parameters"):
        acfl.encode_task(tensors)
    with pytest.raises(acfl.RefusedError, match="more than 33554432 trainable parameters"):
        cluster.create_task(encode_tensors(tensors, {}))
    acfl.encode_task(tensors, frozen=["bias"])


@pytest.mark.skipif("ACFL_LARGEST_MODEL" not in os.environ, reason="takes minutes and 30 GB")
@pytest.mark.parametrize("encoding", ["packed", "f32"])
def test_largest_model_trains_on_three_nodes(start_cluster, encoding):
    nodes = start_cluster(3)["nodes"]
    cluster = acfl.Cluster([node["url"] for node in nodes])
    shape = (MAX_PARAMETER_COUNT // 1024, 1024)
    target = np.random.default_rng(1).standard_normal(shape, np.float32)
    cluster.create_task(acfl.encode_task({"mean": np.zeros_like(target)}))

    def run_client(index):
        learner = MeanLearner(target)
        with acfl.Client(cluster, f"phone-{index}", None, upload_encoding=encoding) as client:
            acfl.run_round(client, learner)
            served = client.check_in(learner.compute_signature(client.get_reference(), None))
        return float(np.mean((served.parameters["mean"] - target) ** 2))

    for first_index in range(0, 24, 8):
        with ThreadPoolExecutor(4) as executor:
            errors = list(executor.map(run_client, range(first_index, first_index + 8)))
        cluster.flush()
        print(f"mean squared errors: {errors}")
    assert run_client(24) < 0.6
    for node in nodes:
        status = Path(f"/proc/{node['pid']}/status").read_text()
        peak_bytes = 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])
        print(f"peak memory: {peak_bytes}")
        assert peak_bytes < 8e9
