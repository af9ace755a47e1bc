"""What a round uploads, and what it keeps in the state file, against a real node."""

import numpy as np
import pytest
import safetensors.numpy
import torch

import acfl
from mean_learner import TASK_FILE, MeanLearner


class InPlaceLearner(MeanLearner):
    def train(self, parameters, config):
        torch.from_numpy(parameters["mean"]).add_(1)
        return parameters, 1


class FingerprintLearner(MeanLearner):
    signature_count = 0

    def compute_fingerprint(self, reference, config):
        return str(self.target)

    def compute_signature(self, reference, config):
        self.signature_count += 1
        return super().compute_signature(reference, config)


@pytest.fixture
def client(cluster, proxy):
    cluster.create_task(acfl.encode_task({"mean": np.full(4, 0.3)}, signature_size=16))
    return acfl.Client(
        acfl.Cluster(proxy.url), "device", None, upload_encoding="f32", download_encoding="f32"
    )


def get_uploaded_delta(proxy):
    return safetensors.numpy.load(proxy.list_uploads()[-1])["mean"]


def run_round_after_restart(url, state_file, learner):
    with acfl.Cluster(url) as cluster, acfl.Client(cluster, "device", state_file) as client:
        return acfl.run_round(client, learner)


def test_learner_may_train_in_place(client, proxy):
    for _ in range(2):
        result = acfl.run_round(client, InPlaceLearner(held_out_target=0.3))
        np.testing.assert_allclose(get_uploaded_delta(proxy), 1, atol=1e-6)
        assert result.losses == pytest.approx({"served": 0, "fine_tuned": 2, "local": 2})


def test_assignment_may_be_trained_in_place(client, proxy):
    assignment = client.check_in(np.ones(16))
    client.upload(assignment, *InPlaceLearner().train(assignment.parameters, {}))
    np.testing.assert_allclose(get_uploaded_delta(proxy), 1, atol=1e-6)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_delta_of_16_bit_model_excludes_rounding_error(client, proxy, dtype):
    assignment = client.check_in(np.ones(16))
    mean = torch.tensor(assignment.parameters["mean"]).to(dtype)
    mean[0] += 0.125
    client.upload(assignment, {"mean": mean.float().numpy()}, 1)
    np.testing.assert_array_equal(get_uploaded_delta(proxy), [0.125, 0, 0, 0])


def test_delta_to_integer_values_is_exact(client, proxy):
    client.upload(client.check_in(np.ones(16)), {"mean": np.ones(4)}, 1)
    np.testing.assert_array_equal(get_uploaded_delta(proxy), 1 - np.float32([0.3] * 4))


@pytest.mark.parametrize("loss", [1e7, -1e7, 1e300, np.inf, np.nan])
def test_loss_out_of_range_is_left_out_of_update(client, proxy, loss):
    learner = MeanLearner()
    learner.evaluate = lambda parameters, config: loss
    assert acfl.run_round(client, learner).receipt.sequence == 1
    assert b"_loss" not in proxy.list_uploads()[-1]


def test_reference_is_downloaded_once(cluster, proxy, tmp_path):
    cluster.create_task(TASK_FILE)
    for _ in range(3):
        run_round_after_restart(proxy.url, tmp_path / "state.db", MeanLearner())
    assert [request.url.path for request in proxy.requests].count("/v1/task/reference") == 1
    assert len({request.content for request in proxy.list_check_ins()}) == 1


def test_signature_is_reused_while_fingerprint_is_unchanged(cluster, proxy, tmp_path):
    cluster.create_task(TASK_FILE)
    learners = [FingerprintLearner([1, 2, 3, value]) for value in (4, 4, 9)]
    for learner in [*learners, MeanLearner()]:
        run_round_after_restart(proxy.url, tmp_path / "state.db", learner)
    assert [learner.signature_count for learner in learners] == [1, 0, 1]
    check_ins = [request.content for request in proxy.list_check_ins()]
    assert check_ins[0] == check_ins[1] == check_ins[3] != check_ins[2]


def test_new_task_replaces_reference_and_signature(start_cluster, tmp_path):
    for initial_mean, expected_local_loss in ((0, 2), (2, 8)):
        url = start_cluster()["nodes"][0]["url"]
        acfl.Cluster(url).create_task(acfl.encode_task({"mean": np.float32([initial_mean] * 4)}))
        learner = FingerprintLearner([2] * 4, 0)
        result = run_round_after_restart(url, tmp_path / "state.db", learner)
        assert (learner.signature_count, result.losses["local"]) == (1, expected_local_loss)
